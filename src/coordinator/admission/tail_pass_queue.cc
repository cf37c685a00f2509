#include "coordinator/admission/tail_pass_queue.h"

#include "coordinator/fanout/query_chunks.h"

namespace sivf {

Task<absl::Status> TailPassQueue::RunPass(CollectionId collection_id,
                                          uint64_t row_count,
                                          MonotonicTime deadline,
                                          absl::FunctionRef<void()> pass) {
  const size_t thread_count = executor_.GetConcurrency();
  Queue& queue =
      queues_.try_emplace(collection_id, Queue{Semaphore(loop_, thread_count)})
          .first->second;
  if (queue.row_count >= kMaxQueuedRowCount * thread_count) {
    co_return absl::ResourceExhaustedError(
        absl::StrFormat("this node has %d gets in progress that each read the "
                        "collection's tail; retry later",
                        queue.pass_count));
  }
  ++queue.pass_count;
  queue.row_count += row_count;
  const Semaphore::Permit permit = co_await queue.threads.Acquire();
  const auto run_pass = [pass](size_t /*begin*/, size_t /*count*/) { pass(); };
  const bool has_run = co_await RunQueryChunks(
      loop_, executor_, /*query_count=*/1, deadline, run_pass);
  queue.row_count -= row_count;
  if (--queue.pass_count == 0) queues_.erase(collection_id);
  if (has_run) co_return absl::OkStatus();
  co_return absl::DeadlineExceededError(
      "the deadline passed before the tail was read");
}

}  // namespace sivf
