#include "coordinator/search_batcher.h"

#include <algorithm>
#include <span>

#include "coordinator/fresh_search.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// A batch of this size gains little from growing further.
constexpr size_t kFullBatchQueryCount = 256;

// A batch costs one or two messages per worker. Waiting this long per worker
// keeps their share of a busy node's time roughly constant.
constexpr Duration kDelayPerWorker = 750us;

// The end of a timeout is reserved for completing a partial result or a refusal
// that names the missing segments.
constexpr Duration kMaxReservedTime = 50ms;
constexpr int kReservedTimeDivisor = 10;

// Returns the results of one request, or its first refusal.
SearchBatcher::Results TakeResults(
    std::span<absl::StatusOr<SearchResult>> outcomes) {
  std::vector<SearchResult> results;
  results.reserve(outcomes.size());
  for (absl::StatusOr<SearchResult>& outcome : outcomes) {
    SIVF_ASSIGN_OR_RETURN(results.emplace_back(), std::move(outcome));
  }
  return results;
}

}  // namespace

Task<SearchBatcher::Results> SearchBatcher::Search(
    std::shared_ptr<Collection> collection, MatrixView queries,
    const SearchOptions& options, MonotonicTime deadline) {
  const size_t query_count = queries.GetRowCount();
  if (!admission_.TryAdmit(query_count * options.k)) {
    co_return absl::ResourceExhaustedError(
        "this node has too many searches in progress");
  }

  const Key key{collection->GetId(), options};
  Queue& queue = queues_[key];
  Batch& batch = queue.pending;
  const Promise<Results> results(context_.loop);
  batch.collection = std::move(collection);
  batch.query_values.insert(batch.query_values.end(), queries.values.begin(),
                            queries.values.end());
  batch.query_count += query_count;
  batch.deadline = std::min(batch.deadline, deadline);
  batch.requests.push_back({query_count, deadline - options.timeout, results});

  if (queue.running_batch_count == 0 ||
      batch.query_count >= kFullBatchQueryCount) {
    StartPendingBatch(key);
  } else if (queue.timer_id == 0) {
    queue.timer_id = context_.loop.StartTimer(
        context_.loop.GetTime() + GetBatchDelay(*batch.collection, options),
        [this, key] { StartPendingBatch(key); });
  }
  static const auto* const timeout_error = new absl::Status(
      absl::DeadlineExceededError("the search did not finish in timeout_ms"));
  co_return co_await results.WaitUntil(deadline, *timeout_error);
}

Duration SearchBatcher::GetBatchDelay(const Collection& collection,
                                      const SearchOptions& options) const {
  const auto worker_count = static_cast<Duration::rep>(
      context_.fanout.GetLayout(collection.GetLatestSnapshot())
          ->GetWorkerCount());
  return std::min({max_delay_, kDelayPerWorker * (worker_count + 1),
                   options.timeout / kReservedTimeDivisor});
}

void SearchBatcher::StartPendingBatch(const Key& key) {
  Queue& queue = queues_.at(key);
  context_.loop.CancelTimer(std::exchange(queue.timer_id, 0));
  ++queue.running_batch_count;
  Spawn(context_.loop, RunBatch(key, std::exchange(queue.pending, {})));
}

Task<> SearchBatcher::RunBatch(Key key, Batch batch) {
  const SearchOptions& options = key.second;
  context_.metrics.batch_sizes.Record(static_cast<double>(batch.query_count));
  const MonotonicTime start_time = context_.loop.GetTime();
  for (const Batch::Request& request : batch.requests) {
    context_.metrics.stages.batch_wait.Record(start_time -
                                              request.arrival_time);
  }
  const Duration reserved_time =
      std::min(kMaxReservedTime, options.timeout / kReservedTimeDivisor);
  const size_t dimension =
      batch.collection->GetLatestSnapshot().manifest->settings().dimension();
  SearchOutcomes outcomes = co_await SearchFreshSnapshot(
      context_, *batch.collection, {batch.query_values, dimension}, options,
      batch.deadline - reserved_time, batch.deadline);

  const MonotonicTime now = context_.loop.GetTime();
  for (size_t begin = 0; const Batch::Request& request : batch.requests) {
    request.results.Resolve(outcomes.ok()
                                ? TakeResults(std::span(*outcomes).subspan(
                                      begin, request.query_count))
                                : outcomes.status());
    begin += request.query_count;
    admission_.Release(request.query_count * options.k,
                       now - request.arrival_time, now);
  }

  Queue& queue = queues_.at(key);
  if (--queue.running_batch_count > 0) co_return;
  if (queue.pending.requests.empty()) {
    queues_.erase(key);
  } else {
    StartPendingBatch(key);
  }
}

}  // namespace sivf
