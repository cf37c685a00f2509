#include "controller/steps/task_scheduler.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <variant>

#include "base/logging.h"
#include "controller/steps/worker_calls.h"

namespace sivf {
namespace {

// A call is overdue after both limits. The time exceeds the timeout of a read
// from a peer, so a worker that waits for a paused one is not taken for slow.
constexpr Duration kMinOverdueTime = 25s;
constexpr double kOverdueFactor = 4;  // Times the mean time of its task.
constexpr size_t kMinFinishedCount = 3;

// An idle node repeats a task after both limits. It runs only that task, so it
// needs less than the mean time.
constexpr Duration kMinRepetitionTime = 5s;
constexpr double kRepetitionFactor = 1.25;
constexpr Duration kRepetitionInterval = 500ms;
// The files of a cancelled attempt remain until their owner ends.
constexpr size_t kTasksPerRepetition = 10;

// If more workers seem slow, they have a common cause that no move removes.
constexpr size_t kWorkersPerSlowWorker = 10;

// A start costs the loop up to 0.5 ms. In a step of more than kMaxUngatedCount
// tasks, it serves other events between two batches of starts.
constexpr size_t kMaxUngatedCount = 64;
constexpr size_t kStartsPerBatch = 8;
constexpr Duration kBatchInterval = 1ms;

class TaskScheduler {
 public:
  TaskScheduler(const Scope& scope, Schedule schedule, TaskAttempt attempt)
      : scope_(scope),
        loop_(scope.term.GetLoop()),
        schedule_(std::move(schedule)),
        attempt_(std::move(attempt)),
        pacer_(loop_, schedule_.pacing, schedule_.tasks.size()),
        is_started_(schedule_.tasks.size()),
        is_finished_(schedule_.tasks.size()) {}

  Task<absl::Status> RunTasks() {
    ReportProgress();
    FillQueues();
    // Every slot takes a task of its own queue before any takes another's.
    std::vector<Task<absl::Status>> slots;
    for (auto& [node_id, queue] : queues_) {
      const size_t slot_count = node_id.empty() ? schedule_.shared_task_count
                                                : schedule_.tasks_per_node;
      queue.busy_slot_count = slot_count;
      for (size_t i = 0; i < slot_count; ++i) {
        slots.push_back(RunSlot(node_id, queue, TakeFirst(queue.own_indexes)));
      }
    }
    if (schedule_.repeats_slow_tasks && schedule_.pacing != Pacing::kPaced) {
      slots.push_back(RepeatSlowTasks());
    }
    co_await WaitForAll(loop_, std::move(slots));
    co_return first_error_;
  }

 private:
  struct Queue {
    // Both may have tasks that another node has started.
    std::deque<size_t> own_indexes;
    std::deque<size_t> optional_indexes;
    bool takes_any_task = false;
    size_t busy_slot_count = 0;
  };

  void FillQueues() {
    for (size_t index = 0; index < schedule_.tasks.size(); ++index) {
      const NodeIds& node_ids = schedule_.tasks[index].node_ids;
      queues_[node_ids.empty() ? NodeId() : node_ids.front()]
          .own_indexes.push_back(index);
      if (schedule_.pacing == Pacing::kPaced) continue;
      for (size_t i = 1; i < node_ids.size(); ++i) {
        queues_[node_ids[i]].optional_indexes.push_front(index);
      }
    }
    for (const NodeId& node_id : schedule_.helper_node_ids) {
      queues_[node_id].takes_any_task = true;
    }
  }

  std::optional<size_t> TakeFirst(std::deque<size_t>& indexes) {
    while (!indexes.empty()) {
      const size_t index = indexes.front();
      indexes.pop_front();
      if (is_started_[index]) continue;
      is_started_[index] = true;
      return index;
    }
    return std::nullopt;
  }

