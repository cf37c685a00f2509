#include "controller/procedures/calibrate.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "absl/strings/str_join.h"
#include "base/async.h"
#include "base/logging.h"
#include "controller/policy/calibration_policy.h"
#include "controller/policy/training_policy.h"
#include "controller/procedures/calibration_trials.h"
#include "controller/steps/list_step.h"
#include "controller/steps/transaction.h"
#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"
#include "probing/central_region.h"
#include "probing/list_statistics.h"
#include "probing/probe_rule.h"

namespace sivf {
namespace {

using CalibrationResult = Task<absl::StatusOr<proto::Calibration>>;

// Takes the segments from the latest manifest, since merges replace them.
Task<absl::StatusOr<ListMeasurements>> MeasureModelLists(
    const Scope& scope, const proto::ModelInfo& model) {
  Segments segments = GetSegments(*scope.term.GetManifest());
  std::erase_if(segments, [&](const proto::SegmentInfo& segment) {
    return segment.fingerprint() != model.fingerprint();
  });
  co_return co_await MeasureLists(scope, segments, model);
}

// Updates the lists' summaries and the central region, and draws the queries of
// MeasureLevels.
CalibrationResult SummarizeRows(const Scope& scope,
                                const proto::Manifest& manifest, RowBatch& rows,
                                std::vector<RowBatch>& means) {
  SIVF_CO_ASSIGN_OR_RETURN(
      rows,
      co_await SampleStoredRows(
          scope, ChooseCalibrationQueryCount(
                     manifest, scope.term.GetNodes().CountExpectedWorkers())));
  const Metric metric = GetMetric(manifest.settings());
  CentralRegion region;
  co_await RunOn(scope.term.GetLoop(), scope.term.GetContext().executor, [&] {
    region = CentralRegion::Measure(metric, rows.GetVectors());
    means = region.GenerateQueries(metric, rows.GetVectors());
    // Without means, central queries scan all lists anyway.
    if (auto inner_rows = region.SelectInnerRows(metric, rows);
        inner_rows.has_value() && !means.empty()) {
      means.insert(means.begin(), *std::move(inner_rows));
    }
    rows = region.SelectOuterRows(metric, rows);
  });
  const proto::ModelInfo& model = GetLargestModel(manifest);
  SIVF_CO_ASSIGN_OR_RETURN(const ListMeasurements lists,
                           co_await RetryStep(scope, [&] {
                             return MeasureModelLists(scope, model);
                           }));
  std::vector<ListSummary> summaries(model.list_count());
  for (size_t i = 0; i < summaries.size(); ++i) {
    summaries[i] = {static_cast<float>(lists.row_counts[i]),
                    static_cast<float>(lists.radii[i])};
  }
  proto::Calibration calibration = manifest.calibration();
  RecordListImbalance(model.fingerprint(), summaries, calibration);
  calibration.set_summary_fingerprint(model.fingerprint());
  calibration.set_list_summaries(EncodeListSummaries(summaries));
  calibration.mutable_center()->Assign(region.center.begin(),
                                       region.center.end());
  calibration.set_central_distance(region.max_distance);
  co_return calibration;
}

// `means` are groups of queries in the central region. One may be stored rows.
CalibrationResult MeasureLevels(const Scope& scope,
                                const proto::Manifest& manifest,
                                const RowBatch& rows,
                                std::span<const RowBatch> means) {
  const uint64_t row_count = CountUnmarkedRows(manifest);
  const double target_recall = GetTargetRecall(manifest.settings());
  std::optional<ListPruning> pruning;
  if (MeasuresPruning(GetMetric(manifest.settings()), row_count)) {
    SIVF_CO_ASSIGN_OR_RETURN(
        pruning, co_await MeasurePruning(scope, rows, target_recall));
  }
  SIVF_CO_ASSIGN_OR_RETURN(CalibrationTrials trials,
                           co_await RunTrials(scope, rows, QueryType::kOrdinary,
                                              target_recall, pruning));
  const std::vector<LevelTrial>& typical_trials = trials.GetTypicalTrials();
  if (typical_trials.size() < kMinCalibrationTrialCount) trials = {};
  FittedLevels fitted{
      .stored_row_levels = FitBucketLevels(trials, target_recall, row_count),
      .typical_probe_count = GetLargestModel(manifest).list_count(),
      .pruning = pruning};
  if (!typical_trials.empty()) {
    fitted.typical_probe_count = InterpolateProbeCount(
        typical_trials, fitted.stored_row_levels[FindBucket(kTypicalK)]);
  }
  if (row_count <= kMaxCoarseCalibrationRowCount ||
      IsNearlyExhaustive(manifest, fitted.typical_probe_count)) {
    means = {};
  }
  fitted.central_levels.resize(kBucketKs.size(),
                               means.empty() ? kAllListsLevel : 0);
  // The innermost group needs the most lists, and may spare the others.
  for (size_t index = means.size(); index-- > 0;) {
    if (std::ranges::min(fitted.central_levels) >= kAllListsLevel) break;
    SIVF_CO_ASSIGN_OR_RETURN(
        const CalibrationTrials central_trials,
        co_await RunTrials(scope, means[index], QueryType::kCentral,
                           target_recall, pruning));
    std::ranges::transform(FitBucketLevels(central_trials, target_recall,
                                           row_count, QueryType::kCentral),
                           fitted.central_levels, fitted.central_levels.begin(),
                           std::ranges::max);
  }
  LogInfo(
      "collection %s: calibrated a mean nprobe of %d on %d rows, and the "
      "effort "
      "levels [%s] for k up to [%s], or [%s] for central queries",
      scope.term.GetCollection()->GetName(), fitted.typical_probe_count,
      row_count, absl::StrJoin(fitted.stored_row_levels, ", "),
      absl::StrJoin(kBucketKs, ", "),
      absl::StrJoin(fitted.central_levels, ", "));
  co_return MakeCalibration(manifest, fitted);
}

// The transaction locks nothing. A job aborts it before changing the models, so
// a delayed commit cannot overwrite the job's provisional calibration.
Task<absl::Status> CommitCalibration(
    Scope scope,
    std::function<CalibrationResult(const Scope&, const proto::Manifest&)>
        measure) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockSegments(scope.term, {}));
  scope.owner_id = transaction->GetId();
  const auto manifest = scope.term.GetManifest();
  if (manifest->segments().empty()) co_return absl::OkStatus();
  proto::CommitTransactions edit;
  SIVF_CO_ASSIGN_OR_RETURN(*edit.mutable_calibration(),
                           co_await measure(scope, *manifest));
  co_return co_await transaction->Commit(std::move(edit));
}

}  // namespace

Task<absl::Status> UpdateCalibration(const Scope& scope, double added_share) {
  const auto manifest = scope.term.GetManifest();
  if (!NeedsCalibration(*manifest, added_share)) co_return absl::OkStatus();
  scope.ReportProgress("calibrating nprobe");
  RowBatch rows{manifest->settings().dimension()};
  std::vector<RowBatch> means;
  if (CountUnmarkedRows(*manifest) > kMaxExhaustiveRowCount) {
    // The trials are ordinary searches, so they need these in their snapshot.
    SIVF_CO_RETURN_IF_ERROR(co_await CommitCalibration(
        scope, [&](const Scope& step, const proto::Manifest& latest) {
          return SummarizeRows(step, latest, rows, means);
        }));
  }
  co_return co_await CommitCalibration(
      scope, [&](const Scope& step, const proto::Manifest& latest) {
        return MeasureLevels(step, latest, rows, means);
      });
}

}  // namespace sivf
