#include "coordinator/search/live_rows.h"

#include <algorithm>
#include <cstdint>

#include "metadata/manifest_contents.h"
#include "probing/probe_rule.h"

namespace sivf {
namespace {

// A change that no bitmap has absorbed kills at most one row of the segments.
struct SegmentRowCounts {
  uint64_t unmarked_count = 0;
  uint64_t change_count = 0;  // After the lowest base index.
};

SegmentRowCounts CountSegmentRows(const Snapshot& snapshot) {
  const SegmentTotals totals = GetSegmentTotals(snapshot.manifest);
  return {totals.row_count - totals.deleted_row_count,
          snapshot.changes.CountChanges(
              std::min(snapshot.index, totals.min_base_index))};
}

// Returns whether the rows that were ever added may exceed `row_count` less
// `change_count` by as many as a mean list holds.
bool MayLackOneList(const proto::Manifest& manifest, uint64_t row_count,
                    uint64_t change_count) {
  uint64_t list_count = 1;
  uint64_t total_row_count = manifest.added_row_count();
  for (const proto::ModelInfo& model : manifest.models()) {
    if (model.has_imported_centroids() || model.trained_row_count() == 0 ||
        !model.has_complete_row_history()) {
      return true;
    }
    list_count = std::max<uint64_t>(list_count, model.list_count());
    // A restore by an older release has not marked the model.
    total_row_count = std::max(total_row_count, model.trained_row_count());
  }
  return total_row_count + change_count >= row_count + (row_count / list_count);
}

}  // namespace

// Charges the changes to each segment, and then once to all of them. Either
// lower bound can be far too low, but rarely both.
bool MayHaveFewLiveRows(const Snapshot& snapshot) {
  const uint64_t tail_row_count = snapshot.tail.GetRowCount();
  uint64_t min_live_count = tail_row_count;
  for (const proto::SegmentInfo& segment : snapshot.manifest->segments()) {
    const uint64_t row_count =
        segment.row_count() - segment.deleted_row_count();
    min_live_count +=
        row_count - std::min<uint64_t>(row_count, snapshot.changes.CountChanges(
                                                      segment.base_index()));
    if (min_live_count > kMaxExhaustiveRowCount) return false;
  }
  const SegmentRowCounts counts = CountSegmentRows(snapshot);
  return counts.unmarked_count + tail_row_count <=
         kMaxExhaustiveRowCount + counts.change_count;
}

bool MayHaveRemovedRows(const Snapshot& snapshot) {
  // A delete by filter may kill any number of rows.
  if (snapshot.edits.GetLoadAfter(0).delete_count > 0) return true;
  const SegmentRowCounts counts = CountSegmentRows(snapshot);
  return MayLackOneList(*snapshot.manifest, counts.unmarked_count,
                        counts.change_count);
}

bool MayHavePurgedRows(const Snapshot& snapshot) {
  return MayLackOneList(*snapshot.manifest,
                        GetSegmentTotals(snapshot.manifest).row_count,
                        /*change_count=*/0);
}

}  // namespace sivf
