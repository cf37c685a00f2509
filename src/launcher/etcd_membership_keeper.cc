#include "launcher/etcd_membership_keeper.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "absl/algorithm/container.h"
#include "base/logging.h"

namespace sivf {
namespace {

// Outlasts the restart of a supervisor by systemd.
constexpr Duration kExclusionDelay = 3s;

}  // namespace

absl::Status EtcdMembershipKeeper::MaintainMembership() {
  SIVF_ASSIGN_OR_RETURN(const EtcdConfiguration configuration,
                        ReadEtcdConfiguration(members_, member_));
  EtcdConfiguration peers;
  for (const ConfiguredEtcdMember& entry : configuration) {
    if (entry.name != member_.name) {
      peers.push_back(entry);
    } else if (entry.peer_url != member_.GetPeerUrl()) {
      SIVF_RETURN_IF_ERROR(
          UpdateEtcdPeerUrl(member_, entry.id, member_.GetPeerUrl()));
    }
  }
  SIVF_RETURN_IF_ERROR(RecordConfiguration(configuration));
  if (configuration.size() != kEtcdMemberCount) {
    // No further voter is excluded, but etcd admits only one learner at a time.
    std::erase_if(peers, [](const auto& peer) { return !peer.is_learner; });
  }
  return ExcludeUnreachableMember(peers);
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
    if (state.records_exclusions() &&
        !absl::c_linear_search(state.recorded_member_ids(), learner->id)) {
      return absl::UnavailableError(absl::StrFormat(
          "%s has not recorded the addition of %s", voter.name, member_.name));
    }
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
  SIVF_RETURN_IF_ERROR(exchange_.SaveRecord(std::move(record)));
  std::vector<std::string> member_ids;
  for (const ConfiguredEtcdMember& entry : configuration) {
    member_ids.push_back(entry.id);
  }
  exchange_.SetRecordedMemberIds(member_ids);
  return absl::OkStatus();
}

absl::Status EtcdMembershipKeeper::ExcludeUnreachableMember(
    const EtcdConfiguration& peers) {
  const auto previous_times = std::exchange(failure_start_times_, {});
  const ConfiguredEtcdMember* unreachable = nullptr;
  const ConfiguredEtcdMember* witness = nullptr;
  std::string witnessed_id;
  for (const ConfiguredEtcdMember& peer : peers) {
    const MonotonicTime now = std::chrono::steady_clock::now();
    const absl::StatusOr<proto::EtcdState> state =
        exchange_.RequestState(peer, /*omits_position=*/true);
    if (state.ok()) {
      witness = &peer;
      witnessed_id = state->unreachable_member_id();
      continue;
    }
    const auto previous = previous_times.find(peer.id);
    const MonotonicTime start_time = failure_start_times_[peer.id] =
        previous == previous_times.end() ? now : previous->second;
    if (now - start_time >= kExclusionDelay) unreachable = &peer;
  }
  exchange_.SetUnreachableMemberId(unreachable != nullptr ? unreachable->id
                                                          : "");
  if (unreachable == nullptr || IsEtcdServing(*unreachable)) {
    return absl::OkStatus();
  }
  // The witness keeps two voters from excluding each other over a cut link.
  if (!unreachable->is_learner &&
      (witness == nullptr || witnessed_id != unreachable->id ||
       !IsEtcdServing(*witness))) {
    return absl::OkStatus();
  }
  LogWarning("%s excludes %s, which is unreachable at %s", member_.name,
             unreachable->name, unreachable->GetClientUrl());
  const absl::Status status = RemoveEtcdMember(member_, unreachable->id);
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

}  // namespace sivf
