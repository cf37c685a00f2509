#include "log/relay_router.h"

#include <memory>
#include <utility>
#include <vector>

#include "base/async.h"
#include "base/logging.h"
#include "log/log_methods.h"

namespace sivf::replication {
namespace {

constexpr Duration kProbeTimeout = 700ms;
constexpr Duration kProbeInterval = 1s;

// The random nodes through which one probe goes, besides the current relay.
constexpr size_t kRelayCandidateCount = 2;

}  // namespace

RelayRouter::RelayRouter(const NodeContext& node,
                         LogService::GetLiveNodeIds get_live_node_ids)
    : node_(node), get_live_node_ids_(std::move(get_live_node_ids)) {
  node_.transport.RegisterHandler(kPing, [this](IncomingCall call) {
    if (call.request == node_.node_id) return call.respond(std::string());
    call.respond(absl::InvalidArgumentError(absl::StrFormat(
        "the ping names another node, expected %s", node_.node_id)));
  });
  for (const MethodInfo method : {kRelay, kRelayBulk}) {
    node_.transport.RegisterHandler(method, [this, method](IncomingCall call) {
      HandleRelay(method.traffic_class, std::move(call));
    });
  }
}

void RelayRouter::Call(const NodeId& node_id, MethodInfo method,
                       std::string request, MonotonicTime deadline,
                       ResponseCallback callback) {
  const auto route = relay_node_ids_.find(node_id);
  Send(route == relay_node_ids_.end() ? "" : route->second, node_id, method,
       std::move(request), deadline,
       [this, node_id, callback = std::move(callback)](
           absl::StatusOr<std::string> response) mutable {
         const bool has_failed = absl::IsUnavailable(response.status()) ||
                                 absl::IsDeadlineExceeded(response.status());
         if (has_failed && relay_node_ids_.try_emplace(node_id).second) {
           Spawn(node_.loop, MaintainRoute(node_id));
         }
         callback(std::move(response));
       });
}

std::map<NodeId, NodeId> RelayRouter::GetRelayNodeIds() const {
  std::map<NodeId, NodeId> node_ids = relay_node_ids_;
  std::erase_if(node_ids,
                [](const auto& route) { return route.second.empty(); });
  return node_ids;
}

void RelayRouter::Send(const NodeId& relay_node_id, const NodeId& node_id,
                       MethodInfo method, std::string request,
                       MonotonicTime deadline, ResponseCallback callback) {
  if (relay_node_id.empty()) {
    return node_.transport.Call(node_id, method, std::move(request), deadline,
                                std::move(callback));
  }
  proto::LogRelayRequest relayed;
  relayed.set_node_id(node_id);
  relayed.set_method_id(method.id);
  relayed.set_request(std::move(request));
  // `request` is at most kMaxMessageBytes, far below protobuf's limit.
  node_.transport.Call(
      relay_node_id,
      method.traffic_class == TrafficClass::kBulk ? kRelayBulk : kRelay,
      SerializeMessage(relayed).value(), deadline, std::move(callback));
}

void RelayRouter::HandleRelay(TrafficClass traffic_class, IncomingCall call) {
  auto request = ParseMessage<proto::LogRelayRequest>(call.request);
  if (!request.ok()) return call.respond(request.status());
  if (request->method_id() > kPing.id &&
      !extra_method_ids_.contains(request->method_id())) {
    return call.respond(absl::InvalidArgumentError(
        absl::StrFormat("the relayed method_id is %d, expected at most %d or a "
                        "method between workers",
                        request->method_id(), kPing.id)));
  }
  node_.transport.Call(
      request->node_id(),
      {static_cast<uint16_t>(request->method_id()), traffic_class},
      std::move(*request->mutable_request()), call.deadline,
      std::move(call.respond));
}

Task<> RelayRouter::MaintainRoute(NodeId node_id) {
  NodeId& relay_node_id = relay_node_ids_.at(node_id);
  do {
    const MonotonicTime next_probe_time = node_.loop.GetTime() + kProbeInterval;
    NodeId selected = co_await SelectRelay(node_id, relay_node_id);
    if (!selected.empty() && selected != relay_node_id) {
      LogWarning("node %s is unreachable directly; relaying calls through %s",
                 node_id, selected);
    }
    relay_node_id = std::move(selected);
    co_await SleepFor(node_.loop, next_probe_time - node_.loop.GetTime());
  } while (!relay_node_id.empty());
  relay_node_ids_.erase(node_id);
}

Task<NodeId> RelayRouter::SelectRelay(NodeId node_id, NodeId relay_node_id) {
  // In the order of preference.
  std::vector<NodeId> candidates = {""};
  if (!relay_node_id.empty()) candidates.push_back(relay_node_id);
  std::vector<NodeId> others = get_live_node_ids_();
  std::erase_if(others, [&](const NodeId& other) {
    return other == node_.node_id || other == node_id || other == relay_node_id;
  });
  for (size_t i = 0; i < kRelayCandidateCount && !others.empty(); ++i) {
    std::swap(others[node_.loop.GenerateRandomBits() % others.size()],
              others.back());
    candidates.push_back(std::move(others.back()));
    others.pop_back();
  }
  std::vector<Promise<bool>> results;
  for (const NodeId& candidate : candidates) {
    Send(candidate, node_id, kPing, node_id,
         node_.loop.GetTime() + kProbeTimeout,
         [result = results.emplace_back(node_.loop)](
             const absl::StatusOr<std::string>& response) {
           result.Resolve(response.ok());
         });
  }
  for (size_t i = 0; i < candidates.size(); ++i) {
    if (co_await results[i]) co_return candidates[i];
  }
  co_return "";
}

}  // namespace sivf::replication
