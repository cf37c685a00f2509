// The loop that runs the steps which the QueryPlans of a batch ask for.

#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/search/query_input.h"
#include "coordinator/search/search_context.h"
#include "coordinator/search/tail_merge.h"

namespace sivf {

// One search of the segments in `scope`, and of a tail.
struct SearchJob {
  const SearchContext& context;
  const ReadScope& scope;
  const SearchOptions& options;
  MonotonicTime tail_deadline;
  // Yields the snapshot of the results (see TailMerge), or null if the matches
  // are obsolete. If it is empty, the snapshot is that of `scope`.
  std::function<Task<absl::StatusOr<const Snapshot*>>()>
      wait_for_result_snapshot;
  // Receives the outcome for an index into the inputs, at most once.
  std::function<void(size_t, QueryOutcome)> deliver;
};

// Delivers each outcome as soon as it is known. Yields when all steps have
// ended, with the first error. A query is not delivered after an error, or if
// its matches do not suffice for the snapshot of the results.
Task<absl::Status> RunSearch(const SearchJob& job,
                             std::vector<QueryInput*> inputs);

using SearchOutcomes = absl::StatusOr<std::vector<QueryOutcome>>;

// Searches the segments and the tail of the scope's snapshot.
Task<SearchOutcomes> SearchSnapshot(const SearchContext& context,
                                    const ReadScope& scope,
                                    std::vector<QueryInput> inputs,
                                    const SearchOptions& options);

// The same, but leaves each ranking in its input, for a later search.
Task<SearchOutcomes> SearchSnapshotInPlace(const SearchContext& context,
                                           const ReadScope& scope,
                                           std::vector<QueryInput*> inputs,
                                           const SearchOptions& options);

}  // namespace sivf
