#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "base/async.h"
#include "cluster/cluster_directory.h"
#include "log/adaptive_timeout.h"
#include "log/log_methods.h"
#include "log/recovery_fences.h"

namespace sivf::replication {

// A node's proof that it knows of every forced recovery whose log may serve.
// All logs of the node share it.
//
// The node confirms its RecoveryFences with a majority of the catalog's voters,
// or else with their copy in the store. A recovery raises its fence in both,
// and then waits until all earlier confirmations expire. A store without that
// copy confirms nothing.
class RecoveryLease {
 public:
  // Counted from the sending of a confirmation.
  static constexpr Duration kDuration = 10s;

  // Without a `directory`, the voters are the results of `get_node_ids`.
  RecoveryLease(const NodeContext& node, ClusterDirectory* directory,
                std::function<std::vector<NodeId>()> get_node_ids);

  RecoveryFences& GetFences() { return fences_; }

  // Returns whether a log may serve unless GetFences excludes its history.
  bool IsValid() const { return node_.loop.GetBootTime() < expiry_time_; }

  // Yields after the renewal that is due or in progress, if any. Call it every
  // second while the lease is needed.
  Task<> RenewIfDue();

  // Yields FailedPrecondition if `ignored_ids` and the voters that do not
  // respond are a majority. Changes nothing.
  Task<absl::Status> CheckRevocable(std::set<NodeId> ignored_ids);

  // Raises the log's fence to `history_number`, and yields OK once no node has
  // a valid lease without it. If CheckRevocable fails, or too few voters sync
  // the fence, that holds only if the other nodes are stopped, so this fails
  // too, unless `are_nodes_stopped`.
  Task<absl::Status> RevokeLeases(CollectionId collection_id,
                                  uint64_t history_number,
                                  std::set<NodeId> ignored_ids,
                                  bool are_nodes_stopped);

  // Restores a copy that the store has lost from the voters that respond, even
  // if they are a minority. That gives up the fences that only the others have,
  // so it requires an operator's consent.
  Task<absl::Status> ForceRestoration();

 private:
  // Returns false if this process has no view, and so may lack a fence that the
  // node has acknowledged on another disk.
  bool MergeView();
  void HandleViewChange();
  void MergeState(const proto::LogLeaseState& state);
  void MergeStoredFences(const KeyValue* entry);  // Null if the key is absent.
  bool AreFencesStored() const;
  Task<absl::StatusOr<proto::LogLeaseState>> HandleExchange(
      proto::LogLeaseState request, MonotonicTime deadline);

  Task<> Renew();
  void ExtendLease(Duration send_time);

  // Sends `request` to the voters, and merges their states. Yields those that
  // are missing from a quorum without `ignored_ids`, or nullopt if there is
  // one.
  Task<std::optional<std::vector<NodeId>>> AskVoters(
      size_t (*get_required_count)(const std::vector<NodeId>&),
      std::set<NodeId> ignored_ids, proto::LogLeaseState request = {});

  // Merges this node's fences and the store's copy into each other. If there is
  // no copy, creates it before the boot time `creation_deadline`, and yields
  // NotFound afterwards.
  Task<absl::Status> MergeWithStore(Duration creation_deadline);

  const NodeContext node_;
  ClusterDirectory* const directory_;
  const std::function<std::vector<NodeId>()> get_node_ids_;
  // They include every recovery that preceded the choice of `voters_`.
  RecoveryFences fences_;
  proto::VoterSet voters_;
  // Of the voters without a view, since the start of the last renewal.
  proto::LogFences unconfirmed_fences_;
  // Of the store's copy, as far as this node has followed it.
  std::optional<uint32_t> stored_checksum_;
  Duration expiry_time_ = Duration::min();   // A boot time.
  Duration renewal_time_ = Duration::min();  // A boot time.
  bool is_renewing_ = false;
  Notifier renewal_ended_;
  AdaptiveTimeout store_timeout_{kCallTimeout, kMaxStoreTimeout};
};

}  // namespace sivf::replication
