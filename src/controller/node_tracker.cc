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
                         const CollectionRegistry& registry,
                         const WorkerRoutes& routes, Duration repair_delay)
    : loop_(node.loop),
      directory_(directory),
      repair_delay_(repair_delay),
      reachability_(std::make_shared<ReachabilityMonitor>(
          node, directory, registry, routes, [this] { UpdateAbsences(); })),
      observations_(std::make_shared<Observations>()) {
  directory_.Subscribe([this] {
    observations_->zones.reset();
    UpdateAbsences();
  });
}

NodeTracker::NodeTracker(const NodeTracker& cluster_tracker,
                         CollectionId collection_id)
    : loop_(cluster_tracker.loop_),
      directory_(cluster_tracker.directory_),
      repair_delay_(cluster_tracker.repair_delay_),
      reachability_(cluster_tracker.reachability_),
      observations_(cluster_tracker.observations_),
      collection_id_(collection_id) {}

bool NodeTracker::IsLive(const NodeId& node_id) const {
  return directory_.GetView()->IsLive(node_id) &&
         !reachability_->IsUnreachable(node_id) &&
         !reachability_->IsStalled(node_id) &&
         !FindLogStallTime(node_id).has_value();
}

bool NodeTracker::IsRemoved(const NodeId& node_id) const {
  return directory_.GetView()->members.at(node_id).IsRemoved();
}

NodeIds NodeTracker::GetAbsentNodes(Duration min_duration) const {
  NodeIds node_ids;
  for (const auto& [node_id, start_time] : observations_->absence_start_times) {
    if (loop_.GetTime() - start_time >= min_duration) {
      node_ids.push_back(node_id);
    }
  }
  if (!collection_id_.has_value()) return node_ids;
  for (const NodeId& node_id : reachability_->GetLaggingNodes()) {
    const std::optional<MonotonicTime> stall_time = FindLogStallTime(node_id);
    if (stall_time.has_value() &&
        loop_.GetTime() - *stall_time >= min_duration &&
        !ContainsNode(node_ids, node_id)) {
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
  observations_->failure_times[node_id] = loop_.GetTime();
}

NodeIds NodeTracker::SelectResponsive(NodeIds node_ids,
                                      size_t min_count) const {
  const MonotonicTime now = loop_.GetTime();
  const auto get_recovery_time = [&](const NodeId& node_id) {
    // Searches take no relay, so such a worker is the last choice.
    if (reachability_->LacksDirectLink(node_id)) return now + kFailureExpiry;
    const auto failure = observations_->failure_times.find(node_id);
    if (failure == observations_->failure_times.end()) return now;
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

std::optional<MonotonicTime> NodeTracker::FindLogStallTime(
    const NodeId& node_id) const {
  if (!collection_id_.has_value()) return std::nullopt;
  return reachability_->FindLogStallTime(*collection_id_, node_id);
}

const NodeTracker::Zones& NodeTracker::GetZones() const {
  if (!observations_->zones.has_value()) {
    const std::shared_ptr<const ClusterView> view = directory_.GetView();
    observations_->zones = {ZoneMap(*view, &Member::AcceptsSegments),
                            ZoneMap(*view, &Member::AcceptsLogs)};
  }
  return *observations_->zones;
}

void NodeTracker::UpdateAbsences() {
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  for (const auto& [node_id, member] : view->members) {
    if (IsLive(node_id)) {
      observations_->absence_start_times.erase(node_id);
    } else {
      observations_->absence_start_times.try_emplace(node_id, loop_.GetTime());
    }
  }
}

}  // namespace sivf
