#include "log/spare_checkpoint.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "log/log_storage.h"
#include "quarantine/data_layout.h"

namespace sivf::replication {
namespace {

// Checkpoints take at most a tenth of a disk thread's time.
constexpr int kPausePerWriteDuration = 9;
// While all replicas count, they take at most 2%, and rarely repeat an error.
constexpr int kHealthyPausePerWriteDuration = 49;
constexpr Duration kHealthyRetryDelay = 1min;

}  // namespace

SpareCheckpoint::SpareCheckpoint(LogContext& context, Applier& applier)
    : context_(context),
      applier_(applier),
      files_(context.node.file_system,
             GetSpareCheckpointDirectory(context.node.data_directory,
                                         context.collection_id),
             context.collection_id, /*file_bytes=*/0) {}

Task<> SpareCheckpoint::Load() {
  const absl::StatusOr<Checkpoint> checkpoint = co_await ReadCheckpoint();
  has_file_ = !absl::IsNotFound(checkpoint.status());
  if (checkpoint.ok()) index_ = checkpoint->header.position().index();
}

Task<> SpareCheckpoint::Run() {
  const auto is_obsolete = [this] {
    const LogIndex index = applier_.GetAppliedIndex();
    return has_file_ && !is_in_use_ && index > index_ && !is_permanent_ &&
           !IsLogDegraded();
  };
  while (co_await context_.WaitUntil(MonotonicTime::max(), is_obsolete)) {
    co_await RemoveCheckpoint();
  }
  while (is_in_use_) {
    co_await context_.changed.WaitUntil(context_.GetTime() + kCallTimeout);
  }
  do {
    co_await RemoveCheckpoint();
  } while (has_file_);
}

void SpareCheckpoint::SetPermanent(bool is_permanent) {
  if (std::exchange(is_permanent_, is_permanent) != is_permanent) {
    context_.changed.NotifyAll();
  }
}

Task<bool> SpareCheckpoint::PreserveEntries(LogIndex index) {
  const bool is_degraded = IsLogDegraded();
  if (context_.is_dropped || (!is_degraded && !is_permanent_) ||
      std::max(index_, context_.replica.GetSyncedIndex()) >= index) {
    co_return true;
  }
  const MonotonicTime start_time = context_.GetTime();
  if (is_in_use_ || start_time < (is_degraded ? next_write_time_
                                              : next_healthy_write_time_)) {
    co_return !is_degraded;
  }
  is_in_use_ = has_file_ = true;
  const absl::Status status = co_await WriteCheckpoint();
  is_in_use_ = false;
  context_.changed.NotifyAll();
  const MonotonicTime now = context_.GetTime();
  next_write_time_ = now + (kPausePerWriteDuration * (now - start_time));
  next_healthy_write_time_ =
      now + (kHealthyPausePerWriteDuration * (now - start_time));
  if (!status.ok()) {
    next_healthy_write_time_ += kHealthyRetryDelay;
    LogWarning("log %d: cannot write a spare checkpoint: %s",
               context_.collection_id, GetMessage(status));
  }
  co_return true;
}

Task<> SpareCheckpoint::Restore() {
  if (context_.is_dropped || !IsAhead() || std::exchange(is_in_use_, true))
    co_return;
  const absl::Status status = co_await InstallCheckpoint();
  is_in_use_ = false;
  context_.changed.NotifyAll();
  if (status.ok()) co_return;
  LogWarning("log %d: ignoring the spare checkpoint of index %d: %s",
             context_.collection_id, std::exchange(index_, 0),
             GetMessage(status));
}

bool SpareCheckpoint::IsLogDegraded() const {
  const Configuration& configuration = context_.replica.GetConfiguration();
  return std::ranges::any_of(configuration.replica_node_ids(),
                             [&](const NodeId& node_id) {
                               return IsSuspended(configuration, node_id);
                             });
}

Result<Checkpoint> SpareCheckpoint::ReadCheckpoint() {
  SIVF_CO_ASSIGN_OR_RETURN(
      StoredLog stored,
      co_await RunOn(context_.node.loop, context_.node.disk_executor, [this] {
        return files_.Load({}, /*is_read_only=*/true);
      }));
  if (!stored.checkpoint) co_return absl::NotFoundError("it is not intact");
  co_return *std::move(stored.checkpoint);
}

Task<absl::Status> SpareCheckpoint::WriteCheckpoint() {
  SIVF_CO_ASSIGN_OR_RETURN(Checkpoint checkpoint,
                           co_await applier_.CaptureCheckpoint());
  const LogIndex index = checkpoint.header.position().index();
  SIVF_CO_RETURN_IF_ERROR(
      co_await RunOn(context_.node.loop, context_.node.disk_executor, [&] {
        // Frees the data off the loop.
        return files_.WriteCheckpoint(std::exchange(checkpoint, {}));
      }));
  index_ = index;
  co_return absl::OkStatus();
}

Task<absl::Status> SpareCheckpoint::InstallCheckpoint() {
  SIVF_CO_ASSIGN_OR_RETURN(Checkpoint checkpoint, co_await ReadCheckpoint());
  SIVF_CO_ASSIGN_OR_RETURN(
      ParsedCheckpoint parsed,
      co_await applier_.ParseCheckpoint(std::move(checkpoint)));
  const Position position = Position::FromProto(parsed.header.position());
  if (context_.replica.HasDivergedFrom(
          {parsed.header.configuration(), position})) {
    co_return absl::FailedPreconditionError(
        "its history has diverged from the log's");
  }
  co_return applier_.InstallCheckpoint(std::move(parsed));
}

Task<> SpareCheckpoint::RemoveCheckpoint() {
  is_in_use_ = true;
  index_ = 0;
  const absl::Status status =
      co_await RunOn(context_.node.loop, context_.node.disk_executor,
                     [this] { return files_.RemoveDirectory(); });
  has_file_ = !status.ok();
  is_in_use_ = false;
  if (has_file_) {
    co_await SleepFor(context_.node.loop, kDirectoryRemovalRetryDelay);
  }
}

}  // namespace sivf::replication
