#include "controller/procedures/calibrate.h"

#include <string>
#include <utility>
#include <vector>

#include "absl/strings/str_join.h"
#include "base/logging.h"
#include "controller/policy/calibration_policy.h"
#include "controller/procedures/calibration_trials.h"
#include "controller/steps/list_step.h"
#include "controller/steps/transaction.h"
#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"
#include "probing/list_statistics.h"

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

CalibrationResult SummarizeLists(const Scope& scope,
                                 const proto::Manifest& manifest) {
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
  calibration.set_summary_fingerprint(model.fingerprint());
  calibration.set_list_summaries(EncodeListSummaries(summaries));
  co_return calibration;
}

// Returns whether a release before 0.3.0 stored the calibration.
bool LacksReplayedMargins(const proto::Manifest& manifest) {
  return manifest.calibration().replayed_margins().empty() &&
         CountUnmarkedRows(manifest) > kMaxExhaustiveRowCount;
}

CalibrationResult MeasureMargin(const Scope& scope,
                                const proto::Manifest& manifest) {
  FittedMargin fitted{.mean_probe_count =
                          GetLargestModel(manifest).list_count()};
  if (CountUnmarkedRows(manifest) > kMaxExhaustiveRowCount) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const RecallTrials trials,
        co_await SampleRecallTrials(
            scope,
            ChooseCalibrationQueryCount(
                manifest, scope.term.GetNodes().CountExpectedWorkers())));
    if (trials.size() >= kMinCalibrationQueryCount / 2) {
      fitted = FitMargin(trials, GetTargetRecall(manifest.settings()),
                         CountUnmarkedRows(manifest));
    }
  }
  fitted.replayed_margins.resize(kReplayedKs.size(), fitted.margin);
  LogInfo(
      "collection %s: calibrated the margin %.2f and a mean nprobe of %d on %d "
      "rows, and the margins [%s] for k = [%s]",
      scope.term.GetCollection()->GetName(), fitted.margin,
      fitted.mean_probe_count, CountUnmarkedRows(manifest),
      absl::StrJoin(fitted.replayed_margins, ", ",
                    [](std::string* text, float margin) {
                      absl::StrAppendFormat(text, "%.2f", margin);
                    }),
      absl::StrJoin(kReplayedKs, ", "));
  co_return MakeCalibration(manifest, fitted);
}

// Updates only the probe counts, so the margin still needs its calibration.
CalibrationResult MeasureProbeCount(const Scope& scope,
                                    const proto::Manifest& manifest) {
  SIVF_CO_ASSIGN_OR_RETURN(const proto::Calibration measured,
                           co_await MeasureMargin(scope, manifest));
  proto::Calibration calibration = manifest.calibration();
  calibration.set_probe_count(measured.probe_count());
  calibration.set_first_probe_count(measured.first_probe_count());
  co_return calibration;
}

// The transaction locks nothing. A job aborts it before changing the models, so
// a delayed commit cannot overwrite the job's provisional calibration.
Task<absl::Status> CommitCalibration(
    Scope scope,
    CalibrationResult (*measure)(const Scope&, const proto::Manifest&)) {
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
  if (!NeedsCalibration(*manifest, added_share) &&
      !LacksReplayedMargins(*manifest)) {
    co_return absl::OkStatus();
  }
  scope.ReportProgress("calibrating nprobe");
  // The trials are ordinary searches, so they need the summaries in their
  // snapshot.
  if (CountUnmarkedRows(*manifest) > kMaxExhaustiveRowCount) {
    SIVF_CO_RETURN_IF_ERROR(co_await CommitCalibration(scope, SummarizeLists));
    // The probe count sets the ranking depth of the trials. With that of a
    // lower target, they miss more hits than later searches do. Under kDot,
    // unseen queries need the resulting greater margin.
    if (GetMetric(manifest->settings()) != Metric::kDot &&
        manifest->calibration().has_margin() &&
        manifest->calibration().target_recall() <
            GetTargetRecall(manifest->settings())) {
      SIVF_CO_RETURN_IF_ERROR(
          co_await CommitCalibration(scope, MeasureProbeCount));
    }
  }
  co_return co_await CommitCalibration(scope, MeasureMargin);
}

}  // namespace sivf
