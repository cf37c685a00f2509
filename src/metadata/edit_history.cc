#include "metadata/edit_history.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "attributes/patch.h"
#include "attributes/record_matcher.h"

namespace sivf {
namespace {

constexpr size_t kMinCapacity = 16;
constexpr uint64_t kEditOverheadBytes = 64;
constexpr uint64_t kFilterUpdateWeight = 4;

}  // namespace

EditLoad MeasureEdit(const proto::RowEdit& edit) {
  EditLoad load{.byte_count = kEditOverheadBytes + edit.ByteSizeLong()};
  if (IsDeleteByFilter(edit)) {
    load.filter_weight = load.delete_count = 1;
  } else if (edit.has_filter()) {
    load.filter_weight = kFilterUpdateWeight;
  }
  return load;
}

std::span<const LoggedEdit> EditSnapshot::GetEditsAfter(LogIndex index) const {
  if (IsEmpty()) return {};
  const std::span<const LoggedEdit> visible(edits_->data(), edit_count_);
  return {std::ranges::upper_bound(visible, index, {}, &LoggedEdit::index),
          visible.end()};
}

EditLoad EditSnapshot::GetLoadAfter(LogIndex index) const {
  const std::span<const LoggedEdit> edits = GetEditsAfter(index);
  if (edits.empty()) return {};
  const EditLoad& preceding = edits.front().preceding_load;
  return {total_load_.byte_count - preceding.byte_count,
          total_load_.filter_weight - preceding.filter_weight,
          total_load_.delete_count - preceding.delete_count};
}

RowBatch EditSnapshot::ApplyEdits(LogIndex index, RowBatch rows) const {
  const std::span<const LoggedEdit> edits = GetEditsAfter(index);
  if (edits.empty()) return rows;
  absl::flat_hash_map<RowId, std::string> live_records;
  for (size_t row = 0; row < rows.ids.size(); ++row) {
    live_records.emplace(rows.ids[row],
                         GetAttributeRecord(rows.attribute_records, row));
  }
  const auto patch_record = [](std::string& record, const std::string& patch) {
    if (auto patched = ApplyPatch(record, patch)) record = *std::move(patched);
  };
  for (const LoggedEdit& logged : edits) {
    const proto::RowEdit& edit = *logged.edit;
    const RecordMatcher matcher(edit.filter());
    if (IsDeleteByFilter(edit)) {
      absl::erase_if(live_records, [&](const auto& entry) {
        return matcher.Matches({entry.second});
      });
    } else if (edit.has_filter()) {
      for (auto& [id, record] : live_records) {
        if (!matcher.Matches({record})) continue;
        patch_record(record, edit.patches(0));
      }
    }
    for (int i = 0; i < edit.ids_size(); ++i) {
      const auto entry = live_records.find(edit.ids(i));
      if (entry == live_records.end()) continue;
      patch_record(entry->second, edit.patches(i));
    }
  }
  RowBatch edited{.dimension = rows.dimension};
  for (size_t row = 0; row < rows.ids.size(); ++row) {
    const auto entry = live_records.find(rows.ids[row]);
    if (entry == live_records.end()) continue;
    edited.AppendRow(entry->first, rows.GetVectors().GetRow(row),
                     entry->second);
  }
  return edited;
}

void EditHistory::RecordEdit(const proto::RowEdit& edit, LogIndex index) {
  if (contents_.edits_ == nullptr ||
      contents_.edit_count_ == contents_.edits_->size()) {
    Reallocate(0);
  }
  EditLoad& total = contents_.total_load_;
  const EditLoad load = MeasureEdit(edit);
  (*contents_.edits_)[contents_.edit_count_++] = {
      index, std::make_shared<const proto::RowEdit>(edit), total};
  total.byte_count += load.byte_count;
  total.filter_weight += load.filter_weight;
  total.delete_count += load.delete_count;
}

void EditHistory::DropEdits(LogIndex index) {
  if (contents_.GetEditsAfter(index).size() < contents_.edit_count_) {
    Reallocate(index);
  }
}

void EditHistory::Reallocate(LogIndex index) {
  const std::span<const LoggedEdit> kept = contents_.GetEditsAfter(index);
  auto edits = std::make_shared<std::vector<LoggedEdit>>(
      std::max(kMinCapacity, 2 * kept.size()));
  std::ranges::copy(kept, edits->begin());
  contents_.edit_count_ = kept.size();
  contents_.edits_ = std::move(edits);
}

}  // namespace sivf
