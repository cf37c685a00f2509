#include "controller/policy/calibration_policy.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "controller/policy/compaction_policy.h"
#include "controller/policy/shard_policy.h"
#include "metadata/manifest.h"
#include "metadata/probe_inputs.h"
#include "probing/calibration.h"
#include "probing/list_limit.h"

namespace sivf {
namespace {

// journal/calibration.md has the measurements behind these constants.

// The standard error of the mean recall is then between 0.003 and 0.001. A
// large collection saves more by a lower level than the additional queries
// cost.
constexpr uint64_t kMaxQueryCount = 4096;
// Each reference search reads from every worker. With 300M rows on 400 workers,
// 512 queries took 76 s without a measured pruning, which makes it cheaper.
constexpr uint64_t kMinHugeRowCount = 32'000'000;
constexpr uint64_t kHugePrunedQueryCount = 1024;
constexpr uint64_t kRowsPerQuery = 2500;

// Leaves kMinCalibrationTrialCount trials even if a sample is a fifth smaller.
constexpr uint64_t kCoarseQueryCount = 320;

// The loss of the scan depends on how many rows of a list share a segment, so a
// shuffle changes the recall.
constexpr double kRewrittenShare = 0.25;

// Recall falls when rows are deleted, since the neighbors then span more lists.
constexpr double kShrinkFactor = 0.75;

// Times the square root of the list count.
constexpr double kProvisionalProbeFactor = 3;

// Hits in arbitrary lists need a level that grows with the list count. See
// journal/bug-recall-falls-after-training-commit.md.
constexpr double kLevelsPerDoublingOfLists = 6;
constexpr double kMaxLevelIncrease = 32;

// A new model has no list summaries. Under kDot, the distances to its centroids
// then say less about the hits. See
// journal/bug-dot-recall-falls-in-retraining.md.
constexpr EffortLevel kUnsummarizedDotHeadroom = 4;

// Each of several models also scans the ranks that the others select, and with
// their cutoff. So levels that were fitted on them are too low for one. See
// journal/bug-retraining-keeps-two-model-levels.md.
constexpr EffortLevel kSeveralModelsHeadroom = 6;

// Two trainings on the same rows differ, and a sample's summaries are noisy.
constexpr EffortLevel kMinNewModelHeadroom = 1;

// A level that was fitted without a limit of lists says nothing about that
// limit. This one has twice the lists that 80M and 300M rows needed.
constexpr EffortLevel kFirstLimitedLevel = 12;

std::set<std::string> GetSegmentFingerprints(const proto::Manifest& manifest) {
  std::set<std::string> fingerprints;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    fingerprints.insert(segment.fingerprint());
  }
  return fingerprints;
}

// Returns whether the levels were fitted for the present models and target.
bool HasCurrentLevels(const proto::Manifest& manifest) {
  const proto::Calibration& calibration = manifest.calibration();
  return !calibration.stored_row_levels().empty() &&
         calibration.target_recall() == GetTargetRecall(manifest.settings()) &&
         std::ranges::equal(GetSegmentFingerprints(manifest),
                            calibration.fingerprints());
}

bool IsUncalibrated(const proto::Manifest& manifest,
                    const proto::SegmentInfo& segment) {
  return segment.segment_id() > manifest.calibration().last_segment_id();
}

uint64_t CountUncalibratedRows(const proto::Manifest& manifest) {
  uint64_t row_count = 0;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    if (IsUncalibrated(manifest, segment)) {
      row_count += CountUnmarkedRows(segment);
    }
  }
  return row_count;
}

uint64_t CountAddedRows(const proto::Manifest& manifest) {
  return manifest.added_row_count() - manifest.calibration().added_row_count();
}

// Returns whether the rows of the first calibration have only been rewritten
// since. A greater probe count then shows no drift.
bool RepeatsFirstCalibration(const proto::Manifest& manifest) {
  constexpr double kMaxChangedShare = 0.04;
  const proto::Calibration& calibration = manifest.calibration();
  const double max_change = kMaxChangedShare * calibration.row_count();
  return calibration.probe_count() == calibration.first_probe_count() &&
         CountAddedRows(manifest) <= max_change &&
         CountUnmarkedRows(manifest) + max_change >= calibration.row_count();
}

bool WasFittedOnSeveralModels(const proto::Calibration& calibration) {
  return calibration.fingerprints_size() > 1;
}

using Levels = google::protobuf::RepeatedField<EffortLevel>;

