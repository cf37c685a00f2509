#include "metadata/snapshot_memory.h"

#include <algorithm>

#include "attributes/record_matcher.h"
#include "attributes/record_versions.h"
#include "metadata/state_limits.h"

namespace sivf {
namespace {

constexpr uint64_t kBytesPerChange = 32;

// An update of one number has about 24 bytes in EditLoad::byte_count. It takes
// 80 as a message, and 40 in the overlay of a holder.
constexpr uint64_t kBytesPerEditByte = 5;

// Assumed for a filter that is too selective for the sample.
constexpr size_t kDefaultRowsPerMatch = 256;

uint64_t SubtractOrZero(uint64_t value, uint64_t subtrahend) {
  return value - std::min(value, subtrahend);
}

}  // namespace

uint64_t EstimateUnsharedBytes(const Snapshot& snapshot,
                               const Snapshot& later) {
  const TailSnapshot& tail = snapshot.tail;
  const uint64_t tail_bytes = tail.GetStoredByteCount() *
                              tail.CountUnsharedRows(later.tail) /
                              std::max<size_t>(tail.GetStoredRowCount(), 1);
  // Only a change of the manifest releases history.
  if (snapshot.manifest == later.manifest) return tail_bytes;
  const uint64_t kept_change_count = later.changes.CountChanges(0) -
                                     later.changes.CountChanges(snapshot.index);
  const uint64_t kept_edit_bytes =
      later.edits.GetLoadAfter(0).byte_count -
      later.edits.GetLoadAfter(snapshot.index).byte_count;
  return tail_bytes +
         (kBytesPerChange *
          SubtractOrZero(snapshot.changes.CountChanges(0), kept_change_count)) +
         (kBytesPerEditByte *
          SubtractOrZero(snapshot.edits.GetLoadAfter(0).byte_count,
                         kept_edit_bytes));
}

uint64_t EstimateOverdueHistoryBytes(const Snapshot& snapshot) {
  if (snapshot.edits.IsEmpty() &&
      snapshot.changes.CountChanges(0) <= kMaxFoldChangeCount) {
    return 0;
  }
  // The limits of an import's record fail the import instead of writes.
  const HistoryRetention retention(snapshot.manifest);
  return (kBytesPerChange *
          SubtractOrZero(snapshot.changes.CountChanges(retention.segment_index),
                         kMaxFoldChangeCount)) +
         (kBytesPerEditByte *
          SubtractOrZero(
              snapshot.edits.GetLoadAfter(retention.segment_edit_index)
                  .byte_count,
              GetFoldEditBytes(snapshot.manifest)));
}

bool IsFoldRequested(const Snapshot& snapshot, LogIndex base_index,
                     LogIndex edit_index) {
  const LogIndex index = snapshot.manifest->fold_request_index();
  return index != 0 && (snapshot.changes.CountChanges(base_index) >
                            snapshot.changes.CountChanges(index) ||
                        snapshot.edits.GetEditsAfter(edit_index).size() >
                            snapshot.edits.GetEditsAfter(index).size());
}

uint64_t EstimateTailGrowth(const TailSnapshot& tail,
                            const proto::RowEdit& edit) {
  if (!edit.has_filter() || edit.patches().empty()) return 0;
  const size_t rows_per_match =
      tail.EstimateRowsPerMatch(RecordMatcher(edit.filter()));
  const size_t match_count = std::min(
      tail.GetRowCount(),
      tail.GetStoredRowCount() /
          (rows_per_match == 0 ? kDefaultRowsPerMatch : rows_per_match));
  return match_count *
         (RecordVersions::kOverheadBytes + edit.patches(0).size());
}

}  // namespace sivf
