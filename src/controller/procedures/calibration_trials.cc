#include "controller/procedures/calibration_trials.h"

#include <algorithm>
#include <array>
#include <random>
#include <span>
#include <string_view>
#include <tuple>
#include <utility>

#include "absl/strings/str_join.h"
#include "base/async.h"
#include "base/bytes.h"
#include "base/logging.h"
#include "controller/policy/calibration_policy.h"
#include "controller/policy/compaction_policy.h"
#include "controller/policy/sample_seed.h"
#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

constexpr size_t kMaxConcurrentSampleCount = 64;

// Small batches keep the delay that other queries see short.
constexpr size_t kQueryBatchSize = 16;
constexpr size_t kWorkersPerConcurrentBatch = 4;
// A batch may involve every worker, so without a limit the responses that one
// node awaits would grow with the square of the worker count. With 16
// batches, they delayed the renewals of the controller's lease on 400 workers.
constexpr size_t kMaxConcurrentBatchCount = 4;

// A batch on so few rows mostly waits for round trips. See
// journal/job-stalls.md.
constexpr uint64_t kMaxSmallRowCount = 50'000;
constexpr size_t kSmallConcurrentBatchCount = 2;

// The searches have the priority of users' searches, so a background
// measurement pauses after each turn for this multiple of its duration.
constexpr int kPauseFactor = 4;
constexpr Duration kMaxPauseDuration = 500ms;  // A job waits for it.

// The recall of a greater k varies less between queries, and its searches are
// costly. So only one batch in `period` measures up to that k, and only
// `max_count` such batches.
struct BatchDepth {
  size_t period = 1;
  size_t max_count = SIZE_MAX;
  uint32_t max_k = 0;
};
constexpr std::array<BatchDepth, 4> kBatchDepths = {{{16, 2, kBucketKs.back()},
                                                     {8, 8, 1000},
                                                     {2, SIZE_MAX, 100},
                                                     {1, SIZE_MAX, kTypicalK}}};
constexpr uint64_t kMinRowsPerHit = 8;
// Central queries try many levels each.
constexpr uint32_t kMaxCentralK = 100;

// The levels are fitted afterwards, so an imprecise loss costs no recall.
constexpr size_t kPruningBatchCount = 12;

// About the part of the permitted miss that a fitted level takes.
constexpr double kTypicalMissShare = 0.7;

bool HasFewRows(const Term& term) {
  return CountUnmarkedRows(*term.GetManifest()) <= kMaxSmallRowCount;
}

size_t ChooseBatchConcurrency(const Term& term) {
  return std::clamp<size_t>(
      term.GetNodes().GetLiveWorkers().size() / kWorkersPerConcurrentBatch,
      HasFewRows(term) ? kSmallConcurrentBatchCount : 1,
      kMaxConcurrentBatchCount);
}

uint32_t ChooseMaxK(const proto::Manifest& manifest, size_t batch_index) {
  const BatchDepth& depth =
      *std::ranges::find_if(kBatchDepths, [&](const BatchDepth& candidate) {
        return batch_index % candidate.period == 0 &&
               batch_index / candidate.period < candidate.max_count;
      });
  return std::clamp<uint64_t>(CountUnmarkedRows(manifest) / kMinRowsPerHit,
                              kTypicalK, depth.max_k);
}

struct SegmentSample {
  NodeId holder_id;
  proto::SampleRowsRequest request;
  proto::SampleRowsResponse response;
};

// Divides `row_count` among `segments` in proportion to their rows. Each has
// its own request, so the sample does not depend on the placement.
absl::StatusOr<std::vector<SegmentSample>> PlanSegmentSamples(
    const Term& term, const Segments& segments, uint64_t row_count,
    std::mt19937_64& random) {
  SIVF_ASSIGN_OR_RETURN(const auto assignments,
                        AssignToHolders(term, segments));
  std::vector<SegmentSample> samples(segments.size());
  for (const auto& [node_id, indexes] : assignments) {
    for (const size_t index : indexes) samples[index].holder_id = node_id;
  }
  const uint64_t total_count =
      std::max<uint64_t>(CountUnmarkedRows(segments), 1);
  uint64_t remainder = random() % total_count;
  for (size_t i = 0; i < segments.size(); ++i) {
    const uint64_t share =
        remainder + (row_count * CountUnmarkedRows(segments[i]));
    remainder = share % total_count;
    proto::SampleRowsRequest& request = samples[i].request;
    request.add_sources()->set_segment_id(segments[i].segment_id());
    request.set_row_count(share / total_count);
    request.set_seed(random());
  }
  std::erase_if(samples, [](const SegmentSample& sample) {
    return sample.request.row_count() == 0;
  });
  return samples;
}

