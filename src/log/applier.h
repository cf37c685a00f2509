#pragma once

#include <functional>
#include <map>
#include <string>

#include "log/log_context.h"
#include "log/log_files.h"
#include "log/replicated_log.h"

namespace sivf::replication {

struct ParsedCheckpoint {
  proto::LogCheckpointHeader header;
  StateMachine::RestoreFunction restore;
};

// Returns the whole payload that `entry` completes, or an empty one. It may
// refer to `entry` or `buffer`. `fragments` holds the incomplete payload
// between the calls for consecutive entries.
const std::string& AssemblePayload(const proto::LogEntry& entry,
                                   std::string& fragments, std::string& buffer);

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

  // Returns the last applied index that is not within a fragmented payload. The
  // state machine has not changed since, so checkpoints have this index.
  LogIndex GetBoundaryIndex() const { return boundary_index_; }

  // Yields OK once `index` is applied.
  Task<absl::Status> WaitUntilApplied(LogIndex index, MonotonicTime deadline);

  // Returns the lowest index that a WaitUntilApplied call waits for, or 0.
  LogIndex GetAwaitedIndex() const;

  // Captures the applied state when awaited, and serializes it off the loop.
  // Requires that the log is not dropped.
  Result<Checkpoint> CaptureCheckpoint();

  // As CaptureCheckpoint, and fails unless the state machine can load the
  // result. Only such a checkpoint may replace files.
  Result<Checkpoint> CaptureLoadableCheckpoint();

  // Requires that the log is not dropped.
  size_t EstimateCheckpointBytes() const {
    return state_machine_.EstimateCheckpointBytes();
  }

  const StateMachine& GetStateMachine() const { return state_machine_; }

  // Builds the checkpoint's state off the loop, and frees its data there.
  Result<ParsedCheckpoint> ParseCheckpoint(Checkpoint checkpoint);

  // Brings the state machine and the log at least to the checkpoint's position.
  absl::Status InstallCheckpoint(ParsedCheckpoint checkpoint);

 private:
  Task<> ApplyBatch();
  void TrimLog();
  void WakeWaiters(LogIndex max_index);

  LogContext& context_;
  StateMachine& state_machine_;
  const Listener listener_;
  LogIndex applied_index_ = 0;
  LogIndex boundary_index_ = 0;
  MonotonicTime last_apply_time_;
  std::string fragments_;  // The payloads after `boundary_index_`.
  std::multimap<LogIndex, Promise<bool>> waiters_;
};

}  // namespace sivf::replication
