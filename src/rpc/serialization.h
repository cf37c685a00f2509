// Checked conversions between protobuf messages and bytes.

#pragma once

#include <google/protobuf/message_lite.h>

#include <cstddef>
#include <limits>
#include <string>

#include "base/status.h"

namespace sivf {

// Protobuf serializes a larger message to an empty string, which parses as a
// valid message without fields.
inline constexpr size_t kMaxProtobufBytes = std::numeric_limits<int>::max();

// Returns ResourceExhausted, without allocating the result, if `message` takes
// more than `max_byte_count` or kMaxProtobufBytes bytes.
absl::StatusOr<std::string> SerializeMessage(
    const google::protobuf::MessageLite& message,
    size_t max_byte_count = kMaxProtobufBytes);

// Returns DataLoss if `bytes` are not a valid Message.
template <typename Message>
absl::StatusOr<Message> ParseMessage(const std::string& bytes) {
  Message message;
  if (!message.ParseFromString(bytes)) {
    return absl::DataLossError(absl::StrFormat(
        "%d bytes are not a valid %s", bytes.size(), message.GetTypeName()));
  }
  return message;
}

}  // namespace sivf
