#pragma once

#include <map>
#include <optional>

#include "base/async.h"
#include "coordinator/admission/large_search_scheduler.h"

namespace sivf {

// Suspends requests until a LargeSearchScheduler starts them. Use it on the
// event loop.
class LargeSearchQueue {
 public:
  using SearchId = LargeSearchScheduler::SearchId;

  LargeSearchQueue(EventLoop& loop, Duration target_latency)
      : loop_(loop), scheduler_(target_latency) {}

  // Yields the ID of the search once it may start, or nullopt if it is refused.
  Task<std::optional<SearchId>> AdmitSearch(
      LargeSearchScheduler::Search search);

  // Ends an admitted search.
  void RemoveSearch(SearchId id, bool is_complete);

 private:
  void ResumeStartedSearches();

  EventLoop& loop_;
  LargeSearchScheduler scheduler_;
  SearchId next_id_ = 0;
  // The searches that wait for their start, which resolves the promise.
  std::map<SearchId, Promise<bool>> start_promises_;
};

}  // namespace sivf