// Returns the levels of a new model of `list_count` lists. If it
// `is_probed_separately`, it keeps the rule of the present model.
Levels EstimateLevels(const proto::Manifest& manifest, Levels levels,
                      uint32_t list_count, bool is_probed_separately = false) {
  const uint32_t old_list_count = GetLargestModel(manifest).list_count();
  const bool has_limit = HasListLimit(
      CountUnmarkedRows(manifest),
      is_probed_separately ? list_count : std::max(list_count, old_list_count));
  const bool keeps_limit =
      has_limit &&
      HasListLimit(manifest.calibration().row_count(), old_list_count) &&
      (is_probed_separately ||
       manifest.calibration().selected_shard_count() == 0);
  const bool gains_limit = has_limit && !keeps_limit;
  const double doubling_count =
      std::log2(static_cast<double>(list_count) / old_list_count);
  // At this rate, a limit remains the same share of the lists.
  const double levels_per_doubling =
      is_probed_separately && keeps_limit &&
              std::ranges::all_of(
                  levels,
                  [](EffortLevel level) { return level <= kMaxEstimatedLevel; })
          ? kLevelsPerHalving
          : kLevelsPerDoublingOfLists;
  auto increase = static_cast<EffortLevel>(std::ceil(std::clamp(
      levels_per_doubling * doubling_count, 0.0, kMaxLevelIncrease)));
  if (is_probed_separately) increase = std::max(increase, kMinNewModelHeadroom);
  // Provisional levels have that headroom already.
  if (GetMetric(manifest.settings()) == Metric::kDot &&
      !manifest.calibration().fingerprints().empty()) {
    increase += kUnsummarizedDotHeadroom;
  }
  if (WasFittedOnSeveralModels(manifest.calibration())) {
    increase += kSeveralModelsHeadroom;
  }
  for (EffortLevel& level : levels) {
    // The level 0 stands for kUnboundedLevel, so a lower sum is no increase.
    if (level > 0 || increase > kUnboundedLevel) {
      level = std::max(level, std::min(level + increase, kAllListsLevel));
    }
    if (gains_limit) level = std::max(level, kFirstLimitedLevel);
  }
  return levels;
}

}  // namespace

const proto::ModelInfo& GetLargestModel(const proto::Manifest& manifest) {
  std::map<std::string, uint64_t> row_counts;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    row_counts[segment.fingerprint()] += CountUnmarkedRows(segment);
  }
  return *FindModel(
      manifest, std::ranges::max_element(row_counts, {}, [](const auto& entry) {
                  return entry.second;
                })->first);
}

proto::Calibration MakeCalibration(const proto::Manifest& manifest,
                                   const FittedLevels& fitted) {
  const std::set<std::string> fingerprints = GetSegmentFingerprints(manifest);
  proto::Calibration calibration = manifest.calibration();
  // Earlier releases wrote these.
  calibration.DiscardUnknownFields();
  calibration.clear_margin();
  calibration.clear_replayed_margins();
  calibration.clear_previous();
  calibration.clear_previous_shard_boundaries();
  const uint32_t shard_count =
      fitted.pruning.has_value() ? CountSelectedShards(manifest) : 0;
  // Another rule changes the probe count without any drift.
  const bool has_other_rule =
      fitted.pruning.has_value() != GetPruning(calibration).has_value() ||
      shard_count != calibration.selected_shard_count();
  if (!HasCurrentLevels(manifest) || RepeatsFirstCalibration(manifest) ||
      has_other_rule) {
    calibration.set_first_probe_count(fitted.typical_probe_count);
  }
  SetPruning(fitted.pruning, calibration);
  calibration.set_selected_shard_count(shard_count);
  calibration.set_probe_count(fitted.typical_probe_count);
  calibration.mutable_stored_row_levels()->Assign(
      fitted.stored_row_levels.begin(), fitted.stored_row_levels.end());
  calibration.mutable_central_levels()->Assign(fitted.central_levels.begin(),
                                               fitted.central_levels.end());
  calibration.set_target_recall(GetTargetRecall(manifest.settings()));
  calibration.set_row_count(CountUnmarkedRows(manifest));
  calibration.mutable_fingerprints()->Assign(fingerprints.begin(),
                                             fingerprints.end());
  calibration.set_added_row_count(manifest.added_row_count());
  calibration.set_last_segment_id(manifest.last_segment_id());
  return calibration;
}

