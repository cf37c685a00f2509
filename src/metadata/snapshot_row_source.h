#pragma once

#include <cstdint>

#include "base/status.h"
#include "base/task.h"
#include "kernels/matrix.h"
#include "metadata/snapshot.h"

namespace sivf {

// The rows of a snapshot have consecutive *positions*: first the live tail
// rows, then the stored rows of each segment in manifest order, live or not.
inline uint64_t CountPositions(const Snapshot& snapshot) {
  uint64_t position_count = snapshot.tail.GetRowCount();
  for (const proto::SegmentInfo& segment : snapshot.manifest->segments()) {
    position_count += segment.row_count();
  }
  return position_count;
}

// Reads whole rows of a snapshot of any age. Use it on the loop.
class SnapshotRowSource {
 public:
  virtual ~SnapshotRowSource() = default;

  // Yields the live rows among the positions [begin, end), at background
  // priority. Yields Unavailable if no holder has a segment's files loaded, and
  // ResourceExhausted if too many calls are in progress.
  virtual Task<absl::StatusOr<RowBatch>> ReadSnapshotRows(
      Snapshot snapshot, uint64_t begin, uint64_t end,
      MonotonicTime deadline) = 0;
};

}  // namespace sivf
