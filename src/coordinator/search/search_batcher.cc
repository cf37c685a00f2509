#include "coordinator/search/search_batcher.h"

#include <algorithm>

#include "attributes/hit_records.h"
#include "coordinator/fanout/query_chunks.h"
#include "coordinator/fanout/scan_cost.h"
#include "coordinator/search/batch_delay.h"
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

absl::Status MakeOverloadError() {
  return absl::ResourceExhaustedError(
      "this node has too many searches in progress");
}

bool AreComplete(const SearchBatcher::Results& results) {
  return results.ok() &&
         std::ranges::all_of(*results, [](const SearchResult& result) {
           return result.missing_segment_ids.empty();
         });
}

}  // namespace

Task<SearchBatcher::Results> SearchBatcher::Search(
    std::shared_ptr<Collection> collection, MatrixView queries,
    const SearchOptions& options, MonotonicTime deadline, bool has_successor) {
  const SearchShape shape =
      GetShape(*collection, queries.GetRowCount(), options);
  Admission admission = PrepareAdmission(shape, deadline);
  const int size_class = admission.cost.GetSizeClass();
  if (size_class > 0) {
    if (!co_await AdmitLargeSearch(admission, deadline)) {
      co_return MakeOverloadError();
    }
    has_successor = false;  // The successor may have to wait for this search.
  }
  const QueueIterator queue =
      queues_
          .try_emplace({shape.collection_id, size_class, options},
                       PendingBatch(context_.loop))
          .first;
  PendingBatch& batch = queue->second.pending;
  batch.has_burst_ended = batch.expects_request && !has_successor;
  batch.expects_request = has_successor;
  PostScheduling(queue);
  if (size_class == 0 && !TryAdmitSmallSearch(admission)) {
    co_return MakeOverloadError();
  }

  const Promise<Results> promise(context_.loop);
  batch.collection = std::move(collection);
  batch.requests.push_back(
      {CreateQueryInputs(queries), [this, promise, admission](Results results) {
         ReleaseSearch(admission, results);
         promise.Resolve(std::move(results));
       }});
  batch.arrival_times.push_back(admission.arrival_time);
  batch.query_count += queries.GetRowCount();
  batch.latest_deadline = std::max(batch.latest_deadline, deadline);
  batch.deadline = std::max(
      std::min(batch.deadline, deadline),
      batch.latest_deadline - (options.timeout / kDeadlineSkewDivisor));
  for (QueryInput& query : batch.requests.back().queries) {
    batch.unranked_queries.push_back(&query);
  }
  if (batch.query_count >= kFullBatchQueryCount) StartPendingBatch(queue);
  static const auto* const timeout_error = new absl::Status(
      absl::DeadlineExceededError("the search did not finish in timeout_ms"));
  Results results = co_await promise.WaitUntil(deadline, *timeout_error);
  if (AreComplete(results)) cost_estimator_.RecordResults(shape, *results);
  co_return results;
}

Task<SearchBatcher::Results> SearchBatcher::RunUnbatchedSearch(
    const Collection& collection, const SearchOptions& options,
    MonotonicTime deadline, std::function<Task<Results>()> run) {
  const SearchShape shape = GetShape(collection, /*query_count=*/1, options);
  Admission admission = PrepareAdmission(shape, deadline);
  if (admission.cost.GetSizeClass() > 0) {
    if (!co_await AdmitLargeSearch(admission, deadline)) {
      co_return MakeOverloadError();
    }
  } else if (!TryAdmitSmallSearch(admission)) {
    co_return MakeOverloadError();
  }
  Results results = co_await run();
  ReleaseSearch(admission, results);
  if (AreComplete(results)) cost_estimator_.RecordResults(shape, *results);
  co_return results;
}

SearchBatcher::Admission SearchBatcher::PrepareAdmission(
    const SearchShape& shape, MonotonicTime deadline) const {
  return {.collection_id = shape.collection_id,
          .cost = cost_estimator_.EstimateCost(shape),
          .arrival_time = deadline - shape.options.timeout,
          .worker_count = shape.worker_count};
}

Task<bool> SearchBatcher::AdmitLargeSearch(Admission& admission,
                                           MonotonicTime deadline) {
  admission.large_id = co_await large_searches_.AdmitSearch(
      {admission.collection_id, admission.cost,
       deadline - admission.arrival_time, deadline, admission.worker_count});
  co_return admission.large_id.has_value();
}

bool SearchBatcher::TryAdmitSmallSearch(const Admission& admission) {
  return small_searches_.TryAdmit(admission.collection_id,
                                  admission.GetByteCount(),
                                  context_.loop.GetTime());
}

