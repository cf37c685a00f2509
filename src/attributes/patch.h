// A *patch* changes some attributes of a row. It has the form of a record (see
// attributes/record.h), in which a bool with an empty key removes an attribute.

#pragma once

#include <cstddef>
#include <optional>
#include <span>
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

// Returns one patch with the effect of the normalized `patches` in their order.
std::string CombinePatches(std::span<const std::string_view> patches);

// Returns the least patch that turns the normalized `record` into `target`.
std::string CreatePatch(std::string_view record, std::string_view target);

// A normalized record as a stored one and a patch, neither of which it owns.
struct PatchedRecord {
  std::optional<Attribute> FindAttribute(std::string_view name) const;

  // Returns whether the normalized `later_patch` would change a value.
  bool IsChangedBy(std::string_view later_patch) const;

  std::string CopyRecord() const;

  // Returns the size of the result of CopyRecord.
  size_t CountBytes() const;

  std::string_view stored;
  std::string_view patch;
};

}  // namespace sivf
