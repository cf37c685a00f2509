// Prepares the benchmark's collection.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "bench/truth_ids.h"
#include "bench/workload.h"
#include "client/importer.h"

namespace sivf {

// `row_count` rows of `dataset` from `first_id`, generated on demand. Offers
// them to `truth` unless it is null.
class DatasetReader final : public RowReader {
 public:
  DatasetReader(const SyntheticDataset& dataset, uint64_t row_count,
                TruthCollector* truth, RowId first_id = 0)
      : dataset_(dataset),
        row_count_(row_count),
        truth_(truth),
        first_id_(first_id) {}

  size_t GetDimension() const override { return dataset_.GetDimension(); }
  uint64_t GetRowCount() const override { return row_count_; }
  absl::StatusOr<RowBatch> ReadRows(uint64_t begin,
                                    size_t count) const override;

 private:
  const SyntheticDataset& dataset_;
  const uint64_t row_count_;
  TruthCollector* const truth_;
  const RowId first_id_;
};

// Yields a block of `plan` from which no earlier run has written: 0 for a
// freshly loaded collection. Yields FailedPrecondition if the collection cannot
// have been loaded with this dimension and the plan's row count. Assumes that
// no earlier run had more processes than 64 or `process_count`.
Task<absl::StatusOr<uint64_t>> FindFirstUnwrittenBlock(
    ClusterAccess cluster, const RequestFactory& requests, WritePlan plan,
    size_t dimension, uint64_t process_count = 1);

// Turns off automatic compaction, then sends the next writes of `plan` in large
// requests until they have added at least `row_count` rows to the tail.
Task<absl::Status> BuildTailBacklog(ClusterAccess cluster,
                                    const RequestFactory& requests,
                                    const SyntheticDataset& dataset,
                                    WritePlan plan, uint64_t row_count);

inline constexpr uint64_t kMaxProcessCount = 1000;

}  // namespace sivf
