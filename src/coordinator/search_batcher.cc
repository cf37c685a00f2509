#include "coordinator/search_batcher.h"

#include <algorithm>
#include <span>

#include "coordinator/fresh_read.h"
#include "coordinator/snapshot_search.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// A batch of this size gains little from growing further.
constexpr size_t kFullBatchQueryCount = 256;

// Bounds the memory of the admitted searches. A query weighs 1 per started
// kHitsPerWeight hits.
constexpr size_t kMaxAdmittedWeight = 8192;
constexpr size_t kHitsPerWeight = 100;

// The end of a timeout is reserved for completing a partial result or a refusal
// that names the missing segments.
constexpr Duration kMaxReservedTime = 50ms;
constexpr int kReservedTimeDivisor = 10;

size_t GetWeight(size_t query_count, const SearchOptions& options) {
  return query_count * ((options.k + kHitsPerWeight - 1) / kHitsPerWeight);
}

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
  const size_t weight = GetWeight(query_count, options);
  // One request may exceed the limit, so that a heavy one is never starved.
  if (admitted_weight_ >= kMaxAdmittedWeight) {
    co_return absl::ResourceExhaustedError(
        "this node has too many searches in progress");
  }
  admitted_weight_ += weight;

  const Key key{collection->GetId(), options};
  Queue& queue = queues_[key];
  Batch& batch = queue.pending;
  const Promise<Results> results(context_.loop);
  batch.collection = std::move(collection);
  batch.query_values.insert(batch.query_values.end(), queries.values.begin(),
                            queries.values.end());
  batch.query_count += query_count;
  batch.deadline = std::min(batch.deadline, deadline);
  batch.requests.push_back({query_count, results});

  if (queue.running_batch_count == 0 ||
      batch.query_count >= kFullBatchQueryCount) {
    StartPendingBatch(key);
  } else if (queue.timer_id == 0) {
    queue.timer_id = context_.loop.StartTimer(
        context_.loop.GetTime() +
            std::min(max_delay_, options.timeout / kReservedTimeDivisor),
        [this, key] { StartPendingBatch(key); });
  }
  static const auto* const timeout_error = new absl::Status(
      absl::DeadlineExceededError("the search did not finish in timeout_ms"));
  co_return co_await results.WaitUntil(deadline, *timeout_error);
}

void SearchBatcher::StartPendingBatch(const Key& key) {
  Queue& queue = queues_.at(key);
  context_.loop.CancelTimer(std::exchange(queue.timer_id, 0));
  ++queue.running_batch_count;
  Spawn(context_.loop, RunBatch(key, std::exchange(queue.pending, {})));
}

Task<> SearchBatcher::RunBatch(Key key, Batch batch) {
  const SearchOptions& options = key.second;
  const Duration reserved_time =
      std::min(kMaxReservedTime, options.timeout / kReservedTimeDivisor);
  auto outcomes = co_await ReadFreshSnapshot(
      *batch.collection, batch.deadline - reserved_time,
      [&](const ReadScope& scope) {
        const size_t dimension =
            scope.snapshot.manifest->settings().dimension();
        return SearchSnapshot(context_, scope, {batch.query_values, dimension},
                              options, batch.deadline);
      });

  for (size_t begin = 0; const Batch::Request& request : batch.requests) {
    request.results.Resolve(outcomes.ok()
                                ? TakeResults(std::span(*outcomes).subspan(
                                      begin, request.query_count))
                                : outcomes.status());
    begin += request.query_count;
  }
  admitted_weight_ -= GetWeight(batch.query_count, options);

  Queue& queue = queues_.at(key);
  if (--queue.running_batch_count > 0) co_return;
  if (queue.pending.requests.empty()) {
    queues_.erase(key);
  } else {
    StartPendingBatch(key);
  }
}

}  // namespace sivf
