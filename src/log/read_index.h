#pragma once

#include <memory>
#include <optional>
#include <set>

#include "log/log_context.h"
#include "log/peer_health.h"

namespace sivf::replication {

// Returns the highest commit position among the readable replicas of
// `statuses`, if they include the counted instances of a quorum of the newest
// configuration that one of them reports.
std::optional<proto::LogCommitWitness> FindReadIndex(const StatusMap& statuses);

// Obtains read indexes from the replicas.
class ReadIndexClient {
 public:
  ReadIndexClient(LogContext& context, PeerHealth& health);

  // Has the contract of ReplicatedLog::GetReadIndex.
  Result<LogIndex> GetReadIndex(MonotonicTime deadline);

  // Returns the source of the highest read index so far.
  const proto::LogCommitWitness& GetWitness() const { return witness_; }

 private:
  struct Read {
    Notifier responded;
    Configuration configuration;  // The newest known; decides whom to call.
    StatusMap statuses;           // Of readable replicas.
    std::set<NodeId> pending_node_ids;
    std::set<NodeId> finished_node_ids;  // Not called again before a retry.
  };

  void CallReplicas(const std::shared_ptr<Read>& read, bool is_hedging);
  void CallReplica(const std::shared_ptr<Read>& read, const NodeId& node_id);

  LogContext& context_;
  PeerHealth& health_;
  proto::LogCommitWitness witness_;
};

}  // namespace sivf::replication
