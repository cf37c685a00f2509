#include "log/log_storage.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "base/logging.h"
#include "quarantine/quarantine_monitor.h"

namespace sivf::replication {
namespace {

constexpr Duration kWriteRetryDelay = 200ms;
constexpr Duration kCheckpointRetryDelay = 2s;

// A load continues after it, but other nodes take over its tasks.
constexpr Duration kLoadTimeout = 5s;

constexpr Duration kFileCheckInterval = 1s;
constexpr Duration kMaxRewriteDelay = 1min;

// A node that is no member keeps its files this long after a leader's message,
// because the leader may be preparing it as a replacement.
constexpr Duration kLearnerTimeout = 5s;

// Smaller log files are not worth a checkpoint, however scarce space is.
constexpr size_t kMinReclaimedBytes = size_t{64} << 10;

// Bounds the memory that one write copies.
constexpr size_t kBatchesPerRecord = 8;

// Returns whether one of the forced recoveries of `configuration` has kept all
// entries up to `index`. The indexes of different histories are far apart.
bool HasKeptEntries(const Configuration& configuration, LogIndex index) {
  return std::ranges::any_of(
      configuration.last_kept_indexes(), [&](LogIndex kept_index) {
        return kept_index >= index &&
               kept_index - index < kForcedRecoveryIndexGap / 2;
      });
}

// Returns whether the process `incarnation_id` has begun the latest forced
// recovery of `configuration`, which then kept even its uncommitted entries.
bool HasLedRecovery(const Configuration& configuration,
                    uint64_t incarnation_id) {
  const proto::LogLineage& lineage = configuration.lineage();
  return lineage.leader_nonces_size() == 1 &&
         lineage.leader_nonces(0) == static_cast<uint32_t>(incarnation_id);
}

}  // namespace

LogStorage::LogStorage(LogContext& context, Applier& applier,
                       FileReview& review)
    : context_(context),
      applier_(applier),
      review_(review),
      files_(
          context.node.file_system,
          GetLogDirectory(context.node.data_directory, context.collection_id),
          context.collection_id, context.options.file_bytes),
      next_scrub_time_(context.GetTime() + context.options.scrub_period) {}

Task<> LogStorage::Load() {
  while (!context_.is_dropped) {
    absl::StatusOr<StoredLog> stored = co_await LoadReviewedFiles();
    if (context_.is_dropped) break;
    SetStorageStatus(stored.ok() ? co_await Restore(*std::move(stored))
                                 : stored.status());
    if (context_.storage_status.ok()) {
      context_.is_loaded = true;
      co_return;
    }
    co_await SleepFor(context_.node.loop, kCheckpointRetryDelay);
  }
}

Task<> LogStorage::Run() {
  const Replica& replica = context_.replica;
  while (!context_.is_dropped) {
    if (context_.GetTime() >= next_file_check_time_ && replica.IsStoring() &&
        !is_checkpoint_in_use_) {
      // It runs beside the writes, which it must not delay.
      next_file_check_time_ = MonotonicTime::max();
      context_.SpawnTask(CheckFiles(files_.CaptureFileCheck(checkpoint_index_),
                                    removal_count_));
    }
    if (IsCheckpointDue()) context_.SpawnTask(WriteCheckpoint());
    if (ShouldReclaimSpace()) {
      next_reclamation_time_ = context_.GetTime() + kFileCheckInterval;
      needs_new_log_file_ = true;
    }
    context_.write_start_time = context_.GetTime();
    if (HasUnreviewedRecovery()) {
      SetStorageStatus(co_await ReviewRecovery());
    } else if (has_obsolete_entries_ || ShouldStopStoring()) {
      SetStorageStatus(co_await RemoveEntries());
    } else if (std::exchange(needs_new_log_file_, false)) {
      files_.SealFile();
      SetStorageStatus(co_await WriteRecord());
      needs_new_checkpoint_ = true;
    } else if (!context_.storage_status.ok() || HasUnsyncedEntries() ||
               (replica.IsStoring() &&
                (replica.HasUnsyncedState() || context_.needs_storage_probe ||
                 context_.AwaitsQuickWrite()))) {
      context_.needs_storage_probe = false;
      SetStorageStatus(co_await WriteRecord());
      // The records of an election may still fit.
      if (absl::IsResourceExhausted(context_.storage_status) &&
          !replica.IsLeader() &&
          context_.GetTime() >= context_.leader_expiry_time) {
        context_.replica.DiscardUnsyncedEntries();
      }
    } else if (removed_index_ < checkpoint_index_) {
      removed_index_ = checkpoint_index_;
      ++removal_count_;
      SetStorageStatus(co_await RunOnDisk(
          [this] { return files_.RemoveFilesUpTo(removed_index_); }));
    } else if (replica.IsStoring() && context_.GetTime() >= next_scrub_time_) {
      co_await ScrubNextLogFile();
    } else {
      context_.write_start_time.reset();
      co_await context_.changed.WaitUntil(context_.GetTime() + kCallTimeout);
    }
    context_.write_start_time.reset();
    if (!context_.storage_status.ok()) {
      co_await SleepFor(context_.node.loop, kWriteRetryDelay);
    }
  }
  while (is_checkpoint_in_use_) {
    co_await context_.changed.WaitUntil(context_.GetTime() + kCallTimeout);
  }
  while (true) {
    SetStorageStatus(
        co_await RunOnDisk([this] { return files_.RemoveDirectory(); }));
    if (context_.storage_status.ok()) co_return;
    co_await SleepFor(context_.node.loop, kDirectoryRemovalRetryDelay);
  }
}

Result<StoredLog> LogStorage::LoadFiles() {
  const Configuration initial = context_.replica.GetLog().GetConfigurationAt(0);
  const auto load = [&] { return files_.Load(initial); };
  std::optional<absl::StatusOr<StoredLog>> stored;
  Notifier finished(context_.node.loop);
  Spawn(context_.node.loop, RunOnDisk(load),
        [&](absl::StatusOr<StoredLog> result) {
          stored = std::move(result);
          finished.NotifyAll();
        });
  co_await finished.WaitUntil(context_.GetTime() + kLoadTimeout);
  // The error of an earlier attempt stays, to be compared with this one's.
  const bool is_overdue = !stored.has_value() && context_.storage_status.ok();
  if (is_overdue) {
    SetStorageStatus(absl::DeadlineExceededError(absl::StrFormat(
        "reading the log's files has taken over %d s", kLoadTimeout / 1s)));
  }
  while (!stored.has_value()) co_await finished.WaitUntil(MonotonicTime::max());
  if (is_overdue) SetStorageStatus(absl::OkStatus());
  co_return *std::move(stored);
}

Result<StoredLog> LogStorage::LoadReviewedFiles() {
  absl::StatusOr<StoredLog> stored = co_await LoadFiles();
  std::string cause(GetMessage(stored.status()));
  if (stored.ok()) {
    const HistoryVerdict verdict = co_await review_.ReviewHistory(*stored);
    if (verdict != HistoryVerdict::kDiverged) co_return stored;
    cause = absl::StrFormat(
        "the entries up to index %d have diverged from the cluster's; they are "
        "of a clone, or the other replicas have lost them",
        stored->log.GetLastIndex());
  } else {
    // A single read error may be transient.
    const bool is_unreadable = absl::IsDataLoss(stored.status()) &&
                               stored.status() == context_.storage_status;
    if (!is_unreadable) co_return stored;
    if (!co_await review_.CanRecoverWithoutFiles()) co_return stored;
  }
  const SetAsideRequest request{
      .collection_id = context_.collection_id,
      .cause = stored.ok() ? proto::QuarantineRecord::DIVERGED_HISTORY
                           : proto::QuarantineRecord::UNREADABLE_LOG,
      .includes_files = stored.ok()};
  SIVF_CO_RETURN_IF_ERROR(co_await SetFilesAside(context_.node, request));
  SIVF_CO_RETURN_IF_ERROR(
      co_await RunOnDisk([this] { return files_.RemoveLoadedFiles(); }));
  LogError(
      "log %d: moved the files to the quarantine, and recovering without them: "
      "%s",
      context_.collection_id, cause);
  co_return co_await LoadFiles();
}

Task<absl::Status> LogStorage::Restore(StoredLog stored) {
  if (stored.checkpoint) {
    SIVF_CO_ASSIGN_OR_RETURN(
        ParsedCheckpoint parsed,
        co_await applier_.ParseCheckpoint(*std::move(stored.checkpoint)));
    checkpoint_index_ = stored.log.GetBase().index;
    checkpoint_byte_count_ = parsed.header.byte_count();
    SIVF_CO_RETURN_IF_ERROR(applier_.InstallCheckpoint(std::move(parsed)));
  }
  bytes_since_checkpoint_ = stored.log.GetByteCountAfter(checkpoint_index_);
  last_stored_index_ = stored.log.GetLastIndex();
  const auto& kept_indexes =
      stored.log.GetConfigurationAt(last_stored_index_).last_kept_indexes();
  reviewed_kept_indexes_.assign(kept_indexes.begin(), kept_indexes.end());
  context_.replica.Restore(std::move(stored.log), stored.state,
                           stored.stable_index);
  co_return absl::OkStatus();
}

bool LogStorage::HasUnreviewedRecovery() const {
  return !std::ranges::equal(
      context_.replica.GetConfiguration().last_kept_indexes(),
      reviewed_kept_indexes_);
}

Task<absl::Status> LogStorage::ReviewRecovery() {
  const Configuration configuration = context_.replica.GetConfiguration();
  const bool has_lost_entries =
      !HasKeptEntries(configuration, last_stored_index_) &&
      !HasLedRecovery(configuration, context_.incarnation_id);
  // The later entries may have moved its rows into segments that are lost.
  const bool is_stale = HasKeptEntries(configuration, last_stored_index_ + 1);
  if (last_stored_index_ > 0 && (has_lost_entries || is_stale)) {
    // The entry shares the files, so the new history must not extend them.
    files_.SealFile();
    const SetAsideRequest request{
        .collection_id = context_.collection_id,
        .cause = proto::QuarantineRecord::FORCED_RECOVERY};
    SIVF_CO_RETURN_IF_ERROR(co_await SetFilesAside(context_.node, request));
  }
  reviewed_kept_indexes_.assign(configuration.last_kept_indexes().begin(),
                                configuration.last_kept_indexes().end());
  co_return absl::OkStatus();
}

bool LogStorage::MayExtendFiles() const {
  const Replica& replica = context_.replica;
  return replica.IsStoring() &&
         (replica.IsLeader() || !context_.last_leader_node_id.empty() ||
          GetExcludedNodeId(replica.GetConfiguration()) !=
              context_.node.node_id);
}

bool LogStorage::HasUnsyncedEntries() const {
  const Replica& replica = context_.replica;
  return MayExtendFiles() &&
         replica.GetSyncedIndex() >= replica.GetLog().GetBase().index &&
         replica.GetSyncedIndex() < replica.GetLog().GetLastIndex();
}

bool LogStorage::IsCheckpointDue() const {
  const Replica& replica = context_.replica;
  if (is_checkpoint_in_use_ || has_obsolete_entries_ || !MayExtendFiles() ||
      HasUnreviewedRecovery()) {
    return false;
  }
  if (replica.GetSyncedIndex() < replica.GetLog().GetBase().index) return true;
  if (needs_new_checkpoint_ && applier_.GetBoundaryIndex() > 0) return true;
  const uint64_t replay_bytes = bytes_since_checkpoint_ +
                                applier_.GetStateMachine().GetExtraWorkBytes() -
                                checkpoint_work_bytes_;
  // Checkpoints then at most double the work. The last condition makes them
  // follow a flush, when the state is small.
  return applier_.GetBoundaryIndex() > checkpoint_index_ &&
         replay_bytes >
             std::max(context_.options.file_bytes, checkpoint_byte_count_) &&
         checkpoint_byte_count_ + replay_bytes >
             2 * applier_.EstimateCheckpointBytes();
}

// The log files otherwise shrink only after further writes, which a disk that
// is short of space may never receive.
bool LogStorage::ShouldReclaimSpace() const {
  const uint64_t estimate = applier_.EstimateCheckpointBytes();
  const uint64_t log_byte_count = files_.GetByteCount();
  // The margin lets the files shrink before writes are refused.
  if (HasDiskSpace(context_.disk_space, DiskPriority::kGrowth,
                   estimate + (log_byte_count / 2)) ||
      !HasDiskSpace(context_.disk_space, DiskPriority::kControl, estimate) ||
      context_.GetTime() < next_reclamation_time_ || is_checkpoint_in_use_ ||
      needs_new_checkpoint_ || !context_.storage_status.ok() ||
      !context_.replica.IsStoring()) {
    return false;
  }
  const LogIndex index = applier_.GetBoundaryIndex();
  return (index > checkpoint_index_ ||
          index >= context_.replica.GetSyncedIndex()) &&
         log_byte_count >
             std::max(kMinReclaimedBytes, checkpoint_byte_count_) &&
         checkpoint_byte_count_ + log_byte_count > 2 * estimate;
}

bool LogStorage::ShouldStopStoring() const {
  return context_.replica.IsReplaced() && !is_checkpoint_in_use_ &&
         context_.GetTime() > context_.replica_contact_time + kLearnerTimeout;
}

Task<absl::Status> LogStorage::WriteRecord() {
  Replica& replica = context_.replica;
  const EntryLog& log = replica.GetLog();
  // Without a checkpoint, the files cannot continue at the log's base.
  EntryRange range;
  if (MayExtendFiles() && replica.GetSyncedIndex() >= log.GetBase().index) {
    range = log.GetRange(replica.GetSyncedIndex(), log.GetLastIndex(),
                         kBatchesPerRecord * context_.options.batch_bytes);
  }
  const proto::LogReplicaState state = replica.GetState();
  const LogIndex stable_index = replica.GetStableIndex();
  Position end;
  DiskSpace disk_space;
  const absl::Status status = co_await RunOnDisk([&] {
    proto::LogFileRecord record;
    *record.mutable_state() = state;
    *record.mutable_batch() = range.ToProto();
    record.set_stable_index(stable_index);
    end = GetEndPosition(record.batch());
    absl::Status append_status = files_.AppendRecord(std::move(record));
    disk_space = files_.GetDiskSpace();
    return append_status;
  });
  context_.disk_space = disk_space;
  context_.last_write_duration = context_.GetPendingWriteDuration();
  SIVF_CO_RETURN_IF_ERROR(status);
  last_stored_index_ = std::max(last_stored_index_, end.index);
  bytes_since_checkpoint_ += range.byte_count;
  replica.MarkStateSynced(state);
  replica.MarkEntriesSynced(end);
  co_return absl::OkStatus();
}

Task<absl::Status> LogStorage::RemoveEntries() {
  ++removal_count_;
  if (!std::exchange(has_obsolete_entries_, true)) {
    LogInfo("log %d: removing the files of this replaced replica",
            context_.collection_id);
    context_.replica.StopStoring();
    context_.lost_files_status = absl::OkStatus();
    needs_new_checkpoint_ = needs_new_log_file_ = false;
    checkpoint_index_ = removed_index_ = last_stored_index_ = 0;
    checkpoint_byte_count_ = bytes_since_checkpoint_ = 0;
  }
  const proto::LogReplicaState state = context_.replica.GetState();
  SIVF_CO_RETURN_IF_ERROR(
      co_await RunOnDisk([&] { return files_.RemoveEntries(state); }));
  context_.replica.MarkStateSynced(state);
  has_obsolete_entries_ = false;
  co_return absl::OkStatus();
}

Task<> LogStorage::WriteCheckpoint() {
  ++removal_count_;
  is_checkpoint_in_use_ = true;
  const bool is_rewrite = std::exchange(needs_new_checkpoint_, false);
  const size_t covered_byte_count = bytes_since_checkpoint_;
  const uint64_t work_bytes = applier_.GetStateMachine().GetExtraWorkBytes();
  const absl::StatusOr<proto::LogCheckpointHeader> header =
      co_await StoreCheckpoint();
  if (header.ok()) {
    checkpoint_index_ = header->position().index();
    last_stored_index_ = std::max(last_stored_index_, checkpoint_index_);
    // The index may be unchanged while more files have become redundant.
    if (is_rewrite) removed_index_ = 0;
    checkpoint_byte_count_ = header->byte_count();
    bytes_since_checkpoint_ -= covered_byte_count;
    checkpoint_work_bytes_ = work_bytes;
    context_.replica.MarkCheckpointSynced(checkpoint_index_);
  } else {
    LogWarning("log %d: cannot write a checkpoint: %s", context_.collection_id,
               GetMessage(header.status()));
    needs_new_checkpoint_ |= is_rewrite;
    co_await SleepFor(context_.node.loop, kCheckpointRetryDelay);
  }
  is_checkpoint_in_use_ = false;
  context_.changed.NotifyAll();
}

// A lost file counts until a checkpoint covers its entries. The last of them
// may be applied only after the first rewrite.
Task<> LogStorage::CheckFiles(std::function<absl::Status()> check,
                              uint64_t removal_count) {
  DiskSpace disk_space;
  absl::Status status = co_await RunOnDisk([&] {
    disk_space = files_.GetDiskSpace();
    return check();
  });
  context_.disk_space = disk_space;
  next_file_check_time_ = context_.GetTime() + kFileCheckInterval;
  if (context_.is_dropped || removal_count != removal_count_) co_return;
  if (!status.ok() && status != context_.lost_files_status) {
    RequestRewrite(status);
  } else if (!status.ok() && applier_.GetBoundaryIndex() > checkpoint_index_) {
    needs_new_checkpoint_ = true;
  } else if (status.ok()) {
    rewrite_delay_ = Duration::zero();
    next_rewrite_time_ = MonotonicTime::min();
  } else if (!needs_new_checkpoint_ &&
             context_.GetTime() >= next_rewrite_time_) {
    // The rewritten file may be lost again. The delay grows, because the error
    // also lasts while the last entries cannot be applied.
    rewrite_delay_ =
        std::clamp(2 * rewrite_delay_, kFileCheckInterval, kMaxRewriteDelay);
    next_rewrite_time_ = context_.GetTime() + rewrite_delay_;
    RequestRewrite(status);
  }
  if (!status.ok()) context_.changed.NotifyAll();
  context_.lost_files_status = std::move(status);
}

Result<proto::LogCheckpointHeader> LogStorage::StoreCheckpoint() {
  SIVF_CO_ASSIGN_OR_RETURN(const Checkpoint checkpoint,
                           co_await applier_.CaptureLoadableCheckpoint());
  SIVF_CO_RETURN_IF_ERROR(co_await RunOnDisk([&] {
    SIVF_RETURN_IF_ERROR(files_.WriteCheckpoint(checkpoint));
    return files_.VerifyCheckpoint();
  }));
  co_return checkpoint.header;
}

// One file per call, so that a write waits for at most one file's read.
Task<> LogStorage::ScrubNextLogFile() {
  const auto number = co_await RunOnDisk(
      [this] { return files_.VerifyFileAfter(scrubbed_file_number_); });
  if (number.ok() && number->has_value()) {
    scrubbed_file_number_ = **number;
    co_return;
  }
  scrubbed_file_number_ = 0;
  next_scrub_time_ = context_.GetTime() +
                     std::max(context_.options.scrub_period, kCallTimeout);
  if (!number.ok()) {
    RequestRewrite(number.status());
  } else if (checkpoint_index_ > 0 && !is_checkpoint_in_use_) {
    is_checkpoint_in_use_ = true;
    context_.SpawnTask(ScrubCheckpoint());
  }
}

Task<> LogStorage::ScrubCheckpoint() {
  const absl::Status status =
      co_await RunOnDisk([this] { return files_.VerifyCheckpoint(); });
  if (!status.ok()) RequestRewrite(status);
  is_checkpoint_in_use_ = false;
  context_.changed.NotifyAll();
}

// A corrupt file with entries that are not applied yet outlives the new
// checkpoint; the next scrub removes it.
void LogStorage::RequestRewrite(const absl::Status& cause) {
  LogError("log %d: rewriting the files from memory: %s",
           context_.collection_id, GetMessage(cause));
  needs_new_log_file_ = true;
}

void LogStorage::SetStorageStatus(absl::Status status) {
  if (!status.ok() && context_.storage_status.ok()) {
    LogError("log %d: %s", context_.collection_id, GetMessage(status));
  }
  context_.storage_status = std::move(status);
  context_.changed.NotifyAll();
}

}  // namespace sivf::replication
