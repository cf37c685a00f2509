#include "log/history.h"

#include <algorithm>
#include <cstddef>
#include <vector>

#include "absl/algorithm/container.h"

namespace sivf::replication {
namespace {

// Each read index transfers two lineages, with about 10 bytes per epoch.
constexpr int kMaxLineageEpochCount = 32;

// A malformed message may have arrays of different sizes.
int CountEpochs(const proto::LogLineage& lineage) {
  return std::min({lineage.epochs_size(), lineage.first_indexes_size(),
                   lineage.previous_epochs_size(),
                   lineage.leader_nonces_size()});
}

std::optional<uint32_t> FindLeaderNonce(const Configuration& configuration,
                                        Epoch epoch) {
  const proto::LogLineage& lineage = configuration.lineage();
  for (int i = CountEpochs(lineage) - 1; i >= 0; --i) {
    if (lineage.epochs(i) == epoch) return lineage.leader_nonces(i);
  }
  return std::nullopt;
}

// Returns positions that the history certainly contains.
std::vector<Position> ListPositions(const History& history) {
  const Position position = GetPosition(history.configuration);
  // An earlier end may be among the entries that a forced recovery gave up.
  std::vector<Position> positions = {position, std::max(position, history.end)};
  const proto::LogLineage& lineage = history.configuration.lineage();
  for (int i = 0; i < CountEpochs(lineage); ++i) {
    positions.push_back({lineage.epochs(i), lineage.first_indexes(i)});
    if (lineage.previous_epochs(i) == 0) continue;
    positions.push_back(
        {lineage.previous_epochs(i), lineage.first_indexes(i) - 1});
  }
  return positions;
}

// Epochs never decrease along a log.
bool CanShareLog(Position first, Position second) {
  return first.epoch == second.epoch ||
         std::min(first, second).index < std::max(first, second).index;
}

// Returns whether the lineage of `history` reaches back to the entries of
// `peer`.
bool CanCompare(const History& history, const proto::LogReplicaStatus& peer) {
  const proto::LogLineage& lineage = history.configuration.lineage();
  return CountEpochs(lineage) < kMaxLineageEpochCount ||
         lineage.epochs(0) <= peer.commit().epoch();
}

// Returns whether `peer` cannot have cast the vote that `configuration` records
// for it. A voter's log ends no later than the candidate's, and afterwards
// receives only entries that follow the first of that epoch.
bool ContradictsUnanimousVote(const Configuration& configuration,
                              const proto::LogReplicaStatus& peer) {
  const proto::LogLineage& lineage = configuration.lineage();
  for (int i = 0; i < CountEpochs(lineage); ++i) {
    const Position candidate_last{lineage.previous_epochs(i),
                                  lineage.first_indexes(i) - 1};
    if (absl::c_linear_search(lineage.unanimous_epochs(), lineage.epochs(i)) &&
        Position::FromProto(peer.last()) > candidate_last &&
        FindLeaderNonce(peer.configuration(), lineage.epochs(i)) !=
            lineage.leader_nonces(i)) {
      return true;
    }
  }
  return false;
}

// Returns whether the last claim in `record` is that of the leader of
// `configuration`. Leaders before release 0.3.0 recorded no nonce.
bool IsClaimOfLeader(const proto::LogEpochRecord& record,
                     const Configuration& configuration) {
  const Epoch epoch = configuration.position().epoch();
  const auto nonce = FindLeaderNonce(configuration, epoch);
  if (!nonce) return record.epoch() >= epoch;
  return record.epoch() == epoch &&
         static_cast<uint32_t>(record.claim_id() ^ epoch) == nonce;
}

// The numbers of peers by what they say about a history.
struct PeerCounts {
  size_t confirming = 0;
  size_t confirming_loaded = 0;  // Those of them whose history is confirmed.
  // The members whose committed entries are known to agree with the history.
  size_t consistent_members = 0;
  size_t responding_members = 0;
  size_t diverged = 0;         // In their committed entries or their votes.
  size_t diverged_loaded = 0;  // Those of them whose own history is confirmed.
  size_t conflicting = 0;      // In any of their entries.
  size_t incomplete = 0;       // They may have lost the history.
};

PeerCounts CountPeers(const proto::LogReplicaStatus& own,
                      const StatusMap& peers) {
  const History history = GetCommittedHistory(own);
  PeerCounts counts;
  for (const auto& [node_id, peer] : peers) {
    const bool is_member = IsMember(own.configuration(), node_id);
    if (is_member) ++counts.responding_members;
    const bool has_conflict = HaveDiverged(
        history, {peer.configuration(), Position::FromProto(peer.last())});
    if (HaveDiverged(history, GetCommittedHistory(peer)) ||
        (has_conflict && is_member &&
         ContradictsUnanimousVote(history.configuration, peer))) {
      ++counts.diverged;
      ++counts.conflicting;
      if (!peer.is_unconfirmed()) ++counts.diverged_loaded;
    } else if (ConfirmsHistory(peer.configuration(), own)) {
      ++counts.confirming;
      if (!peer.is_unconfirmed()) ++counts.confirming_loaded;
      if (is_member) ++counts.consistent_members;
    } else if (!peer.is_complete() && IsMember(peer.configuration(), node_id)) {
      ++counts.incomplete;
    } else {
      if (has_conflict) ++counts.conflicting;
      if (is_member && CanCompare(history, peer)) ++counts.consistent_members;
    }
  }
  return counts;
}

// Decides about a history that nothing contradicts, but whose last epoch the
// store's record does not confirm.
bool IsConfirmedByPeers(const proto::LogReplicaStatus& own,
                        const HistoryEvidence& evidence,
                        const PeerCounts& peers) {
  if (peers.confirming_loaded > 0) return true;
  // Two copies of a clone would confirm each other.
  if (!evidence.record) return false;
  const size_t member_count = GetMembers(own.configuration()).size();
  if (evidence.record->epoch() >=
      own.committed_configuration().position().epoch()) {
    // The claim is another candidate's, possibly in the original of a clone.
    return peers.responding_members + 1 >= member_count;
  }
  if (evidence.record->epoch() == 0) {
    return peers.confirming > 0 || peers.incomplete > 0;
  }
  // Either the store was rolled back, or a clone has claimed that epoch. A
  // write of the original is then in the witness or on all of its replicas.
  return peers.confirming > 0 && peers.consistent_members + 1 >= member_count;
}

}  // namespace

void ExtendLineage(Configuration& configuration, Position first,
                   Epoch previous_epoch, uint64_t incarnation_id) {
  proto::LogLineage& lineage = *configuration.mutable_lineage();
  const auto append = [](auto* values, auto value) {
    if (values->size() >= kMaxLineageEpochCount) values->erase(values->begin());
    values->Add(value);
  };
  append(lineage.mutable_epochs(), first.epoch);
  append(lineage.mutable_first_indexes(), first.index);
  append(lineage.mutable_previous_epochs(), previous_epoch);
  append(lineage.mutable_leader_nonces(),
         static_cast<uint32_t>(incarnation_id));
  auto& unanimous_epochs = *lineage.mutable_unanimous_epochs();
  unanimous_epochs.erase(
      unanimous_epochs.begin(),
      std::ranges::find_if(unanimous_epochs, [&](Epoch epoch) {
        return epoch >= lineage.epochs(0);
      }));
}

void MarkLastEpochUnanimous(Configuration& configuration) {
  proto::LogLineage& lineage = *configuration.mutable_lineage();
  lineage.add_unanimous_epochs(*lineage.epochs().rbegin());
}

History GetCommittedHistory(const proto::LogReplicaStatus& status) {
  return {status.committed_configuration(),
          Position::FromProto(status.commit())};
}

History GetStoredHistory(const proto::LogEpochRecord& record) {
  return {record.committed_configuration(),
          Position::FromProto(record.witness())};
}

bool HaveDiverged(const History& first, const History& second) {
  // The usual case: both are prefixes of one leader's log.
  const Epoch last_epoch = first.configuration.position().epoch();
  const auto last_nonce = FindLeaderNonce(first.configuration, last_epoch);
  if (last_nonce && last_epoch == second.configuration.position().epoch() &&
      last_nonce == FindLeaderNonce(second.configuration, last_epoch)) {
    return false;
  }
  for (const Epoch epoch : first.configuration.lineage().epochs()) {
    const auto nonce = FindLeaderNonce(second.configuration, epoch);
    if (nonce && nonce != FindLeaderNonce(first.configuration, epoch)) {
      return true;
    }
  }
  const std::vector<Position> others = ListPositions(second);
  return std::ranges::any_of(ListPositions(first), [&](Position position) {
    return !std::ranges::all_of(
        others, [&](Position other) { return CanShareLog(position, other); });
  });
}

void SetPreviousLeaderNonce(const EntryLog& log, proto::LogBatch& batch) {
  const Position previous = Position::FromProto(batch.previous());
  if (!log.Contains(previous)) return;
  if (const auto nonce = FindLeaderNonce(log.GetConfigurationAt(previous.index),
                                         previous.epoch)) {
    batch.set_previous_leader_nonce(*nonce);
  }
}

bool HasConflictingLeader(const Configuration& configuration,
                          const proto::LogBatch& batch) {
  const auto has_conflict = [&](Epoch epoch, std::optional<uint32_t> nonce) {
    const auto expected_nonce = FindLeaderNonce(configuration, epoch);
    return nonce && expected_nonce && nonce != expected_nonce;
  };
  if (batch.has_previous_leader_nonce() &&
      has_conflict(batch.previous().epoch(), batch.previous_leader_nonce())) {
    return true;
  }
  return std::ranges::any_of(batch.entries(), [&](const auto& entry) {
    return entry.has_configuration() &&
           has_conflict(entry.epoch(),
                        FindLeaderNonce(entry.configuration(), entry.epoch()));
  });
}

bool ConfirmsHistory(const Configuration& configuration,
                     const proto::LogReplicaStatus& own) {
  return configuration.position().epoch() >=
             own.committed_configuration().position().epoch() &&
         !HaveDiverged({configuration}, GetCommittedHistory(own));
}

HistoryVerdict JudgeHistory(const proto::LogReplicaStatus& own,
                            const HistoryEvidence& evidence) {
  using enum HistoryVerdict;
  const auto& record = evidence.record;
  const bool is_claimed =
      record &&
      record->epoch() >= own.committed_configuration().position().epoch();
  const bool has_store_diverged =
      record &&
      HaveDiverged(GetStoredHistory(*record), GetCommittedHistory(own));
  const PeerCounts peers = CountPeers(own, evidence.peers);
  // A restarted replica does not know that its last entries were committed.
  const size_t objecting_count =
      evidence.have_all_responded && record && !is_claimed ? peers.conflicting
                                                           : peers.diverged;
  if (peers.confirming == 0 &&
      objecting_count + (has_store_diverged ? 1 : 0) >= 2) {
    return kDiverged;
  }
  if (evidence.is_forced) {
    return peers.diverged_loaded > 0 ? kDiverged : kConfirmed;
  }
  if (peers.diverged > 0) return kUnknown;
  const bool is_confirmed =
      has_store_diverged
          ? evidence.have_all_responded &&
                peers.confirming == evidence.peers.size()
          : (record &&
             IsClaimOfLeader(*record, own.committed_configuration())) ||
                IsConfirmedByPeers(own, evidence, peers);
  return is_confirmed ? kConfirmed : kUnknown;
}

}  // namespace sivf::replication
