// The first half of a search: routing, fan-out and widening.

#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/fanout_driver.h"
#include "coordinator/service.h"
#include "kernels/matrix.h"
#include "metadata/model_source.h"

namespace sivf {

// The services on which a search runs.
struct SearchContext {
  EventLoop& loop;
  Executor& executor;
  FanoutDriver& fanout;
  ModelSource& models;
};

// What the segments yield for one query.
struct SegmentMatches {
  // Arrays of Candidate records from disjoint sets of segments, each ordered by
  // (key, ID). They point into `outcome`.
  std::vector<std::string_view> candidate_arrays;
  std::shared_ptr<const SegmentReadOutcome> outcome;
  // Complete but for the hits and the tail's statistics.
  SearchResult result;
};

// Searches the segments of the scope's snapshot, and yields the matches of each
// query. Routes once if all fingerprints are equal; otherwise the workers
// route. While the segments yield fewer than k rows for a query, multiplies its
// probe count by 4 and searches again, up to all lists.
Task<absl::StatusOr<std::vector<SegmentMatches>>> SearchSegments(
    const SearchContext& context, const ReadScope& scope, MatrixView queries,
    const SearchOptions& options);

}  // namespace sivf
