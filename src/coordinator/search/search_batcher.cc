#include "coordinator/search/search_batcher.h"

#include <algorithm>

#include "coordinator/fanout/query_chunks.h"
#include "coordinator/search/query_routing.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// A batch of this size is worth its messages, and waits only for the rest of a
// burst: the requests that a multiplexing client sent together. That takes this
// fraction of the ordinary delay.
constexpr size_t kLargeBatchQueryCount = 32;
constexpr int kBurstDelayDivisor = 24;

// A batch of this size gains little from growing further.
constexpr size_t kFullBatchQueryCount = 512;

// A batch costs one or two messages per worker. Waiting this long per worker
// keeps their share of a busy node's time roughly constant.
constexpr Duration kDelayPerWorker = 750us;

// The end of a timeout is reserved for completing a partial result or a refusal
// that names the missing segments.
constexpr Duration kMaxReservedTime = 50ms;
constexpr int kReservedTimeDivisor = 10;

// A batch has the earliest deadline of its requests, but takes at most this
// fraction from the timeout of any. A request that was delayed for longer on
// its way here times out alone.
constexpr int kDeadlineSkewDivisor = 2;

// For admission, this many probed lists count as one hit if they outnumber a
// query's hits. Each occupies about 20 bytes until the query ends.
constexpr uint32_t kListsPerAdmittedHit = 16;

size_t CountAdmittedHits(size_t query_count, uint32_t k, uint32_t probe_count) {
  const size_t list_count =
      query_count * std::min(probe_count, kMaxAdmittedProbeCount);
  return std::max(query_count * k, list_count / kListsPerAdmittedHit);
}

}  // namespace

Task<SearchBatcher::Results> SearchBatcher::Search(
    std::shared_ptr<Collection> collection, MatrixView queries,
    const SearchOptions& options, MonotonicTime deadline, bool has_successor) {
  const Snapshot& snapshot = collection->GetLatestSnapshot();
  const uint32_t probe_count = GetInitialProbeCount(
      *snapshot.manifest, *context_.fanout.GetLayout(snapshot), options);
  const size_t hit_count =
      CountAdmittedHits(queries.GetRowCount(), options.k, probe_count);
  const Key key{collection->GetId(), options};
  Queue& queue =
      queues_.try_emplace(key, PendingBatch(context_.loop)).first->second;
  PendingBatch& batch = queue.pending;
  batch.has_burst_ended = batch.expects_request && !has_successor;
  batch.expects_request = has_successor;
  PostScheduling(key, queue);
  if (!admission_.TryAdmit(hit_count)) {
    co_return absl::ResourceExhaustedError(
        "this node has too many searches in progress");
  }

  const MonotonicTime arrival_time = deadline - options.timeout;
  const Promise<Results> promise(context_.loop);
  batch.collection = std::move(collection);
  batch.requests.push_back(
      {CreateQueryInputs(queries),
       [this, promise, hit_count, arrival_time](Results results) {
         const MonotonicTime now = context_.loop.GetTime();
         admission_.Release(hit_count, now - arrival_time, now);
         promise.Resolve(std::move(results));
       }});
  batch.arrival_times.push_back(arrival_time);
  batch.query_count += queries.GetRowCount();
  batch.latest_deadline = std::max(batch.latest_deadline, deadline);
  batch.deadline = std::max(
      std::min(batch.deadline, deadline),
      batch.latest_deadline - (options.timeout / kDeadlineSkewDivisor));
  for (QueryInput& query : batch.requests.back().queries) {
    batch.unranked_queries.push_back(&query);
  }
  if (batch.query_count >= kFullBatchQueryCount) StartPendingBatch(key, queue);
  static const auto* const timeout_error = new absl::Status(
      absl::DeadlineExceededError("the search did not finish in timeout_ms"));
  co_return co_await promise.WaitUntil(deadline, *timeout_error);
}

