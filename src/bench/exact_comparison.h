// The recall of a query mix. Exact searches are too slow for an estimate with a
// small standard error, so most queries are compared with a wide search: one
// with a far greater `nprobe` and `k`. See journal/load-generator.md.

#pragma once

#include "base/status.h"
#include "base/task.h"
#include "bench/ground_truth.h"
#include "bench/measurements.h"
#include "bench/query_source.h"
#include "bench/workload.h"

namespace sivf {

inline constexpr size_t kWideQueriesPerExactQuery = 50;

// No exact search starts later than this after the first.
inline constexpr Duration kMaxExactComparisonDuration = 120s;

struct ExactComparison {
  // Returns the recall of default searches, assuming that they lose a further
  // hit for each that wide searches lose. NaN without a query.
  double EstimateRecall() const {
    return default_against_wide.GetRecall() -
           (1 - wide_against_exact.GetRecall());
  }

  RecallCount default_against_exact;
  RecallCount default_against_wide;
  RecallCount wide_against_exact;
};

// One load process's part of a comparison.
struct ComparisonShare {
  size_t total_exact_query_count = 0;
  size_t process_index = 0;
  size_t process_count = 1;
};

// Sends queries of `mix` as default and wide searches, and some also as exact
// searches over all lists. Adds failed checks to `wrong_answers`. Yields the
// first error of a request.
Task<absl::StatusOr<ExactComparison>> CompareWithExactSearch(
    ClusterAccess cluster, Workload workload, QueryMix mix,
    ComparisonShare share, WrongAnswers& wrong_answers);

}  // namespace sivf
