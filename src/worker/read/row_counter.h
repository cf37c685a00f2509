#pragma once

#include <map>
#include <memory>
#include <vector>

#include "sivf/worker.pb.h"
#include "worker/files/file_key.h"
#include "worker/read/read_operation.h"

namespace sivf {

// Answers the CountRows requests of one collection. Remembers each segment's
// dead rows, so a repeated count examines only the changes since the last one.
// Use it on the event loop.
class RowCounter {
 public:
  Task<absl::StatusOr<proto::RowCounts>> CountRows(
      ReadOperation& read, const proto::CountRows& request);

 private:
  // The rows of a segment that are not live at `snapshot_index`.
  struct DeadRows {
    bool CanExtendTo(const LiveSegment& live, LogIndex index) const;

    FileKey bitmap_key;
    LogIndex base_index = 0;
    LogIndex snapshot_index = 0;
    DeleteBitmap rows;
    size_t marked_count = 0;  // By the bitmap and the deletes by filter.
  };

  // Brings each of `dead_rows`, which may be null, to the snapshot of `read`.
  // Runs on the query executor.
  static Task<absl::StatusOr<proto::RowCounts>> UpdateAndCount(
      ReadOperation& read, const proto::CountRows& request,
      std::vector<std::shared_ptr<const DeadRows>>& dead_rows);

  std::map<SegmentId, std::shared_ptr<const DeadRows>> cached_dead_rows_;
};

}  // namespace sivf