  std::optional<size_t> TakeNext(Queue& queue) {
    std::optional<size_t> index = TakeFirst(queue.own_indexes);
    if (!index) index = TakeFirst(queue.optional_indexes);
    while (!index && queue.takes_any_task &&
           started_count_ < is_started_.size()) {
      auto& longest =
          std::ranges::max_element(queues_, {}, [](const auto& entry) {
            return entry.second.own_indexes.size();
          })->second.own_indexes;
      if (longest.empty()) break;
      index = TakeFirst(longest);
    }
    return index;
  }

  Task<absl::Status> RunSlot(const NodeId& node_id, Queue& queue,
                             std::optional<size_t> index) {
    if (!index) index = TakeNext(queue);
    for (; index && first_error_.ok(); index = TakeNext(queue)) {
      ++started_count_;
      co_await pacer_.WaitForStart();
      if (!first_error_.ok()) break;
      int attempt_count = 0;
      start_times_[*index] = loop_.GetTime();
      const Scope scope = MakeTaskScope(*index);
      const auto result = co_await RetryStep(
          scope, [&] { return RunAttempt(*index, node_id, attempt_count++); });
      start_times_.erase(*index);
      if (!is_finished_[*index]) first_error_.Update(result.status());
    }
    --queue.busy_slot_count;
    if (!IsRunning()) has_ended_.NotifyAll();
    co_return absl::OkStatus();
  }

  bool IsRunning() const {
    return first_error_.ok() && finished_count_ < is_finished_.size();
  }

  // Returns a scope that also ends once an attempt at the task has succeeded.
  Scope MakeTaskScope(size_t index) const {
    Scope scope = scope_;
    scope.check_inputs = [this, index] {
      if (is_finished_[index]) {
        return absl::CancelledError("another worker has finished the task");
      }
      return scope_.check_inputs ? scope_.check_inputs() : absl::OkStatus();
    };
    return scope;
  }

  Task<absl::Status> RepeatSlowTasks() {
    TaskGroup repetitions(loop_);
    size_t remaining_count = 1 + (is_finished_.size() / kTasksPerRepetition);
    while (IsRunning() && remaining_count > 0) {
      co_await has_ended_.WaitUntil(loop_.GetTime() + kRepetitionInterval);
      for (const size_t index : FindSlowTasks()) {
        const NodeId* node_id = FindIdleNode(index);
        if (node_id == nullptr || remaining_count == 0) continue;
        --remaining_count;
        start_times_.erase(index);
        repetitions.Start(RepeatTask(index, *node_id));
      }
    }
    co_return co_await repetitions.Join();
  }

  // Returns the tasks that should be repeated, oldest first.
  std::vector<size_t> FindSlowTasks() const {
    std::vector<size_t> indexes;
    for (const auto& [index, start_time] : start_times_) {
      const Duration elapsed = loop_.GetTime() - start_time;
      if (IsRunning() && elapsed >= kMinRepetitionTime &&
          ExceedsMeanTime(schedule_.tasks[index].row_count, elapsed,
                          kRepetitionFactor)) {
        indexes.push_back(index);
      }
    }
    std::ranges::sort(indexes, {}, [&](size_t index) {
      return std::pair(start_times_.at(index), index);
    });
    return indexes;
  }

  // Returns a node that may run the task and has no other, or null.
  const NodeId* FindIdleNode(size_t index) const {
    for (const NodeIds* node_ids :
         {&schedule_.tasks[index].node_ids, &schedule_.helper_node_ids}) {
      for (const NodeId& node_id : *node_ids) {
        if (queues_.at(node_id).busy_slot_count == 0 &&
            !scope_.term.GetNodes().SelectResponsive({node_id}, 0).empty()) {
          return &node_id;
        }
      }
    }
    return nullptr;
  }

  // Always yields OK, since the first attempt continues.
  Task<absl::Status> RepeatTask(size_t index, const NodeId& node_id) {
    Queue& queue = queues_.at(node_id);
    ++queue.busy_slot_count;
    (co_await RunAttempt(index, node_id, /*earlier_attempt_count=*/0))
        .IgnoreError();
    --queue.busy_slot_count;
    co_return absl::OkStatus();
  }

