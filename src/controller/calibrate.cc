#include "controller/calibrate.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/logging.h"
#include "controller/calibration_policy.h"
#include "controller/task_input.h"
#include "controller/transaction.h"
#include "controller/worker_calls.h"
#include "metadata/manifest.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

// The standard error of the mean recall is then between 0.003 and 0.001. A
// large collection saves more by a smaller margin than the additional queries
// cost.
constexpr uint64_t kMinQueryCount = 512;
constexpr uint64_t kMaxQueryCount = 4096;
constexpr uint64_t kRowsPerQuery = 2500;

// Small batches keep the delay that other queries see short.
constexpr size_t kQueryBatchSize = 16;
constexpr size_t kWorkersPerConcurrentBatch = 4;
// A batch may involve every worker, so without a limit the responses that one
// node awaits would grow with the square of the worker count.
constexpr size_t kMaxConcurrentBatchCount = 16;

// Leaves kRecallDepth rows after the excluded ones are removed.
constexpr uint32_t kTruthK = 200;

// The truth probes at least this many lists, and this multiple of the result.
constexpr uint32_t kMinTruthProbeCount = 512;
constexpr uint32_t kTruthProbeFactor = 8;

// With many lists, a deeper first truth saves repeating the measurement.
constexpr uint32_t kListsPerTruthProbe = 64;

// Up to this size, probing every list costs less than a round trip.
constexpr uint64_t kMaxExhaustiveRowCount = 2000;

using IdLists = std::vector<std::vector<RowId>>;

// Each holder samples its share from its own disk.
Task<absl::StatusOr<RowBatch>> SampleQueries(const Scope& scope) {
  const auto manifest = scope.term.GetManifest();
  const Segments segments = GetSegments(*manifest);
  SIVF_CO_ASSIGN_OR_RETURN(const auto assignments,
                           AssignToHolders(scope.term, segments));
  const uint64_t row_count = std::max<uint64_t>(CountUnmarkedRows(segments), 1);
  const uint64_t query_count =
      std::clamp(row_count / kRowsPerQuery, kMinQueryCount, kMaxQueryCount);
  std::vector<Task<absl::StatusOr<proto::SampleRowsResponse>>> tasks;
  for (const auto& [node_id, indexes] : assignments) {
    Segments assigned;
    for (const size_t index : indexes) assigned.push_back(segments[index]);
    const TaskInput input = MakeSegmentInput(assigned);
    proto::SampleRowsRequest request;
    request.mutable_sources()->Add(input.sources.begin(), input.sources.end());
    request.set_row_count(1 + query_count * input.row_count / row_count);
    request.set_seed(scope.term.GetLoop().GenerateRandomBits());
    tasks.push_back(CallWorker(scope, node_id, kSampleRows, std::move(request),
                               EstimateTaskTimeout(scope, query_count, 0)));
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto responses,
      co_await CollectResults(scope.term.GetLoop(), std::move(tasks)));
  proto::Rows rows;
  for (const proto::SampleRowsResponse& response : responses) {
    rows.mutable_ids()->MergeFrom(response.rows().ids());
    rows.mutable_vectors()->append(response.rows().vectors());
  }
  co_return RowBatch{manifest->settings().dimension(),
                     {rows.ids().begin(), rows.ids().end()},
                     CopyFromBytes<float>(rows.vectors())};
}

// Measures recall with stored rows as queries. Results and truth exclude the
// rows that would bias it: the query's own row and its duplicates, and rows
// that were in the tail, all of which any probe count finds; and rows written
// during the measurement.
class RecallMeter {
 public:
  RecallMeter(const Scope& scope, RowBatch queries)
      : scope_(scope),
        manifest_(scope.term.GetManifest()),
        queries_(std::move(queries)) {}

  // Yields the smallest probe count that is sufficient relative to a search of
  // `truth_probe_count` lists, or nullopt if all neighbors are excluded.
  Task<absl::StatusOr<std::optional<uint32_t>>> FindProbeCount(
      uint32_t truth_probe_count) {
    SIVF_CO_ASSIGN_OR_RETURN(const auto truth,
                             co_await Search(kTruthK, truth_probe_count));
    const IdLists initial_truth = SelectIds(truth);
    if (ComputeRecalls(initial_truth, initial_truth).size() < 2) {
      co_return std::nullopt;
    }
    const uint32_t k = ChooseK(truth, initial_truth);
    ProbeCountSearch search(truth_probe_count);
    while (!search.IsFinished()) {
      SIVF_CO_ASSIGN_OR_RETURN(const auto results,
                               co_await Search(k, search.GetCandidate()));
      search.RecordOutcome(IsRecallSufficient(MeasureRecalls(results, truth),
                                              CountUnmarkedRows(*manifest_)));
    }
    co_return search.GetResult();
  }

 private:
  using Results = std::vector<NeighborList>;

  // A widened search counts as a miss, because its recall is that of more
  // lists. Searches widen when many rows are replaced during the measurement.
  std::vector<double> MeasureRecalls(const Results& results,
                                     const Results& truth) const {
    IdLists ids = SelectIds(results);
    size_t widened_count = 0;
    for (size_t query = 0; query < results.size(); ++query) {
      if (results[query].is_widened) {
        ids[query].clear();
        ++widened_count;
      }
    }
    std::vector<double> recalls = ComputeRecalls(ids, SelectIds(truth));
    recalls.insert(recalls.end(), widened_count, 0.0);
    return recalls;
  }

