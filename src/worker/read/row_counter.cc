#include "worker/read/row_counter.h"

#include <algorithm>
#include <utility>

#include "absl/container/btree_map.h"
#include "log/replicated_log.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// The estimated cost of looking up one ID, in bytes read.
constexpr uint64_t kIdLookupBytes = 256;

// Returns the number of non-empty lists.
size_t AddListRowCounts(const Segment& segment,
                        absl::btree_map<ListId, uint64_t>& row_counts) {
  const auto entries = segment.GetDirectory().GetEntries();
  for (size_t i = 0; i + 1 < entries.size(); ++i) {
    row_counts[entries[i].list_id] += entries[i + 1].begin - entries[i].begin;
  }
  return entries.size() - 1;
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
    ReadOperation& read, const proto::CountRows& request) {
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
  auto counts =
      co_await AwaitOnExecutor(read, UpdateAndCount(read, request, dead_rows));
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
    ReadOperation& read, const proto::CountRows& request,
    std::vector<std::shared_ptr<const DeadRows>>& dead_rows) {
  const Snapshot& snapshot = read.snapshot;
  proto::RowCounts counts;
  absl::btree_map<ListId, uint64_t> list_row_counts;
  TimeSlice slice(read);
  for (size_t index = 0; index < read.segments.size(); ++index) {
    const LiveSegment& segment = read.segments[index];
    const proto::SegmentInfo& info = *segment.info;
    std::shared_ptr<const DeadRows>& known = dead_rows[index];
    const LogIndex known_index =
        known ? known->snapshot_index : info.base_index();
    const uint64_t change_count = snapshot.changes.CountChanges(known_index);
    SIVF_CO_RETURN_IF_ERROR(co_await slice.BeginStep(
        std::min(change_count, info.row_count()) * kIdLookupBytes));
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
    if (request.includes_lists() &&
        info.fingerprint() == snapshot.manifest->current_fingerprint()) {
      slice.AddWork(AddListRowCounts(*segment.segment, list_row_counts) *
                    kIdLookupBytes);
    }
  }
  for (const auto& [list_id, row_count] : list_row_counts) {
    counts.add_list_ids(list_id);
    counts.add_list_row_counts(row_count);
  }
  co_return counts;
}

}  // namespace sivf
