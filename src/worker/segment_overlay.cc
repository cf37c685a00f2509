#include "worker/segment_overlay.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "attributes/patch.h"
#include "log/replicated_log.h"
#include "metadata/manifest.h"

namespace sivf {

absl::Status SegmentOverlay::ApplyEdits(const EditSnapshot& edits,
                                        LogIndex index, LiveSegment& live) {
  const std::scoped_lock lock(mutex_);
  LiveSegment latest = live;
  SelectVersion(applied_index_, latest);
  for (const LoggedEdit& logged : edits.GetEditsAfter(
           std::max(applied_index_, GetEditIndex(*live.info)))) {
    if (logged.index > index) break;
    if (logged.edit->has_filter()) {
      ApplyEditByFilter(logged, latest);
    } else {
      SIVF_RETURN_IF_ERROR(ApplyEditByIds(logged, latest));
    }
    applied_index_ = logged.index;
    if (latest.updates.index == logged.index) {
      versions_.push_back({latest.updates, latest.bitmap});
    }
  }
  SelectVersion(index, live);
  return absl::OkStatus();
}

absl::Status SegmentOverlay::ApplyEditByIds(const LoggedEdit& logged,
                                            LiveSegment& live) {
  const proto::RowEdit& edit = *logged.edit;
  std::vector<RowId> ids;
  for (const RowId id : edit.ids()) {
    if (live.MayContain(id)) ids.push_back(id);
  }
  if (ids.empty()) return absl::OkStatus();
  // A failure precedes every change, so the edit can be repeated.
  SIVF_ASSIGN_OR_RETURN(const auto rows, live.segment->FindRows(ids));
  // `rows` has the order of the IDs, and every occurrence of a stored one.
  int patch_index = 0;
  for (const auto& [position, id] : rows) {
    while (edit.ids(patch_index) != id) ++patch_index;
    PatchRow(position, edit.patches(patch_index++), logged.index, live);
  }
  return absl::OkStatus();
}

void SegmentOverlay::ApplyEditByFilter(const LoggedEdit& logged,
                                       LiveSegment& live) {
  const proto::RowEdit& edit = *logged.edit;
  const size_t row_count = live.segment->GetRowCount();
  const RowMatcher matcher = live.CreateMatcher(edit.filter());
  if (matcher.GetMaxMatchCount() == 0) return;
  std::vector<uint64_t> mask(GetMaskWordCount(row_count));
  if (matcher.MarkRows(0, row_count, mask.data()) == 0) return;
  if (!IsDeleteByFilter(edit)) {
    for (RowPosition position = 0; position < row_count; ++position) {
      if (!IsRowMarked(mask.data(), position)) continue;
      PatchRow(position, edit.patches(0), logged.index, live);
    }
    return;
  }
  auto bitmap = std::make_shared<DeleteBitmap>(
      live.bitmap ? *live.bitmap : DeleteBitmap(row_count));
  for (RowPosition position = 0; position < row_count; ++position) {
    if (IsRowMarked(mask.data(), position)) bitmap->MarkDeleted(position);
  }
  live.bitmap = std::move(bitmap);
  live.updates.index = logged.index;
}

void SegmentOverlay::PatchRow(RowPosition position, std::string_view patch,
                              LogIndex index, LiveSegment& live) {
  if (live.bitmap && live.bitmap->IsDeleted(position)) return;
  std::optional<std::string> record =
      ApplyPatch(live.GetRecord(position), patch);
  if (!record.has_value()) return;
  if (records_ == nullptr) {
    records_ =
        std::make_shared<RecordVersionTable>(live.segment->GetRowCount());
  }
  UpdatedRecords& updates = live.updates;
  if (updates.table == nullptr) updates.table = records_;
  if (records_->AddVersion(position, index, *std::move(record))) {
    ++updates.row_count;
  }
  updates.index = index;
  updates.name_mask |= ComputeNameMask(patch);
}

void SegmentOverlay::SelectVersion(LogIndex index, LiveSegment& live) const {
  const auto next = std::ranges::upper_bound(
      versions_, index, {},
      [](const Version& version) { return version.updates.index; });
  if (next == versions_.begin()) return;
  live.updates = std::prev(next)->updates;
  live.bitmap = std::prev(next)->bitmap;
}

std::shared_ptr<SegmentOverlay> OverlayCache::GetOverlay(
    const Snapshot& snapshot, const proto::SegmentInfo& segment) {
  const LogIndex edit_index = GetEditIndex(segment);
  if (segment.segment_id() == 0 ||
      snapshot.edits.GetEditsAfter(edit_index).empty()) {
    return nullptr;
  }
  std::shared_ptr<SegmentOverlay>& overlay =
      overlays_[{segment.segment_id(), edit_index,
                 snapshot.index / kForcedRecoveryIndexGap}];
  if (overlay == nullptr) overlay = std::make_shared<SegmentOverlay>();
  return overlay;
}

void OverlayCache::RemoveUnused(
    std::span<const std::shared_ptr<const proto::Manifest>> manifests,
    Executor& executor) {
  for (auto entry = overlays_.begin(); entry != overlays_.end();) {
    const Key& key = entry->first;
    if (std::ranges::any_of(manifests, [&key](const auto& manifest) {
          const auto* segment = FindSegment(*manifest, std::get<0>(key));
          return segment != nullptr &&
                 GetEditIndex(*segment) == std::get<1>(key);
        })) {
      ++entry;
      continue;
    }
    executor.Submit([overlay = std::move(entry->second)] {});
    entry = overlays_.erase(entry);
  }
}

LogIndex GetTaskReadIndex(const Snapshot& snapshot, LogIndex owner_id) {
  return FindTransaction(*snapshot.manifest, owner_id) != nullptr
             ? owner_id
             : snapshot.index;
}

}  // namespace sivf
