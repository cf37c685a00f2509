#pragma once

#include <memory>
#include <optional>
#include <string>

#include "log/epoch_store.h"
#include "log/leader.h"
#include "log/log_context.h"

namespace sivf::replication {

// Runs elections while this node is a replica without a live leader.
class Candidate {
 public:
  explicit Candidate(LogContext& context) : context_(context) {}

  Task<> Run();

  // Requires that the replica has just become the leader.
  void StartLeader();

  // Returns this node's leadership, or nullptr if it is not the leader.
  Leader* GetLeader() const;

  // Returns why the last election failed, or OK if there is a leader.
  absl::Status GetElectionStatus() const;

 private:
  bool NeedsLeader() const;
  // Sleeps, then postpones the leader's expiry by the delay of the wake-up.
  Task<> SleepExcludingStalls(Duration duration);
  Duration GetRankDelay() const;
  Task<absl::Status> Campaign();

  // Marks this replica as recovered if the log has never had an epoch.
  Task<> TryBootstrap();

  // Claims an epoch above all in `statuses` and in `stored`. Yields that of
  // `stored` instead if it is this process's claim, whose write seemed to fail,
  // unless the record `is_modified` since it was read.
  Result<Epoch> ClaimEpoch(StoredEpoch stored, bool is_modified,
                           const StatusMap& statuses);

  // Yields the votes that elect this node.
  Result<StatusMap> CollectVotes(const Configuration& configuration,
                                 const proto::LogVoteRequest& request);

  LogContext& context_;
  std::shared_ptr<Leader> leader_;
  absl::Status election_status_;
  // For the other votes, after the sync of this node's.
  AdaptiveTimeout vote_timeout_{kVoteTimeout, kMaxVoteTimeout};
  bool has_seen_stored_epoch_ = false;
  // The last write of a claim, if it failed. It may have taken effect.
  struct FailedClaim {
    Epoch epoch;
    Duration duration;
  };
  std::optional<FailedClaim> failed_claim_;
};

}  // namespace sivf::replication
