#include "coordinator/admission/large_search_queue.h"

namespace sivf {

Task<std::optional<LargeSearchQueue::SearchId>> LargeSearchQueue::AdmitSearch(
    LargeSearchScheduler::Search search) {
  const SearchId id = next_id_++;
  const std::optional<MonotonicTime> latest_start_time =
      scheduler_.AddSearch(id, search, loop_.GetTime());
  const Promise<bool> started(loop_);
  if (latest_start_time.has_value()) start_promises_.emplace(id, started);
  ResumeStartedSearches();
  if (!latest_start_time.has_value()) co_return std::nullopt;
  co_await started.WaitUntil(*latest_start_time, false);
  // The search may have started between the timeout and this resumption.
  if (start_promises_.erase(id) == 0) co_return id;
  RemoveSearch(id, /*is_complete=*/false);
  co_return std::nullopt;
}

void LargeSearchQueue::RemoveSearch(SearchId id, bool is_complete) {
  scheduler_.RemoveSearch(id, is_complete, loop_.GetTime());
  ResumeStartedSearches();
}

void LargeSearchQueue::ResumeStartedSearches() {
  for (const SearchId id : scheduler_.TakeStartedSearches()) {
    start_promises_.extract(id).mapped().Resolve(true);
  }
}

}  // namespace sivf
