#include "coordinator/recall/search_audit.h"

#include <algorithm>
#include <utility>

#include "coordinator/recall/graded_reference.h"
#include "coordinator/recall/reference_search.h"
#include "coordinator/selection/hit_selection.h"

namespace sivf {

SearchAudit::SearchAudit(TrialSearcher& searcher, std::vector<float> vector,
                         const SearchOptions& options,
                         const HitOptions& hit_options)
    : searcher_(searcher),
      options_(options),
      hit_options_(hit_options),
      input_{.vector = std::move(vector)} {
  if (hit_options.row_id.has_value())
    input_.held_out_ids = {*hit_options.row_id};
}

Task<absl::Status> SearchAudit::RepeatSearch() {
  SIVF_CO_ASSIGN_OR_RETURN(served_, co_await SelectHits(std::nullopt));
  co_return absl::OkStatus();
}

Task<absl::Status> SearchAudit::MeasureMisses(
    TrialSearcher::ReferenceEffort effort, proto::RecallSample& sample) {
  effort.probe_count = served_.stats.probe_count;
  effort.is_graded =
      !effort.are_codes_lossy &&
      AllowsGradedReference(searcher_.GetLayout(), effort.probe_count);
  HitSelection selection(options_, hit_options_);
  SIVF_CO_ASSIGN_OR_RETURN(
      reference_, co_await selection.RunRounds([&](SearchOptions options) {
        return RunReferenceRound(std::move(options), effort);
      }));
  const std::optional<double> recall = ComputeRecall(served_.hits);
  if (!recall.has_value()) co_return absl::NotFoundError("no row matches");
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::vector<LevelTrial> trials,
      co_await searcher_.RunLevelTrials(
          /*query_count=*/1, /*counts_probes=*/false,
          [&](std::span<const size_t> /*indexes*/, EffortLevel level) {
            return TryLevel(level);
          }));
  sample.set_recall(*recall);
  sample.mutable_misses()->Assign(trials[0].misses.begin(),
                                  trials[0].misses.end());
  co_return absl::OkStatus();
}

SearchAudit::Outcome SearchAudit::SelectHits(
    std::optional<EffortLevel> trial_level) {
  HitSelection selection(options_, hit_options_);
  uint32_t min_probe_count = UINT32_MAX;
  SIVF_CO_ASSIGN_OR_RETURN(
      SearchResult result,
      co_await selection.RunRounds([&](SearchOptions options) {
        options.trial_level = trial_level;
        return RunRound(std::move(options), min_probe_count);
      }));
  result.stats.probe_count = min_probe_count;
  co_return result;
}

SearchAudit::Outcome SearchAudit::RunRound(SearchOptions options,
                                           uint32_t& min_probe_count) {
  std::vector<QueryInput*> inputs = {&input_};
  SIVF_CO_ASSIGN_OR_RETURN(
      std::vector<SearchResult> results,
      co_await searcher_.SearchInputs(std::move(inputs), std::move(options)));
  min_probe_count = std::min(min_probe_count, results[0].stats.probe_count);
  co_return std::move(results[0]);
}

SearchAudit::Outcome SearchAudit::RunReferenceRound(
    SearchOptions options, TrialSearcher::ReferenceEffort effort) {
  std::vector<QueryInput> inputs = {input_};
  SIVF_CO_ASSIGN_OR_RETURN(std::vector<SearchResult> results,
                           co_await searcher_.FindNeighbors(
                               std::move(inputs), std::move(options), effort));
  co_return std::move(results[0]);
}

TrialSearcher::Results<TrialSearcher::TrialOutcome> SearchAudit::TryLevel(
    EffortLevel level) {
  SIVF_CO_ASSIGN_OR_RETURN(const SearchResult result,
                           co_await SelectHits(level));
  co_return std::vector<TrialSearcher::TrialOutcome>{
      {ComputeRecall(result.hits).value_or(1), result.stats.probe_count}};
}

std::optional<double> SearchAudit::ComputeRecall(
    std::span<const Hit> hits) const {
  return hit_options_.group_by.has_value()
             ? ComputeGroupRecall(hits, reference_.hits)
             : ComputeSampleRecall(hits, reference_.hits, options_.k);
}

}  // namespace sivf