bool NeedsCalibration(const proto::Manifest& manifest, double added_share) {
  const uint64_t row_count = CountUnmarkedRows(manifest);
  const uint64_t measured_count = manifest.calibration().row_count();
  return row_count > 0 &&
         (!HasCurrentLevels(manifest) ||
          CountAddedRows(manifest) >= added_share * measured_count ||
          row_count <= kShrinkFactor * measured_count ||
          CountUncalibratedRows(manifest) >= kRewrittenShare * row_count);
}

bool IsNearlyExhaustive(const proto::Manifest& manifest,
                        uint32_t typical_probe_count) {
  constexpr uint32_t kMinCostlyProbeCount = 512;
  constexpr uint32_t kMaxListsPerProbe = 4;
  return typical_probe_count >=
         std::max(kMinCostlyProbeCount,
                  GetLargestModel(manifest).list_count() / kMaxListsPerProbe);
}

uint64_t ChooseCalibrationQueryCount(const proto::Manifest& manifest,
                                     size_t worker_count) {
  const uint64_t row_count = CountUnmarkedRows(manifest);
  if (row_count <= kMaxCoarseCalibrationRowCount) return kCoarseQueryCount;
  if (row_count >= kMinHugeRowCount) {
    return MeasuresPruning(GetMetric(manifest.settings()), row_count)
               ? kHugePrunedQueryCount
               : kMinCalibrationQueryCount;
  }
  // The first shuffle is about to make this calibration obsolete.
  if (manifest.settings().auto_compaction() &&
      ShardLayout(manifest).GetShards().empty() &&
      NeedsShuffle(manifest, worker_count)) {
    return kMinCalibrationQueryCount;
  }
  return std::clamp(row_count / kRowsPerQuery, kMinCalibrationQueryCount,
                    kMaxQueryCount);
}

proto::Calibration MakeProvisionalCalibration(const proto::Manifest& manifest,
                                              uint32_t list_count) {
  const uint32_t estimate = std::min<uint32_t>(
      list_count, std::ceil(kProvisionalProbeFactor * std::sqrt(list_count)));
  proto::Calibration calibration;
  calibration.set_probe_count(
      std::max(estimate, manifest.calibration().probe_count()));
  if (manifest.segments().empty()) return calibration;
  const proto::Calibration& previous = manifest.calibration();
  *calibration.mutable_stored_row_levels() =
      EstimateLevels(manifest, previous.stored_row_levels(), list_count);
  *calibration.mutable_central_levels() =
      EstimateLevels(manifest, previous.central_levels(), list_count);
  std::optional<ListPruning> pruning = GetPruning(previous);
  if (pruning.has_value() && WasFittedOnSeveralModels(previous)) {
    pruning->cutoff_increase = kWidestPruning.cutoff_increase;
  }
  SetPruning(pruning, calibration);
  calibration.set_target_recall(previous.target_recall());
  *calibration.mutable_center() = previous.center();
  calibration.set_central_distance(previous.central_distance());
  return calibration;
}

proto::Calibration MakeRetrainingCalibration(const proto::Manifest& manifest,
                                             const proto::ModelInfo& model,
                                             std::string list_summaries) {
  const proto::Calibration& previous = manifest.calibration();
  const uint32_t list_count = model.list_count();
  proto::Calibration calibration =
      MakeProvisionalCalibration(manifest, list_count);
  if (manifest.models_size() != 1 || manifest.segments().empty() ||
      !HasCurrentLevels(manifest) ||
      previous.summary_fingerprint() != manifest.current_fingerprint()) {
    return calibration;
  }
  const double growth = std::max(
      1.0, static_cast<double>(list_count) / manifest.models(0).list_count());
  calibration.set_probe_count(std::min<uint32_t>(
      list_count,
      std::ceil(growth * previous.probe_count() *
                std::exp2(double{kMinNewModelHeadroom} / kLevelsPerHalving))));
  *calibration.mutable_stored_row_levels() =
      EstimateLevels(manifest, previous.stored_row_levels(), list_count,
                     /*is_probed_separately=*/true);
  calibration.set_selected_shard_count(previous.selected_shard_count());
  calibration.set_summary_fingerprint(model.fingerprint());
  calibration.set_list_summaries(std::move(list_summaries));
  *calibration.mutable_previous() = previous;
  if (manifest.shard_map().fingerprint() == manifest.current_fingerprint()) {
    *calibration.mutable_previous_shard_boundaries() =
        manifest.shard_map().boundaries();
  }
  return calibration;
}

}  // namespace sivf