  Task<absl::StatusOr<std::monostate>> RunAttempt(size_t index,
                                                  const NodeId& node_id,
                                                  int earlier_attempt_count) {
    if (is_started_.size() > kMaxUngatedCount) {
      const Semaphore::Permit permit = co_await start_gate_.Acquire();
      co_await SleepFor(loop_, kBatchInterval);
    }
    for (const NodeId& slow_id : slow_node_ids_) {
      scope_.term.GetNodes().RecordFailure(slow_id);
    }
    const uint64_t row_count = schedule_.tasks[index].row_count;
    Scope scope = MakeTaskScope(index);
    // Each attempt has twice the time, so that a slow task ends too.
    scope.abandons_call = [this, row_count, earlier_attempt_count](
                              const NodeId& called_id, Duration elapsed) {
      return IsOverdue(row_count, elapsed / (1 << earlier_attempt_count)) &&
             AddSlowNode(called_id);
    };
    const MonotonicTime start_time = loop_.GetTime();
    SIVF_CO_RETURN_IF_ERROR(co_await attempt_(scope, index, node_id));
    if (is_finished_[index]) co_return std::monostate();
    is_finished_[index] = true;
    finished_time_ += loop_.GetTime() - start_time;
    finished_row_count_ += row_count;
    ++finished_count_;
    ReportProgress();
    co_return std::monostate();
  }

  bool IsOverdue(uint64_t row_count, Duration elapsed) const {
    return elapsed >= kMinOverdueTime &&
           ExceedsMeanTime(row_count, elapsed, kOverdueFactor);
  }

  bool ExceedsMeanTime(uint64_t row_count, Duration elapsed,
                       double factor) const {
    if (finished_count_ < kMinFinishedCount) return false;
    const double share = std::max(
        1.0 / static_cast<double>(finished_count_),
        static_cast<double>(row_count) /
            static_cast<double>(std::max<uint64_t>(finished_row_count_, 1)));
    return elapsed > factor * share * finished_time_;
  }

  // Returns false if the other workers cannot take over from `node_id`.
  bool AddSlowNode(const NodeId& node_id) {
    if (slow_node_ids_.contains(node_id)) return true;
    const size_t worker_count = scope_.term.GetNodes().GetLiveWorkers().size();
    if (slow_node_ids_.size() > worker_count / kWorkersPerSlowWorker ||
        worker_count <=
            slow_node_ids_.size() +
                scope_.term.GetManifest()->settings().replication_factor()) {
      return false;
    }
    LogWarning("collection %s: node %s is slow at %s; moving its tasks",
               scope_.term.GetCollection()->GetName(), node_id, schedule_.name);
    slow_node_ids_.insert(node_id);
    return true;
  }

  void ReportProgress() const {
    scope_.ReportProgress(absl::StrFormat("%s: %d of %d done", schedule_.name,
                                          finished_count_, is_started_.size()));
  }

  const Scope& scope_;
  EventLoop& loop_;
  const Schedule schedule_;
  const TaskAttempt attempt_;
  TaskPacer pacer_;
  Semaphore start_gate_{loop_, kStartsPerBatch};
  std::map<NodeId, Queue> queues_;
  std::vector<bool> is_started_;
  std::vector<bool> is_finished_;
  // Of the running tasks that have not been repeated, by index.
  std::map<size_t, MonotonicTime> start_times_;
  Notifier has_ended_{loop_};
  size_t started_count_ = 0;
  size_t finished_count_ = 0;
  uint64_t finished_row_count_ = 0;
  Duration finished_time_{};
  std::set<NodeId> slow_node_ids_;
  absl::Status first_error_;
};

}  // namespace

Task<absl::Status> RunSchedule(const Scope& scope, Schedule schedule,
                               TaskAttempt attempt) {
  TaskScheduler scheduler(scope, std::move(schedule), std::move(attempt));
  co_return co_await scheduler.RunTasks();
}

}  // namespace sivf
