#pragma once

#include <map>
#include <vector>

#include "log/applier.h"
#include "log/log_context.h"
#include "log/peer_health.h"
#include "log/read_index.h"
#include "log/replicated_log.h"

namespace sivf::replication {

// Fetches the stable entries that no leader sends to this node.
class FeedClient {
 public:
  FeedClient(LogContext& context, Applier& applier, PeerHealth& health,
             const ReadIndexClient& read_index,
             LogService::GetLiveNodeIds get_live_node_ids);

  // Polls this node's parent in the tree, or an ancestor while that fails.
  Task<> Run();

  // Unless `index` arrives within the hedge delay, fetches it from the
  // replicas. Stops after some seconds, once no call waits for it.
  void RequestIndex(LogIndex index);

  // Fetches one batch of entries, or a checkpoint.
  Task<absl::Status> Fetch(NodeId node_id, bool is_parent);

 private:
  NodeId SelectParent();
  // Follows a poll that began at the stable index `old_index`.
  bool ShouldPacePolls(LogIndex old_index) const;
  LogIndex GetMissingIndex() const;
  Task<> FetchMissingEntries();
  void StartDirectFetch();

  Task<absl::Status> FetchCheckpoint(const NodeId& node_id);
  Result<Checkpoint> DownloadCheckpoint(const NodeId& node_id);

  LogContext& context_;
  Applier& applier_;
  PeerHealth& health_;
  const ReadIndexClient& read_index_;
  const LogService::GetLiveNodeIds get_live_node_ids_;

  std::map<NodeId, AdaptiveTimeout> fetch_timeouts_;  // By source.
  std::vector<NodeId> sources_;
  MonotonicTime sources_expiry_time_;
  bool is_below_relay_ = false;  // The parent in the tree is no replica.
  bool is_paced_ = false;
  size_t last_response_bytes_ = 0;                 // Of a poll.
  std::map<NodeId, MonotonicTime> failure_times_;  // Of polls of sources.

  LogIndex requested_index_ = 0;
  MonotonicTime request_expiry_time_;
  bool is_fetching_missing_entries_ = false;
  MonotonicTime earliest_direct_fetch_time_;
  // Whether a replica has withheld a batch since the parent's last response.
  bool has_awaited_large_entry_ = false;
  // The highest index that a pending direct fetch from each replica knows as
  // committed.
  std::map<NodeId, LogIndex> direct_fetches_;
  bool is_fetching_checkpoint_ = false;
};

}  // namespace sivf::replication
