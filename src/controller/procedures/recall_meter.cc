#include "controller/procedures/recall_meter.h"

#include <algorithm>
#include <string_view>
#include <tuple>
#include <utility>

#include "base/bytes.h"
#include "controller/policy/calibration_policy.h"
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

// Leaves kRecallDepth rows after the excluded ones are removed.
constexpr uint32_t kTruthK = 200;

bool HasFewRows(const Term& term) {
  return CountUnmarkedRows(*term.GetManifest()) <= kMaxSmallRowCount;
}

size_t ChooseBatchConcurrency(const Term& term) {
  return std::clamp<size_t>(
      term.GetNodes().GetLiveWorkers().size() / kWorkersPerConcurrentBatch,
      HasFewRows(term) ? kSmallConcurrentBatchCount : 1,
      kMaxConcurrentBatchCount);
}

ChangeSnapshot GetLatestChanges(const Scope& scope) {
  return scope.term.GetCollection()->GetLatestSnapshot().changes;
}

}  // namespace

// Each holder samples its share from its own disk.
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

RecallMeter::RecallMeter(const Scope& scope, RowBatch queries)
    : scope_(scope),
      manifest_(scope.term.GetManifest()),
      queries_(std::move(queries)) {}

Task<absl::StatusOr<bool>> RecallMeter::SearchTruth(uint32_t probe_count) {
  SIVF_CO_ASSIGN_OR_RETURN(
      truth_, co_await Search(kTruthK, probe_count, 0, GetQueryCount()));
  // This many queries determine the mean depth well enough.
  constexpr size_t kMaxDepthQueryCount = 512;
  const size_t query_count = std::min(truth_.size(), kMaxDepthQueryCount);
  const ChangeSnapshot changes = GetLatestChanges(scope_);
  size_t depth_sum = 0;
  size_t usable_count = 0;
  for (size_t query = 0; query < query_count; ++query) {
    const std::vector<RowId> ids = SelectIds(query, truth_[query], changes);
    const std::vector<Neighbor>& neighbors = truth_[query].neighbors;
    usable_count += ids.empty() ? 0 : 1;
    depth_sum += ids.size() < kRecallDepth
                     ? kTruthK
                     : std::ranges::find(neighbors, ids.back(), &Neighbor::id) -
                           neighbors.begin() + 1;
  }
  if (usable_count < 2) co_return false;
  k_ = (depth_sum + query_count - 1) / query_count;
  co_return true;
}

Task<absl::StatusOr<std::vector<double>>> RecallMeter::MeasureRecalls(
    uint32_t probe_count, size_t begin, size_t end) const {
  SIVF_CO_ASSIGN_OR_RETURN(const Results results,
                           co_await Search(k_, probe_count, begin, end));
  const ChangeSnapshot changes = GetLatestChanges(scope_);
  std::vector<double> recalls;
  for (size_t query = begin; query < end; ++query) {
    const NeighborList& result = results[query - begin];
    // A widened search counts as a miss, because its recall is that of more
    // lists. Searches widen when many rows are replaced during the measurement.
    const std::optional<double> recall =
        result.is_widened || IsTruthIncomplete(query, changes)
            ? 0.0
            : ComputeRecall(SelectIds(query, result, changes),
                            SelectIds(query, truth_[query], changes));
    if (recall.has_value()) recalls.push_back(*recall);
  }
  co_return recalls;
}

Task<absl::StatusOr<RecallMeter::Results>> RecallMeter::Search(
    uint32_t k, uint32_t probe_count, size_t begin, size_t end) const {
  Results results(end - begin);
  SIVF_CO_RETURN_IF_ERROR(co_await RunConcurrently(
      scope_.term.GetLoop(),
      (results.size() + kQueryBatchSize - 1) / kQueryBatchSize,
      ChooseBatchConcurrency(scope_.term), [&](size_t batch_index) {
        const size_t offset = batch_index * kQueryBatchSize;
        return SearchQueries(
            begin + offset, k, probe_count,
            std::span(results).subspan(
                offset, std::min(kQueryBatchSize, results.size() - offset)));
      }));
  co_return results;
}

Task<absl::Status> RecallMeter::SearchQueries(
    size_t begin, uint32_t k, uint32_t probe_count,
    std::span<NeighborList> results) const {
  RowBatch batch{queries_.dimension};
  for (size_t i = begin; i < begin + results.size(); ++i) {
    batch.AppendRow(queries_.ids[i], queries_.GetVectors().GetRow(i));
  }
  EventLoop& loop = scope_.term.GetLoop();
  const MonotonicTime start_time = loop.GetTime();
  SIVF_CO_ASSIGN_OR_RETURN(Results batch_results,
                           co_await RetryStep(scope_, [&] {
                             return SearchBatch(batch, k, probe_count);
                           }));
  std::ranges::move(batch_results, results.begin());
  if (scope_.yields_to_jobs && !HasFewRows(scope_.term)) {
    co_await SleepFor(loop,
                      std::min(kMaxPauseDuration,
                               kPauseFactor * (loop.GetTime() - start_time)));
  }
  co_return absl::OkStatus();
}

// Fails at once if a segment has no live holder: the search would wait for
// its timeout, and jobs wait for the calibration.
Task<absl::StatusOr<RecallMeter::Results>> RecallMeter::SearchBatch(
    const RowBatch& batch, uint32_t k, uint32_t probe_count) const {
  Term& term = scope_.term;
  SIVF_CO_RETURN_IF_ERROR(
      AssignToHolders(term, GetSegments(*term.GetManifest())).status());
  co_return co_await term.GetContext().search(term.GetCollection(), batch, k,
                                              probe_count);
}

double RecallMeter::ComputeOwnDistance(size_t query) const {
  const std::span<const float> vector = queries_.GetVectors().GetRow(query);
  return ComputeDistance(GetMetric(manifest_->settings()), vector, vector);
}

std::vector<RowId> RecallMeter::SelectIds(size_t query,
                                          const NeighborList& result,
                                          const ChangeSnapshot& changes) const {
  const double own_distance = ComputeOwnDistance(query);
  std::vector<RowId> ids;
  for (const Neighbor& neighbor : result.neighbors) {
    if (ids.size() == kRecallDepth) break;
    if (neighbor.distance != own_distance &&
        !changes.HasChanged(neighbor.id, manifest_->flushed_index())) {
      ids.push_back(neighbor.id);
    }
  }
  return ids;
}

// Under kDot, a query can rank the list of its own row, and of similar rows,
// below all lists that the truth probes.
bool RecallMeter::IsTruthIncomplete(size_t query,
                                    const ChangeSnapshot& changes) const {
  const std::vector<Neighbor>& neighbors = truth_[query].neighbors;
  const RowId id = queries_.ids[query];
  return !neighbors.empty() &&
         ComputeOwnDistance(query) < neighbors.front().distance &&
         !changes.HasChanged(id, manifest_->flushed_index());
}

}  // namespace sivf
