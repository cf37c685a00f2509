#include "attributes/updated_columns.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <set>
#include <utility>

#include "attributes/patch.h"

namespace sivf {
namespace {

// Calls `visit(name, field_patch)` for each attribute of `patch`.
template <typename Visit>
void VisitFieldPatches(std::string_view patch, Visit visit) {
  for (std::string_view rest = patch;
       const std::optional<Attribute> attribute = TakeAttribute(rest);
       patch = rest) {
    visit(attribute->name, patch.substr(0, patch.size() - rest.size()));
  }
}

// A binary search costs about as much as reading this many elements.
constexpr size_t kElementsPerSearch = 8;

std::string_view GetElementKey(std::string_view field_patch, uint16_t offset) {
  field_patch.remove_prefix(offset);
  return *TakeElementKey(field_patch);
}

// Returns ValueVersionTable::Version::element_offsets, or none.
std::vector<uint16_t> SortElements(std::string_view field_patch) {
  std::vector<uint16_t> offsets;
  std::string_view rest = field_patch;
  const Attribute attribute = *TakeAttribute(rest);
  if (!IsArrayType(attribute.type) || field_patch.size() > UINT16_MAX) {
    return offsets;
  }
  rest = attribute.key;
  for (const char* element = rest.data(); TakeElementKey(rest).has_value();
       element = rest.data()) {
    offsets.push_back(element - field_patch.data());
  }
  if (offsets.size() <= kElementsPerSearch) return {};
  std::ranges::sort(offsets, {}, [&](uint16_t offset) {
    return GetElementKey(field_patch, offset);
  });
  offsets.shrink_to_fit();
  return offsets;
}

UpdatedColumn& FindOrAddColumn(std::vector<UpdatedColumn>& columns,
                               std::string_view name) {
  const auto column =
      std::ranges::lower_bound(columns, name, {}, &UpdatedColumn::name);
  if (column != columns.end() && column->name == name) return *column;
  return *columns.insert(column, {.name = std::string(name)});
}

std::shared_ptr<std::vector<UpdatedColumn>> CopyColumns(
    const std::vector<UpdatedColumn>* columns) {
  return std::make_shared<std::vector<UpdatedColumn>>(
      columns == nullptr ? std::vector<UpdatedColumn>() : *columns);
}

}  // namespace

bool ValueVersionTable::AddVersion(size_t row, LogIndex index,
                                   std::string_view field_patch,
                                   const std::shared_ptr<const void>& owner) {
  if (patch_owners_.empty() || patch_owners_.back() != owner) {
    patch_owners_.push_back(owner);
  }
  std::atomic<Page*>& page = pages_[row / kMaskWordRowCount];
  if (page == nullptr) page = &allocated_pages_.emplace_back();
  auto& latest = page.load()->versions[row % kMaskWordRowCount];
  std::vector<uint16_t> offsets = SortElements(field_patch);
  allocated_versions_.push_back(
      {index, field_patch, latest,
       offsets.empty() ? nullptr
                       : &allocated_offsets_.emplace_back(std::move(offsets))});
  latest = &allocated_versions_.back();
  page.load()->mask |= uint64_t{1} << (row % kMaskWordRowCount);
  return allocated_versions_.back().previous == nullptr;
}

const ValueVersionTable::Version* ValueVersionTable::FindVersion(
    size_t row, LogIndex index) const {
  const Page* page = pages_[row / kMaskWordRowCount];
  if (page == nullptr) return nullptr;
  const Version* version = page->versions[row % kMaskWordRowCount];
  while (version != nullptr && version->index > index) {
    version = version->previous;
  }
  return version;
}

uint64_t ValueVersionTable::GetMaskWord(size_t word_index) const {
  const Page* page = pages_[word_index];
  return page == nullptr ? 0 : page->mask.load();
}

const UpdatedColumn::Assignment* UpdatedColumn::FindAssignmentAfter(
    size_t row, LogIndex index) const {
  for (const Assignment& assignment : std::views::reverse(assignments)) {
    if (assignment.index <= index) break;
    if (IsRowMarked(assignment.row_mask->data(), row)) return &assignment;
  }
  return nullptr;
}

std::string_view UpdatedColumn::FindFieldPatch(size_t row,
                                               LogIndex index) const {
  const ValueVersionTable::Version* version =
      versions == nullptr ? nullptr : versions->FindVersion(row, index);
  if (const Assignment* assignment =
          FindAssignmentAfter(row, version == nullptr ? 0 : version->index)) {
    return assignment->field_patch;
  }
  return version == nullptr ? std::string_view() : version->field_patch;
}

uint64_t UpdatedColumn::GetMaskWord(size_t word_index) const {
  uint64_t word = versions == nullptr ? 0 : versions->GetMaskWord(word_index);
  for (const Assignment& assignment : assignments) {
    word |= (*assignment.row_mask)[word_index];
  }
  return word;
}

const UpdatedColumn* UpdatedColumns::FindColumn(std::string_view name) const {
  if (columns_ == nullptr) return nullptr;
  const auto column = std::ranges::find(*columns_, name, &UpdatedColumn::name);
  return column == columns_->end() ? nullptr : &*column;
}

std::string UpdatedColumns::GetRecord(const AttributeColumns& stored,
                                      size_t row) const {
  std::string record = stored.GetRecord(row);
  if (columns_ == nullptr) return record;
  std::string patch;
  for (const UpdatedColumn& column : *columns_) {
    patch += column.FindFieldPatch(row, index_);
  }
  return patch.empty() ? record : PatchedRecord{record, patch}.CopyRecord();
}

std::string UpdatedColumns::Serialize(
    const AttributeColumns& stored, size_t row_count,
    absl::FunctionRef<bool(size_t)> is_omitted) const {
  std::set<std::string_view> names;
  for (const AttributeColumn& column : stored.GetColumns()) {
    names.insert(column.name);
  }
  if (columns_ != nullptr) {
    for (const UpdatedColumn& column : *columns_) names.insert(column.name);
  }
  std::string bytes;
  std::string record;
  for (const std::string_view name : names) {
    const AttributeColumn* column = stored.FindColumn(name);
    const UpdatedColumn* updated = FindColumn(name);
    const auto get_record = [&](size_t row) -> std::string_view {
      if (is_omitted(row)) return {};
      const PatchedRecord patched{
          .patch = updated == nullptr ? std::string_view()
                                      : updated->FindFieldPatch(row, index_)};
      if (!patched.patch.empty()) {
        return patched.FindAttribute(name) ? patched.patch : std::string_view();
      }
      record.clear();
      if (column != nullptr) column->AppendRowAttribute(row, record);
      return record;
    };
    AttributeColumns::SerializeField(name, row_count, get_record, bytes);
  }
  return bytes;
}

bool UpdatedColumns::ChangesRecord(const AttributeColumns& stored, size_t row,
                                   std::string_view patch) const {
  bool is_changed = false;
  VisitFieldPatches(
      patch, [&](std::string_view name, std::string_view field_patch) {
        if (is_changed) return;
        std::string value;
        PatchedRecord current;
        if (const UpdatedColumn* updated = FindColumn(name)) {
          current.patch = updated->FindFieldPatch(row, index_);
        }
        if (const AttributeColumn* column = stored.FindColumn(name);
            column != nullptr && current.patch.empty()) {
          column->AppendRowAttribute(row, value);
          current.stored = value;
        }
        is_changed = current.IsChangedBy(field_patch);
      });
  return is_changed;
}

void UpdatedColumns::PatchRow(size_t row, size_t row_count, LogIndex index,
                              std::string_view patch,
                              const std::shared_ptr<const void>& owner) {
  bool has_first_version = false;
  VisitFieldPatches(
      patch, [&](std::string_view name, std::string_view field_patch) {
        const UpdatedColumn* column = FindColumn(name);
        if (column == nullptr || column->versions == nullptr) {
          const auto columns = CopyColumns(columns_.get());
          UpdatedColumn& added = FindOrAddColumn(*columns, name);
          added.versions = std::make_shared<ValueVersionTable>(row_count);
          column = &added;
          columns_ = columns;
        }
        has_first_version |=
            column->versions->AddVersion(row, index, field_patch, owner);
      });
  if (has_first_version) ++max_row_count_;
  index_ = index;
}

void UpdatedColumns::PatchMarkedRows(std::vector<uint64_t> row_mask,
                                     LogIndex index, std::string_view patch,
                                     const std::shared_ptr<const void>& owner) {
  for (const uint64_t word : row_mask) max_row_count_ += std::popcount(word);
  const auto shared_mask =
      std::make_shared<const std::vector<uint64_t>>(std::move(row_mask));
  const auto columns = CopyColumns(columns_.get());
  VisitFieldPatches(
      patch, [&](std::string_view name, std::string_view field_patch) {
        FindOrAddColumn(*columns, name)
            .assignments.push_back({index, field_patch, owner, shared_mask});
      });
  columns_ = columns;
  index_ = index;
}

UpdatedComparison::UpdatedComparison(const proto::Filter& comparison,
                                     UpdatedColumns updates)
    : comparison_(comparison),
      matcher_(comparison_),
      updates_(std::move(updates)),
      column_(*updates_.FindColumn(comparison.field())) {
  for (const UpdatedColumn::Assignment& assignment : column_.assignments) {
    do_assignments_match_.push_back(
        matcher_.Matches({.patch = assignment.field_patch}));
  }
}

uint64_t UpdatedComparison::CorrectMatches(size_t word_index, uint64_t rows,
                                           uint64_t stored_matches) const {
  if (rows == 0) return 0;  // As beyond the end of the segment.
  uint64_t matches = stored_matches;
  for (size_t i = 0; i < column_.assignments.size(); ++i) {
    const uint64_t assigned = (*column_.assignments[i].row_mask)[word_index];
    matches =
        do_assignments_match_[i] ? matches | assigned : matches & ~assigned;
  }
  if (column_.versions == nullptr) return matches & rows;
  // Finding all patches before reading any lets their cache misses overlap.
  const uint64_t updated = rows & column_.versions->GetMaskWord(word_index);
  std::array<const ValueVersionTable::Version*, kMaskWordRowCount> versions;
  for (uint64_t bits = updated; bits != 0; bits &= bits - 1) {
    const int bit = std::countr_zero(bits);
    versions[bit] = column_.versions->FindVersion(
        (word_index * kMaskWordRowCount) + bit, updates_.GetIndex());
    if (versions[bit] != nullptr) {
      __builtin_prefetch(versions[bit]->field_patch.data());
    }
  }
  for (uint64_t bits = updated; bits != 0; bits &= bits - 1) {
    const int bit = std::countr_zero(bits);
    if (versions[bit] == nullptr ||
        column_.FindAssignmentAfter((word_index * kMaskWordRowCount) + bit,
                                    versions[bit]->index) != nullptr) {
      continue;
    }
    matches &= ~(uint64_t{1} << bit);
    if (MatchesVersion(*versions[bit])) matches |= uint64_t{1} << bit;
  }
  return matches & rows;
}

bool UpdatedComparison::MatchesVersion(
    const ValueVersionTable::Version& version) const {
  const std::vector<uint16_t>* offsets = version.element_offsets;
  if (offsets == nullptr ||
      offsets->size() < kElementsPerSearch * comparison_.ranges_size()) {
    return matcher_.Matches({.patch = version.field_patch});
  }
  const auto get_key = [&](uint16_t offset) {
    return GetElementKey(version.field_patch, offset);
  };
  return std::ranges::any_of(
      comparison_.ranges(), [&](const proto::KeyRange& range) {
        const auto element = std::ranges::lower_bound(
            *offsets, std::string_view(range.begin()), {}, get_key);
        return element != offsets->end() &&
               (!range.has_end() || get_key(*element) < range.end());
      });
}

}  // namespace sivf
