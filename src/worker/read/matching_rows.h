// The reads that select rows by their attributes alone. Both run on the query
// executor, and hold one row mask at a time.

#pragma once

#include <cstdint>

#include "sivf/worker.pb.h"
#include "worker/read/read_operation.h"

namespace sivf {

Task<absl::StatusOr<uint64_t>> CountMatchingRows(
    ReadOperation& read, const proto::CountMatches& request);

// Requires a positive `limit`.
Task<absl::StatusOr<proto::ListedRows>> ListMatchingRowIds(
    ReadOperation& read, const proto::ListRowIds& request);

}  // namespace sivf
