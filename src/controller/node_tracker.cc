#include "controller/node_tracker.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace sivf {
namespace {

// About the time that a dead node's lease takes to expire.
constexpr Duration kFailureExpiry = 5s;

}  // namespace

NodeTracker::NodeTracker(const NodeContext& node, ClusterDirectory& directory,
                         const WorkerRoutes& routes, Duration repair_delay)
    : loop_(node.loop),
      directory_(directory),
      repair_delay_(repair_delay),
      reachability_(node, directory, routes, [this] { UpdateAbsences(); }) {
  directory_.Subscribe([this] {
    zones_.reset();
    UpdateAbsences();
  });
}

bool NodeTracker::IsLive(const NodeId& node_id) const {
  return directory_.GetView()->IsLive(node_id) &&
         !reachability_.IsUnreachable(node_id) &&
         !reachability_.IsStalled(node_id);
}

bool NodeTracker::IsRemoved(const NodeId& node_id) const {
  return directory_.GetView()->members.at(node_id).IsRemovedOrIncompatible();
}

NodeIds NodeTracker::GetAbsentNodes(Duration min_duration) const {
  NodeIds node_ids;
  for (const auto& [node_id, start_time] : absence_start_times_) {
    if (loop_.GetTime() - start_time >= min_duration) {
      node_ids.push_back(node_id);
    }
  }
  return node_ids;
}

NodeIds NodeTracker::GetDrainingNodes() const {
  NodeIds node_ids;
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  for (const auto& [node_id, member] : view->members) {
    if (!member.IsActive()) node_ids.push_back(node_id);
  }
  return node_ids;
}

NodeIds NodeTracker::GetLiveNodes() const {
  NodeIds node_ids;
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  for (const auto& [node_id, member] : view->members) {
    if (!IsLive(node_id)) continue;
    node_ids.push_back(node_id);
    std::swap(node_ids.back(),
              node_ids[loop_.GenerateRandomBits() % node_ids.size()]);
  }
  return node_ids;
}

NodeIds NodeTracker::GetLiveWorkers() const {
  NodeIds node_ids = GetLiveNodes();
  std::erase_if(node_ids, [&](const NodeId& node_id) {
    return !directory_.GetView()->members.at(node_id).AcceptsSegments();
  });
  return node_ids;
}

NodeIds NodeTracker::GetLiveLogHosts() const {
  NodeIds node_ids = GetLiveNodes();
  std::erase_if(node_ids, [view = directory_.GetView()](const NodeId& node_id) {
    return !view->members.at(node_id).AcceptsLogs();
  });
  return node_ids;
}

size_t NodeTracker::CountExpectedWorkers() const {
  const NodeIds lost_ids = GetLostNodes();
  return std::ranges::count_if(directory_.GetView()->members,
                               [&](const auto& entry) {
                                 return entry.second.AcceptsSegments() &&
                                        !ContainsNode(lost_ids, entry.first);
                               });
}

void NodeTracker::RecordFailure(const NodeId& node_id) {
  failure_times_[node_id] = loop_.GetTime();
}

NodeIds NodeTracker::SelectResponsive(NodeIds node_ids,
                                      size_t min_count) const {
  const MonotonicTime now = loop_.GetTime();
  const auto get_recovery_time = [&](const NodeId& node_id) {
    // Searches take no relay, so such a worker is the last choice.
    if (reachability_.LacksDirectLink(node_id)) return now + kFailureExpiry;
    const auto failure = failure_times_.find(node_id);
    if (failure == failure_times_.end()) return now;
    return std::max(now, failure->second + kFailureExpiry);
  };
  std::erase_if(node_ids, [&](const NodeId& id) { return !IsLive(id); });
  std::ranges::sort(node_ids, {}, get_recovery_time);
  while (node_ids.size() > min_count &&
         get_recovery_time(node_ids.back()) > now) {
    node_ids.pop_back();
  }
  return node_ids;
}

const NodeTracker::Zones& NodeTracker::GetZones() const {
  if (!zones_.has_value()) {
    const std::shared_ptr<const ClusterView> view = directory_.GetView();
    zones_ = {ZoneMap(*view, &Member::AcceptsSegments),
              ZoneMap(*view, &Member::AcceptsLogs)};
  }
  return *zones_;
}

void NodeTracker::UpdateAbsences() {
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  for (const auto& [node_id, member] : view->members) {
    if (IsLive(node_id)) {
      absence_start_times_.erase(node_id);
    } else {
      absence_start_times_.try_emplace(node_id, loop_.GetTime());
    }
  }
}

}  // namespace sivf
