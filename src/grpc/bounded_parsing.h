// Parsing of protobuf messages from untrusted clients.

#pragma once

#include <google/protobuf/message.h>

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "base/status.h"

namespace sivf {

// An empty submessage takes 2 bytes on the wire and about 100 in memory, so a
// limit on a message's size does not suffice.
struct ParsingLimits {
  size_t max_element_count = 0;  // Of one repeated field.
  size_t max_message_count = 0;  // Of all submessages.
  // Of all repeated strings and varints, which expand up to 30 times.
  size_t max_value_count = SIZE_MAX;
  // The elements of a repeated message field of this name are left to
  // VisitDeferredElements, and each has the two totals above to itself.
  std::string_view deferred_field_name;
};

// Parses `bytes` into `message`. Returns InvalidArgument, before it allocates,
// if they are malformed, have an unknown field or exceed `limits`.
absl::Status ParseBoundedMessage(std::string_view bytes,
                                 const ParsingLimits& limits,
                                 google::protobuf::Message& message);

// Parses the deferred elements of `message`, a result of ParseBoundedMessage or
// a submessage of one, into `element`, and calls `visit` after each.
absl::Status VisitDeferredElements(const google::protobuf::Message& message,
                                   google::protobuf::Message& element,
                                   absl::FunctionRef<absl::Status()> visit);

// Returns the top-level varint field `field_number` of the message in `bytes`,
// 0 if it is absent, or InvalidArgument if the top level is malformed.
absl::StatusOr<uint64_t> ReadVarintField(std::string_view bytes,
                                         int field_number);

}  // namespace sivf
