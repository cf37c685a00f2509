#include "log/proposer.h"

#include <algorithm>
#include <utility>

namespace sivf::replication {
namespace {

constexpr Duration kRetryDelay = 50ms;

// Leaves room for the fields that surround an entry in a message.
constexpr size_t kMaxPayloadBytes = kMaxMessageBytes - (size_t{1} << 20);

// Adds `payload` to `request` and returns the entry of its last fragment. As
// one entry, a large payload would stall each node's loop beyond the failure
// timeout; see journal/log-large-entries.md.
proto::LogEntry& AddFragments(std::string_view payload, size_t fragment_bytes,
                              proto::LogProposeRequest& request) {
  while (true) {
    proto::LogEntry& entry = *request.add_entries();
    entry.mutable_payload()->assign(payload.substr(0, fragment_bytes));
    payload.remove_prefix(entry.payload().size());
    entry.set_remaining_byte_count(payload.size());
    if (payload.empty()) return entry;
  }
}

}  // namespace

Proposer::Proposer(LogContext& context, const Applier& applier,
                   FeedClient& feed)
    : context_(context), applier_(applier), feed_(feed) {}

Result<LogIndex> Proposer::Append(std::string payload, DiskPriority priority,
                                  MonotonicTime deadline) {
  if (context_.is_dropped) co_return context_.MakeWaitError("an append");
  if (payload.empty() || payload.size() > kMaxPayloadBytes) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("a log entry has %d bytes, expected 1 to %d",
                        payload.size(), kMaxPayloadBytes));
  }
  const size_t byte_count = GetEntryByteCount(payload);
  if (pending_byte_count_ + byte_count > context_.options.max_pending_bytes) {
    co_return absl::ResourceExhaustedError(absl::StrFormat(
        "%d bytes of writes are pending on %s; %d more would exceed the limit "
        "of %d",
        pending_byte_count_, context_.node.node_id, byte_count,
        context_.options.max_pending_bytes));
  }
  const uint64_t number = ++proposal_count_;
  const Promise<absl::StatusOr<LogIndex>> promise(context_.node.loop);
  proposals_.emplace(number, Proposal{std::move(payload), priority, promise});
  pending_byte_count_ += byte_count;
  StartSending();
  // No entry has index 0, and the message of a timeout is costly to format.
  const absl::StatusOr<LogIndex> result =
      co_await promise.WaitUntil(deadline, LogIndex{0});
  proposals_.erase(number);
  pending_byte_count_ -= byte_count;
  if (result.ok() && *result == 0) {
    co_return context_.MakeWaitError(
        "two replicas to store a write, which may still be applied");
  }
  co_return result;
}

void Proposer::HandleAppliedEntry(LogIndex index, const proto::LogEntry& entry,
                                  absl::Status outcome) {
  if (entry.epoch() > epoch_) StartEpoch();
  if (entry.proposer_id() != context_.incarnation_id) return;
  ResolveProposal(entry.proposal_number(),
                  outcome.ok() ? absl::StatusOr<LogIndex>(index)
                               : absl::StatusOr<LogIndex>(std::move(outcome)));
}

void Proposer::HandleCheckpoint() {
  while (!proposals_.empty() &&
         proposals_.begin()->first <= last_sent_number_) {
    ResolveProposal(proposals_.begin()->first,
                    absl::UnavailableError(absl::StrFormat(
                        "%s has skipped to a checkpoint of log %d; the write "
                        "may have been applied",
                        context_.node.node_id, context_.collection_id)));
  }
  // The others may depend on entries that a forced recovery has discarded.
  const uint64_t number = GetHistoryNumber(applier_.GetAppliedIndex());
  if (std::exchange(history_number_, number) != number && epoch_ != 0) {
    FailAll(MakeHistoryChangeError());
  }
  StartEpoch();
}

void Proposer::FailAll(const absl::Status& status) {
  while (!proposals_.empty()) {
    ResolveProposal(proposals_.begin()->first, status);
  }
}

void Proposer::StartEpoch() {
  const Configuration& configuration =
      context_.replica.GetLog().GetConfigurationAt(applier_.GetAppliedIndex());
  if (configuration.position().epoch() == epoch_) return;
  epoch_ = configuration.position().epoch();
  leader_node_id_ = configuration.leader_node_id();
  last_sent_number_ = 0;
  is_sending_ = false;
  StartSending();
}

void Proposer::StartSending() {
  if (epoch_ != 0 && !std::exchange(is_sending_, true)) {
    context_.SpawnTask(SendRequests(epoch_, leader_node_id_));
  }
}

proto::LogProposeRequest Proposer::TakeRequest() {
  proto::LogProposeRequest request;
  request.set_epoch(epoch_);
  request.set_proposer_id(context_.incarnation_id);
  request.set_request_number(++request_count_);
  size_t byte_count = 0;
  for (auto proposal = proposals_.upper_bound(last_sent_number_);
       proposal != proposals_.end(); ++proposal) {
    byte_count += GetEntryByteCount(proposal->second.payload);
    if (byte_count > context_.options.batch_bytes &&
        !request.entries().empty()) {
      break;
    }
    proto::LogEntry& entry = AddFragments(
        proposal->second.payload,
        context_.options.batch_bytes - kEntryOverheadBytes, request);
    entry.set_proposer_id(context_.incarnation_id);
    entry.set_proposal_number(proposal->first);
    request.add_disk_priorities(
        static_cast<uint32_t>(proposal->second.priority));
    last_sent_number_ = proposal->first;
  }
  return request;
}

Task<> Proposer::SendRequests(Epoch epoch, NodeId leader_node_id) {
  proto::LogProposeRequest request;
  while (epoch == epoch_) {
    if (!HasWaitingProposal(request)) request = TakeRequest();
    if (request.entries().empty()) {
      is_sending_ = false;
      co_return;
    }
    const size_t byte_count = request.ByteSizeLong();
    const absl::StatusOr<proto::LogProposeResponse> response =
        co_await context_.Call(leader_node_id,
                               byte_count > context_.options.batch_bytes
                                   ? kProposeLarge
                                   : kPropose,
                               request, GetTransferTimeout(byte_count));
    if (epoch != epoch_) co_return;
    if (!response.ok()) {
      // This node's parent may be withholding the next epoch's first entry.
      feed_.RequestIndex(applier_.GetAppliedIndex() + 1);
      co_await SleepFor(context_.node.loop, kRetryDelay);
      continue;
    }
    if (response->refusal().empty()) {
      feed_.RequestIndex(response->last_index());
      for (const uint64_t number : response->refused_proposal_numbers()) {
        ResolveProposal(number,
                        absl::ResourceExhaustedError(response->disk_refusal()));
      }
    } else {
      for (const proto::LogEntry& entry : request.entries()) {
        ResolveProposal(entry.proposal_number(),
                        absl::ResourceExhaustedError(response->refusal()));
      }
    }
    request.Clear();
  }
}

bool Proposer::HasWaitingProposal(
    const proto::LogProposeRequest& request) const {
  return std::ranges::any_of(request.entries(), [this](const auto& entry) {
    return proposals_.contains(entry.proposal_number());
  });
}

void Proposer::ResolveProposal(uint64_t number,
                               absl::StatusOr<LogIndex> result) {
  if (const auto proposal = proposals_.extract(number)) {
    proposal.mapped().result.Resolve(std::move(result));
  }
}

}  // namespace sivf::replication
