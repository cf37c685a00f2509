// The true nearest rows of the truth queries, and recall against them.

#pragma once

#include <cstdint>
#include <vector>

#include "base/executor.h"
#include "base/file_system.h"
#include "base/status.h"
#include "bench/catalog.h"
#include "bench/messages.h"
#include "bench/write_history.h"

namespace sivf {

// Twice kHitCount, so that enough neighbors outlast the deletes.
inline constexpr size_t kTruthDepth = 100;

// For each truth query, the IDs of its kTruthDepth nearest loaded rows.
using TruthIds = std::vector<uint32_t>;

// Searches the rows [0, row_count) by brute force. Requires at least
// kTruthDepth rows.
TruthIds ComputeTruthIds(const Catalog& catalog, uint64_t row_count,
                         Executor& executor);

// An .ibin file holds the query count, the depth and then the IDs, all as
// little-endian uint32. Reading returns InvalidArgument for another shape or
// for an ID of `row_count` or more.
absl::StatusOr<TruthIds> ReadTruthFile(FileSystem& file_system,
                                       const Path& path, uint64_t row_count);
absl::Status WriteTruthFile(FileSystem& file_system, const Path& path,
                            const TruthIds& ids);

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
  // Retains `catalog` and `history`.
  GroundTruth(const Catalog& catalog, const WriteHistory& history,
              const TruthIds& ids);

  // Compares the queries with the vectors written since the last call.
  void IncludeWrites(Executor& executor);

  // Counts how many of the rows that were nearest during the search it found.
  // A row with a concurrent write is expected, so recall is never overstated.
  // Requires a call of IncludeWrites after the search.
  RecallCount MeasureRecall(const TruthSample& sample) const;

 private:
  struct Neighbor {
    double distance = 0;
    RowVersion version;
  };

  const Catalog& catalog_;
  const WriteHistory& history_;
  // Per query and by distance, all row versions up to the distance of the last.
  std::vector<std::vector<Neighbor>> neighbors_;
  uint64_t included_write_count_ = 0;
};

}  // namespace sivf
