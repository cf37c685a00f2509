#include "worker/segment_overlay.h"

#include <algorithm>
#include <iterator>
#include <limits>
#include <utility>

#include "log/replicated_log.h"
#include "metadata/manifest.h"
#include "metadata/state_limits.h"
#include "worker/read/filter_steps.h"
#include "worker/read/read_operation.h"

namespace sivf {
namespace {

// The size of the parts of an edit by ID.
constexpr size_t kIdsPerStep = 1024;

// The work of a simple write by filter for one row.
constexpr uint64_t kClauseBytesPerRow = 16;

// The least size of an ID with its patch in the edit history.
constexpr uint64_t kMinEditBytesPerId = 16;

// A slice always ends, so a task without a deadline waits again after this.
constexpr Duration kMaxSliceWait = 1min;

// The work of comparing a row with `patch`, and of applying it.
int64_t EstimatePatchBytes(std::string_view patch) {
  constexpr size_t kWorkPerPatchByte = 32;
  return kRowSearchBytes + (kWorkPerPatchByte * patch.size());
}

bool IsDeleted(const LiveSegment& live, RowPosition position) {
  return live.bitmap != nullptr && live.bitmap->IsDeleted(position);
}

bool ChangesRow(const LiveSegment& live, RowPosition position,
                std::string_view patch) {
  return !IsDeleted(live, position) &&
         live.updates.ChangesRecord(live.GetColumns(), position, patch);
}

}  // namespace

absl::Status SegmentOverlay::EvaluateEdits(const EditSnapshot& edits,
                                           LogIndex index,
                                           const LiveSegment& stored,
                                           int64_t& byte_budget) {
  LiveSegment live = stored;
  if (latest_.has_value()) {
    live.updates = latest_->updates;
    live.bitmap = latest_->bitmap;
  }
  for (std::span<const LoggedEdit> remaining = edits.GetEditsAfter(
           std::max(evaluated_index_, GetEditIndex(*live.info)));
       !remaining.empty() && remaining.front().index <= index &&
       byte_budget > 0;) {
    const LoggedEdit& logged = remaining.front();
    bool is_complete = false;
    if (logged.edit->has_filter()) {
      is_complete = EvaluateNextRows(logged, live, byte_budget);
    } else {
      SIVF_ASSIGN_OR_RETURN(is_complete,
                            EvaluateNextIds(logged, live, byte_budget));
    }
    if (progress_.has_effect) {
      latest_ = {logged.index, live.updates, live.bitmap};
    }
    if (!is_complete) continue;
    if (progress_.has_effect) unpublished_versions_.push_back(*latest_);
    progress_ = {};
    evaluated_index_ = logged.index;
    remaining = remaining.subspan(1);
    if (logged.edit->has_filter() && ShouldMergeVersions(edits, index, live)) {
      SIVF_RETURN_IF_ERROR(live.MergeUpdates());
      byte_budget -= live.segment->GetRowCount() * kRowSearchBytes;
      latest_ = {logged.index, live.updates, live.bitmap};
      unpublished_versions_ = {*latest_};
      merged_index_ = logged.index;
    }
  }
  return absl::OkStatus();
}

bool SegmentOverlay::ShouldMergeVersions(const EditSnapshot& edits,
                                         LogIndex index,
                                         const LiveSegment& live) const {
  const auto get_weight = [&](LogIndex begin_index, LogIndex end_index) {
    return edits.GetLoadAfter(begin_index).filter_weight -
           edits.GetLoadAfter(end_index).filter_weight;
  };
  return get_weight(evaluated_index_, index) > kMaxImportFilterWeight &&
         get_weight(std::max(merged_index_, GetEditIndex(*live.info)),
                    evaluated_index_) >= kMaxFilterWeight;
}

absl::StatusOr<bool> SegmentOverlay::EvaluateNextIds(const LoggedEdit& logged,
                                                     LiveSegment& live,
                                                     int64_t& byte_budget) {
  const proto::RowEdit& edit = *logged.edit;
  const int end =
      std::min<size_t>(progress_.offset + kIdsPerStep, edit.ids_size());
  std::vector<RowId> ids;
  for (int i = progress_.offset; i < end; ++i) {
    if (live.MayContain(edit.ids(i))) ids.push_back(edit.ids(i));
  }
  byte_budget -= ((end - progress_.offset) * kMinEditBytesPerId) +
                 ((ids.size() + 1) * kRowSearchBytes);
  // A failure precedes every change, so the step can be repeated.
  SIVF_ASSIGN_OR_RETURN(const auto rows, live.segment->FindRows(ids));
  // `rows` has the order of the IDs, and every occurrence of a stored one.
  int patch_index = progress_.offset;
  for (const auto& [position, id] : rows) {
    while (edit.ids(patch_index) != id) ++patch_index;
    const std::string& patch = edit.patches(patch_index++);
    byte_budget -= EstimatePatchBytes(patch);
    if (!ChangesRow(live, position, patch)) continue;
    live.updates.PatchRow(position, live.segment->GetRowCount(), logged.index,
                          patch, logged.edit);
    progress_.has_effect = true;
  }
  progress_.offset = end;
  return end == edit.ids_size();
}

bool SegmentOverlay::EvaluateNextRows(const LoggedEdit& logged,
                                      LiveSegment& live, int64_t& byte_budget) {
  const proto::RowEdit& edit = *logged.edit;
  const size_t row_count = live.segment->GetRowCount();
  std::shared_ptr<const RowMatcher>& matcher =
      progress_.matched_segment.matcher;
  std::vector<uint64_t>& mask = progress_.row_mask;
  if (matcher == nullptr) {
    progress_.matched_segment = live;
    matcher = std::make_shared<RowMatcher>(live.CreateMatcher(edit.filter()));
    byte_budget -= row_count + (edit.filter().ByteSizeLong() * kRowSearchBytes);
    if (matcher->GetMaxMatchCount() == 0) return true;
    mask.resize(GetMaskWordCount(row_count));
  }
  const size_t begin = progress_.offset;
  const size_t end = progress_.offset =
      std::min(begin + GetStepRowCount(*matcher), row_count);
  byte_budget -=
      (end - begin) * (kClauseBytesPerRow + EstimateRowBytes(*matcher));
  const bool has_matches = matcher->MarkRows(begin, end, mask.data()) > 0;
  const bool is_delete = IsDeleteByFilter(edit);
  // An edit without an effect spares the segment a new file at the fold.
  for (RowPosition position = begin;
       has_matches && !progress_.has_effect && position < end; ++position) {
    if (!IsRowMarked(mask.data(), position)) continue;
    if (is_delete) {
      progress_.has_effect = !IsDeleted(live, position);
    } else {
      byte_budget -= EstimatePatchBytes(edit.patches(0));
      progress_.has_effect = ChangesRow(live, position, edit.patches(0));
    }
  }
  if (end < row_count) return false;
  if (!progress_.has_effect) return true;
  if (!is_delete) {
    live.updates.PatchMarkedRows(std::move(mask), logged.index, edit.patches(0),
                                 logged.edit);
    return true;
  }
  auto bitmap = std::make_shared<DeleteBitmap>(
      live.bitmap ? *live.bitmap : DeleteBitmap(row_count));
  for (RowPosition position = 0; position < row_count; ++position) {
    if (IsRowMarked(mask.data(), position)) bitmap->MarkDeleted(position);
  }
  byte_budget -= row_count * kClauseBytesPerRow;
  live.bitmap = std::move(bitmap);
  return true;
}

void SegmentOverlay::PublishVersions() {
  if (std::exchange(min_published_index_, merged_index_) != merged_index_) {
    versions_.clear();
  }
  std::ranges::move(unpublished_versions_, std::back_inserter(versions_));
  unpublished_versions_.clear();
  published_index_ = evaluated_index_;
}

uint64_t SegmentOverlay::EstimateRemainingBytes(
    const EditSnapshot& edits, LogIndex index,
    const LiveSegment& stored) const {
  const LogIndex begin_index =
      std::max(published_index_, GetEditIndex(*stored.info));
  if (index <= begin_index) return 0;
  const EditLoad total = edits.GetLoadAfter(begin_index);
  const EditLoad later = edits.GetLoadAfter(index);
  return ((total.byte_count - later.byte_count) / kMinEditBytesPerId *
          kRowSearchBytes) +
         ((total.filter_weight - later.filter_weight) *
          stored.segment->GetRowCount() * kClauseBytesPerRow);
}

void SegmentOverlay::SelectVersion(LogIndex index, LiveSegment& live) const {
  const auto next =
      std::ranges::upper_bound(versions_, index, {}, &Version::index);
  if (next == versions_.begin()) return;
  live.updates = std::prev(next)->updates;
  live.bitmap = std::prev(next)->bitmap;
}

absl::Status SegmentOverlay::ApplyEdits(const EditSnapshot& edits,
                                        LogIndex index, LiveSegment& live) {
  int64_t byte_budget = std::numeric_limits<int64_t>::max();
  SIVF_RETURN_IF_ERROR(EvaluateEdits(edits, index, live, byte_budget));
  PublishVersions();
  SelectVersion(index, live);
  return absl::OkStatus();
}

Task<OverlayCache::Outcome> OverlayCache::ApplyEdits(
    const Snapshot& snapshot, LogIndex index,
    std::vector<LiveSegment*> segments, MonotonicTime deadline) {
  using Target = std::pair<std::shared_ptr<Entry>, LiveSegment*>;
  std::vector<Target> pending;
  for (LiveSegment* live : segments) {
    if (auto entry = GetEntry(snapshot, *live->info)) {
      pending.emplace_back(std::move(entry), live);
    }
  }
  Outcome outcome;
  while (outcome.status.ok()) {
    for (auto& [entry, live] : pending) {
      // Only this call uses the new overlay.
      if (entry->overlay.HasDiscardedVersion(index)) {
        entry = std::make_shared<Entry>();
      }
    }
    // Takes no more than a slice can evaluate, so other calls take the rest.
    std::vector<Target> slice;
    uint64_t slice_bytes = 0;
    std::erase_if(pending, [&](const Target& target) {
      const auto& [entry, live] = target;
      const uint64_t byte_count =
          entry->overlay.EstimateRemainingBytes(snapshot.edits, index, *live);
      if (byte_count == 0) {
        entry->overlay.SelectVersion(index, *live);
      } else if (!entry->is_evaluating && slice_bytes < TimeSlice::kMaxBytes) {
        slice.push_back(target);
        slice_bytes += byte_count;
      }
      return byte_count == 0;
    });
    if (pending.empty()) break;
    if (loop_.GetTime() >= deadline) {
      co_return Outcome{absl::DeadlineExceededError(absl::StrFormat(
          "the read expired before the unfolded edits were applied to %d of "
          "its segments",
          pending.size()))};
    }
    if (slice.empty()) {
      co_await slice_ended_.WaitUntil(
          std::min(deadline, loop_.GetTime() + kMaxSliceWait));
      continue;
    }
    for (const auto& [entry, live] : slice) entry->is_evaluating = true;
    outcome = co_await RunOn(loop_, executor_, [&] {
      int64_t byte_budget = TimeSlice::kMaxBytes;
      for (const auto& [entry, live] : slice) {
        const absl::Status status = entry->overlay.EvaluateEdits(
            snapshot.edits, index, *live, byte_budget);
        if (!status.ok()) return Outcome{status, live};
      }
      return Outcome();
    });
    for (const auto& [entry, live] : slice) {
      entry->overlay.PublishVersions();
      entry->is_evaluating = false;
    }
    slice_ended_.NotifyAll();
  }
  co_return outcome;
}

Task<absl::Status> OverlayCache::ApplyEditsForTask(const Snapshot& snapshot,
                                                   LogIndex owner_id,
                                                   LiveSegment& live) {
  const LogIndex index =
      FindTransaction(*snapshot.manifest, owner_id) != nullptr ? owner_id
                                                               : snapshot.index;
  const Outcome outcome = co_await ApplyEdits(
      snapshot, index, std::vector(1, &live), MonotonicTime::max());
  co_return outcome.status;
}

std::shared_ptr<OverlayCache::Entry> OverlayCache::GetEntry(
    const Snapshot& snapshot, const proto::SegmentInfo& segment) {
  const LogIndex edit_index = GetEditIndex(segment);
  if (segment.segment_id() == 0 ||
      snapshot.edits.GetEditsAfter(edit_index).empty()) {
    return nullptr;
  }
  std::shared_ptr<Entry>& entry =
      overlays_[{segment.segment_id(), edit_index,
                 snapshot.index / kForcedRecoveryIndexGap}];
  if (entry == nullptr) entry = std::make_shared<Entry>();
  return entry;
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

}  // namespace sivf
