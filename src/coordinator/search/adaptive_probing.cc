#include "coordinator/search/adaptive_probing.h"

#include <algorithm>
#include <span>

namespace sivf {

std::vector<ModelRankings> RankModels(const RoutingModels& models,
                                      MatrixView queries, size_t depth) {
  std::vector<ModelRankings> results(queries.GetRowCount(), {models, depth});
  for (const auto& model : models) {
    const size_t count = std::min(depth, model->GetListCount());
    const std::vector<ListId> list_ids = model->SelectLists(queries, count);
    for (size_t query = 0; query < results.size(); ++query) {
      results[query].rankings.push_back(
          CreateListRanking(*model, queries.GetRow(query),
                            std::span(list_ids).subspan(query * count, count)));
    }
  }
  return results;
}

ProbeDecision AdaptiveProbing::Decide(const ModelRankings& rankings,
                                      SegmentMatches& matches) {
  ProbeDecision decision = ApplyRule(rankings, matches);
  has_decided_to_finish_ = decision.action == ProbeDecision::Action::kFinish;
  if (has_decided_to_finish_) return decision;
  for (const Candidate& row :
       std::span(matches.candidates)
           .first(progress_.sample_list_indexes.size())) {
    decisive_ids_.push_back(row.id);
  }
  progress_.query_type = decision.query_type;
  depth_ = std::max(depth_, decision.depth);
  if (!decision.ranks.empty()) progress_.MarkScanned(decision.ranks);
  return decision;
}

bool AdaptiveProbing::ConfirmDecisions(
    const ModelRankings& rankings, SegmentMatches& matches, bool were_removed,
    absl::FunctionRef<bool(RowId)> has_changed) {
  if (std::ranges::any_of(decisive_ids_, has_changed)) return false;
  if (!were_removed || !has_decided_to_finish_) return true;
  return CanUseRankings(rankings) &&
         ApplyRule(rankings, matches).action == ProbeDecision::Action::kFinish;
}

// Only the candidates of the sample are independent of predicted thresholds.
ProbeDecision AdaptiveProbing::ApplyRule(const ModelRankings& rankings,
                                         SegmentMatches& matches) {
  SortByKey(matches.candidates);
  progress_.RecordCandidates(matches.candidates, setup_->goal.k);
  progress_.match_count = matches.scanned_row_count;
  const size_t sample_size = GetSampleSize(setup_->goal.k);
  progress_.has_intact_neighbors =
      setup_->reads_removed_keys &&
      matches.removed_keys.GetThreshold() >=
          (matches.candidates.size() < sample_size
               ? kNoMaxKey
               : matches.candidates[sample_size - 1].key);
  progress_.has_removed_neighbors =
      setup_->reads_removed_keys && !progress_.has_intact_neighbors;
  if (!setup_->model_goals.empty()) {
    return separate_probing_.Decide(rankings.rankings, setup_->statistics,
                                    setup_->model_goals, progress_);
  }
  return DecideProbes(rankings.rankings, setup_->statistics, setup_->goal,
                      progress_);
}

}  // namespace sivf
