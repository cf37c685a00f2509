#include "controller/reachability_monitor.h"

#include <algorithm>
#include <utility>

#include "base/async.h"
#include "base/logging.h"
#include "rpc/rpc.h"

namespace sivf {
namespace {

constexpr Method<proto::Ping, proto::Ping> kPing{{200}};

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
                                         std::function<void()> on_change)
    : node_(node), directory_(directory), on_change_(std::move(on_change)) {
  node_.transport.RegisterHandler(
      kPing, [](Transport::IncomingCall call) { call.respond(std::string()); });
  directory_.Subscribe([this] { StartMissingPings(); });
}

bool ReachabilityMonitor::IsUnreachable(const NodeId& node_id) const {
  const auto entry = failure_counts_.find(node_id);
  return entry != failure_counts_.end() && entry->second >= kMaxFailureCount;
}

bool ReachabilityMonitor::ShouldPing(const NodeId& node_id) const {
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  return view->controller_node_id == node_.node_id &&
         node_id != node_.node_id && view->IsLive(node_id);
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
    const absl::StatusOr<proto::Ping> response = co_await node_.GetRpc().Call(
        node_id, kPing, {}, start_time + kPingTimeout);
    SetFailureCount(node_id, response.ok() ? 0 : failure_counts_[node_id] + 1);
    if (!has_resigned_ && IsUnreachable(node_id) && IsInMinority()) {
      has_resigned_ = true;
      Spawn(loop, ResignTemporarily());
    }
    co_await SleepFor(loop, start_time + kPingInterval - loop.GetTime());
  }
  SetFailureCount(node_id, 0);
  failure_counts_.erase(node_id);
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

bool ReachabilityMonitor::IsInMinority() const {
  const size_t unreachable_count = std::ranges::count_if(
      failure_counts_,
      [](const auto& entry) { return entry.second >= kMaxFailureCount; });
  return 2 * unreachable_count > failure_counts_.size() + 1;
}

Task<> ReachabilityMonitor::ResignTemporarily() {
  LogWarning("most nodes are unreachable; resigning as controller for %d s",
             kResignationDuration / 1s);
  directory_.SetControllerCandidacy(false);
  co_await SleepFor(node_.loop, kResignationDuration);
  directory_.SetControllerCandidacy(true);
  has_resigned_ = false;
}

}  // namespace sivf
