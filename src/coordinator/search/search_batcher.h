#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/async.h"
#include "base/status.h"
#include "coordinator/admission_controller.h"
#include "coordinator/search/fresh_search.h"
#include "metadata/collection.h"
#include "service/service.h"

namespace sivf {

// Admits searches and combines those with equal options, so that they share one
// read index and one message per worker. A search starts at once unless an
// earlier batch is running, so batching adds no delay at low load. Use it on
// the event loop.
class SearchBatcher {
 public:
  using Results = SearchBatch::Results;

  // A search waits at most `max_delay` for others to join it. Searches are
  // refused while a standing queue keeps latency above `target_latency`.
  SearchBatcher(SearchContext context, Duration max_delay,
                Duration target_latency)
      : context_(context), max_delay_(max_delay), admission_(target_latency) {}

  // Yields by `deadline`, on a snapshot that includes every write acknowledged
  // before this call. Requires valid queries. With `has_successor`, the batch
  // waits for the next search.
  Task<Results> Search(std::shared_ptr<Collection> collection,
                       MatrixView queries, const SearchOptions& options,
                       MonotonicTime deadline, bool has_successor = false);

 private:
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
    bool is_scheduling_posted = false;
  };

  using Key = std::pair<CollectionId, SearchOptions>;

  // Calls ScheduleBatch once the requests that arrived together are queued.
  void PostScheduling(const Key& key, Queue& queue);
  void ScheduleBatch(const Key& key, Queue& queue);
  Duration GetBatchDelay(const Queue& queue,
                         const SearchOptions& options) const;
  void StartEarlyRanking(PendingBatch& batch, const SearchOptions& options);
  void StartPendingBatch(const Key& key, Queue& queue);
  Task<> RunBatch(Key key, Queue& queue, PendingBatch batch);

  const SearchContext context_;
  const Duration max_delay_;
  std::map<Key, Queue> queues_;
  AdmissionController admission_;
};

}  // namespace sivf
