#include "cluster/voter_set.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "absl/functional/function_ref.h"
#include "cluster/zone_map.h"

namespace sivf {
namespace {

// A majority of this many voters survives the failure of any two.
constexpr size_t kRetainedVoterCount = 5;

using MemberPredicate = absl::FunctionRef<bool(const NodeId&, const Member&)>;

// An operator may stop any other node without waiting for a repair.
bool HasActiveRole(const Member& member) {
  return member.AcceptsLogs() || member.AcceptsSegments() ||
         (member.state == proto::NodeIntent::ACTIVE &&
          member.registration.is_controller());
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

// Returns the sorted IDs of the members that satisfy `predicate`, and of others
// up to kMinVoterCount.
std::vector<NodeId> SelectMemberIds(const ClusterView& view,
                                    MemberPredicate predicate) {
  std::set<NodeId> node_ids;
  for (const auto& [node_id, member] : view.members) {
    if (predicate(node_id, member)) node_ids.insert(node_id);
  }
  for (const bool has_active_role : {true, false}) {
    for (const auto& [node_id, member] : view.members) {
      if (node_ids.size() < kMinVoterCount && member.MayRun() &&
          HasActiveRole(member) == has_active_role) {
        node_ids.insert(node_id);
      }
    }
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
    return {SelectMemberIds(view, [](const NodeId&, const Member& member) {
      return member.is_live || HasActiveRole(member);
    })};
  }
  std::vector<std::vector<NodeId>> groups;
  for (const auto* ids : {&voters.node_ids(), &voters.previous_node_ids()}) {
    if (ids->empty()) continue;
    std::ranges::copy_if(
        *ids, std::back_inserter(groups.emplace_back()), [&](const NodeId& id) {
          const auto member = view.members.find(id);
          return member == view.members.end() || member->second.MayRun();
        });
  }
  return groups;
}

std::vector<NodeId> SelectVoterIds(const ClusterView& view,
                                   const proto::VoterSet& voters,
                                   const Absences& absences) {
  std::set<NodeId> omitted_ids = absences.lost_ids;
  const auto is_selected = [&](const NodeId& id, const Member& member) {
    return HasActiveRole(member) &&
           (member.is_live || (!omitted_ids.contains(id) &&
                               std::ranges::count(voters.node_ids(), id) > 0));
  };
  std::vector<NodeId> node_ids = SelectMemberIds(view, is_selected);
  for (const NodeId& absent_id : absences.absent_ids) {
    const size_t present_count = std::ranges::count_if(
        node_ids,
        [&](const NodeId& id) { return !absences.absent_ids.contains(id); });
    if (present_count > GetMajoritySize(node_ids)) break;
    omitted_ids.insert(absent_id);
    std::vector<NodeId> remaining_ids = SelectMemberIds(view, is_selected);
    if (present_count == GetMajoritySize(node_ids) &&
        node_ids.size() >= kRetainedVoterCount &&
        remaining_ids.size() < kRetainedVoterCount) {
      break;
    }
    node_ids = std::move(remaining_ids);
  }
  return node_ids;
}

uint64_t GetRegisteredDirectoryId(const ClusterView& view,
                                  const NodeId& node_id) {
  const auto member = view.members.find(node_id);
  return member == view.members.end()
             ? 0
             : member->second.registration.directory_id();
}

void RecordDirectoryIds(const ClusterView& view, proto::VoterSet& voters) {
  voters.clear_directory_ids();
  for (const auto* ids : {&voters.node_ids(), &voters.previous_node_ids()}) {
    for (const NodeId& id : *ids)
      voters.add_directory_ids(GetRegisteredDirectoryId(view, id));
  }
}

size_t GetRestorationQuorumSize(const ClusterView& view,
                                const proto::VoterSet& voters,
                                const std::vector<NodeId>& node_ids) {
  const bool has_replaced_directory =
      !voters.directory_ids().empty() &&
      std::ranges::any_of(node_ids, [&](const NodeId& id) {
        return std::ranges::count(voters.directory_ids(),
                                  GetRegisteredDirectoryId(view, id)) == 0;
      });
  if (has_replaced_directory) return node_ids.size();
  return std::max(GetMajoritySize(node_ids) + 1, node_ids.size()) - 1;
}

bool AreVoterSetsEqual(const proto::VoterSet& left,
                       const proto::VoterSet& right) {
  return left.version() == right.version() &&
         std::ranges::equal(left.node_ids(), right.node_ids()) &&
         std::ranges::equal(left.previous_node_ids(),
                            right.previous_node_ids());
}

}  // namespace sivf