void SearchBatcher::ReleaseSearch(const Admission& admission,
                                  const Results& results) {
  if (admission.large_id.has_value()) {
    large_searches_.RemoveSearch(*admission.large_id, AreComplete(results));
    return;
  }
  const MonotonicTime now = context_.loop.GetTime();
  small_searches_.Release(admission.collection_id, admission.GetByteCount(),
                          now - admission.arrival_time, now,
                          admission.worker_count);
}

SearchShape SearchBatcher::GetShape(const Collection& collection,
                                    size_t query_count,
                                    const SearchOptions& options) const {
  const Snapshot& snapshot = collection.GetLatestSnapshot();
  const auto layout = context_.fanout.GetLayout(snapshot);
  return {
      .collection_id = collection.GetId(),
      .options = options,
      .query_count = query_count,
      .dimension = snapshot.manifest->settings().dimension(),
      .probe_count = GetInitialProbeCount(snapshot, *layout, options),
      .list_count = layout->GetMaxListCount(),
      .segment_row_count = layout->GetRowCount(),
      .tail_row_count = snapshot.tail.GetRowCount(),
      .worker_count = layout->GetWorkerCount(),
      .threads_per_worker = context_.executor.GetConcurrency(),
      .max_attribute_record_bytes = GetMaxHitRecordBytes(
          snapshot.manifest->settings().attributes(),
          options.includes_attributes, options.only_attribute_name.has_value()),
      .segment_count = static_cast<size_t>(snapshot.manifest->segments_size()),
      .shard_count = std::max<size_t>(
                         snapshot.manifest->shard_map().boundaries_size(), 2) -
                     1};
}

void SearchBatcher::PostScheduling(QueueIterator queue) {
  if (std::exchange(queue->second.is_scheduling_posted, true)) return;
  context_.loop.Post([this, queue] {
    queue->second.is_scheduling_posted = false;
    if (!queue->second.pending.requests.empty()) {
      ScheduleBatch(queue);
    } else if (queue->second.running_batch_count == 0) {
      queues_.erase(queue);
    }
  });
}

void SearchBatcher::ScheduleBatch(QueueIterator queue) {
  const Duration delay = GetBatchDelay(queue->second, queue->first.options);
  if (delay == Duration::zero()) return StartPendingBatch(queue);
  PendingBatch& batch = queue->second.pending;
  if (batch.unranked_queries.size() >= kChunkQueryCount) {
    StartEarlyRanking(batch, queue->first.options);
  }
  const MonotonicTime start_time = context_.loop.GetTime() + delay;
  if (start_time >= batch.start_time) return;
  batch.start_time = start_time;
  context_.loop.CancelTimer(batch.timer_id);
  batch.timer_id = context_.loop.StartTimer(
      start_time, [this, queue] { StartPendingBatch(queue); });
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
  const Snapshot& snapshot = batch.collection->GetLatestSnapshot();
  const size_t worker_count =
      context_.fanout.GetLayout(snapshot)->GetWorkerCount();
  const Duration delay =
      std::min(max_delay,
               kDelayPerWorker * static_cast<Duration::rep>(worker_count + 1));
  if (is_ready) return delay / kBurstDelayDivisor;
  // Queries that ask most workers share messages in a batch of any size.
  if (worker_count <= kMaxFewWorkerCount ||
      snapshot.manifest->shard_map().boundaries().empty() ||
      !options.compiled_filter.empty() || options.force_per_segment_routing) {
    return delay;
  }
  return ScaleBatchDelay(delay, queue.running_query_count, worker_count,
                         context_.steps.MeasureLoopUtilization(
                             context_.loop.GetTime(), context_.executor));
}

void SearchBatcher::StartEarlyRanking(PendingBatch& batch,
                                      const SearchOptions& options) {
  const Snapshot& snapshot = batch.collection->GetLatestSnapshot();
  batch.early_rankings.Start(RankListsEarly(
      context_, context_.fanout.CreateScope(snapshot, batch.deadline), options,
      std::exchange(batch.unranked_queries, {})));
}

void SearchBatcher::StartPendingBatch(QueueIterator queue) {
  context_.loop.CancelTimer(queue->second.pending.timer_id);
  ++queue->second.running_batch_count;
  queue->second.running_query_count += queue->second.pending.query_count;
  Spawn(context_.loop,
        RunBatch(queue, std::exchange(queue->second.pending,
                                      PendingBatch(context_.loop))));
}

Task<> SearchBatcher::RunBatch(QueueIterator queue, PendingBatch batch) {
  const SearchOptions& options = queue->first.options;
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
  --queue->second.running_batch_count;
  queue->second.running_query_count -= batch.query_count;
  PostScheduling(queue);
}

}  // namespace sivf
