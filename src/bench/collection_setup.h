// Prepares the benchmark's collection.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "bench/workload.h"
#include "client/importer.h"

namespace sivf {

// The rows [0, row_count) of `catalog`, generated on demand.
class CatalogReader final : public RowReader {
 public:
  CatalogReader(const Catalog& catalog, uint64_t row_count)
      : catalog_(catalog), row_count_(row_count) {}

  size_t GetDimension() const override { return catalog_.GetDimension(); }
  uint64_t GetRowCount() const override { return row_count_; }
  absl::StatusOr<RowBatch> ReadRows(uint64_t begin,
                                    size_t count) const override {
    return catalog_.GenerateRows(begin, count);
  }

 private:
  const Catalog& catalog_;
  const uint64_t row_count_;
};

// Yields a block of `plan` from which no earlier run has written: 0 for a
// freshly loaded collection. Yields FailedPrecondition if the collection cannot
// have been loaded with this dimension and the plan's row count.
Task<absl::StatusOr<uint64_t>> FindFirstUnwrittenBlock(
    ClusterAccess cluster, const RequestFactory& requests, WritePlan plan,
    size_t dimension);

// Turns off automatic compaction, then sends the next writes of `plan` in large
// requests until they have added at least `row_count` rows to the tail.
Task<absl::Status> BuildTailBacklog(ClusterAccess cluster,
                                    const RequestFactory& requests,
                                    const Catalog& catalog, WritePlan plan,
                                    uint64_t row_count);

// FindFirstUnwrittenBlock relies on this limit on the load processes of a run.
inline constexpr uint64_t kMaxProcessCount = 64;

}  // namespace sivf