Task<absl::Status> ReadSegmentSample(const Scope& scope,
                                     SegmentSample& sample) {
  SIVF_CO_ASSIGN_OR_RETURN(
      sample.response,
      co_await CallWorker(
          scope, sample.holder_id, kSampleRows, sample.request,
          EstimateTaskTimeout(scope, sample.request.row_count(), 0)));
  co_return absl::OkStatus();
}

// Yields about `row_count` live rows of the segments, in pseudorandom order.
// The holders read them from their own disks.
Task<absl::StatusOr<RowBatch>> SampleSegmentRows(const Scope& scope,
                                                 uint64_t row_count) {
  const auto manifest = scope.term.GetManifest();
  std::mt19937_64 random(DeriveSampleSeed(*manifest));
  SIVF_CO_ASSIGN_OR_RETURN(
      std::vector<SegmentSample> samples,
      PlanSegmentSamples(scope.term, GetSegments(*manifest), row_count,
                         random));
  SIVF_CO_RETURN_IF_ERROR(co_await RunConcurrently(
      scope.term.GetLoop(), samples.size(), kMaxConcurrentSampleCount,
      [&](size_t i) { return ReadSegmentSample(scope, samples[i]); }));
  RowBatch sample{manifest->settings().dimension()};
  const size_t vector_bytes = sample.dimension * sizeof(float);
  std::vector<std::tuple<uint64_t, RowId, std::string_view>> shuffled_rows;
  for (const auto& [holder_id, request, response] : samples) {
    std::string_view vectors = response.rows().vectors();
    for (const RowId id : response.rows().ids()) {
      shuffled_rows.emplace_back(random(), id, vectors.substr(0, vector_bytes));
      vectors.remove_prefix(vector_bytes);
    }
  }
  std::ranges::sort(shuffled_rows);
  for (const auto& [key, id, vector] : shuffled_rows) {
    sample.AppendRow(id, CopyFromBytes<float>(vector));
  }
  co_return sample;
}

size_t CountBatches(const RowBatch& queries) {
  return (queries.GetVectors().GetRowCount() + kQueryBatchSize - 1) /
         kQueryBatchSize;
}

// Returns `batch` with its part of `queries`, and its `max_k`.
CalibrationBatch MakeBatch(const proto::Manifest& manifest,
                           const RowBatch& queries, QueryType type,
                           size_t batch_index, CalibrationBatch batch) {
  const MatrixView vectors = queries.GetVectors();
  const size_t begin = batch_index * kQueryBatchSize;
  const size_t count = std::min(kQueryBatchSize, vectors.GetRowCount() - begin);
  const std::span values = vectors.GetRows(begin, count).values;
  batch.queries = {queries.dimension, {}, {values.begin(), values.end()}};
  batch.max_k = type == QueryType::kCentral ? kMaxCentralK
                                            : ChooseMaxK(manifest, batch_index);
  if (!queries.ids.empty()) {
    const std::span ids = std::span(queries.ids).subspan(begin, count);
    batch.queries.ids.assign(ids.begin(), ids.end());
  }
  return batch;
}

// Runs `batch_count` batches from `first_index` at once, while no other
// calibration of this controller runs any. They have the other fields of
// `prototype`.
Task<absl::StatusOr<std::vector<CalibrationTrials>>> RunTurn(
    const Scope& scope, const RowBatch& queries, QueryType type,
    size_t first_index, size_t batch_count, const CalibrationBatch& prototype) {
  Term& term = scope.term;
  EventLoop& loop = term.GetLoop();
  const Semaphore::Permit turn =
      co_await term.GetContext().calibration_turn.Acquire();
  SIVF_CO_RETURN_IF_ERROR(scope.CheckActive());
  // Without a live holder, the search would wait for its timeout, and jobs wait
  // for the calibration.
  SIVF_CO_RETURN_IF_ERROR(
      AssignToHolders(term, GetSegments(*term.GetManifest())).status());
  std::vector<Task<absl::StatusOr<CalibrationTrials>>> tasks;
  for (size_t i = first_index; i < first_index + batch_count; ++i) {
    tasks.push_back(term.GetContext().run_trials(
        term.GetCollection(),
        MakeBatch(*term.GetManifest(), queries, type, i, prototype)));
  }
  const MonotonicTime start_time = loop.GetTime();
  auto results = co_await CollectResults(loop, std::move(tasks));
  if (scope.yields_to_jobs && results.ok() && !HasFewRows(term)) {
    co_await SleepFor(loop,
                      std::min(kMaxPauseDuration,
                               kPauseFactor * (loop.GetTime() - start_time)));
  }
  co_return results;
}

