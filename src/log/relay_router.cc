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
constexpr Duration kIncomingProbeTimeout = 2s;

// The random nodes through which one probe goes, besides the current relay.
constexpr size_t kRelayCandidateCount = 2;

// Returns at most kRelayCandidateCount random elements of `node_ids`.
std::vector<NodeId> SampleNodes(EventLoop& loop, std::vector<NodeId> node_ids) {
  std::vector<NodeId> sample;
  while (sample.size() < kRelayCandidateCount && !node_ids.empty()) {
    std::swap(node_ids[loop.GenerateRandomBits() % node_ids.size()],
              node_ids.back());
    sample.push_back(std::move(node_ids.back()));
    node_ids.pop_back();
  }
  return sample;
}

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

Task<bool> RelayRouter::ProbeIncomingCalls() {
  std::vector<NodeId> peer_ids = get_live_node_ids_();
  std::erase(peer_ids, node_.node_id);
  if (peer_ids.empty()) co_return true;
  peer_ids = SampleNodes(node_.loop, std::move(peer_ids));
  Promise<bool> result(node_.loop);
  // Becomes 0 with the result, so a silent peer does not delay a success.
  const auto pending_count = std::make_shared<size_t>(peer_ids.size());
  for (const NodeId& peer_id : peer_ids) {
    Send(peer_id, node_.node_id, kPing, node_.node_id,
         node_.loop.GetTime() + kIncomingProbeTimeout,
         [result, pending_count](const absl::StatusOr<std::string>& response) {
           if (*pending_count == 0) return;
           *pending_count = response.ok() ? 0 : *pending_count - 1;
           if (*pending_count == 0) result.Resolve(response.ok());
         });
  }
  co_return co_await result;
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
  for (NodeId& other : SampleNodes(node_.loop, std::move(others))) {
    candidates.push_back(std::move(other));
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
