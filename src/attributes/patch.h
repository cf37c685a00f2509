// A *patch* changes some attributes of a row. It has the form of a record (see
// attributes/record.h), in which a bool with an empty key removes an attribute.

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "attributes/schema.h"
#include "base/status.h"

namespace sivf {

// Returns InvalidArgument like AppendAttributeValue.
absl::Status AppendAttributeRemoval(std::string_view name, std::string& patch);

// Like NormalizeAttributeRecord. A removed name must be declared too.
absl::Status NormalizePatch(const AttributeSchema& schema, std::string& patch);

// Returns the normalized `record` with the normalized `patch`. Returns nothing
// if that equals `record`. The result may exceed kMaxAttributeRecordBytes.
std::optional<std::string> ApplyPatch(std::string_view record,
                                      std::string_view patch);

// Return a Bloom filter of the attribute names. If the results for a patch and
// a filter share no bit, the patch does not change whether a row matches.
uint64_t ComputeNameMask(std::string_view patch);
uint64_t ComputeNameMask(const proto::Filter& filter);

}  // namespace sivf
