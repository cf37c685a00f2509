#include "controller/reachability_monitor.h"

#include <algorithm>
#include <utility>

#include "base/async.h"
#include "base/logging.h"
#include "controller/policy/training_policy.h"
#include "metadata/worker_methods.h"

namespace sivf {
namespace {

// A node becomes unreachable no sooner than a dead one loses its lease. A count
// of failures, unlike a time, is not raised by a pause of this node.
constexpr Duration kPingInterval = 1s;
constexpr Duration kPingTimeout = 2s;
constexpr int kMaxFailureCount = 3;

// A log is stalled on a node after this many responses without progress. That
// exceeds the time for an election or for applying the largest entry.
constexpr int kLogStallPingCount = 10;

// Lets every node of a minority resign before the first is a candidate again.
constexpr Duration kResignationDuration = 30s;

// Candidates that each lack some log take turns of at least this duration. It
// exceeds the default repair delay, after which they need no turns.
constexpr Duration kMinTurnDuration = 2min;

}  // namespace

ReachabilityMonitor::ReachabilityMonitor(const NodeContext& node,
                                         ClusterDirectory& directory,
                                         const CollectionRegistry& registry,
                                         const WorkerRoutes& routes,
                                         std::function<void()> on_change)
    : node_(node),
      directory_(directory),
      registry_(registry),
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

std::optional<MonotonicTime> ReachabilityMonitor::FindLogStallTime(
    CollectionId collection_id, const NodeId& node_id) const {
  const auto get_stall_time = [&](const LogLags& lags) {
    const auto lag = lags.find(collection_id);
    return lag == lags.end() ? std::nullopt : lag->second.stall_time;
  };
  const auto entry = log_lags_.find(node_id);
  if (entry == log_lags_.end()) return std::nullopt;
  const size_t stalled_count =
      std::ranges::count_if(log_lags_, [&](const auto& other) {
        return get_stall_time(other.second).has_value();
      });
  if (2 * stalled_count >= failure_counts_.size()) return std::nullopt;
  return get_stall_time(entry->second);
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
    const absl::StatusOr<proto::Ping> response =
        co_await routes_.Call(node_id, kPing, {}, start_time + kPingTimeout);
    const bool is_reachable = response.ok() || node_id == node_.node_id;
    SetFailureCount(node_id, is_reachable ? 0 : failure_counts_[node_id] + 1);
    if (response.ok()) {
      SetStalled(node_id, response->is_disk_stalled());
      UpdateLogLags(node_id, *response);
    }
    if (LacksDirectLink(node_id) && IsInMinority()) {
      Spawn(loop, ResignTemporarily("most nodes are unreachable"));
    } else if (node_id == node_.node_id && IsStalled(node_id) &&
               HasOtherCandidate()) {
      Spawn(loop, ResignTemporarily("the disk is stalled"));
    } else if (node_id == node_.node_id && HasStalledLog(node_id) &&
               HasBetterCandidate()) {
      Spawn(loop, ResignTemporarily("this node cannot follow a log"));
    }
    co_await SleepFor(loop, start_time + kPingInterval - loop.GetTime());
  }
  SetFailureCount(node_id, 0);
  SetStalled(node_id, false);
  log_lags_.erase(node_id);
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

void ReachabilityMonitor::UpdateLogLags(const NodeId& node_id,
                                        const proto::Ping& response) {
  LogLags previous_lags = std::exchange(log_lags_[node_id], {});
  LogLags& lags = log_lags_[node_id];
  for (const proto::Ping::LaggingLog& log : response.lagging_logs()) {
    const auto collection =
        registry_.GetCollections().find(log.collection_id());
    if (collection == registry_.GetCollections().end()) continue;
    LogLag& lag = lags[log.collection_id()] =
        previous_lags[log.collection_id()];
    // A node that is not behind this one delays none of this controller's
    // tasks.
    const bool is_current =
        node_id != node_.node_id &&
        log.applied_index() >= collection->second->GetLatestSnapshot().index;
    if (is_current || log.applied_index() != lag.applied_index) {
      lag = {.applied_index = log.applied_index()};
    } else if (!lag.stall_time.has_value() &&
               ++lag.ping_count == kLogStallPingCount) {
      LogWarning(
          "node %s cannot follow the log of collection %s beyond index %d",
          node_id, collection->second->GetName(), lag.applied_index);
      lag.stall_time = node_.loop.GetTime();
    }
  }
  if (lags.empty()) log_lags_.erase(node_id);
}

bool ReachabilityMonitor::HasStalledLog(const NodeId& node_id) const {
  const auto entry = log_lags_.find(node_id);
  return entry != log_lags_.end() &&
         std::ranges::any_of(entry->second, [](const auto& lag) {
           return lag.second.stall_time.has_value();
         });
}

// Each change of controller restarts the jobs of all collections, so a
// candidate that lacks another log gets the role only between them.
bool ReachabilityMonitor::HasBetterCandidate() const {
  const auto follows_overdue_log = [&](const LogLags& candidate_lags) {
    return std::ranges::any_of(
        log_lags_.at(node_.node_id), [&](const auto& entry) {
          const auto& [collection_id, lag] = entry;
          return lag.stall_time.has_value() &&
                 node_.loop.GetTime() - *lag.stall_time >= kMinTurnDuration &&
                 !candidate_lags.contains(collection_id);
        });
  };
  return std::ranges::any_of(
      directory_.GetView()->members, [&](const auto& entry) {
        const auto& [node_id, member] = entry;
        const auto lags = log_lags_.find(node_id);
        return member.is_live && member.registration.is_controller() &&
               !member.IsRemoved() && !LacksDirectLink(node_id) &&
               !stalled_node_ids_.contains(node_id) &&
               (lags == log_lags_.end() ||
                (follows_overdue_log(lags->second) && !HasRunningWork()));
      });
}

bool ReachabilityMonitor::HasRunningWork() const {
  return std::ranges::any_of(
      registry_.GetCollections(), [&](const auto& entry) {
        const proto::Manifest& manifest =
            *entry.second->GetLatestSnapshot().manifest;
        return !log_lags_.at(node_.node_id).contains(entry.first) &&
               (!manifest.transactions().empty() ||
                FindNextJob(manifest) != nullptr);
      });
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
