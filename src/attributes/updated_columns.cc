#include "attributes/updated_columns.h"

#include <algorithm>
#include <bit>
#include <ranges>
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
  allocated_versions_.push_back({index, field_patch, latest});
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

std::string_view UpdatedColumn::FindFieldPatch(size_t row,
                                               LogIndex index) const {
  const ValueVersionTable::Version* version =
      versions == nullptr ? nullptr : versions->FindVersion(row, index);
  for (const Assignment& assignment : std::views::reverse(assignments)) {
    if (version != nullptr && version->index > assignment.index) break;
    if (IsRowMarked(assignment.row_mask->data(), row)) {
      return assignment.field_patch;
    }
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
  std::array<std::string_view, kMaskWordRowCount> patches;
  for (uint64_t bits = updated; bits != 0; bits &= bits - 1) {
    const int bit = std::countr_zero(bits);
    patches[bit] = column_.FindFieldPatch(
        (word_index * kMaskWordRowCount) + bit, updates_.GetIndex());
    __builtin_prefetch(patches[bit].data());
  }
  for (uint64_t bits = updated; bits != 0; bits &= bits - 1) {
    const int bit = std::countr_zero(bits);
    if (patches[bit].empty()) continue;
    matches &= ~(uint64_t{1} << bit);
    if (matcher_.Matches({.patch = patches[bit]})) {
      matches |= uint64_t{1} << bit;
    }
  }
  return matches & rows;
}

}  // namespace sivf
