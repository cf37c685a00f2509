#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/async.h"
#include "cluster/cluster_directory.h"
#include "log/adaptive_timeout.h"
#include "log/log_methods.h"

namespace sivf::replication {

// A node's proof that it knows of every forced recovery whose log may serve.
// All logs of the node share it.
//
// The cluster counts its forced recoveries. The node confirms that count with a
// majority of the catalog's voters, or else with the store. A recovery raises
// the count in both, and then waits until all earlier confirmations expire.
class RecoveryLease {
 public:
  // Counted from the sending of a confirmation.
  static constexpr Duration kDuration = 10s;

  // Without a `directory`, the voters are the results of `get_node_ids`.
  RecoveryLease(const NodeContext& node, ClusterDirectory* directory,
                std::function<std::vector<NodeId>()> get_node_ids);

  // Returns the highest known count.
  uint64_t GetRecoveryCount() const { return state_.recovery_count(); }

  // Returns whether a log may serve that has read its record in the store after
  // this node had learned `verified_count`.
  bool IsValid(uint64_t verified_count) const;

  // Yields after the renewal that is due or in progress, if any. Call it every
  // second while the lease is needed.
  Task<> RenewIfDue();

  // Yields FailedPrecondition if `ignored_ids` and the voters that do not
  // respond are a majority. Changes nothing.
  Task<absl::Status> CheckRevocable(std::set<NodeId> ignored_ids);

  // Raises the count, and yields OK once no node has a valid lease with an
  // earlier one. If CheckRevocable fails, that holds only if the other nodes
  // are stopped, so this fails too, unless `are_nodes_stopped`.
  Task<absl::Status> RevokeLeases(std::set<NodeId> ignored_ids,
                                  bool are_nodes_stopped);

 private:
  // Returns false if this process has no view, and so may have forgotten a
  // count that an earlier one has acknowledged.
  bool MergeView();
  void MergeState(const proto::LogLeaseState& state);
  Task<absl::StatusOr<proto::LogLeaseState>> HandleExchange(
      proto::LogLeaseState request);

  Task<> Renew();
  void ExtendLease(Duration send_time);

  // Exchanges the state with the voters. Yields those that are missing from a
  // quorum without `ignored_ids`, or nullopt if there is one.
  Task<std::optional<std::vector<NodeId>>> AskVoters(
      size_t (*get_required_count)(const std::vector<NodeId>&),
      std::set<NodeId> ignored_ids);

  // Learns the stored count, and raises it to at least `min_count`.
  Task<absl::Status> StoreCount(uint64_t min_count);

  const NodeContext node_;
  ClusterDirectory* const directory_;
  const std::function<std::vector<NodeId>()> get_node_ids_;
  // The count includes every recovery that preceded the choice of the voters.
  proto::LogLeaseState state_;
  uint64_t view_count_ = 0;  // The store's, as far as the view has followed it.
  std::map<uint64_t, Duration> expiry_times_;  // Boot times, by count.
  Duration renewal_time_ = Duration::min();    // A boot time.
  bool is_renewing_ = false;
  Notifier renewal_ended_;
  AdaptiveTimeout store_timeout_{kCallTimeout, kMaxStoreTimeout};
};

}  // namespace sivf::replication
