#include "worker/read/row_counter.h"

#include <algorithm>
#include <utility>

#include "log/replicated_log.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// The estimated cost of looking up one ID, in bytes read.
constexpr uint64_t kIdLookupBytes = 256;

void AddListRowCounts(const LiveSegment& live, proto::RowCounts& counts) {
  const Segment& segment = *live.segment;
  const auto list_count = static_cast<int>(segment.GetModel().GetListCount());
  auto& list_row_counts = *counts.mutable_list_row_counts();
  list_row_counts.Resize(list_count, 0);
  for (int list_id = 0; list_id < list_count; ++list_id) {
    list_row_counts[list_id] +=
        segment.GetListBegin(list_id + 1) - segment.GetListBegin(list_id);
  }
}

size_t CountMarkedRows(const LiveSegment& live) {
  return live.bitmap ? live.bitmap->GetDeletedCount() : 0;
}

}  // namespace

bool RowCounter::DeadRows::CanExtendTo(const LiveSegment& live,
                                       LogIndex index) const {
  const proto::SegmentInfo& info = *live.info;
  // A forced recovery may have discarded the changes that marked `rows`.
  return GetHistoryNumber(snapshot_index) == GetHistoryNumber(index) &&
         snapshot_index <= index && marked_count == CountMarkedRows(live) &&
         base_index == info.base_index() &&
         bitmap_key == GetFileKey(info.delete_bitmap());
}

Task<absl::StatusOr<proto::RowCounts>> RowCounter::CountRows(
    ReadOperation& read) {
  std::erase_if(cached_dead_rows_, [&](const auto& entry) {
    return FindSegment(*read.snapshot.manifest, entry.first) == nullptr;
  });
  std::vector<std::shared_ptr<const DeadRows>> dead_rows;
  for (const LiveSegment& segment : read.segments) {
    const auto& cached = cached_dead_rows_[segment.info->segment_id()];
    const bool is_usable =
        cached && cached->CanExtendTo(segment, read.snapshot.index);
    dead_rows.push_back(is_usable ? cached : nullptr);
  }
  const UnreadablePageCheck page_check(read.node.file_system);
  auto counts = co_await AwaitOnExecutor(read, UpdateAndCount(read, dead_rows));
  SIVF_CO_RETURN_IF_ERROR(page_check.CheckPages());
  // Keeps the progress of an expired request too, so that retries converge.
  for (size_t index = 0; index < dead_rows.size(); ++index) {
    auto& cached = cached_dead_rows_[read.segments[index].info->segment_id()];
    if (dead_rows[index] && (!cached || cached->snapshot_index <=
                                            dead_rows[index]->snapshot_index)) {
      cached = std::move(dead_rows[index]);
    }
  }
  co_return counts;
}

Task<absl::StatusOr<proto::RowCounts>> RowCounter::UpdateAndCount(
    ReadOperation& read,
    std::vector<std::shared_ptr<const DeadRows>>& dead_rows) {
  const Snapshot& snapshot = read.snapshot;
  proto::RowCounts counts;
  TimeSlice slice(read);
  for (size_t index = 0; index < read.segments.size(); ++index) {
    const LiveSegment& segment = read.segments[index];
    const proto::SegmentInfo& info = *segment.info;
    std::shared_ptr<const DeadRows>& known = dead_rows[index];
    const LogIndex known_index =
        known ? known->snapshot_index : info.base_index();
    const uint64_t change_count = snapshot.changes.CountChanges(known_index);
    SIVF_CO_RETURN_IF_ERROR(co_await slice.BeginStep(
        std::min(change_count, info.row_count()) * kIdLookupBytes +
        segment.segment->GetModel().GetListCount() * sizeof(uint64_t)));
    if (!known || change_count > 0) {
      absl::StatusOr<DeleteBitmap> rows =
          known ? known->rows : segment.FindDeadRows(snapshot.changes);
      const absl::Status status =
          known ? segment.MarkChangedRows(snapshot.changes, known_index, *rows)
                : rows.status();
      if (!status.ok()) co_return read.ReportCorruption(segment, status);
      known = std::make_shared<const DeadRows>(
          GetFileKey(info.delete_bitmap()), info.base_index(), snapshot.index,
          *std::move(rows), CountMarkedRows(segment));
    }
    counts.add_live_row_counts(info.row_count() -
                               known->rows.GetDeletedCount());
    if (info.fingerprint() == snapshot.manifest->current_fingerprint()) {
      AddListRowCounts(segment, counts);
    }
  }
  co_return counts;
}

}  // namespace sivf
