#pragma once

#include <functional>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/search/query_input.h"
#include "coordinator/search/search_context.h"
#include "metadata/collection.h"
#include "service/service.h"

namespace sivf {

// A round that may wait for a missing segment leaves this part of the remaining
// time to the later rounds of its selection.
inline constexpr int kLaterRoundTimeDivisor = 2;

// Requests that are searched together.
struct SearchBatch {
  using Results = absl::StatusOr<std::vector<SearchResult>>;

  struct Request {
    std::vector<QueryInput> queries;
    std::function<void(Results)> respond;
  };

  std::vector<Request> requests;
  SearchOptions options;
  MonotonicTime segment_deadline;  // Also for the log.
  MonotonicTime tail_deadline;
};

// Responds once to each request, as soon as its own queries are complete, with
// what SearchSnapshot yields on one snapshot that includes every write
// acknowledged before this call.
//
// While it obtains that snapshot, it searches the segments at a slightly older
// one, which the workers have surely applied. Between two snapshots with the
// same segments, segment rows can only disappear, so removing the rows that
// changed gives the same matches. See journal/early-search.md.
Task<> SearchFreshSnapshot(const SearchContext& context, Collection& collection,
                           SearchBatch batch);

// Returns a snapshot that the workers have probably applied. Returns the latest
// one if a search of an older one is already known to need a repetition.
const Snapshot& SelectEarlySnapshot(const Collection& collection);

}  // namespace sivf
