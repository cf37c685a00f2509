#include "log/read_index.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_join.h"

namespace sivf::replication {

std::optional<proto::LogCommitWitness> FindReadIndex(
    const StatusMap& statuses) {
  const Configuration* newest = nullptr;
  const StatusMap::value_type* highest = nullptr;
  for (const StatusMap::value_type& response : statuses) {
    const proto::LogReplicaStatus& status = response.second;
    if (!status.is_readable()) continue;
    if (newest == nullptr ||
        GetPosition(status.configuration()) > GetPosition(*newest)) {
      newest = &status.configuration();
    }
    if (highest == nullptr ||
        status.commit().index() > highest->second.commit().index()) {
      highest = &response;
    }
  }
  // The initial configuration would count any process of a node.
  if (newest == nullptr || newest->position().index() == 0 ||
      !HasQuorum(*newest, statuses, [](const auto& status) {
        return status.second.is_readable();
      })) {
    return std::nullopt;
  }
  proto::LogCommitWitness witness;
  witness.set_node_id(highest->first);
  witness.set_instance_id(highest->second.instance_id());
  *witness.mutable_position() = highest->second.commit();
  return witness;
}

ReadIndexClient::ReadIndexClient(LogContext& context, PeerHealth& health)
    : context_(context), health_(health) {}

Result<LogIndex> ReadIndexClient::GetReadIndex(MonotonicTime deadline) {
  // The caller that runs a shared read may have an earlier deadline.
  while (const std::shared_ptr<Read> read = next_read_) {
    co_await read->ended.WaitUntil(deadline);
    if (read->index.has_value() || context_.GetTime() >= deadline) {
      co_return GetOutcome(*read);
    }
  }
  co_return co_await RunSharedRead(deadline);
}

Result<LogIndex> ReadIndexClient::RunSharedRead(MonotonicTime deadline) {
  const auto read = std::make_shared<Read>(context_.node.loop);
  const std::shared_ptr<Read> previous = last_read_;
  read->configuration = context_.replica.GetConfiguration();
  if (previous != nullptr && !previous->has_ended) {
    next_read_ = read;
    co_await previous->ended.WaitUntil(
        std::min(deadline, previous->start_time + kMaxSharingDelay));
    next_read_ = nullptr;
  }
  last_read_ = read;
  read->start_time = context_.GetTime();
  co_await CollectStatuses(read, deadline);
  read->has_ended = true;
  read->ended.NotifyAll();
  // A read that waits for a slow replica may use the index of any later one.
  if (previous != nullptr && !previous->index.has_value()) {
    previous->index = read->index;
    previous->responded.NotifyAll();
  }
  co_return GetOutcome(*read);
}

absl::StatusOr<LogIndex> ReadIndexClient::GetOutcome(const Read& read) const {
  if (read.index.has_value()) return *read.index;
  return context_.MakeWaitError(
      absl::StrFormat("a read index from two recovered replicas among %s",
                      absl::StrJoin(GetMembers(read.configuration), ", ")));
}

Task<> ReadIndexClient::CollectStatuses(std::shared_ptr<Read> read,
                                        MonotonicTime deadline) {
  Replica& replica = context_.replica;
  MonotonicTime hedge_time = context_.GetTime() + kHedgeDelay;
  Duration retry_delay = kHedgeDelay;
  bool is_hedging = false;
  while (!context_.is_dropped && !read->index.has_value()) {
    if (replica.IsReadable() && context_.HasLease()) {
      read->statuses[context_.node.node_id] = replica.GetStatus();
    }
    if (const auto witness = FindReadIndex(read->statuses)) {
      if (witness->position().index() > witness_.position().index()) {
        witness_ = *witness;
        replica.LearnCommit(witness_);
        context_.changed.NotifyAll();
      }
      read->index = witness->position().index();
      break;
    }
    const MonotonicTime now = context_.GetTime();
    if (now >= deadline) break;
    if (now >= hedge_time) {
      for (const NodeId& node_id : read->pending_node_ids) {
        health_.MarkSuspect(node_id, now);
      }
      is_hedging = true;
      read->finished_node_ids.clear();
      hedge_time = now + retry_delay;
      retry_delay = std::min(2 * retry_delay, kHeartbeatInterval);
    }
    CallReplicas(read, is_hedging);
    co_await read->responded.WaitUntil(std::min(deadline, hedge_time));
  }
}

void ReadIndexClient::CallReplicas(const std::shared_ptr<Read>& read,
                                   bool is_hedging) {
  const Configuration& known = context_.replica.GetConfiguration();
  if (GetPosition(known) > GetPosition(read->configuration)) {
    read->configuration = known;
  }
  const auto is_called = [&](const NodeId& node_id) {
    return read->statuses.contains(node_id) ||
           read->pending_node_ids.contains(node_id);
  };
  for (const NodeId& node_id :
       health_.Rank(GetMembers(read->configuration),
                    context_.node.loop.GenerateRandomBits())) {
    if (node_id == context_.node.node_id ||
        read->pending_node_ids.contains(node_id) ||
        read->finished_node_ids.contains(node_id)) {
      continue;
    }
    // A retry refreshes the responses too: their configuration may be obsolete.
    if (is_hedging ||
        (!is_called(node_id) && !HasQuorum(read->configuration, is_called)) ||
        health_.TakeProbe(node_id, context_.GetTime())) {
      CallReplica(read, node_id);
    }
  }
}

void ReadIndexClient::CallReplica(const std::shared_ptr<Read>& read,
                                  const NodeId& node_id) {
  read->pending_node_ids.insert(node_id);
  proto::LogStatusRequest request;
  context_.SpawnTask(
      context_.Call(node_id, kGetStatus, request),
      [this, read, node_id](absl::StatusOr<proto::LogReplicaStatus> status) {
        read->pending_node_ids.erase(node_id);
        read->finished_node_ids.insert(node_id);
        read->responded.NotifyAll();
        const bool is_usable =
            status.ok() &&
            context_.LearnHistory(node_id, GetCommittedHistory(*status)).ok();
        if (is_usable && GetPosition(status->configuration()) >
                             GetPosition(read->configuration)) {
          read->configuration = status->configuration();
        }
        if (is_usable && status->is_readable()) {
          health_.MarkResponsive(node_id);
          read->statuses[node_id] = *std::move(status);
        } else {
          health_.MarkSuspect(node_id, context_.GetTime());
        }
      });
}

}  // namespace sivf::replication
