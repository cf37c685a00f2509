// Applies the probe rule of src/probing to the queries of a search.

#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "absl/functional/function_ref.h"
#include "coordinator/search/segment_matches.h"
#include "probing/probe_rule.h"
#include "probing/separate_probing.h"
#include "routing/routing_model.h"

namespace sivf {

using RoutingModels = std::vector<std::shared_ptr<const RoutingModel>>;

// The rule's inputs that all queries of a search share.
struct ProbeRuleSetup {
  RoutingModels models;                    // Those of the snapshot's segments.
  std::vector<ListStatistics> statistics;  // Per model.
  ProbeGoal goal;
  size_t first_depth = 0;
  // Whether the segments still store the rows that `goal` may lack, so that the
  // workers can report those near each query.
  bool reads_removed_keys = false;
  // Per model, if SeparateProbing decides, and otherwise empty.
  std::vector<ProbeGoal> model_goals;
};

// One query's ranking of each of `models`.
struct ModelRankings {
  RoutingModels models;
  size_t depth = 0;
  std::vector<ListRanking> rankings;
};

// Returns an element per query.
std::vector<ModelRankings> RankModels(const RoutingModels& models,
                                      MatrixView queries, size_t depth);

// The rule's state for one query. Performs no I/O. Not thread-safe.
class AdaptiveProbing {
 public:
  // Retains `setup`.
  AdaptiveProbing(const ProbeRuleSetup& setup, QueryType query_type)
      : setup_(&setup),
        depth_(setup.first_depth),
        progress_{.query_type = query_type} {}

  // Returns how many lists the next decision must have ranked.
  size_t GetDepth() const { return depth_; }

  bool CanUseRankings(const ModelRankings& rankings) const {
    return rankings.depth == depth_ && rankings.models == setup_->models;
  }

  // `matches` are those of all lists that the earlier decisions selected.
  // Requires CanUseRankings.
  ProbeDecision Decide(const ModelRankings& rankings, SegmentMatches& matches);

  // Returns nothing if each model scans all ranks of the last decision.
  const std::vector<std::vector<uint32_t>>& GetModelRanks() const {
    return separate_probing_.GetModelRanks();
  }

  // Returns true only if the same decisions would have been made without the
  // rows that `has_changed`. `were_removed` says whether `matches` had any.
  bool ConfirmDecisions(const ModelRankings& rankings, SegmentMatches& matches,
                        bool were_removed,
                        absl::FunctionRef<bool(RowId)> has_changed);

 private:
  ProbeDecision ApplyRule(const ModelRankings& rankings,
                          SegmentMatches& matches);

  const ProbeRuleSetup* setup_;
  size_t depth_;
  ProbeProgress progress_;
  SeparateProbing separate_probing_;
  // The candidates that have caused a further round or a deeper ranking.
  std::vector<RowId> decisive_ids_;
  bool has_decided_to_finish_ = false;
};

}  // namespace sivf
