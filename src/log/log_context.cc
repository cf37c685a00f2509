#include "log/log_context.h"

#include <algorithm>
#include <limits>

#include "base/logging.h"
#include "log/replicated_log.h"

namespace sivf::replication {

LogContext::LogContext(
    NodeContext node_context, CollectionId id, LogOptions log_options,
    Configuration initial_configuration, RelayRouter& relay_router,
    RecoveryLease& node_lease, Semaphore node_transfer_slots,
    std::shared_ptr<EntryRetention::ByteCounts> node_entry_bytes)
    : node(std::move(node_context)),
      router(relay_router),
      lease(node_lease),
      transfer_slots(std::move(node_transfer_slots)),
      collection_id(id),
      options(log_options),
      retention(log_options, std::move(node_entry_bytes)),
      incarnation_id(node.loop.GenerateRandomBits()),
      replica(node.node_id, node.instance_id, std::move(initial_configuration)),
      changed(node.loop),
      replica_contact_time(GetTime()) {}

LogIndex LogContext::GetFenceIndex() const {
  return lease.GetFences().GetMinHistoryNumber(collection_id) *
         kForcedRecoveryIndexGap;
}

proto::LogReplicaStatus LogContext::GetReplicaStatus() const {
  proto::LogReplicaStatus status = replica.GetStatus();
  status.set_incarnation_id(incarnation_id);
  status.set_is_readable(status.is_readable() && HasLease());
  status.set_has_live_leader(GetTime() < leader_expiry_time);
  return status;
}

absl::Status LogContext::LearnHistory(const NodeId& node_id,
                                      const History& committed) {
  if (!replica.HasDivergedFrom(committed)) {
    diverged_node_ids.erase(node_id);
    replica.LearnCommittedConfiguration(committed.configuration);
    return absl::OkStatus();
  }
  absl::Status error = absl::FailedPreconditionError(
      absl::StrFormat("log %d: %s and %s have committed different entries",
                      collection_id, node.node_id, node_id));
  if (diverged_node_ids.insert(node_id).second) {
    LogError("%s", GetMessage(error));
  }
  return error;
}

absl::Status LogContext::CheckBatch(const NodeId& node_id,
                                    const proto::LogBatch& batch) {
  // GetCommittedConfiguration may return a later one that a peer has supplied.
  if (!HasConflictingLeader(
          replica.GetLog().GetConfigurationAt(replica.GetCommitIndex()),
          batch)) {
    if (!batch.entries().empty()) batch_status = absl::OkStatus();
    return absl::OkStatus();
  }
  const bool is_first_error = batch_status.ok();
  batch_status = absl::FailedPreconditionError(absl::StrFormat(
      "the log of %s has diverged from that of %s; restart the node that "
      "has a clone's data directory with its own or an empty one",
      node.node_id, node_id));
  if (is_first_error) {
    LogError("log %d: %s", collection_id, GetMessage(batch_status));
  }
  return batch_status;
}

void LogContext::PinEntriesAfter(LogIndex index, Duration duration) {
  MonotonicTime& expiry_time = pin_expiry_times_[index];
  expiry_time = std::max(expiry_time, GetTime() + duration);
}

LogIndex LogContext::FindPinnedIndex() {
  const MonotonicTime now = GetTime();
  for (auto pin = pin_expiry_times_.begin(); pin != pin_expiry_times_.end();
       pin = pin_expiry_times_.erase(pin)) {
    if (now < pin->second && pin->first >= replica.GetLog().GetBase().index)
      return pin->first;
  }
  return std::numeric_limits<LogIndex>::max();
}

absl::Status LogContext::MakeWaitError(std::string_view what) const {
  if (is_dropped) {
    return absl::UnavailableError(
        absl::StrFormat("log %d is dropped", collection_id));
  }
  return absl::DeadlineExceededError(
      absl::StrFormat("log %d: %s timed out waiting for %s", collection_id,
                      node.node_id, what));
}

std::shared_ptr<LogContext::ResponseCollection> LogContext::CollectResponses(
    const std::vector<NodeId>& node_ids,
    std::vector<Result<proto::LogReplicaStatus>> calls) {
  auto collection =
      std::make_shared<ResponseCollection>(Notifier(node.loop), calls.size());
  for (size_t i = 0; i < calls.size(); ++i) {
    SpawnTask(std::move(calls[i]),
              [this, collection, node_id = node_ids[i]](
                  absl::StatusOr<proto::LogReplicaStatus> status) {
                if (status.ok() &&
                    LearnHistory(node_id, GetCommittedHistory(*status)).ok()) {
                  changed.NotifyAll();
                  if (!replica.IsFormerProcess(node_id, *status)) {
                    collection->statuses[node_id] = *std::move(status);
                  }
                }
                --collection->pending_count;
                collection->responded.NotifyAll();
              });
  }
  return collection;
}

}  // namespace sivf::replication
