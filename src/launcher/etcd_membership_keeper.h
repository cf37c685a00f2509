#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "launcher/etcd_configuration.h"
#include "launcher/etcd_state_exchange.h"

namespace sivf {

// The duties of a supervisor while its member runs: it keeps the member's
// record equal to etcd's configuration, and excludes a machine that is down.
// journal/etcd-member-exclusion.md has the argument. The methods block.
class EtcdMembershipKeeper {
 public:
  EtcdMembershipKeeper(const EtcdMembers& members, size_t index,
                       EtcdStateExchange& exchange)
      : members_(members), member_(members[index]), exchange_(exchange) {}

  // Requires that the member has just answered a linearizable read, so that its
  // configuration is current and it holds every write of an excluded member.
  absl::Status MaintainMembership();

  // Returns an excluded member that serves a second cluster, which this member
  // must join, or nullptr. Call it after MaintainMembership has succeeded.
  const EtcdMember* FindSupersedingMember();

  // Returns whether the member's database is corrupt, or false until the next
  // check is due. Call it after MaintainMembership has succeeded.
  absl::StatusOr<bool> IsMemberCorrupt();

  // Returns whether the member's write-ahead log is damaged, which etcd notices
  // only at its next start, and both other members can continue without it.
  // Call it after MaintainMembership has succeeded.
  bool MustReplaceLog(const Path& data_directory);

  // Promotes the member, which joined `configuration` as a learner, once every
  // voter has synced that it is no longer excluded, and it has caught up.
  absl::Status PromoteLearner(const EtcdConfiguration& configuration);

 private:
  absl::Status RecordConfiguration(const EtcdConfiguration& configuration);
  // Adopts the lineage of a peer that is in this cluster.
  absl::Status ObservePeer(const ConfiguredEtcdMember& peer,
                           const proto::EtcdState& state);
  absl::Status ExcludeUnreachableMember(const EtcdConfiguration& peers);
  // Returns whether the supervisor of an excluded member responds. Otherwise
  // one of the two voters could not continue without the other.
  bool IsExcludedMemberWaiting();

  const EtcdMembers& members_;
  const EtcdMember& member_;
  EtcdStateExchange& exchange_;
  std::vector<std::string> excluded_names_;  // As last recorded.
  std::string own_id_;
  // This member, and the voters whose supervisors have confirmed in the latest
  // round that they serve this cluster.
  std::vector<EtcdMember> serving_voters_;
  size_t voter_count_ = 0;
  bool has_passed_write_check_ = false;
  MonotonicTime next_check_time_;
  MonotonicTime next_scan_time_;  // Of the write-ahead log.
  bool has_damaged_log_ = false;  // At the last scan.
  // In the latest round. Of two such members, the first by name is replaced.
  bool has_earlier_peer_with_damaged_log_ = false;
  MonotonicTime last_round_time_;  // Of ExcludeUnreachableMember.
  // By member ID, since when each call to its supervisor has failed.
  std::map<std::string, MonotonicTime> failure_start_times_;
};

}  // namespace sivf
