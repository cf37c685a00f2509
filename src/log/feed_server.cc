#include "log/feed_server.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"

namespace sivf::replication {
namespace {

// How long a checkpoint, and the entries after it, outlive its last transfer.
// An unfinished transfer adds kMaxTransferTimeout.
constexpr Duration kCheckpointLifetime = 5s;

// Relays may need longer than kHedgeDelay for such an entry.
bool IsLargeEntry(const SharedEntry& entry) {
  constexpr size_t kMinLargeEntryBytes = size_t{32} << 10;
  return entry->payload().size() >= kMinLargeEntryBytes;
}

}  // namespace

FeedServer::FeedServer(LogContext& context, Applier& applier)
    : context_(context), applier_(applier) {}

Result<proto::LogFetchResponse> FeedServer::HandleFetch(
    proto::LogFetchRequest request) {
  Replica& replica = context_.replica;
  // The leader may have paused after it revealed a commit to the caller alone.
  if (request.witness().position().index() > replica.GetStableIndex()) {
    replica.LearnCommit(request.witness());
    context_.changed.NotifyAll();
  }
  if (request.is_urgent()) context_.feed_pacer.RecordWait();
  const LogIndex after_index = request.after_index();
  context_.PinEntriesAfter(after_index, kLagPinDuration);
  const bool has_entries = co_await context_.WaitUntil(
      context_.GetTime() + kPollDuration,
      [&] { return replica.GetStableIndex() > after_index; });
  proto::LogFetchResponse response;
  *response.mutable_committed_configuration() =
      replica.GetCommittedConfiguration();
  if (!has_entries) co_return response;
  if (after_index < replica.GetLog().GetBase().index) {
    response.set_needs_checkpoint(true);
    co_return response;
  }
  const EntryRange range = replica.GetLog().GetRange(
      after_index, replica.GetStableIndex(), context_.options.batch_bytes);
  if (request.omits_large_entries() &&
      std::ranges::any_of(range.entries, IsLargeEntry)) {
    response.set_omitted_byte_count(range.byte_count);
    co_return response;
  }
  *response.mutable_batch() = range.ToProto();
  SetPreviousLeaderNonce(replica.GetLog(), *response.mutable_batch());
  co_return response;
}

Result<proto::LogCheckpointResponse> FeedServer::HandleReadCheckpoint(
    proto::LogCheckpointRequest request) {
  // A transfer in progress continues even if later entries were deleted.
  const auto is_ready = [&] {
    return request.offset() > 0 ? checkpoint_.has_value()
                                : HasCheckpointAfter(request.after_index());
  };
  if (!is_ready() && applier_.GetBoundaryIndex() > request.after_index() &&
      !is_capturing_) {
    context_.SpawnTask(CaptureCheckpoint());
  }
  // A caller that times out during the capture returns for its result.
  if (request.offset() == 0 && (is_ready() || is_capturing_)) {
    ++unfinished_transfer_count_;
  }
  co_await context_.WaitUntil(context_.GetTime() + kChunkTimeout,
                              [&] { return is_ready() || !is_capturing_; });
  if (!is_ready() || request.offset() > checkpoint_->data.size()) {
    co_return absl::UnavailableError(absl::StrFormat(
        "%s has no checkpoint after index %d with offset %d",
        context_.node.node_id, request.after_index(), request.offset()));
  }
  checkpoint_expiry_time_ = context_.GetTime() + kCheckpointLifetime;
  context_.PinEntriesAfter(checkpoint_->header.position().index(),
                           kCheckpointLifetime);
  proto::LogCheckpointResponse response;
  *response.mutable_header() = checkpoint_->header;
  response.set_chunk(checkpoint_->data.substr(
      request.offset(), context_.options.checkpoint_chunk_bytes));
  if (request.offset() + response.chunk().size() == checkpoint_->data.size() &&
      unfinished_transfer_count_ > 0) {
    --unfinished_transfer_count_;
  }
  co_return response;
}

bool FeedServer::HasCheckpointAfter(LogIndex index) const {
  return checkpoint_ &&
         checkpoint_->header.position().index() >=
             std::max(index + 1, context_.replica.GetLog().GetBase().index);
}

Task<> FeedServer::CaptureCheckpoint() {
  is_capturing_ = true;
  context_.PinEntriesAfter(applier_.GetBoundaryIndex(), kCheckpointLifetime);
  absl::StatusOr<Checkpoint> checkpoint = co_await applier_.CaptureCheckpoint();
  checkpoint_expiry_time_ = context_.GetTime() + kCheckpointLifetime;

  if (!checkpoint.ok()) {
    LogWarning("log %d: cannot serve a checkpoint: %s", context_.collection_id,
               GetMessage(checkpoint.status()));
  } else if (!std::exchange(checkpoint_, *std::move(checkpoint))) {
    context_.SpawnTask(ExpireCheckpoint());
  }
  is_capturing_ = false;
  context_.changed.NotifyAll();
}

Task<> FeedServer::ExpireCheckpoint() {
  while (context_.GetTime() < checkpoint_expiry_time_ ||
         (unfinished_transfer_count_ > 0 && !context_.is_dropped &&
          context_.GetTime() < checkpoint_expiry_time_ + kMaxTransferTimeout)) {
    context_.PinEntriesAfter(checkpoint_->header.position().index(),
                             kLagPinDuration);
    co_await SleepFor(context_.node.loop, kLagPinDuration / 2);
  }
  unfinished_transfer_count_ = 0;
  checkpoint_.reset();
}

}  // namespace sivf::replication
