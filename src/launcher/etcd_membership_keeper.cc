#include "launcher/etcd_membership_keeper.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "absl/algorithm/container.h"
#include "base/logging.h"
#include "launcher/etcd_calls.h"
#include "launcher/etcd_integrity.h"

namespace sivf {
namespace {

// Outlasts the restart of a supervisor by systemd.
constexpr Duration kExclusionDelay = 3s;
constexpr Duration kMaxElectionWait = 2s;
// For a read from a member whose supervisor is unreachable.
constexpr Duration kSilentMemberTimeout = 1s;
constexpr Duration kIntegrityCheckInterval = 5s;
// A large write-ahead log is scanned less often.
constexpr int kScanIntervalPerDuration = 50;
constexpr Duration kMaxScanInterval = 20s;

// Returns whether the cluster of the member `other` prevails over that of
// `own`, if both serve.
bool IsSuperseding(const proto::EtcdState& other, const std::string& other_name,
                   const proto::EtcdMembershipRecord& own,
                   const std::string& own_name) {
  const EtcdLineage other_lineage = ParseLineage(other);
  const EtcdLineage own_lineage = ParseLineage(own);
  const bool are_branches = AreBranches(other_lineage, own_lineage);
  if (!are_branches && other_lineage != own_lineage) {
    return IsDescendant(other_lineage, own_lineage);
  }
  if (other.excluded_names_size() == own.excluded_names_size()) {
    return other_name > own_name;
  }
  // Of two branches, the one with two members prevails. Without a difference,
  // the single member is from a release that recorded no forced restart.
  return (other.excluded_names_size() < own.excluded_names_size()) ==
         are_branches;
}

}  // namespace

absl::Status EtcdMembershipKeeper::MaintainMembership() {
  SIVF_ASSIGN_OR_RETURN(const EtcdConfiguration configuration,
                        ReadEtcdConfiguration(members_, member_));
  EtcdConfiguration peers;
  for (const ConfiguredEtcdMember& entry : configuration) {
    if (entry.name != member_.name) {
      peers.push_back(entry);
      continue;
    }
    own_id_ = entry.id;
    if (entry.peer_url != member_.GetPeerUrl()) {
      SIVF_RETURN_IF_ERROR(
          UpdateEtcdPeerUrl(member_, entry.id, member_.GetPeerUrl()));
    }
  }
  SIVF_RETURN_IF_ERROR(RecordConfiguration(configuration));
  serving_voters_ = {member_};
  has_earlier_peer_with_damaged_log_ = false;
  voter_count_ = std::ranges::count(configuration, false,
                                    &ConfiguredEtcdMember::is_learner);
  if (configuration.size() != kEtcdMemberCount) {
    for (const ConfiguredEtcdMember& peer : peers) {
      if (peer.is_learner) continue;
      const auto state = exchange_.RequestState(peer, /*omits_position=*/true);
      if (state.ok()) SIVF_RETURN_IF_ERROR(ObservePeer(peer, *state));
    }
    // No further voter is excluded, but etcd admits only one learner at a time.
    std::erase_if(peers, [](const auto& peer) { return !peer.is_learner; });
  }
  return ExcludeUnreachableMember(peers);
}

const EtcdMember* EtcdMembershipKeeper::FindSupersedingMember() {
  for (const EtcdMember& other : members_) {
    if (!absl::c_linear_search(excluded_names_, other.name)) continue;
    const absl::StatusOr<proto::EtcdState> state =
        exchange_.RequestState(other, /*omits_position=*/true);
    if (state.ok() &&
        absl::c_linear_search(state->excluded_names(), member_.name) &&
        IsSuperseding(*state, other.name, exchange_.GetRecord(),
                      member_.name) &&
        IsEtcdServing(other)) {
      return &other;
    }
  }
  return nullptr;
}

absl::StatusOr<bool> EtcdMembershipKeeper::IsMemberCorrupt() {
  const MonotonicTime now = std::chrono::steady_clock::now();
  // A call to a silent voter would delay its exclusion.
  if (now < next_check_time_ ||
      serving_voters_.size() < std::min(voter_count_, kEtcdQuorumSize)) {
    return false;
  }
  if (has_passed_write_check_) {
    next_check_time_ = now + kIntegrityCheckInterval;
    // Only a difference causes writes, so an idle store keeps its revision.
    if (serving_voters_.size() == 1) return false;
    SIVF_ASSIGN_OR_RETURN(const bool are_equal,
                          HaveEqualEtcdStores(member_, serving_voters_.back()));
    if (are_equal) return false;
  }
  const auto corrupt_name = FindCorruptEtcdMember(serving_voters_);
  has_passed_write_check_ |=
      corrupt_name.ok() || absl::IsDataLoss(corrupt_name.status());
  if (absl::IsDataLoss(corrupt_name.status()) && IsExcludedMemberWaiting()) {
    SIVF_ASSIGN_OR_RETURN(const bool is_refuted,
                          IsRefutedByChecksum(member_, serving_voters_.back()));
    if (is_refuted) return true;
    SIVF_RETURN_IF_ERROR(CompactEtcdHistory(member_));
  }
  SIVF_RETURN_IF_ERROR(corrupt_name.status());
  return *corrupt_name == member_.name;
}

bool EtcdMembershipKeeper::MustReplaceLog(const Path& data_directory) {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  if (start_time < next_scan_time_ ||
      serving_voters_.size() < kEtcdMemberCount) {
    return false;
  }
  const bool was_damaged =
      std::exchange(has_damaged_log_,
                    IsEtcdLogDamaged(member_, data_directory).value_or(false));
  exchange_.SetLogDamaged(has_damaged_log_);
  const MonotonicTime now = std::chrono::steady_clock::now();
  next_scan_time_ =
      now + std::clamp(kScanIntervalPerDuration * (now - start_time),
                       kIntegrityCheckInterval, kMaxScanInterval);
  // A single scan may race with etcd's writes and removals. The interval also
  // lets the peers learn of the damage, so that no two members stop together.
  return was_damaged && has_damaged_log_ && !has_earlier_peer_with_damaged_log_;
}

bool EtcdMembershipKeeper::IsExcludedMemberWaiting() {
  return std::ranges::any_of(members_, [this](const EtcdMember& other) {
    return absl::c_linear_search(excluded_names_, other.name) &&
           exchange_.RequestState(other, /*omits_position=*/true).ok();
  });
}

absl::Status EtcdMembershipKeeper::PromoteLearner(
    const EtcdConfiguration& configuration) {
  const auto learner =
      std::ranges::find(configuration, member_.name, &EtcdMember::name);
  SIVF_CHECK(learner != configuration.end());
  for (const ConfiguredEtcdMember& voter : configuration) {
    if (voter.id == learner->id) continue;
    SIVF_ASSIGN_OR_RETURN(
        const proto::EtcdState state,
        exchange_.RequestState(voter, /*omits_position=*/true));
    if (absl::c_linear_search(state.excluded_names(), member_.name)) {
      return absl::NotFoundError(
          absl::StrFormat("%s excludes %s", voter.name, member_.name));
    }
    if (!absl::c_linear_search(state.recorded_member_ids(), learner->id)) {
      return absl::UnavailableError(absl::StrFormat(
          "%s has not recorded the addition of %s", voter.name, member_.name));
    }
    SIVF_RETURN_IF_ERROR(exchange_.ExtendLineage(ParseLineage(state)));
  }
  return PromoteEtcdLearner(learner == configuration.begin()
                                ? configuration.back()
                                : configuration.front(),
                            learner->id);
}

absl::Status EtcdMembershipKeeper::RecordConfiguration(
    const EtcdConfiguration& configuration) {
  proto::EtcdMembershipRecord record;
  for (const EtcdMember& member : members_) {
    if (std::ranges::count(configuration, member.name, &EtcdMember::name) ==
        0) {
      record.add_excluded_names(member.name);
    }
  }
  // An entry that --members lacks has replaced a member under another name.
  if (configuration.size() + record.excluded_names_size() != kEtcdMemberCount) {
    record.clear_excluded_names();
  }
  excluded_names_.assign(record.excluded_names().begin(),
                         record.excluded_names().end());
  SIVF_RETURN_IF_ERROR(exchange_.SaveRecord(std::move(record)));
  std::vector<std::string> member_ids;
  for (const ConfiguredEtcdMember& entry : configuration) {
    member_ids.push_back(entry.id);
  }
  exchange_.SetRecordedMemberIds(member_ids);
  return absl::OkStatus();
}

absl::Status EtcdMembershipKeeper::ObservePeer(const ConfiguredEtcdMember& peer,
                                               const proto::EtcdState& state) {
  // The address may now be that of a member of a second cluster.
  if (!absl::c_linear_search(state.recorded_member_ids(), own_id_)) {
    return absl::OkStatus();
  }
  has_earlier_peer_with_damaged_log_ |=
      state.has_damaged_log() && peer.name < member_.name;
  if (!peer.is_learner && !state.is_stalled()) {
    serving_voters_.push_back(static_cast<const EtcdMember&>(peer));
  }
  return exchange_.ExtendLineage(ParseLineage(state));
}

absl::Status EtcdMembershipKeeper::ExcludeUnreachableMember(
    const EtcdConfiguration& peers) {
  const auto previous_times = std::exchange(failure_start_times_, {});
  const ConfiguredEtcdMember* unreachable = nullptr;
  const ConfiguredEtcdMember* witness = nullptr;
  // If the leader has become silent, this round has waited for an election.
  const MonotonicTime round_time = std::chrono::steady_clock::now();
  const MonotonicTime silence_start_time =
      std::max(std::exchange(last_round_time_, round_time),
               round_time - kMaxElectionWait);
  for (const ConfiguredEtcdMember& peer : peers) {
    const absl::StatusOr<proto::EtcdState> state =
        exchange_.RequestState(peer, /*omits_position=*/true);
    if (state.ok() && !state->is_stalled()) {
      SIVF_RETURN_IF_ERROR(ObservePeer(peer, *state));
      witness = &peer;
      continue;
    }
    const MonotonicTime first_failure_time =
        absl::IsDeadlineExceeded(state.status()) ? silence_start_time
                                                 : round_time;
    const auto previous = previous_times.find(peer.id);
    const MonotonicTime start_time = failure_start_times_[peer.id] =
        previous == previous_times.end() ? first_failure_time
                                         : previous->second;
    if (std::chrono::steady_clock::now() - start_time >= kExclusionDelay) {
      unreachable = &peer;
    }
  }
  exchange_.SetUnreachableMemberId(unreachable != nullptr ? unreachable->id
                                                          : "");
  if (unreachable == nullptr ||
      IsEtcdServing(*unreachable, kSilentMemberTimeout)) {
    return absl::OkStatus();
  }
  // The witness keeps two voters from excluding each other over a cut link.
  if (!unreachable->is_learner) {
    if (witness == nullptr) return absl::OkStatus();
    const auto state =
        exchange_.RequestState(*witness, /*omits_position=*/true);
    if (!state.ok() || state->unreachable_member_id() != unreachable->id ||
        !IsEtcdServing(*witness)) {
      return absl::OkStatus();
    }
  }
  LogWarning("%s excludes %s, which is unreachable at %s", member_.name,
             unreachable->name, unreachable->GetClientUrl());
  const absl::Status status = RemoveEtcdMember(member_, unreachable->id);
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

}  // namespace sivf
