// The first half of a search: routing, fan-out and widening.

#pragma once

#include <memory>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/fanout_driver.h"
#include "coordinator/service.h"
#include "kernels/matrix.h"
#include "kernels/top_k.h"
#include "metadata/model_source.h"

namespace sivf {

// The candidates that may disappear before an early search must be repeated.
// Every search asks for them, because a row's key depends on the number of
// candidates (see SubListTable), and timing decides which search is early.
inline constexpr uint32_t kSpareCandidateCount = 2;

// The services on which a search runs.
struct SearchContext {
  EventLoop& loop;
  Executor& executor;
  FanoutDriver& fanout;
  ModelSource& models;
  CoordinatorMetrics& metrics;
  bool seeds_thresholds = true;
};

// What the segments yield for one query.
struct SegmentMatches {
  // Arrays of Candidate records without a common row, each ordered by (key,
  // ID). They point into `outcomes`.
  std::vector<std::string_view> candidate_arrays;
  // The candidates' attribute records, if requested. They point there too.
  std::vector<std::pair<RowId, std::string_view>> attribute_records;
  // The rows that the workers compared to find the candidates.
  uint64_t probed_row_count = 0;
  std::vector<std::shared_ptr<const SegmentReadOutcome>> outcomes;
  // Of the first attempts, possibly repeated. They point into `outcomes`.
  std::vector<std::string_view> asked_node_ids;
  // Complete but for the hits, `worker_count` and the tail's statistics.
  SearchResult result;
};

// Returns the `k` lowest of the candidates of `matches`.
TopK MergeCandidates(const SegmentMatches& matches, size_t k);

// Searches the segments of the scope's snapshot, and yields the matches of each
// query. Routes once if all fingerprints are equal; otherwise the workers
// route. While the segments yield fewer than k rows for a query, multiplies its
// probe count by 4 and searches again, up to all lists. With a filter, the
// default probe count also grows as FilteredProbing decides. The matches
// include the lowest k + kSpareCandidateCount candidates of the probed lists.
Task<absl::StatusOr<std::vector<SegmentMatches>>> SearchSegments(
    const SearchContext& context, const ReadScope& scope, MatrixView queries,
    const SearchOptions& options);

}  // namespace sivf
