#pragma once

#include "sivf/worker.pb.h"
#include "worker/collection_context.h"
#include "worker/read/read_operation.h"
#include "worker/read/row_counter.h"
#include "worker/worker.h"

namespace sivf {

// Serves ReadSegments for all collections, and refuses with ResourceExhausted
// what exceeds the node's limits on memory and queued work. Use it on the loop.
class SegmentReader {
 public:
  SegmentReader(const NodeContext& node, const WorkerOptions& options);

  Task<absl::StatusOr<proto::ReadSegmentsResponse>> ReadSegments(
      CollectionContext& context, RowCounter& row_counter,
      const proto::ReadSegmentsRequest& request, MonotonicTime deadline);

 private:
  Task<absl::Status> RunOperation(ReadOperation& read, RowCounter& row_counter,
                                  const proto::ReadSegmentsRequest& request,
                                  proto::ReadSegmentsResponse& response);
  Task<absl::StatusOr<proto::ScanResults>> Scan(
      ReadOperation& read, const proto::ScanQueries& request);
  Task<absl::StatusOr<proto::Rows>> LookUpRows(
      ReadOperation& read, const proto::LookUpRows& request);

  Task<absl::StatusOr<proto::ListedRows>> ListRowIds(
      ReadOperation& read, const proto::ListRowIds& request);

  absl::StatusOr<Semaphore::Permit> Reserve(Semaphore& budget,
                                            uint64_t byte_count,
                                            std::string_view purpose) const;

  const NodeContext& node_;
  const uint64_t min_background_calibration_row_count_;
  Semaphore buffer_bytes_;
  Semaphore scan_bytes_;
};

}  // namespace sivf
