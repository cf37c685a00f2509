#include "metadata/collection.h"

#include <algorithm>
#include <utility>

#include "base/state_version.h"
#include "metadata/collection_state.h"
#include "metadata/snapshot_memory.h"
#include "rpc/rpc.h"

namespace sivf {
namespace {

constexpr Duration kFenceAttemptTimeout = 5s;
constexpr Duration kFenceRetryDelay = 20ms;

// A larger write takes over about a millisecond.
constexpr size_t kMaxInlinePayloadBytes = size_t{1} << 20;

// Far more entries than a node applies before their proposers resume.
constexpr size_t kMaxRetryCount = size_t{1} << 14;

absl::Status ApplyParsedCommand(CollectionState& state, LogIndex index,
                                const absl::StatusOr<proto::Command>& command) {
  const absl::Status outcome = state.ApplyCommand(
      index, command.ok() ? *command : proto::Command::default_instance());
  return command.ok() ? outcome : command.status();
}

Task<absl::StatusOr<LogIndex>> MakeFailedProposal(absl::Status error) {
  co_return error;
}

bool HasUncommittedFiles(const proto::Manifest& manifest) {
  return !manifest.transactions().empty() ||
         std::ranges::any_of(manifest.jobs(), [](const proto::Job& job) {
           return job.state() == proto::Job::RUNNING && !job.is_published();
         });
}

absl::StatusOr<std::string> EncodeCommand(const proto::Command& command) {
  if (!command.has_submit_job()) return SerializeMessage(command);
  proto::Command submission = command;
  submission.mutable_submit_job()->mutable_job()->set_state_version(
      kStateVersion);
  return SerializeMessage(submission);
}

}  // namespace

DiskPriority GetDiskPriority(const proto::Command& command) {
  if (!command.has_write_rows()) return DiskPriority::kControl;
  const proto::WriteRows& write = command.write_rows();
  return write.upsert_ids().empty() && write.edit().patches().empty()
             ? DiskPriority::kDeletion
             : DiskPriority::kUpsert;
}

Collection::Collection(EventLoop& loop, Executor& executor,
                       LogService& log_service,
                       const proto::CatalogEntry& entry)
    : loop_(loop),
      executor_(executor),
      id_(entry.collection_id()),
      name_(entry.name()),
      state_(CollectionState::CreateInitialState(entry)),
      snapshots_{{state_->GetSnapshot(), loop.GetTime()}},
      manifest_changed_(loop),
      log_(log_service.OpenLog(id_,
                               {entry.initial_log_node_ids().begin(),
                                entry.initial_log_node_ids().end()},
                               *this)) {
  snapshots_.front().snapshot.collection_id = id_;
}

Collection::~Collection() { tail_memory_->byte_count -= tail_bytes_; }

void Collection::SetTailMemory(std::shared_ptr<TailMemory> memory) {
  tail_memory_->byte_count -= tail_bytes_;
  tail_memory_ = std::move(memory);
  tail_memory_->byte_count += tail_bytes_;
}

const Snapshot& Collection::GetLatestSnapshot() const {
  return snapshots_.back().snapshot;
}

const Snapshot& Collection::GetRecentSnapshot(Duration age) const {
  const auto first_with_segments = std::ranges::lower_bound(
      snapshots_, GetLatestSnapshot().manifest->commit_index(), {},
      [](const RetainedSnapshot& retained) { return retained.snapshot.index; });
  const auto first_too_recent = std::ranges::upper_bound(
      std::next(first_with_segments), snapshots_.end(), loop_.GetTime() - age,
      {}, &RetainedSnapshot::apply_time);
  return std::prev(first_too_recent)->snapshot;
}

Task<absl::StatusOr<Snapshot>> Collection::GetFreshSnapshot(
    MonotonicTime deadline) {
  const MonotonicTime start_time = loop_.GetTime();
  SIVF_CO_ASSIGN_OR_RETURN(const LogIndex read_index,
                           co_await log_->GetReadIndex(deadline));
  SIVF_CO_RETURN_IF_ERROR(
      co_await log_->WaitUntilApplied(read_index, deadline));
  if (!GetLatestSnapshot().manifest->is_dropped()) {
    last_live_time_ = std::max(last_live_time_, start_time);
  }
  co_return GetLatestSnapshot();
}

Task<absl::StatusOr<Snapshot>> Collection::GetSnapshotAt(
    LogIndex index, MonotonicTime deadline) {
  if (GetLatestSnapshot().index < index) {
    SIVF_CO_RETURN_IF_ERROR(co_await log_->WaitUntilApplied(index, deadline));
  }
  if (const Snapshot* snapshot = FindSnapshot(index)) co_return *snapshot;
  co_return absl::OutOfRangeError(
      absl::StrFormat("snapshot %d is not retained", index));
}

void Collection::RenewSnapshotLease(LogIndex index) {
  if (const Snapshot* snapshot = FindSnapshot(index)) {
    leases_.RenewLease(*snapshot, loop_.GetTime() + kSnapshotRetention);
  }
}

const Snapshot* Collection::FindSnapshot(LogIndex index) const {
  const auto found = std::ranges::lower_bound(
      snapshots_, index, {},
      [](const RetainedSnapshot& retained) { return retained.snapshot.index; });
  if (found != snapshots_.end() && found->snapshot.index == index) {
    return &found->snapshot;
  }
  const auto lease = leases_.GetLeases().find(index);
  return lease == leases_.GetLeases().end() ? nullptr : &lease->second.snapshot;
}

std::vector<std::shared_ptr<const proto::Manifest>>
Collection::GetRetainedManifests() {
  ExpireSnapshots();
  std::vector<Snapshot> released =
      leases_.RemoveLeases(snapshots_.front().snapshot, loop_.GetTime());
  if (!released.empty()) executor_.Submit([snapshots = std::move(released)] {});
  std::vector<std::shared_ptr<const proto::Manifest>> manifests;
  for (const auto& [job_id, pin] : pins_) manifests.push_back(pin.manifest);
  const auto add_manifest = [&](const Snapshot& snapshot) {
    if (manifests.empty() || manifests.back() != snapshot.manifest) {
      manifests.push_back(snapshot.manifest);
    }
  };
  for (const auto& [index, lease] : leases_.GetLeases())
    add_manifest(lease.snapshot);
  for (const RetainedSnapshot& retained : snapshots_)
    add_manifest(retained.snapshot);
  return manifests;
}

uint64_t Collection::EstimateTailBytes() {
  ExpireSnapshots();
  return tail_bytes_;
}

Task<bool> Collection::IsAnsweredBySession(uint64_t session_id,
                                           uint64_t sequence_number,
                                           MonotonicTime deadline) {
  // Another node may have acknowledged the write.
  if (!(co_await GetFreshSnapshot(deadline)).ok()) co_return false;
  // Another thread modifies `state_` during ApplyOffLoop.
  while (serialize_previous_state_) {
    if (loop_.GetTime() >= deadline) co_return false;
    co_await SleepFor(loop_, 1ms);
  }
  co_return state_->GetSessions()
      .IsApplied(session_id, sequence_number)
      .value_or(true);
}

LogIndex Collection::GetEffectiveWriteIndex(LogIndex index) const {
  const auto found = original_write_indexes_.find(index);
  return found == original_write_indexes_.end() ? index : found->second;
}

Task<bool> Collection::WaitForManifestChange(MonotonicTime deadline) {
  return manifest_changed_.WaitUntil(deadline);
}

absl::Status Collection::CheckHistory(LogIndex index) const {
  // Every history starts with the same state.
  const bool is_current =
      index == 0 ||
      GetHistoryNumber(index) == GetHistoryNumber(GetLatestSnapshot().index);
  return is_current ? absl::OkStatus() : MakeHistoryChangeError();
}

Task<absl::StatusOr<LogIndex>> Collection::Propose(
    const proto::Command& command, MonotonicTime deadline) {
  absl::StatusOr<std::string> payload = EncodeCommand(command);
  if (!payload.ok()) return MakeFailedProposal(payload.status());
  return log_->AppendWithPriority(*std::move(payload), GetDiskPriority(command),
                                  deadline);
}

Task<> Collection::FenceEarlierProcess(bool is_replacement) {
  proto::Command report;
  report.mutable_report_restart();
  while (!is_closed_) {
    const MonotonicTime deadline = loop_.GetTime() + kFenceAttemptTimeout;
    const absl::StatusOr<Snapshot> snapshot =
        co_await GetFreshSnapshot(deadline);
    const bool needs_report =
        is_replacement ||
        (snapshot.ok() && HasUncommittedFiles(*snapshot->manifest));
    has_fenced_earlier_process_ =
        snapshot.ok() &&
        (!needs_report || (co_await Propose(report, deadline)).ok());
    if (has_fenced_earlier_process_) break;
    co_await SleepFor(loop_, kFenceRetryDelay);
  }
}

void Collection::Close() {
  is_closed_ = true;
  manifest_changed_.NotifyAll();
}

Task<absl::Status> Collection::ApplyEntry(LogIndex index,
                                          const std::string& payload) {
  // A checkpoint may have replaced `state_`.
  state_->SetMaxRemovedTailBytes(tail_memory_->max_removed_bytes);
  if (payload.size() > kMaxInlinePayloadBytes) {
    co_return co_await ApplyOffLoop([&](CollectionState& state) {
      return ApplyParsedCommand(state, index,
                                ParseMessage<proto::Command>(payload));
    });
  }
  const absl::StatusOr<proto::Command> command =
      ParseMessage<proto::Command>(payload);
  const auto apply = [&](CollectionState& state) {
    return ApplyParsedCommand(state, index, command);
  };
  absl::Status outcome;
  if (command.ok() && state_->IsSlowCommand(*command)) {
    outcome = co_await ApplyOffLoop(apply);
  } else {
    outcome = apply(*state_);
    PublishSnapshot();
  }
  // Only the latest list of parts is read, and a retained copy per part would
  // take memory quadratic in their number.
  if (command.ok() && command->has_add_import_part() && snapshots_.size() > 1 &&
      GetLatestSnapshot().index == index) {
    auto retained = std::next(snapshots_.rbegin());
    for (const auto replaced = retained->snapshot.manifest;
         retained != snapshots_.rend() &&
         retained->snapshot.manifest == replaced;
         ++retained) {
      retained->snapshot.manifest = GetLatestSnapshot().manifest;
    }
  }
  co_return outcome;
}

Task<absl::Status> Collection::ApplyOffLoop(
    absl::FunctionRef<absl::Status(CollectionState&)> apply) {
  const auto self = shared_from_this();
  const std::shared_ptr<CollectionState> state = state_;
  serialize_previous_state_ = state->CaptureCheckpoint();
  const absl::Status outcome =
      co_await RunOn(loop_, executor_, [&] { return apply(*state); });
  serialize_previous_state_ = nullptr;
  if (state == state_) PublishSnapshot();
  co_return outcome;
}

StateMachine::CheckpointSerializer Collection::CaptureCheckpoint() {
  return serialize_previous_state_ ? serialize_previous_state_
                                   : state_->CaptureCheckpoint();
}

size_t Collection::EstimateCheckpointBytes() const {
  const Snapshot& snapshot = GetLatestSnapshot();
  return snapshot.tail.GetRowCount() *
         snapshot.manifest->settings().dimension() * sizeof(float);
}

uint64_t Collection::GetExtraWorkBytes() const {
  // A row takes longer than this many bytes of log, but a checkpoint also costs
  // more than its size.
  constexpr uint64_t kWorkBytesPerRow = 8;
  return filtered_row_count_ * kWorkBytesPerRow;
}

bool Collection::IsReplacementFence(const std::string& payload) const {
  // Exceeds the size of a ReportRestart, and spares the parsing of writes.
  constexpr size_t kMaxFenceBytes = 8;
  if (payload.size() > kMaxFenceBytes) return false;
  const auto command = ParseMessage<proto::Command>(payload);
  return command.ok() && command->has_report_restart();
}

StateMachine::CheckpointParser Collection::MakeCheckpointParser() {
  return
      [this](LogIndex index,
             const std::string& checkpoint) -> absl::StatusOr<RestoreFunction> {
        SIVF_ASSIGN_OR_RETURN(
            std::unique_ptr<CollectionState> state,
            CollectionState::RestoreCheckpoint(index, checkpoint));
        return RestoreFunction([this, state = std::move(state)]() mutable {
          state_ = std::move(state);
          serialize_previous_state_ = nullptr;
          PublishSnapshot();
        });
      };
}

void Collection::PublishSnapshot() {
  filtered_row_count_ += state_->TakeFilteredRowCount();
  Snapshot snapshot = state_->GetSnapshot();
  snapshot.collection_id = id_;
  if (const auto original_index = state_->GetOriginalWriteIndex()) {
    original_write_indexes_[snapshot.index] = *original_index;
    if (original_write_indexes_.size() > kMaxRetryCount) {
      original_write_indexes_.erase(original_write_indexes_.begin());
    }
  }
  if (snapshot.manifest != GetLatestSnapshot().manifest) {
    UpdateSnapshotPins(snapshot, pins_);
    manifest_changed_.NotifyAll();
  }
  const uint64_t released_bytes =
      snapshots_.back().released_bytes +
      EstimateUnsharedBytes(GetLatestSnapshot(), snapshot);
  snapshots_.push_back({std::move(snapshot), loop_.GetTime(), released_bytes});
  ExpireSnapshots();
}

void Collection::ExpireSnapshots() {
  const MonotonicTime min_replace_time = loop_.GetTime() - kSnapshotRetention;
  while (true) {
    // Its own snapshots weigh more, so one collection leaves room for others.
    const uint64_t retained_bytes = CountTailBytes();
    const bool exceeds_limit =
        retained_bytes > 0 && tail_memory_->byte_count + (retained_bytes / 2) >
                                  tail_memory_->max_bytes;
    if (snapshots_.size() == 1 ||
        (snapshots_[1].apply_time >= min_replace_time && !exceeds_limit)) {
      return;
    }
    Snapshot& expired = snapshots_.front().snapshot;
    // The last snapshot before a commit owns what the commit has replaced. At
    // the limit, the memory must be free before the next entry takes more.
    if (expired.manifest != snapshots_[1].snapshot.manifest && !exceeds_limit) {
      executor_.Submit([snapshot = std::move(expired)] {});
    }
    snapshots_.pop_front();
  }
}

uint64_t Collection::CountTailBytes() {
  const uint64_t retained_bytes =
      snapshots_.back().released_bytes - snapshots_.front().released_bytes;
  tail_memory_->byte_count -= tail_bytes_;
  tail_bytes_ = GetLatestSnapshot().tail.GetStoredByteCount() + retained_bytes;
  tail_memory_->byte_count += tail_bytes_;
  return retained_bytes;
}

}  // namespace sivf
