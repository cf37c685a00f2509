#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/async.h"
#include "base/status.h"
#include "coordinator/admission/admission_controller.h"
#include "coordinator/admission/large_search_queue.h"
#include "coordinator/admission/search_cost.h"
#include "coordinator/search/fresh_search.h"
#include "metadata/collection.h"
#include "service/service.h"

namespace sivf {

// Admits searches and combines those with equal options and size class, so that
// they share one read index and one message per worker. A search starts at once
// unless an earlier batch is running, so batching adds no delay at low load.
// Use it on the event loop.
class SearchBatcher {
 public:
  using Results = SearchBatch::Results;

  // A search waits at most `max_delay` for others to join it. Small searches
  // are refused while a standing queue keeps latency above `target_latency`.
  SearchBatcher(SearchContext context, Duration max_delay,
                Duration target_latency)
      : context_(context),
        max_delay_(max_delay),
        small_searches_(target_latency),
        large_searches_(context.loop, target_latency) {}

  // Yields by `deadline`, on a snapshot that includes every write acknowledged
  // before this call. Requires valid queries. With `has_successor`, the batch
  // waits for the next search.
  Task<Results> Search(std::shared_ptr<Collection> collection,
                       MatrixView queries, const SearchOptions& options,
                       MonotonicTime deadline, bool has_successor = false);

  // Admits one query like Search, but leaves its execution to `run`, which must
  // yield by `deadline`.
  Task<Results> RunUnbatchedSearch(const Collection& collection,
                                   const SearchOptions& options,
                                   MonotonicTime deadline,
                                   std::function<Task<Results>()> run);

 private:
  // What one request occupies from its admission until ReleaseSearch.
  struct Admission {
    uint64_t GetByteCount() const {
      return cost.byte_count + cost.attribute_byte_count;
    }

    CollectionId collection_id = 0;
    SearchCost cost;
    MonotonicTime arrival_time;
    size_t worker_count = 0;
    std::optional<LargeSearchQueue::SearchId> large_id;  // Once it has started.
  };

  struct PendingBatch {
    explicit PendingBatch(EventLoop& loop) : early_rankings(loop) {}

    std::shared_ptr<Collection> collection;
    std::vector<SearchBatch::Request> requests;
    std::vector<MonotonicTime> arrival_times;  // Per request.
    size_t query_count = 0;
    bool expects_request = false;  // The last one has a successor.
    bool has_burst_ended = false;  // The last one was expected and has none.
    TaskGroup early_rankings;
    std::vector<QueryInput*> unranked_queries;  // They point into `requests`.
    MonotonicTime deadline = MonotonicTime::max();
    MonotonicTime latest_deadline = MonotonicTime::min();  // Of any request.
    MonotonicTime start_time = MonotonicTime::max();
    EventLoop::TimerId timer_id = 0;  // For `start_time`.
  };

  // Exists while it has a pending or running batch, or a posted closure.
  struct Queue {
    PendingBatch pending;
    size_t running_batch_count = 0;
    size_t running_query_count = 0;  // Of those batches.
    bool is_scheduling_posted = false;
  };

  struct Key {
    friend auto operator<=>(const Key&, const Key&) = default;

    CollectionId collection_id = 0;
    int size_class = 0;
    SearchOptions options;
  };

  using QueueIterator = std::map<Key, Queue>::iterator;

  SearchShape GetShape(const Collection& collection, size_t query_count,
                       const SearchOptions& options) const;

  Admission PrepareAdmission(const SearchShape& shape,
                             MonotonicTime deadline) const;
  // These two return whether the search may start.
  Task<bool> AdmitLargeSearch(Admission& admission, MonotonicTime deadline);
  bool TryAdmitSmallSearch(const Admission& admission);
  void ReleaseSearch(const Admission& admission, const Results& results);

  // Calls ScheduleBatch once the requests that arrived together are queued.
  void PostScheduling(QueueIterator queue);
  void ScheduleBatch(QueueIterator queue);
  Duration GetBatchDelay(const Queue& queue,
                         const SearchOptions& options) const;
  void StartEarlyRanking(PendingBatch& batch, const SearchOptions& options);
  void StartPendingBatch(QueueIterator queue);
  Task<> RunBatch(QueueIterator queue, PendingBatch batch);

  const SearchContext context_;
  const Duration max_delay_;
  std::map<Key, Queue> queues_;
  SearchCostEstimator cost_estimator_;
  AdmissionController small_searches_;
  LargeSearchQueue large_searches_;
};

}  // namespace sivf
