#include "attributes/patch.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace sivf {
namespace {

bool IsRemoval(const Attribute& attribute) {
  return attribute.type == proto::ATTRIBUTE_BOOL && attribute.key.empty();
}

// Calls `visit` for the union of two sequences that are ordered by name.
// `patch` wins.
template <typename Visit>
void VisitMergedAttributes(std::string_view record, std::string_view patch,
                           bool keeps_removals, Visit visit) {
  std::optional<Attribute> stored = TakeAttribute(record);
  std::optional<Attribute> changed = TakeAttribute(patch);
  while (stored.has_value() || changed.has_value()) {
    if (stored.has_value() &&
        (!changed.has_value() || stored->name < changed->name)) {
      visit(*stored);
      stored = TakeAttribute(record);
    } else if (changed.has_value()) {
      if (keeps_removals || !IsRemoval(*changed)) visit(*changed);
      if (stored.has_value() && stored->name == changed->name) {
        stored = TakeAttribute(record);
      }
      changed = TakeAttribute(patch);
    }
  }
}

std::string MergeAttributes(std::string_view record, std::string_view patch,
                            bool keeps_removals) {
  std::string merged;
  merged.reserve(std::max(record.size(), patch.size()));
  VisitMergedAttributes(
      record, patch, keeps_removals,
      [&](const Attribute& attribute) { AppendAttribute(attribute, merged); });
  return merged;
}

// Returns whether `change`, an attribute of a patch, differs from `current`.
bool ChangesValue(const std::optional<Attribute>& current,
                  const Attribute& change) {
  if (!current.has_value()) return !IsRemoval(change);
  return current->type != change.type || current->key != change.key;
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

std::string CombinePatches(std::span<const std::string_view> patches) {
  if (patches.size() <= 1) return std::string(GetAttributeRecord(patches, 0));
  // Halving copies each attribute a logarithmic number of times.
  const size_t half = patches.size() / 2;
  return MergeAttributes(CombinePatches(patches.first(half)),
                         CombinePatches(patches.subspan(half)),
                         /*keeps_removals=*/true);
}

std::string CreatePatch(std::string_view record, std::string_view target) {
  std::string patch;
  VisitMergedAttributes(
      record, target, /*keeps_removals=*/true, [&](const Attribute& attribute) {
        if (!FindAttribute(target, attribute.name).has_value()) {
          AppendAttribute({attribute.name, proto::ATTRIBUTE_BOOL, ""}, patch);
        } else if (ChangesValue(FindAttribute(record, attribute.name),
                                attribute)) {
          AppendAttribute(attribute, patch);
        }
      });
  return patch;
}

std::optional<Attribute> PatchedRecord::FindAttribute(
    std::string_view name) const {
  const std::optional<Attribute> changed =
      patch.empty() ? std::nullopt : sivf::FindAttribute(patch, name);
  if (!changed.has_value()) return sivf::FindAttribute(stored, name);
  return IsRemoval(*changed) ? std::nullopt : changed;
}

bool PatchedRecord::IsChangedBy(std::string_view later_patch) const {
  while (const std::optional<Attribute> change = TakeAttribute(later_patch)) {
    if (ChangesValue(FindAttribute(change->name), *change)) return true;
  }
  return false;
}

std::string PatchedRecord::CopyRecord() const {
  return patch.empty()
             ? std::string(stored)
             : MergeAttributes(stored, patch, /*keeps_removals=*/false);
}

size_t PatchedRecord::CountBytes() const {
  if (patch.empty()) return stored.size();
  size_t byte_count = 0;
  VisitMergedAttributes(
      stored, patch, /*keeps_removals=*/false, [&](const Attribute& attribute) {
        byte_count += kAttributeHeaderBytes + attribute.name.size() +
                      attribute.key.size();
      });
  return byte_count;
}

}  // namespace sivf
