#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "coordinator/recall/level_searches.h"
#include "sivf/recall.pb.h"

namespace sivf {

// Compares the hits that one query of a request returns with those that the
// same request selects from the true neighbors. Use it on the event loop.
class SearchAudit {
 public:
  // Retains `searcher` and both options.
  SearchAudit(TrialSearcher& searcher, std::vector<float> vector,
              const SearchOptions& options, const HitOptions& hit_options);

  // Searches at the snapshot's own levels.
  Task<absl::Status> RepeatSearch();

  // Follows a successful RepeatSearch, which sets `effort.probe_count`. Sets
  // the recall of that search and the misses of `sample`. Yields NotFound if
  // the request has no true hit.
  Task<absl::Status> MeasureMisses(TrialSearcher::ReferenceEffort effort,
                                   proto::RecallSample& sample);

 private:
  using Outcome = Task<absl::StatusOr<SearchResult>>;

  // Its probe count is the least of all rounds.
  Outcome SelectHits(std::optional<EffortLevel> trial_level);
  Outcome RunRound(SearchOptions options, uint32_t& min_probe_count);
  Outcome RunReferenceRound(SearchOptions options,
                            TrialSearcher::ReferenceEffort effort);
  TrialSearcher::Results<TrialSearcher::TrialOutcome> TryLevel(
      EffortLevel level);

  std::optional<double> ComputeRecall(std::span<const Hit> hits) const;

  TrialSearcher& searcher_;
  const SearchOptions& options_;
  const HitOptions& hit_options_;
  QueryInput input_;
  SearchResult served_;
  SearchResult reference_;
};

}  // namespace sivf