Task<absl::StatusOr<ListPruning>> SelectPruning(const Scope& scope,
                                                const RowBatch& rows,
                                                double target_recall,
                                                PruningCandidates candidates) {
  const size_t batch_count = std::min(CountBatches(rows), kPruningBatchCount);
  const size_t concurrency = ChooseBatchConcurrency(scope.term);
  const CalibrationBatch prototype{.target_recall = target_recall,
                                   .compared_prunings = candidates.settings};
  CalibrationTrials trials;
  for (size_t first = 0; first < batch_count; first += concurrency) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const std::vector<CalibrationTrials> batches,
        co_await RetryStep(scope, [&] {
          return RunTurn(scope, rows, QueryType::kOrdinary, first,
                         std::min(concurrency, batch_count - first), prototype);
        }));
    for (const CalibrationTrials& batch : batches) trials.Append(batch);
  }
  const std::vector<double> losses = trials.ComputeMeanLosses();
  const ListPruning pruning =
      candidates.SelectCheapest(losses, 1 - target_recall);
  LogInfo(
      "collection %s: selected the list margin %g and the cutoff increase %g; "
      "the settings lose [%s] of the hits",
      scope.term.GetCollection()->GetName(), pruning.list_margin,
      pruning.cutoff_increase, absl::StrJoin(losses, ", "));
  co_return pruning;
}

}  // namespace

Task<absl::StatusOr<ListPruning>> MeasurePruning(const Scope& scope,
                                                 const RowBatch& rows,
                                                 double target_recall) {
  SIVF_CO_ASSIGN_OR_RETURN(const ListPruning pruning,
                           co_await SelectPruning(scope, rows, target_recall,
                                                  GetMarginCandidates()));
  co_return co_await SelectPruning(scope, rows, target_recall,
                                   GetCutoffCandidates(pruning.list_margin));
}

Task<absl::StatusOr<RowBatch>> SampleStoredRows(const Scope& scope,
                                                uint64_t row_count) {
  co_return co_await RetryStep(
      scope, [&] { return SampleSegmentRows(scope, row_count); });
}

Task<absl::StatusOr<CalibrationTrials>> RunTrials(
    const Scope& scope, const RowBatch& queries, QueryType type,
    double target_recall, std::optional<ListPruning> pruning) {
  const size_t batch_count = CountBatches(queries);
  const size_t concurrency = ChooseBatchConcurrency(scope.term);
  const double permitted_miss = 1 - target_recall;
  CalibrationTrials trials;
  // It sets the depth of the rankings, which affects the recall. So the trials
  // use the count that later searches will have, as far as it is known.
  uint32_t typical_probe_count = 0;
  for (size_t first = 0; first < batch_count; first += concurrency) {
    const CalibrationBatch prototype{.target_recall = target_recall,
                                     .typical_probe_count = typical_probe_count,
                                     .pruning = pruning};
    SIVF_CO_ASSIGN_OR_RETURN(
        const std::vector<CalibrationTrials> batches,
        co_await RetryStep(scope, [&] {
          return RunTurn(scope, queries, type, first,
                         std::min(concurrency, batch_count - first), prototype);
        }));
    for (const CalibrationTrials& batch : batches) trials.Append(batch);
    if (type == QueryType::kCentral && !HasFewRows(scope.term) &&
        NeedsMostLists(trials, target_recall)) {
      co_return CalibrationTrials{};
    }
    const std::vector<LevelTrial>& typical = trials.GetTypicalTrials();
    if (type != QueryType::kCentral && !typical.empty()) {
      typical_probe_count = InterpolateProbeCount(
          typical,
          MissBound(typical, 0).FindLevel(kTypicalMissShare * permitted_miss));
    }
    const auto manifest = scope.term.GetManifest();
    if (typical.size() >= kMinCalibrationTrialCount &&
        !manifest->segments().empty() &&
        IsNearlyExhaustive(*manifest, typical_probe_count)) {
      break;
    }
  }
  co_return trials;
}

}  // namespace sivf
