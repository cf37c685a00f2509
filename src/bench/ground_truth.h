// The truth during a run with writes, and recall against it.

#pragma once

#include <cstdint>
#include <vector>

#include "base/executor.h"
#include "bench/messages.h"
#include "bench/truth_ids.h"
#include "bench/write_history.h"
#include "datasets/synthetic_dataset.h"

namespace sivf {

struct RecallCount {
  void Merge(const RecallCount& other) {
    query_count += other.query_count;
    found_count += other.found_count;
    expected_count += other.expected_count;
  }

  // Returns NaN without a query.
  double GetRecall() const {
    return static_cast<double>(found_count) /
           static_cast<double>(expected_count);
  }

  uint64_t query_count = 0;
  uint64_t found_count = 0;
  uint64_t expected_count = 0;
};

// The answer to a truth query.
struct TruthSample {
  size_t truth_index = 0;
  RequestInterval interval;
  Answer answer;
};

// The truth at any moment of a run with writes. Not thread-safe.
class GroundTruth {
 public:
  // Retains `dataset` and `history`.
  GroundTruth(const SyntheticDataset& dataset, const WriteHistory& history,
              const TruthIds& ids);

  // Compares the queries with the vectors written since the last call.
  void IncludeWrites(Executor& executor);

  // Counts how many of the rows that were nearest during the search it found.
  // A row with a concurrent write is expected, so recall is never overstated.
  // The truth has no extra rows, so each one in the answer displaces its last.
  // Requires a call of IncludeWrites after the search.
  RecallCount MeasureRecall(const TruthSample& sample) const;

 private:
  struct Neighbor {
    double distance = 0;
    RowVersion version;
  };

  const SyntheticDataset& dataset_;
  const WriteHistory& history_;
  // Per query and by distance, all row versions up to the distance of the last.
  std::vector<std::vector<Neighbor>> neighbors_;
  uint64_t included_write_count_ = 0;
};

}  // namespace sivf
