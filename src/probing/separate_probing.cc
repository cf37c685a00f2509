#include "probing/separate_probing.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <utility>

namespace sivf {
namespace {

using Action = ProbeDecision::Action;

// Each of these actions makes the earlier ones unnecessary, or postpones them.
constexpr std::array kActionsByPrecedence = {
    Action::kFinish, Action::kScan, Action::kRankDeeper, Action::kScanAll,
    Action::kScanAllExactly};

void AddDecision(const ProbeDecision& decision, ProbeDecision& combined) {
  combined.action =
      *std::max(std::ranges::find(kActionsByPrecedence, decision.action),
                std::ranges::find(kActionsByPrecedence, combined.action));
  std::ranges::set_union(std::exchange(combined.ranks, {}), decision.ranks,
                         std::back_inserter(combined.ranks));
  combined.depth = std::max(combined.depth, decision.depth);
  combined.query_type = std::max(combined.query_type, decision.query_type);
  combined.distrusts_cutoff |= decision.distrusts_cutoff;
  combined.distrusts_narrow_margins |= decision.distrusts_narrow_margins;
}

}  // namespace

ProbeDecision SeparateProbing::Decide(std::span<const ListRanking> rankings,
                                      std::span<const ListStatistics> models,
                                      std::span<const ProbeGoal> goals,
                                      ProbeProgress progress) {
  model_progress_.resize(models.size(), {.query_type = progress.query_type});
  ProbeDecision combined;
  std::vector<ProbeDecision> decisions;
  for (size_t model = 0; model < models.size(); ++model) {
    progress.is_scanned = model_progress_[model].is_scanned;
    progress.query_type = model_progress_[model].query_type;
    decisions.push_back(DecideProbes(rankings.subspan(model, 1),
                                     models.subspan(model, 1), goals[model],
                                     progress));
    AddDecision(decisions.back(), combined);
  }
  if (combined.action != Action::kScan) combined.ranks.clear();
  if (combined.action == Action::kFinish) return combined;
  model_ranks_.assign(models.size(), {});
  for (size_t model = 0; model < models.size(); ++model) {
    ProbeDecision& decision = decisions[model];
    model_progress_[model].query_type = decision.query_type;
    if (combined.action != Action::kScan || decision.ranks.empty()) continue;
    model_progress_[model].MarkScanned(decision.ranks);
    model_ranks_[model] = std::move(decision.ranks);
  }
  return combined;
}

}  // namespace sivf
