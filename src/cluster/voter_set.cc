#include "cluster/voter_set.h"

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>

#include "absl/functional/function_ref.h"
#include "cluster/zone_map.h"

namespace sivf {
namespace {

using MemberPredicate = absl::FunctionRef<bool(const NodeId&, const Member&)>;

// An operator may stop any other node without waiting for a repair.
bool HasActiveRole(const Member& member) {
  return member.AcceptsLogs() || member.AcceptsSegments() ||
         (member.state == proto::NodeIntent::ACTIVE &&
          member.registration.is_controller());
}

bool IsVoter(const proto::VoterSet& voters, const NodeId& node_id) {
  return std::ranges::count(voters.node_ids(), node_id) > 0;
}

void MoveLiveNodesToFront(const ClusterView& view,
                          std::vector<NodeId>& node_ids) {
  std::ranges::sort(node_ids, {}, [&](const NodeId& id) {
    return std::pair<bool, std::string_view>(!view.IsLive(id), id);
  });
}

// With three or more zones, removes nodes until a majority survives each zone.
void LimitLargestZone(const ClusterView& view, std::set<NodeId>& node_ids) {
  std::map<std::string, std::vector<NodeId>> zones;
  for (const NodeId& id : node_ids) {
    zones[GetRegisteredZone(view.members.at(id).registration)].push_back(id);
  }
  if (zones.size() < kMinVoterCount) return;
  for (auto& [zone, zone_ids] : zones) {
    MoveLiveNodesToFront(view, zone_ids);
    while (2 * zone_ids.size() >= node_ids.size()) {
      node_ids.erase(zone_ids.back());
      zone_ids.pop_back();
    }
  }
}

// Adds members that satisfy `predicate` until `node_ids` has `count`. Each
// comes from a zone with the fewest, and is one of `voters` if possible.
void AddMembers(const ClusterView& view, const proto::VoterSet& voters,
                MemberPredicate predicate, size_t count,
                std::set<NodeId>& node_ids) {
  while (node_ids.size() < count) {
    std::multiset<std::string> zones;
    for (const NodeId& id : node_ids) {
      zones.insert(GetRegisteredZone(view.members.at(id).registration));
    }
    std::optional<std::tuple<size_t, bool, NodeId>> best;
    for (const auto& [id, member] : view.members) {
      if (node_ids.contains(id) || !predicate(id, member)) continue;
      const std::tuple rank(zones.count(GetRegisteredZone(member.registration)),
                            !IsVoter(voters, id), id);
      if (!best.has_value() || rank < *best) best = rank;
    }
    if (!best.has_value()) return;
    node_ids.insert(std::get<NodeId>(*best));
  }
}

// Adds members that satisfy `predicate` up to kMinVoterCount, those with an
// active role first, and returns the sorted IDs after LimitLargestZone.
std::vector<NodeId> CompleteVoterIds(const ClusterView& view,
                                     const proto::VoterSet& voters,
                                     MemberPredicate predicate,
                                     std::set<NodeId> node_ids) {
  for (const bool has_active_role : {true, false}) {
    const auto is_candidate = [&](const NodeId& id, const Member& member) {
      return member.MayRun() && HasActiveRole(member) == has_active_role &&
             predicate(id, member);
    };
    AddMembers(view, voters, is_candidate, kMinVoterCount, node_ids);
  }
  LimitLargestZone(view, node_ids);
  return {node_ids.begin(), node_ids.end()};
}

}  // namespace

const CatalogQuorum* FindUnsatisfiedQuorum(
    const std::vector<CatalogQuorum>& quorums,
    const std::set<NodeId>& node_ids) {
  for (const CatalogQuorum& quorum : quorums) {
    const size_t count = std::ranges::count_if(
        quorum.node_ids,
        [&](const NodeId& id) { return node_ids.contains(id); });
    if (count < quorum.required_count) return &quorum;
  }
  return nullptr;
}

std::vector<NodeId> ListMissingNodeIds(const CatalogQuorum& quorum,
                                       const std::set<NodeId>& node_ids) {
  std::vector<NodeId> missing_ids = quorum.node_ids;
  std::erase_if(missing_ids,
                [&](const NodeId& id) { return node_ids.contains(id); });
  return missing_ids;
}

std::vector<NodeId> SelectQuorumNodeIds(
    const ClusterView& view, const std::vector<CatalogQuorum>& quorums) {
  std::set<NodeId> selected_ids;
  for (auto [node_ids, required_count] : quorums) {
    MoveLiveNodesToFront(view, node_ids);
    node_ids.resize(std::min(node_ids.size(), required_count + 1));
    selected_ids.insert(node_ids.begin(), node_ids.end());
  }
  return {selected_ids.begin(), selected_ids.end()};
}

std::vector<std::vector<NodeId>> ListVoterGroups(
    const ClusterView& view, const proto::VoterSet& voters) {
  if (voters.version() == 0) {
    std::set<NodeId> node_ids;
    for (const auto& [id, member] : view.members) {
      if (member.is_live || HasActiveRole(member)) node_ids.insert(id);
    }
    return {CompleteVoterIds(
        view, voters, [](const NodeId&, const Member&) { return true; },
        std::move(node_ids))};
  }
  std::vector<std::vector<NodeId>> groups;
  for (const auto* ids : {&voters.node_ids(), &voters.previous_node_ids()}) {
    if (!ids->empty()) groups.emplace_back(ids->begin(), ids->end());
  }
  return groups;
}

std::vector<NodeId> SelectVoterIds(const ClusterView& view,
                                   const proto::VoterSet& voters,
                                   const Absences& absences) {
  const auto is_live_or_voter = [&](const NodeId& id, const Member& member) {
    return member.is_live || IsVoter(voters, id);
  };
  std::set<NodeId> node_ids;
  const auto add_members_except = [&](const std::set<NodeId>& omitted_ids) {
    const auto is_candidate = [&](const NodeId& id, const Member& member) {
      return HasActiveRole(member) && is_live_or_voter(id, member) &&
             !omitted_ids.contains(id);
    };
    AddMembers(view, voters, is_candidate, kMaxVoterCount, node_ids);
    return CompleteVoterIds(view, voters, is_live_or_voter, node_ids);
  };
  std::vector<NodeId> present_ids = add_members_except(absences.absent_ids);
  std::vector<NodeId> retained_ids = add_members_except(absences.lost_ids);
  return retained_ids.size() == kMaxVoterCount ? retained_ids : present_ids;
}

bool AreVoterSetsEqual(const proto::VoterSet& left,
                       const proto::VoterSet& right) {
  return left.version() == right.version() &&
         std::ranges::equal(left.node_ids(), right.node_ids()) &&
         std::ranges::equal(left.previous_node_ids(),
                            right.previous_node_ids());
}

}  // namespace sivf
