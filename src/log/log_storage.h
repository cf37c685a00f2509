#pragma once

#include <vector>

#include "log/applier.h"
#include "log/file_review.h"
#include "log/log_context.h"
#include "log/log_files.h"
#include "quarantine/data_layout.h"

namespace sivf::replication {

// The interval between two attempts to remove a dropped log's directory.
inline constexpr Duration kDirectoryRemovalRetryDelay = 5s;

// Keeps the files up to date with the replica in memory. Each write syncs all
// that has accumulated during the previous one; a failed write is repeated. The
// files are loaded only at the start. Periodically verifies them, and replaces
// corrupt or missing ones by a new checkpoint and a new log file. Entries that
// the cluster has given up go to the quarantine before they are replaced.
class LogStorage {
 public:
  LogStorage(LogContext& context, Applier& applier, FileReview& review);

  // Restores the replica and the state machine, retrying until that succeeds
  // or the log is dropped. Sets diverged or unreadable files aside.
  Task<> Load();

  // Call it after Load. Removes the files after the drop.
  Task<> Run();

 private:
  template <typename Function>
  auto RunOnDisk(Function function) {
    return RunOn(context_.node.loop, context_.node.disk_executor,
                 std::move(function));
  }

  // Yields the contents of the files. While reading them is overdue, the
  // storage status is an error, since a read that hangs would never yield one.
  Result<StoredLog> LoadFiles();
  // Yields the contents of the files that may be restored.
  Result<StoredLog> LoadReviewedFiles();
  Task<absl::Status> Restore(StoredLog stored);
  // Returns whether the replica knows of a forced recovery that has not been
  // compared with the files. No file may change meanwhile.
  bool HasUnreviewedRecovery() const;
  Task<absl::Status> ReviewRecovery();
  // An excluded replica, which counts in no quorum, keeps its files as they are
  // until a leader has addressed this process. If a forced recovery comes
  // first, they may have the only copy of some rows.
  bool MayExtendFiles() const;
  bool HasUnsyncedEntries() const;
  bool IsCheckpointDue() const;
  bool ShouldReclaimSpace() const;
  bool ShouldStopStoring() const;
  Task<absl::Status> WriteRecord();
  Task<absl::Status> RemoveEntries();
  Task<> WriteCheckpoint();
  Task<> CheckFiles(std::function<absl::Status()> check,
                    uint64_t removal_count);
  // Yields the header once the file is synced, read back and known to load.
  Result<proto::LogCheckpointHeader> StoreCheckpoint();
  Task<> ScrubNextLogFile();
  Task<> ScrubCheckpoint();
  void RequestRewrite(const absl::Status& cause);
  void SetStorageStatus(absl::Status status);

  LogContext& context_;
  Applier& applier_;
  FileReview& review_;
  LogFiles files_;
  bool is_checkpoint_in_use_ = false;  // It is being written or verified.
  bool needs_new_checkpoint_ = false;
  bool needs_new_log_file_ = false;
  bool has_obsolete_entries_ = false;
  LogIndex checkpoint_index_ = 0;
  LogIndex last_stored_index_ = 0;  // Of the entries and the checkpoint.
  // The last_kept_indexes of the configuration that the files continue.
  std::vector<LogIndex> reviewed_kept_indexes_;
  LogIndex removed_index_ = 0;  // The log files up to it are removed.
  size_t checkpoint_byte_count_ = 0;
  size_t bytes_since_checkpoint_ = 0;
  uint64_t checkpoint_work_bytes_ = 0;  // StateMachine::GetExtraWorkBytes then.
  // Counts the operations that may have removed or replaced a file.
  uint64_t removal_count_ = 0;
  MonotonicTime next_file_check_time_ = MonotonicTime::min();
  // Pace the rewrites for an error that an earlier rewrite has not ended.
  Duration rewrite_delay_ = Duration::zero();
  MonotonicTime next_rewrite_time_ = MonotonicTime::min();
  MonotonicTime next_reclamation_time_ = MonotonicTime::min();
  MonotonicTime next_scrub_time_;
  uint64_t scrubbed_file_number_ = 0;
};

}  // namespace sivf::replication
