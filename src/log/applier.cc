#include "log/applier.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace sivf::replication {

Applier::Applier(LogContext& context, StateMachine& state_machine,
                 Listener listener)
    : context_(context),
      state_machine_(state_machine),
      listener_(std::move(listener)) {}

Task<> Applier::Run() {
  while (!context_.is_dropped) {
    if (applied_index_ < context_.replica.GetStableIndex()) {
      ApplyBatch();
      context_.changed.NotifyAll();
      // Lets heartbeats and queries run between the batches of a backlog.
      if (applied_index_ < context_.replica.GetStableIndex()) {
        co_await SleepFor(context_.node.loop, Duration::zero());
      }
    } else {
      TrimLog();
      co_await context_.changed.WaitUntil(context_.GetTime() + kCallTimeout);
    }
  }
  WakeWaiters(std::numeric_limits<LogIndex>::max());
}

Task<absl::Status> Applier::WaitUntilApplied(LogIndex index,
                                             MonotonicTime deadline) {
  if (applied_index_ < index && !context_.is_dropped) {
    const auto waiter = waiters_.emplace(index, context_.node.loop);
    co_await waiter->second.WaitUntil(deadline, false);
    waiters_.erase(waiter);
  }
  if (applied_index_ >= index && !context_.is_dropped) {
    co_return absl::OkStatus();
  }
  co_return context_.MakeWaitError(
      absl::StrFormat("index %d, at index %d", index, applied_index_));
}

LogIndex Applier::GetAwaitedIndex() const {
  const auto waiter = waiters_.upper_bound(applied_index_);
  return waiter == waiters_.end() ? 0 : waiter->first;
}

Task<Checkpoint> Applier::CaptureCheckpoint() {
  const EntryLog& log = context_.replica.GetLog();
  auto serialize = [position = log.GetPositionAt(applied_index_),
                    configuration = log.GetConfigurationAt(applied_index_),
                    get_data = state_machine_.CaptureCheckpoint()]() mutable {
    return Checkpoint::Create(position, configuration, get_data());
  };
  co_return co_await RunOn(context_.node.loop, context_.node.disk_executor,
                           std::move(serialize));
}

absl::Status Applier::InstallCheckpoint(const Checkpoint& checkpoint) {
  if (context_.is_dropped) return context_.MakeWaitError("a checkpoint");
  const Position position = Position::FromProto(checkpoint.header.position());
  if (context_.replica.LearnStablePosition(position)) {
    SIVF_RETURN_IF_ERROR(
        state_machine_.RestoreCheckpoint(position.index, checkpoint.data));
    context_.replica.ResetToCheckpoint(checkpoint.header);
    applied_index_ = position.index;
    listener_.on_checkpoint();
    WakeWaiters(applied_index_);
  }
  context_.changed.NotifyAll();
  return absl::OkStatus();
}

void Applier::PinEntriesAfter(LogIndex index, MonotonicTime expiry_time) {
  pinned_index_ = index;
  pin_expiry_time_ = expiry_time;
}

void Applier::ApplyBatch() {
  const EntryRange range = context_.replica.GetLog().GetRange(
      applied_index_, context_.replica.GetStableIndex(),
      context_.options.batch_bytes);
  for (const SharedEntry& entry : range.entries) {
    // The state machine may drop the log.
    if (context_.is_dropped) return;
    ++applied_index_;
    listener_.on_entry(
        applied_index_, *entry,
        state_machine_.ApplyEntry(applied_index_, entry->payload()));
  }
  WakeWaiters(applied_index_);
  TrimLog();
}

void Applier::TrimLog() {
  Replica& replica = context_.replica;
  // The last entry stays, whatever its size: other nodes may still fetch it.
  const LogIndex max_index = std::max<LogIndex>(applied_index_, 1) - 1;
  LogIndex unneeded_index = max_index;
  if (replica.IsStoring()) {
    unneeded_index = std::min(unneeded_index, replica.GetSyncedIndex());
  }
  if (context_.GetTime() < pin_expiry_time_) {
    unneeded_index = std::min(unneeded_index, pinned_index_);
  }
  replica.TrimLog(unneeded_index, context_.options.retained_bytes);
  replica.TrimLog(max_index, context_.options.max_retained_bytes);
}

void Applier::WakeWaiters(LogIndex max_index) {
  for (const auto& [index, promise] : waiters_) {
    if (index > max_index) break;
    promise.Resolve(true);
  }
}

}  // namespace sivf::replication
