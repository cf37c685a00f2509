#include "log/applier.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace sivf::replication {
namespace {

// An idle log leaves its part of the memory to the others.
constexpr Duration kIdleTimeout = 60s;

}  // namespace

const std::string& AssemblePayload(const proto::LogEntry& entry,
                                   std::string& fragments,
                                   std::string& buffer) {
  if (entry.remaining_byte_count() > 0) {
    fragments.reserve(fragments.size() + entry.payload().size() +
                      entry.remaining_byte_count());
    fragments += entry.payload();
    return buffer;
  }
  buffer = std::exchange(fragments, {});
  // The first entry of an epoch discards the fragments of an earlier one.
  if (buffer.empty() || entry.has_configuration()) return entry.payload();
  return buffer += entry.payload();
}

Applier::Applier(LogContext& context, StateMachine& state_machine,
                 Listener listener)
    : context_(context),
      state_machine_(state_machine),
      listener_(std::move(listener)) {}

Task<> Applier::Run() {
  while (!context_.is_dropped) {
    if (applied_index_ < context_.replica.GetStableIndex()) {
      co_await ApplyBatch();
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

Result<Checkpoint> Applier::CaptureCheckpoint() {
  const EntryLog& log = context_.replica.GetLog();
  auto serialize = [position = log.GetPositionAt(boundary_index_),
                    configuration = log.GetConfigurationAt(boundary_index_),
                    get_data = state_machine_.CaptureCheckpoint()]() mutable
      -> absl::StatusOr<Checkpoint> {
    SIVF_ASSIGN_OR_RETURN(std::string data, get_data());
    return Checkpoint::Create(position, configuration, std::move(data));
  };
  co_return co_await RunOn(context_.node.loop, context_.node.disk_executor,
                           std::move(serialize));
}

Result<Checkpoint> Applier::CaptureLoadableCheckpoint() {
  StateMachine::CheckpointParser parse = state_machine_.MakeCheckpointParser();
  SIVF_CO_ASSIGN_OR_RETURN(Checkpoint checkpoint, co_await CaptureCheckpoint());
  SIVF_CO_RETURN_IF_ERROR(AddContext(
      co_await RunOn(context_.node.loop, context_.node.disk_executor,
                     [&] {
                       return parse(checkpoint.header.position().index(),
                                    checkpoint.data)
                           .status();
                     }),
      "the serialized state does not load"));
  co_return checkpoint;
}

Result<ParsedCheckpoint> Applier::ParseCheckpoint(Checkpoint checkpoint) {
  if (context_.is_dropped) co_return context_.MakeWaitError("a checkpoint");
  StateMachine::CheckpointParser parse = state_machine_.MakeCheckpointParser();
  SIVF_CO_ASSIGN_OR_RETURN(
      StateMachine::RestoreFunction restore,
      co_await RunOn(context_.node.loop, context_.node.disk_executor, [&] {
        const std::string data = std::move(checkpoint.data);
        return parse(checkpoint.header.position().index(), data);
      }));
  co_return ParsedCheckpoint{std::move(checkpoint.header), std::move(restore)};
}

absl::Status Applier::InstallCheckpoint(ParsedCheckpoint checkpoint) {
  if (context_.is_dropped) return context_.MakeWaitError("a checkpoint");
  const Position position = Position::FromProto(checkpoint.header.position());
  if (context_.replica.LearnStablePosition(position)) {
    checkpoint.restore();
    context_.replica.ResetToCheckpoint(checkpoint.header);
    applied_index_ = boundary_index_ = position.index;
    std::string().swap(fragments_);
    listener_.on_checkpoint();
    WakeWaiters(applied_index_);
  }
  context_.changed.NotifyAll();
  return absl::OkStatus();
}

Task<> Applier::ApplyBatch() {
  const EntryRange range = context_.replica.GetLog().GetRange(
      applied_index_, context_.replica.GetStableIndex(),
      context_.options.batch_bytes);
  for (const SharedEntry& entry : range.entries) {
    // The state machine may drop the log.
    if (context_.is_dropped) co_return;
    const LogIndex index = applied_index_ + 1;
    std::string buffer;
    absl::Status outcome = co_await state_machine_.ApplyEntry(
        index, AssemblePayload(*entry, fragments_, buffer));
    // A checkpoint has superseded the entry.
    if (applied_index_ >= index) co_return;
    applied_index_ = index;
    if (entry->remaining_byte_count() == 0) boundary_index_ = index;
    listener_.on_entry(applied_index_, *entry, std::move(outcome));
  }
  last_apply_time_ = context_.GetTime();
  WakeWaiters(applied_index_);
  TrimLog();
}

void Applier::TrimLog() {
  Replica& replica = context_.replica;
  LogIndex unneeded_index =
      std::min(boundary_index_, context_.FindPinnedIndex());
  if (replica.IsStoring()) {
    unneeded_index = std::min(unneeded_index, replica.GetSyncedIndex());
  }
  const bool is_idle = context_.GetTime() > last_apply_time_ + kIdleTimeout;
  replica.TrimLog(unneeded_index,
                  is_idle ? 0 : context_.retention.GetSpareLimit());
  replica.TrimLog(boundary_index_, context_.retention.GetTotalLimit());
  const EntryLog& log = replica.GetLog();
  context_.retention.SetByteCount(log.GetByteCountAfter(log.GetBase().index));
}

void Applier::WakeWaiters(LogIndex max_index) {
  for (const auto& [index, promise] : waiters_) {
    if (index > max_index) break;
    promise.Resolve(true);
  }
}

}  // namespace sivf::replication
