#include "controller/reachability_monitor.h"

#include <algorithm>
#include <utility>

#include "base/async.h"
#include "base/logging.h"
#include "metadata/worker_methods.h"

namespace sivf {
namespace {

// A node becomes unreachable no sooner than a dead one loses its lease. A count
// of failures, unlike a time, is not raised by a pause of this node.
constexpr Duration kPingInterval = 1s;
constexpr Duration kPingTimeout = 2s;
constexpr int kMaxFailureCount = 3;

// Lets every node of a minority resign before the first is a candidate again.
constexpr Duration kResignationDuration = 30s;

}  // namespace

ReachabilityMonitor::ReachabilityMonitor(const NodeContext& node,
                                         ClusterDirectory& directory,
                                         const WorkerRoutes& routes,
                                         std::function<void()> on_change)
    : node_(node),
      directory_(directory),
      routes_(routes),
      on_change_(std::move(on_change)) {
  directory_.Subscribe([this] { StartMissingPings(); });
}

bool ReachabilityMonitor::IsUnreachable(const NodeId& node_id) const {
  const auto entry = failure_counts_.find(node_id);
  return entry != failure_counts_.end() && entry->second >= kMaxFailureCount;
}

bool ReachabilityMonitor::IsStalled(const NodeId& node_id) const {
  return stalled_node_ids_.contains(node_id) &&
         2 * stalled_node_ids_.size() < failure_counts_.size();
}

bool ReachabilityMonitor::ShouldPing(const NodeId& node_id) const {
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  return view->controller_node_id == node_.node_id && view->IsLive(node_id);
}

void ReachabilityMonitor::StartMissingPings() {
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  for (const auto& [node_id, member] : view->members) {
    if (ShouldPing(node_id) && failure_counts_.emplace(node_id, 0).second) {
      Spawn(node_.loop, PingRepeatedly(node_id));
    }
  }
}

Task<> ReachabilityMonitor::PingRepeatedly(NodeId node_id) {
  EventLoop& loop = node_.loop;
  // Spreads the pings of a large cluster over the interval.
  co_await SleepFor(
      loop, Duration(loop.GenerateRandomBits() % kPingInterval.count()));
  while (ShouldPing(node_id)) {
    const MonotonicTime start_time = loop.GetTime();
    const absl::StatusOr<proto::Ping> response = co_await routes_.GetRpc().Call(
        node_id, kPing, {}, start_time + kPingTimeout);
    const bool is_reachable = response.ok() || node_id == node_.node_id;
    SetFailureCount(node_id, is_reachable ? 0 : failure_counts_[node_id] + 1);
    if (response.ok()) SetStalled(node_id, response->is_disk_stalled());
    if (LacksDirectLink(node_id) && IsInMinority()) {
      Spawn(loop, ResignTemporarily("most nodes are unreachable"));
    } else if (node_id == node_.node_id && IsStalled(node_id) &&
               HasOtherCandidate()) {
      Spawn(loop, ResignTemporarily("the disk is stalled"));
    }
    co_await SleepFor(loop, start_time + kPingInterval - loop.GetTime());
  }
  SetFailureCount(node_id, 0);
  SetStalled(node_id, false);
  failure_counts_.erase(node_id);
  if (!stalled_node_ids_.empty()) on_change_();
}

void ReachabilityMonitor::SetFailureCount(const NodeId& node_id,
                                          int failure_count) {
  const bool was_unreachable = IsUnreachable(node_id);
  failure_counts_[node_id] = std::min(failure_count, kMaxFailureCount);
  if (IsUnreachable(node_id) == was_unreachable) return;
  if (!was_unreachable) {
    LogWarning("node %s has a lease, but did not respond to %d pings", node_id,
               kMaxFailureCount);
  }
  on_change_();
}

void ReachabilityMonitor::SetStalled(const NodeId& node_id, bool is_stalled) {
  if (is_stalled == stalled_node_ids_.contains(node_id)) return;
  if (is_stalled) {
    LogWarning("node %s reports a stalled disk", node_id);
    stalled_node_ids_.insert(node_id);
  } else {
    stalled_node_ids_.erase(node_id);
  }
  on_change_();
}

bool ReachabilityMonitor::HasOtherCandidate() const {
  return std::ranges::any_of(
      directory_.GetView()->members, [&](const auto& entry) {
        const auto& [node_id, member] = entry;
        return member.is_live && member.registration.is_controller() &&
               !IsUnreachable(node_id) && !stalled_node_ids_.contains(node_id);
      });
}

bool ReachabilityMonitor::LacksDirectLink(const NodeId& node_id) const {
  return IsUnreachable(node_id) || routes_.IsRelayed(node_id);
}

// Relays do not count, because the searches of a calibration take none.
bool ReachabilityMonitor::IsInMinority() const {
  const size_t unreachable_count = std::ranges::count_if(
      failure_counts_,
      [this](const auto& entry) { return LacksDirectLink(entry.first); });
  return 2 * unreachable_count > failure_counts_.size();
}

Task<> ReachabilityMonitor::ResignTemporarily(const char* reason) {
  if (std::exchange(has_resigned_, true)) co_return;
  LogWarning("%s; resigning as controller for %d s", reason,
             kResignationDuration / 1s);
  directory_.SetControllerCandidacy(false);
  co_await SleepFor(node_.loop, kResignationDuration);
  directory_.SetControllerCandidacy(true);
  has_resigned_ = false;
}

}  // namespace sivf
