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

// Obtains read indexes from the replicas. The callers that arrive during a read
// share the next one; none uses a read that started before its call.
class ReadIndexClient {
 public:
  // The next read starts when the running one has ended or has this age.
  static constexpr Duration kMaxSharingDelay = 5ms;

  ReadIndexClient(LogContext& context, PeerHealth& health);

  // Has the contract of ReplicatedLog::GetReadIndex.
  Result<LogIndex> GetReadIndex(MonotonicTime deadline);

  // Returns the source of the highest read index so far.
  const proto::LogCommitWitness& GetWitness() const { return witness_; }

 private:
  struct Read {
    explicit Read(EventLoop& loop) : responded(loop), ended(loop) {}

    Notifier responded;
    Notifier ended;
    bool has_ended = false;
    std::optional<LogIndex> index;  // Its own, or that of a later read.
    MonotonicTime start_time;
    Configuration configuration;  // The newest known; decides whom to call.
    StatusMap statuses;           // Of readable replicas.
    std::set<NodeId> pending_node_ids;
    std::set<NodeId> finished_node_ids;  // Not called again before a retry.
  };

  // Runs a new read, which later callers may share until it starts.
  Result<LogIndex> RunSharedRead(MonotonicTime deadline);
  // Sets `read->index`, unless `deadline` passes or the log is dropped.
  Task<> CollectStatuses(std::shared_ptr<Read> read, MonotonicTime deadline);
  absl::StatusOr<LogIndex> GetOutcome(const Read& read) const;
  void CallReplicas(const std::shared_ptr<Read>& read, bool is_hedging);
  void CallReplica(const std::shared_ptr<Read>& read, const NodeId& node_id);

  LogContext& context_;
  PeerHealth& health_;
  proto::LogCommitWitness witness_;
  std::shared_ptr<Read> last_read_;  // The last one that has started.
  std::shared_ptr<Read> next_read_;  // Null unless one waits to start.
};

}  // namespace sivf::replication
