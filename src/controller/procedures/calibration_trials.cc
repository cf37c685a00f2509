#include "controller/procedures/calibration_trials.h"

#include <algorithm>
#include <iterator>
#include <string_view>
#include <tuple>
#include <utility>

#include "base/bytes.h"
#include "controller/policy/compaction_policy.h"
#include "controller/steps/task_input.h"
#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

// Small batches keep the delay that other queries see short.
constexpr size_t kQueryBatchSize = 16;
constexpr size_t kWorkersPerConcurrentBatch = 4;
// A batch may involve every worker, so without a limit the responses that one
// node awaits would grow with the square of the worker count.
constexpr size_t kMaxConcurrentBatchCount = 16;

// A batch on so few rows mostly waits for round trips, and all batches together
// cost a fraction of a second. See journal/job-stalls.md.
constexpr uint64_t kMaxSmallRowCount = 50'000;
constexpr size_t kSmallConcurrentBatchCount = 8;

// The searches have the priority of users' searches, so a background
// measurement pauses after each batch for this multiple of its duration.
constexpr int kPauseFactor = 4;
constexpr Duration kMaxPauseDuration = 500ms;  // A job waits for it.

bool HasFewRows(const Term& term) {
  return CountUnmarkedRows(*term.GetManifest()) <= kMaxSmallRowCount;
}

size_t ChooseBatchConcurrency(const Term& term) {
  return std::clamp<size_t>(
      term.GetNodes().GetLiveWorkers().size() / kWorkersPerConcurrentBatch,
      HasFewRows(term) ? kSmallConcurrentBatchCount : 1,
      kMaxConcurrentBatchCount);
}

// Yields about `row_count` live rows of `segments`, in random order. Each
// holder samples its share from its own disk.
Task<absl::StatusOr<RowBatch>> SampleSegmentRows(const Scope& scope,
                                                 Segments segments,
                                                 uint64_t row_count) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto assignments,
                           AssignToHolders(scope.term, segments));
  const uint64_t total_count =
      std::max<uint64_t>(CountUnmarkedRows(segments), 1);
  std::vector<Task<absl::StatusOr<proto::SampleRowsResponse>>> tasks;
  for (const auto& [node_id, indexes] : assignments) {
    Segments assigned;
    for (const size_t index : indexes) assigned.push_back(segments[index]);
    const TaskInput input = MakeSegmentInput(assigned);
    proto::SampleRowsRequest request;
    request.mutable_sources()->Add(input.sources.begin(), input.sources.end());
    request.set_row_count(1 + row_count * input.row_count / total_count);
    request.set_seed(scope.term.GetLoop().GenerateRandomBits());
    tasks.push_back(CallWorker(scope, node_id, kSampleRows, std::move(request),
                               EstimateTaskTimeout(scope, row_count, 0)));
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto responses,
      co_await CollectResults(scope.term.GetLoop(), std::move(tasks)));
  RowBatch sample{scope.term.GetManifest()->settings().dimension()};
  const size_t vector_bytes = sample.dimension * sizeof(float);
  std::vector<std::tuple<uint64_t, RowId, std::string_view>> shuffled_rows;
  for (const proto::SampleRowsResponse& response : responses) {
    std::string_view vectors = response.rows().vectors();
    for (const RowId id : response.rows().ids()) {
      shuffled_rows.emplace_back(scope.term.GetLoop().GenerateRandomBits(), id,
                                 vectors.substr(0, vector_bytes));
      vectors.remove_prefix(vector_bytes);
    }
  }
  std::ranges::sort(shuffled_rows);
  for (const auto& [key, id, vector] : shuffled_rows) {
    sample.AppendRow(id, CopyFromBytes<float>(vector));
  }
  co_return sample;
}

// Fails at once if a segment has no live holder: the search would wait for
// its timeout, and jobs wait for the calibration.
Task<absl::StatusOr<RecallTrials>> TryBatch(Term& term, const RowBatch& batch) {
  SIVF_CO_RETURN_IF_ERROR(
      AssignToHolders(term, GetSegments(*term.GetManifest())).status());
  co_return co_await term.GetContext().run_trials(term.GetCollection(), batch);
}

// Appends the trials of the batch of `queries` that starts at `begin`.
Task<absl::Status> RunBatch(const Scope& scope, const RowBatch& queries,
                            size_t begin, RecallTrials& trials) {
  RowBatch batch{queries.dimension};
  for (size_t i = begin;
       i < std::min(begin + kQueryBatchSize, queries.ids.size()); ++i) {
    batch.AppendRow(queries.ids[i], queries.GetVectors().GetRow(i));
  }
  EventLoop& loop = scope.term.GetLoop();
  const MonotonicTime start_time = loop.GetTime();
  SIVF_CO_ASSIGN_OR_RETURN(
      RecallTrials batch_trials,
      co_await RetryStep(scope, [&] { return TryBatch(scope.term, batch); }));
  std::ranges::move(batch_trials, std::back_inserter(trials));
  if (scope.yields_to_jobs && !HasFewRows(scope.term)) {
    co_await SleepFor(loop,
                      std::min(kMaxPauseDuration,
                               kPauseFactor * (loop.GetTime() - start_time)));
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<RecallTrials>> SampleRecallTrials(const Scope& scope,
                                                      uint64_t query_count) {
  Term& term = scope.term;
  SIVF_CO_ASSIGN_OR_RETURN(
      const RowBatch queries, co_await RetryStep(scope, [&] {
        return SampleSegmentRows(scope, GetSegments(*term.GetManifest()),
                                 query_count);
      }));
  RecallTrials trials;
  SIVF_CO_RETURN_IF_ERROR(co_await RunConcurrently(
      term.GetLoop(),
      (queries.ids.size() + kQueryBatchSize - 1) / kQueryBatchSize,
      ChooseBatchConcurrency(term), [&](size_t index) {
        return RunBatch(scope, queries, index * kQueryBatchSize, trials);
      }));
  co_return trials;
}

}  // namespace sivf
