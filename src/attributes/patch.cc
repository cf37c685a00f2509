#include "attributes/patch.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

namespace sivf {
namespace {

bool IsRemoval(const Attribute& attribute) {
  return attribute.type == proto::ATTRIBUTE_BOOL && attribute.key.empty();
}

// Merges two sequences that are ordered by name. `patch` wins.
std::string MergeAttributes(std::string_view record, std::string_view patch,
                            bool keeps_removals) {
  std::string merged;
  merged.reserve(record.size());
  std::optional<Attribute> stored = TakeAttribute(record);
  std::optional<Attribute> changed = TakeAttribute(patch);
  while (stored.has_value() || changed.has_value()) {
    if (stored.has_value() &&
        (!changed.has_value() || stored->name < changed->name)) {
      AppendAttribute(*stored, merged);
      stored = TakeAttribute(record);
    } else if (changed.has_value()) {
      if (keeps_removals || !IsRemoval(*changed)) {
        AppendAttribute(*changed, merged);
      }
      if (stored.has_value() && stored->name == changed->name) {
        stored = TakeAttribute(record);
      }
      changed = TakeAttribute(patch);
    }
  }
  return merged;
}

uint64_t GetNameBit(std::string_view name) {
  constexpr size_t kBitCount = 64;
  return uint64_t{1} << (std::hash<std::string_view>()(name) % kBitCount);
}

}  // namespace

absl::Status AppendAttributeRemoval(std::string_view name, std::string& patch) {
  if (name.empty() || name.size() > kMaxAttributeNameBytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("has a name of %d bytes, expected 1 to %d", name.size(),
                        kMaxAttributeNameBytes));
  }
  AppendAttribute({name, proto::ATTRIBUTE_BOOL, ""}, patch);
  return CheckAttributeRecordSize(patch.size());
}

absl::Status NormalizePatch(const AttributeSchema& schema, std::string& patch) {
  std::string values;
  std::vector<Attribute> removals;
  for (std::string_view rest = patch;
       const std::optional<Attribute> attribute = TakeAttribute(rest);) {
    if (IsRemoval(*attribute)) {
      removals.push_back(*attribute);
    } else {
      AppendAttribute(*attribute, values);
    }
  }
  SIVF_RETURN_IF_ERROR(NormalizeAttributeRecord(schema, values));
  std::ranges::sort(removals, {}, &Attribute::name);
  std::string sorted_removals;
  for (const Attribute& removal : removals) {
    const absl::Status status =
        FindAttribute(values, removal.name).has_value() ||
                FindAttribute(sorted_removals, removal.name).has_value()
            ? absl::InvalidArgumentError("is given twice")
            : FindAttributeField(schema, removal.name).status();
    if (!status.ok()) {
      return absl::InvalidArgumentError(
          absl::StrFormat(".%s %s", removal.name, GetMessage(status)));
    }
    AppendAttribute(removal, sorted_removals);
  }
  patch = MergeAttributes(values, sorted_removals, /*keeps_removals=*/true);
  return absl::OkStatus();
}

std::optional<std::string> ApplyPatch(std::string_view record,
                                      std::string_view patch) {
  std::string merged = MergeAttributes(record, patch, /*keeps_removals=*/false);
  if (merged == record) return std::nullopt;
  return merged;
}

uint64_t ComputeNameMask(std::string_view patch) {
  uint64_t mask = 0;
  while (const std::optional<Attribute> attribute = TakeAttribute(patch)) {
    mask |= GetNameBit(attribute->name);
  }
  return mask;
}

uint64_t ComputeNameMask(const proto::Filter& filter) {
  if (filter.kind() == proto::Filter::COMPARISON) {
    return GetNameBit(filter.field());
  }
  uint64_t mask = 0;
  for (const proto::Filter& operand : filter.operands()) {
    mask |= ComputeNameMask(operand);
  }
  return mask;
}

}  // namespace sivf
