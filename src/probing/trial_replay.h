// Evaluates the probe rule on a query whose nearest rows and their lists are
// known. That needs no scan, so calibration can afford many values of k.

#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <vector>

#include "kernels/top_k.h"
#include "probing/calibration.h"
#include "probing/probe_rule.h"

namespace sivf {

// Replays the searches of one query. Performs no I/O. Not thread-safe.
class TrialReplay {
 public:
  // Returns the query's ranking of each model, of at most `depth` lists.
  using RankFunction = std::function<std::vector<ListRanking>(size_t depth)>;

  // Retains `models`. A top-50 search scans about `typical_probe_count` lists.
  TrialReplay(std::span<const ListStatistics> models, RankFunction rank_lists,
              double allowed_miss_share, size_t typical_probe_count);

  // Returns a trial for each of kReplayedKs and, within it, each of
  // kReplayedMargins. Requires one or more `neighbors`, sorted by key. A k
  // above their number is replayed as that number. Omits each k above `max_k`.
  std::vector<RecallTrial> ReplayTrials(std::span<const Candidate> neighbors,
                                        size_t max_k);

 private:
  RecallTrial ReplaySearch(std::span<const Candidate> neighbors,
                           const ProbeGoal& goal);
  std::vector<ListRanking> RankLists(size_t depth);

  const std::span<const ListStatistics> models_;
  const RankFunction rank_lists_;
  const double allowed_miss_share_;
  const size_t typical_probe_count_;
  size_t max_list_count_ = 0;
  size_t list_index_count_ = 0;  // Exceeds every Candidate::list_index.
  // The deepest result of `rank_lists_` so far.
  std::vector<ListRanking> rankings_;
  size_t depth_ = 0;
};

}  // namespace sivf
