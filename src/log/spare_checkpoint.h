#pragma once

#include "log/applier.h"
#include "log/log_context.h"
#include "log/log_files.h"

namespace sivf::replication {

// A checkpoint that a node writes, while only two replicas store the log,
// before it removes the files that entries have replaced. If both are lost, a
// forced recovery starts from it, instead of from a state whose files are gone.
// A permanent one covers the loss of all replicas. It counts in no quorum. See
// journal/spare-checkpoints.md.
class SpareCheckpoint {
 public:
  SpareCheckpoint(LogContext& context, Applier& applier);

  // Finds the checkpoint of an earlier process. Await it before other calls.
  Task<> Load();

  // Removes the checkpoint whenever it is obsolete, and after the drop.
  Task<> Run();

  // Has the contract of ReplicatedLog::PreserveEntries.
  Task<bool> PreserveEntries(LogIndex index);

  // Has the contract of ReplicatedLog::SetKeepsSpareCheckpoint.
  void SetPermanent(bool is_permanent);

  // Whether it has entries that this node does not know to be committed.
  bool IsAhead() const { return index_ > context_.replica.GetCommitIndex(); }

  // Installs the checkpoint if it is ahead, or else ceases to report that.
  Task<> Restore();

 private:
  // Whether a replica is suspended or excluded, and so may lack entries.
  bool IsLogDegraded() const;
  Result<Checkpoint> ReadCheckpoint();
  Task<absl::Status> WriteCheckpoint();
  Task<absl::Status> InstallCheckpoint();
  Task<> RemoveCheckpoint();

  LogContext& context_;
  Applier& applier_;
  LogFiles files_;
  LogIndex index_ = 0;  // 0 without a usable checkpoint.
  bool is_permanent_ = false;
  bool has_file_ = false;
  bool is_in_use_ = false;
  MonotonicTime next_write_time_ = MonotonicTime::min();
  MonotonicTime next_healthy_write_time_ = MonotonicTime::min();
};

}  // namespace sivf::replication