void SearchBatcher::PostScheduling(const Key& key, Queue& queue) {
  if (std::exchange(queue.is_scheduling_posted, true)) return;
  context_.loop.Post([this, key, &queue] {
    queue.is_scheduling_posted = false;
    if (!queue.pending.requests.empty()) {
      ScheduleBatch(key, queue);
    } else if (queue.running_batch_count == 0) {
      queues_.erase(key);
    }
  });
}

void SearchBatcher::ScheduleBatch(const Key& key, Queue& queue) {
  const Duration delay = GetBatchDelay(queue, key.second);
  if (delay == Duration::zero()) return StartPendingBatch(key, queue);
  PendingBatch& batch = queue.pending;
  if (batch.unranked_queries.size() >= kChunkQueryCount) {
    StartEarlyRanking(batch, key.second);
  }
  const MonotonicTime start_time = context_.loop.GetTime() + delay;
  if (start_time >= batch.start_time) return;
  batch.start_time = start_time;
  context_.loop.CancelTimer(batch.timer_id);
  batch.timer_id = context_.loop.StartTimer(
      start_time, [this, key, &queue] { StartPendingBatch(key, queue); });
}

Duration SearchBatcher::GetBatchDelay(const Queue& queue,
                                      const SearchOptions& options) const {
  const PendingBatch& batch = queue.pending;
  const Duration max_delay =
      std::min(max_delay_, options.timeout / kReservedTimeDivisor);
  // The client has chosen the duration of its burst.
  if (batch.expects_request) return max_delay;
  const bool is_ready = queue.running_batch_count == 0 ||
                        batch.query_count >= kLargeBatchQueryCount;
  if (is_ready && (batch.has_burst_ended || batch.requests.size() == 1)) {
    return Duration::zero();
  }
  const auto worker_count = static_cast<Duration::rep>(
      context_.fanout.GetLayout(batch.collection->GetLatestSnapshot())
          ->GetWorkerCount());
  const Duration delay =
      std::min(max_delay, kDelayPerWorker * (worker_count + 1));
  return is_ready ? delay / kBurstDelayDivisor : delay;
}

void SearchBatcher::StartEarlyRanking(PendingBatch& batch,
                                      const SearchOptions& options) {
  const Snapshot& snapshot = batch.collection->GetLatestSnapshot();
  batch.early_rankings.Start(RankListsEarly(
      context_, context_.fanout.CreateScope(snapshot, batch.deadline), options,
      std::exchange(batch.unranked_queries, {})));
}

void SearchBatcher::StartPendingBatch(const Key& key, Queue& queue) {
  context_.loop.CancelTimer(queue.pending.timer_id);
  ++queue.running_batch_count;
  Spawn(context_.loop,
        RunBatch(key, queue,
                 std::exchange(queue.pending, PendingBatch(context_.loop))));
}

Task<> SearchBatcher::RunBatch(Key key, Queue& queue, PendingBatch batch) {
  const SearchOptions& options = key.second;
  context_.metrics.batch_sizes.Record(static_cast<double>(batch.query_count));
  const MonotonicTime now = context_.loop.GetTime();
  for (const MonotonicTime arrival_time : batch.arrival_times) {
    context_.metrics.stages.batch_wait.Record(now - arrival_time);
  }
  // Otherwise the last queries would be ranked only after all the others.
  if (batch.unranked_queries.size() < batch.query_count) {
    StartEarlyRanking(batch, options);
  }
  // The search repeats a ranking that failed, and reports its error.
  (co_await batch.early_rankings.Join()).IgnoreError();
  const Duration reserved_time =
      std::min(kMaxReservedTime, options.timeout / kReservedTimeDivisor);
  co_await SearchFreshSnapshot(
      context_, *batch.collection,
      {.requests = std::move(batch.requests),
       .options = options,
       .segment_deadline = batch.deadline - reserved_time,
       .tail_deadline = batch.deadline});
  --queue.running_batch_count;
  PostScheduling(key, queue);
}

}  // namespace sivf
