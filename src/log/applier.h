#pragma once

#include <functional>
#include <map>
#include <memory>

#include "log/log_context.h"
#include "log/log_files.h"
#include "log/replicated_log.h"

namespace sivf::replication {

// The only caller of the state machine: applies the stable entries in order,
// captures and restores checkpoints, and trims the entries in memory.
class Applier {
 public:
  struct Listener {
    std::function<void(LogIndex, const proto::LogEntry&, absl::Status)>
        on_entry;
    std::function<void()> on_checkpoint;
  };

  Applier(LogContext& context, StateMachine& state_machine, Listener listener);

  Task<> Run();

  LogIndex GetAppliedIndex() const { return applied_index_; }

  // Yields OK once `index` is applied.
  Task<absl::Status> WaitUntilApplied(LogIndex index, MonotonicTime deadline);

  // Returns the lowest index that a WaitUntilApplied call waits for, or 0.
  LogIndex GetAwaitedIndex() const;

  // Captures the applied state when awaited, and serializes it off the loop.
  // Requires that the log is not dropped.
  Task<Checkpoint> CaptureCheckpoint();

  // Brings the state machine and the log at least to the checkpoint's position.
  absl::Status InstallCheckpoint(const Checkpoint& checkpoint);

  // Retains the entries after `index`, within the limit, until `expiry_time`.
  void PinEntriesAfter(LogIndex index, MonotonicTime expiry_time);

 private:
  void ApplyBatch();
  void TrimLog();
  void WakeWaiters(LogIndex max_index);

  LogContext& context_;
  StateMachine& state_machine_;
  const Listener listener_;
  LogIndex applied_index_ = 0;
  std::multimap<LogIndex, Promise<bool>> waiters_;
  LogIndex pinned_index_ = 0;
  MonotonicTime pin_expiry_time_;
};

}  // namespace sivf::replication
