#include "coordinator/search/search_setup.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "coordinator/search/live_rows.h"
#include "coordinator/search/search_context.h"
#include "metadata/candidate_encoding.h"
#include "metadata/manifest.h"
#include "metadata/probe_inputs.h"
#include "probing/central_region.h"

namespace sivf {
namespace {

// A partial result has no time left for a repetition, and each filter would
// need its own model. One group's holder finds the threshold itself.
bool MayPredictThresholds(const SearchContext& context,
                          const SearchSetup& setup) {
  return context.predicts_thresholds && !setup.models.empty() &&
         !setup.options.allow_partial &&
         setup.options.max_held_out_count == 0 &&
         !setup.options.trial_level.has_value() &&
         !setup.options.is_reference && setup.options.compiled_filter.empty() &&
         setup.layout.GetGroups().size() > 1 &&
         setup.initial_probe_count < setup.layout.GetMaxListCount();
}

ProbeGoal CreateGoal(const proto::Manifest& manifest,
                     const SegmentLayout& layout,
                     const SearchOptions& options) {
  const double target_recall = options.is_calibration
                                   ? GetTargetRecall(manifest.settings())
                                   : GetSearchTargetRecall(manifest);
  ProbeGoal goal{.k = options.k,
                 .has_filter = !options.compiled_filter.empty(),
                 .permitted_miss = 1 - target_recall};
  // A calibration must not depend on its predecessor.
  if (!options.is_calibration) {
    goal.typical_probe_count = manifest.calibration().probe_count();
  }
  goal.metric = GetMetric(manifest.settings());
  goal.calibrated_row_count = manifest.calibration().row_count();
  if (options.is_calibration || goal.calibrated_row_count == 0) {
    goal.calibrated_row_count = layout.GetRowCount();
  }
  goal.pruning = options.is_calibration
                     ? DecodePruning(options.trial_list_margin,
                                     options.trial_cutoff_increase)
                     : GetPruning(manifest.calibration());
  if (goal.pruning.has_value()) {
    goal.calibrated_shard_count =
        options.is_calibration ? CountSelectedShards(manifest)
                               : manifest.calibration().selected_shard_count();
  }
  // A calibration tries the levels that would precede any audit.
  goal.levels = options.trial_level.has_value()
                    ? EffortLevels{.trial_level = options.trial_level,
                                   .assumes_audits = !options.is_calibration}
                    : GetEffortLevels(manifest);
  if (options.request_class_index.has_value()) {
    goal.request_class = SearchClass::FromIndex(*options.request_class_index);
    goal.levels.min_level = goal.levels.GetLevel(*goal.request_class);
  }
  return goal;
}

// With fewer than k stored rows, widening would reach all lists anyway.
bool NeedsAllLists(const Snapshot& snapshot, const SegmentLayout& layout,
                   const SearchOptions& options) {
  if (layout.GetRowCount() < options.k) return true;
  if (options.probe_count != 0) return false;
  const ProbeGoal goal = CreateGoal(*snapshot.manifest, layout, options);
  return goal.levels.GetCalibratedLevel(goal.GetClass(QueryType::kOrdinary)) >=
             kAllListsLevel ||
         layout.GetRowCount() <= kMaxExhaustiveRowCount ||
         MayHaveFewLiveRows(snapshot);
}

// Returns whether the segments have exactly the two models of a retraining,
// each with its own calibration. A calibration fits one level for all models.
bool ProbesModelsSeparately(const SearchSetup& setup) {
  const proto::Calibration& calibration = setup.manifest->calibration();
  const auto& row_counts = setup.layout.GetModelRowCounts();
  return row_counts.size() == 2 && !setup.options.is_calibration &&
         row_counts.contains(calibration.summary_fingerprint()) &&
         row_counts.contains(calibration.previous().summary_fingerprint());
}

// Returns the goal for the model that a retraining replaces.
ProbeGoal CreatePreviousGoal(const proto::Calibration& previous,
                             ProbeGoal goal) {
  const auto view_levels = [](const auto& levels) {
    return std::span(levels.data(), levels.size());
  };
  goal.levels.stored_row_levels = view_levels(previous.stored_row_levels());
  goal.levels.central_levels = view_levels(previous.central_levels());
  goal.typical_probe_count = previous.probe_count();
  goal.calibrated_row_count = previous.row_count();
  goal.calibrated_shard_count = previous.selected_shard_count();
  return goal;
}

ListStatistics GetListStatistics(const SearchSetup& setup,
                                 const RoutingModel& model) {
  const proto::Manifest& manifest = *setup.manifest;
  const SegmentLayout& layout = setup.layout;
  const proto::Calibration& calibration = manifest.calibration();
  const Fingerprint& fingerprint = model.GetFingerprint();
  ListStatistics statistics = {model.GetMetric(), model.GetListCount(),
                               layout.GetModelRowCounts().at(fingerprint)};
  statistics.first_list_index = GetFirstListIndex(manifest, fingerprint);
  statistics.long_rows = layout.FindLongRows(fingerprint);
  if (const proto::ShardMap& shards = manifest.shard_map();
      fingerprint == shards.fingerprint()) {
    statistics.shard_boundaries =
        std::span(shards.boundaries().data(), shards.boundaries_size());
  }
  if (fingerprint == calibration.summary_fingerprint()) {
    statistics.encoded_summaries = calibration.list_summaries();
  }
  if (!ProbesModelsSeparately(setup)) return statistics;
  statistics.row_count = layout.GetRowCount();
  if (fingerprint == calibration.previous().summary_fingerprint()) {
    statistics.encoded_summaries = calibration.previous().list_summaries();
    const auto& boundaries = calibration.previous_shard_boundaries();
    statistics.shard_boundaries =
        std::span(boundaries.data(), boundaries.size());
  }
  return statistics;
}

ProbeRuleSetup CreateRuleSetup(const Snapshot& snapshot,
                               const SearchSetup& setup, RoutingModels models) {
  const proto::Manifest& manifest = *snapshot.manifest;
  ProbeRuleSetup rule{.models = std::move(models), .goal = setup.goal.value()};
  // The levels must suffice without the further lists that this causes.
  rule.goal.may_lack_rows =
      !setup.options.is_calibration && MayHaveRemovedRows(snapshot);
  rule.reads_removed_keys = rule.goal.may_lack_rows && !rule.goal.has_filter &&
                            !setup.options.is_exact &&
                            !MayHavePurgedRows(snapshot);
  for (const auto& model : rule.models) {
    rule.statistics.push_back(GetListStatistics(setup, *model));
    if (!ProbesModelsSeparately(setup)) continue;
    const proto::Calibration& previous = manifest.calibration().previous();
    rule.model_goals.push_back(model->GetFingerprint() ==
                                       previous.summary_fingerprint()
                                   ? CreatePreviousGoal(previous, rule.goal)
                                   : rule.goal);
  }
  rule.first_depth = ChooseRankingDepth(rule.goal, setup.initial_probe_count,
                                        setup.layout.GetMaxListCount());
  return rule;
}

}  // namespace

QueryType SearchSetup::ClassifyType(std::span<const float> query) const {
  if (manifest == nullptr) return QueryType::kOrdinary;
  const proto::Calibration& calibration = manifest->calibration();
  const std::span center(calibration.center().data(),
                         calibration.center_size());
  return IsCentral(GetMetric(manifest->settings()), center,
                   calibration.central_distance(), query)
             ? QueryType::kCentral
             : QueryType::kOrdinary;
}

uint32_t GetInitialProbeCount(const Snapshot& snapshot,
                              const SegmentLayout& layout,
                              const SearchOptions& options) {
  uint32_t requested = options.probe_count;
  if (requested == 0) requested = options.typical_probe_count;
  if (requested == 0)
    requested = snapshot.manifest->calibration().probe_count();
  return requested == 0 || NeedsAllLists(snapshot, layout, options)
             ? layout.GetMaxListCount()
             : std::min(requested, layout.GetMaxListCount());
}

Task<absl::StatusOr<SearchSetup>> CreateSearchSetup(
    const SearchContext& context, const ReadScope& scope,
    const SearchOptions& options) {
  const proto::Manifest& manifest = *scope.snapshot.manifest;
  const CollectionId collection_id = scope.snapshot.collection_id;
  SearchSetup setup{.layout = *scope.layout,
                    .options = options,
                    .metrics = context.metrics,
                    .seeds_thresholds = context.seeds_thresholds};
  if (manifest.segments().empty()) co_return setup;
  if (options.probe_count == 0) {
    setup.goal = CreateGoal(manifest, setup.layout, options);
  }
  setup.manifest = &manifest;
  setup.initial_probe_count =
      GetInitialProbeCount(scope.snapshot, setup.layout, options);
  const bool is_routed = !options.force_per_segment_routing;
  const bool uses_rule = options.probe_count == 0 &&
                         !NeedsAllLists(scope.snapshot, setup.layout, options);
  if (!is_routed && !uses_rule) co_return setup;
  RoutingModels models;
  for (const auto& [fingerprint, row_count] :
       setup.layout.GetModelRowCounts()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        auto model, co_await context.models.GetModel(collection_id, fingerprint,
                                                     scope.deadline));
    models.push_back(std::move(model));
  }
  if (is_routed) setup.models = models;
  if (uses_rule) {
    setup.rule = CreateRuleSetup(scope.snapshot, setup, std::move(models));
  }
  if (MayPredictThresholds(context, setup)) {
    setup.predictor = context.predictors.GetPredictor(
        collection_id, *setup.models.front(), setup.GetDecisiveCount(),
        options.probe_count);
    setup.first_statistics = GetListStatistics(setup, *setup.models.front());
  }
  co_return setup;
}

}  // namespace sivf
