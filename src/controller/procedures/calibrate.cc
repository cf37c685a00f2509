#include "controller/procedures/calibrate.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "controller/policy/calibration_policy.h"
#include "controller/procedures/recall_meter.h"
#include "controller/steps/transaction.h"
#include "controller/steps/worker_calls.h"

namespace sivf {
namespace {

// A probe count is judged after each step. The step also bounds the time that
// the comparison of results occupies the event loop.
constexpr size_t kStepQueryCount = 256;

// Detects a mean recall below about 0.93 among the recent rows.
constexpr uint64_t kDriftQueryCount = 128;

// The truth probes at least this many lists, and this multiple of the result.
constexpr uint32_t kMinTruthProbeCount = 512;
constexpr uint32_t kTruthProbeFactor = 8;

// With many lists, a deeper first truth saves repeating the measurement.
constexpr uint32_t kListsPerTruthProbe = 64;

// Up to this size, probing every list costs less than a round trip.
constexpr uint64_t kMaxExhaustiveRowCount = 2000;

uint32_t GetMaxListCount(const proto::Manifest& manifest) {
  uint32_t list_count = 1;
  for (const proto::ModelInfo& model : manifest.models()) {
    list_count = std::max(list_count, model.list_count());
  }
  return list_count;
}

uint32_t GetFirstTruthProbeCount(uint32_t list_count) {
  return std::max(kMinTruthProbeCount, list_count / kListsPerTruthProbe);
}

Task<absl::StatusOr<bool>> IsProbeCountSufficient(const RecallMeter& meter,
                                                  uint32_t probe_count,
                                                  uint64_t row_count) {
  const size_t query_count = meter.GetQueryCount();
  std::vector<double> recalls;
  std::optional<bool> is_sufficient;
  for (size_t begin = 0; !is_sufficient.has_value(); begin += kStepQueryCount) {
    const size_t end = std::min(begin + kStepQueryCount, query_count);
    SIVF_CO_ASSIGN_OR_RETURN(
        const std::vector<double> step_recalls,
        co_await meter.MeasureRecalls(probe_count, begin, end));
    recalls.insert(recalls.end(), step_recalls.begin(), step_recalls.end());
    is_sufficient = JudgeRecalls(recalls, query_count - end, row_count);
  }
  co_return *is_sufficient;
}

Task<absl::StatusOr<uint32_t>> MeasureProbeCount(
    const Scope& scope, const proto::Manifest& manifest) {
  const uint32_t list_count = GetMaxListCount(manifest);
  const uint64_t row_count = CountUnmarkedRows(manifest);
  if (row_count <= kMaxExhaustiveRowCount) co_return list_count;
  const uint64_t query_count = ChooseCalibrationQueryCount(
      manifest, scope.term.GetNodes().GetLiveWorkers().size());
  SIVF_CO_ASSIGN_OR_RETURN(RowBatch queries, co_await RetryStep(scope, [&] {
                             return SampleSegmentRows(
                                 scope, GetSegments(*scope.term.GetManifest()),
                                 query_count);
                           }));
  RecallMeter meter(scope, std::move(queries));
  uint32_t truth_probe_count = GetFirstTruthProbeCount(list_count);
  while (true) {
    truth_probe_count = std::min(truth_probe_count, list_count);
    SIVF_CO_ASSIGN_OR_RETURN(const bool has_truth,
                             co_await meter.SearchTruth(truth_probe_count));
    if (!has_truth) {
      co_return MakeProvisionalCalibration(manifest, list_count).probe_count();
    }
    ProbeCountSearch search(truth_probe_count);
    while (!search.IsFinished()) {
      SIVF_CO_ASSIGN_OR_RETURN(const bool is_sufficient,
                               co_await IsProbeCountSufficient(
                                   meter, search.GetCandidate(), row_count));
      search.RecordOutcome(is_sufficient);
    }
    if (truth_probe_count == list_count ||
        search.GetResult() * kTruthProbeFactor <= truth_probe_count) {
      co_return search.GetResult();
    }
    truth_probe_count = search.GetResult() * kTruthProbeFactor * 2;
  }
}

// Yields the recall deficit of the rows added since the calibration. Needs no
// transaction, because it writes nothing.
Task<absl::StatusOr<double>> MeasureRecallDeficit(const Scope& scope) {
  Term& term = scope.term;
  const auto manifest = term.GetManifest();
  const uint32_t list_count = GetMaxListCount(*manifest);
  const uint32_t probe_count = manifest->calibration().probe_count();
  if (probe_count >= list_count) co_return 0;
  SIVF_CO_ASSIGN_OR_RETURN(RowBatch queries, co_await RetryStep(scope, [&] {
                             return SampleSegmentRows(
                                 scope,
                                 GetUncalibratedSegments(*term.GetManifest()),
                                 kDriftQueryCount);
                           }));
  RecallMeter meter(scope, std::move(queries));
  const uint32_t truth_probe_count =
      std::min(list_count, std::max(GetFirstTruthProbeCount(list_count),
                                    probe_count * kTruthProbeFactor));
  SIVF_CO_ASSIGN_OR_RETURN(const bool has_truth,
                           co_await meter.SearchTruth(truth_probe_count));
  if (!has_truth) co_return 0;
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::vector<double> recalls,
      co_await meter.MeasureRecalls(probe_count, 0, meter.GetQueryCount()));
  co_return ComputeRecallDeficit(*manifest, recalls);
}

Task<absl::Status> CalibrateCollection(Scope scope, double recall_deficit) {
  Term& term = scope.term;
  // The transaction locks nothing. A job aborts it before changing the models,
  // so a delayed commit cannot overwrite the job's provisional calibration.
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockSegments(term, {}));
  scope.owner_id = transaction->GetId();
  const auto manifest = term.GetManifest();
  SIVF_CO_ASSIGN_OR_RETURN(const uint32_t probe_count,
                           co_await MeasureProbeCount(scope, *manifest));
  proto::CommitTransactions edit;
  *edit.mutable_calibration() =
      MakeCalibration(*manifest, probe_count, recall_deficit);
  SIVF_CO_RETURN_IF_ERROR(co_await transaction->Commit(std::move(edit)));
  LogInfo("collection %s: calibrated nprobe %d on %d rows",
          term.GetCollection()->GetName(), probe_count,
          CountUnmarkedRows(*manifest));
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::Status> Calibrator::UpdateCalibration(const Scope& scope,
                                                 double added_share) {
  Term& term = scope.term;
  const auto manifest = term.GetManifest();
  const bool checks_drift =
      NeedsDriftCheck(*manifest, checked_added_row_count_);
  double recall_deficit = 0;
  if (checks_drift) {
    SIVF_CO_ASSIGN_OR_RETURN(recall_deficit,
                             co_await MeasureRecallDeficit(scope));
  }
  if (recall_deficit > 0 || NeedsCalibration(*manifest, added_share)) {
    scope.ReportProgress("calibrating nprobe");
    SIVF_CO_RETURN_IF_ERROR(
        co_await CalibrateCollection(scope, recall_deficit));
  }
  if (checks_drift) checked_added_row_count_ = manifest->added_row_count();
  co_return absl::OkStatus();
}

}  // namespace sivf