  // Returns the k that leaves kRecallDepth rows on average after the
  // exclusions.
  static uint32_t ChooseK(const Results& truth, const IdLists& truth_ids) {
    size_t depth_sum = 0;
    for (size_t query = 0; query < truth.size(); ++query) {
      const std::vector<RowId>& ids = truth_ids[query];
      const std::vector<Neighbor>& neighbors = truth[query].neighbors;
      depth_sum += ids.size() < kRecallDepth
                       ? kTruthK
                       : std::ranges::find(neighbors, ids[kRecallDepth - 1],
                                           &Neighbor::id) -
                             neighbors.begin() + 1;
    }
    return (depth_sum + truth.size() - 1) / truth.size();
  }

  Task<absl::StatusOr<Results>> Search(uint32_t k, uint32_t probe_count) const {
    Results results(queries_.ids.size());
    const size_t worker_count = scope_.term.GetNodes().GetLiveWorkers().size();
    SIVF_CO_RETURN_IF_ERROR(co_await RunConcurrently(
        scope_.term.GetLoop(),
        (results.size() + kQueryBatchSize - 1) / kQueryBatchSize,
        std::clamp<size_t>(worker_count / kWorkersPerConcurrentBatch, 1,
                           kMaxConcurrentBatchCount),
        [&](size_t batch_index) {
          return SearchQueries(batch_index * kQueryBatchSize, k, probe_count,
                               results);
        }));
    co_return results;
  }

  // Sets the results of the batch that starts at the query `begin`.
  Task<absl::Status> SearchQueries(size_t begin, uint32_t k,
                                   uint32_t probe_count,
                                   Results& results) const {
    RowBatch batch{queries_.dimension};
    for (size_t i = begin;
         i < std::min(begin + kQueryBatchSize, results.size()); ++i) {
      batch.AppendRow(queries_.ids[i], queries_.GetVectors().GetRow(i));
    }
    SIVF_CO_ASSIGN_OR_RETURN(Results batch_results,
                             co_await RetryStep(scope_, [&] {
                               return SearchBatch(batch, k, probe_count);
                             }));
    std::ranges::move(batch_results, &results[begin]);
    co_return absl::OkStatus();
  }

  // Fails at once if a segment has no live holder: the search would wait for
  // its timeout, and jobs wait for the calibration.
  Task<absl::StatusOr<Results>> SearchBatch(const RowBatch& batch, uint32_t k,
                                            uint32_t probe_count) const {
    Term& term = scope_.term;
    SIVF_CO_RETURN_IF_ERROR(
        AssignToHolders(term, GetSegments(*term.GetManifest())).status());
    co_return co_await term.GetContext().search(term.GetCollection(), batch, k,
                                                probe_count);
  }

  IdLists SelectIds(const Results& results) const {
    const ChangeSnapshot changes =
        scope_.term.GetCollection()->GetLatestSnapshot().changes;
    IdLists ids(results.size());
    for (size_t query = 0; query < results.size(); ++query) {
      const std::span<const float> vector = queries_.GetVectors().GetRow(query);
      const double own_distance =
          ComputeDistance(GetMetric(manifest_->settings()), vector, vector);
      for (const Neighbor& neighbor : results[query].neighbors) {
        if (ids[query].size() == kRecallDepth) break;
        if (neighbor.distance != own_distance &&
            !changes.HasChanged(neighbor.id, manifest_->flushed_index())) {
          ids[query].push_back(neighbor.id);
        }
      }
    }
    return ids;
  }

  const Scope& scope_;
  const std::shared_ptr<const proto::Manifest> manifest_;
  const RowBatch queries_;
};

Task<absl::StatusOr<uint32_t>> MeasureProbeCount(
    const Scope& scope, const proto::Manifest& manifest) {
  uint32_t list_count = 1;
  for (const proto::ModelInfo& model : manifest.models()) {
    list_count = std::max(list_count, model.list_count());
  }
  if (CountUnmarkedRows(manifest) <= kMaxExhaustiveRowCount) {
    co_return list_count;
  }
  SIVF_CO_ASSIGN_OR_RETURN(RowBatch queries, co_await RetryStep(scope, [&] {
                             return SampleQueries(scope);
                           }));
  RecallMeter meter(scope, std::move(queries));
  uint32_t truth_probe_count =
      std::max(kMinTruthProbeCount, list_count / kListsPerTruthProbe);
  while (true) {
    truth_probe_count = std::min(truth_probe_count, list_count);
    SIVF_CO_ASSIGN_OR_RETURN(const std::optional<uint32_t> probe_count,
                             co_await meter.FindProbeCount(truth_probe_count));
    if (!probe_count.has_value()) {
      co_return MakeProvisionalCalibration(manifest, list_count).probe_count();
    }
    if (truth_probe_count == list_count ||
        *probe_count * kTruthProbeFactor <= truth_probe_count) {
      co_return *probe_count;
    }
    truth_probe_count = *probe_count * kTruthProbeFactor * 2;
  }
}

}  // namespace

Task<absl::Status> CalibrateCollection(Term& term) {
  // The transaction locks nothing. A job aborts it before changing the models,
  // so a delayed commit cannot overwrite the job's provisional calibration.
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockSegments(term, {}));
  const auto manifest = term.GetManifest();
  SIVF_CO_ASSIGN_OR_RETURN(
      const uint32_t probe_count,
      co_await MeasureProbeCount(transaction->GetScope(), *manifest));
  proto::CommitTransactions edit;
  *edit.mutable_calibration() = MakeCalibration(*manifest, probe_count);
  SIVF_CO_RETURN_IF_ERROR(co_await transaction->Commit(std::move(edit)));
  LogInfo("collection %s: calibrated nprobe %d on %d rows",
          term.GetCollection()->GetName(), probe_count,
          CountUnmarkedRows(*manifest));
  co_return absl::OkStatus();
}

}  // namespace sivf
