#pragma once

#include "base/status.h"
#include "base/task.h"
#include "bench/ground_truth.h"
#include "bench/measurements.h"
#include "bench/query_source.h"
#include "bench/workload.h"

namespace sivf {

struct ExactComparison {
  RecallCount recall;
  WrongAnswers wrong_answers;
};

// Sends `query_count` queries of `mix` both with default parameters and as
// exact searches over all lists, and compares the answers. Yields the first
// error of a request.
Task<absl::StatusOr<ExactComparison>> CompareWithExactSearch(
    ClusterAccess cluster, Workload workload, QueryMix mix, size_t query_count);

}  // namespace sivf
