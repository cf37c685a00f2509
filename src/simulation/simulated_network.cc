#include "simulation/simulated_network.h"

#include <algorithm>

namespace sivf {
namespace {

// The defaults of TcpTransportOptions.
Duration GetSilenceTimeout(TrafficClass traffic_class) {
  return traffic_class == TrafficClass::kBulk ? 10s : 3s;
}

}  // namespace

std::string MakeRpcAddress(const HostName& host) { return host + ":7401"; }

std::vector<Duration> SimulatedNetwork::DrawDelays(const HostName& source,
                                                   const HostName& target) {
  // Nonzero, so that time advances during a sequence of local calls.
  if (source == target) return {1us};
  Random& random = simulator_.GetRandom();
  if (blocked_links_.contains({source, target}) ||
      random.GenerateBool(conditions_.loss_probability)) {
    return {};
  }
  std::vector<Duration> delays(
      random.GenerateBool(conditions_.duplication_probability) ? 2 : 1);
  for (Duration& delay : delays) {
    delay = random.GenerateDuration(
        random.GenerateBool(conditions_.long_delay_probability)
            ? conditions_.long_delay
            : conditions_.delay);
  }
  return delays;
}

void SimulatedNetwork::RecordMessageSize(uint16_t method_id,
                                         size_t byte_count) {
  SIVF_CHECK(byte_count <= kMaxMessageBytes);
  size_t& max_byte_count = max_message_byte_counts_[method_id];
  max_byte_count = std::max(max_byte_count, byte_count);
}

struct SimulatedTransport::Request {
  // Runs when no message, handler or callback can complete the call any more.
  ~Request() {
    if (has_response) return;
    caller_loop.StartTimer(
        caller_loop.GetTime() + silence_timeout,
        [calls = caller_calls, id = call_id, node_id = target] {
          calls->CompleteCall(id, absl::UnavailableError(absl::StrFormat(
                                      "node %s is silent", node_id)));
        });
  }

  SimulatedNetwork& network;
  HostName source;
  HostName target;
  uint16_t method_id;
  std::string bytes;
  Duration timeout;
  SimulatedEventLoop& caller_loop;
  PendingCalls* caller_calls;  // Valid until `caller_loop` is terminated.
  PendingCalls::CallId call_id;
  Duration silence_timeout;
  mutable bool has_response = false;
};

SimulatedTransport::SimulatedTransport(SimulatedNetwork& network,
                                       SimulatedEventLoop& loop, NodeId node_id,
                                       HostName host)
    : network_(network),
      loop_(loop),
      node_id_(std::move(node_id)),
      host_(std::move(host)) {
  SIVF_CHECK(network_.transports_.emplace(host_, this).second);
}

SimulatedTransport::~SimulatedTransport() { network_.transports_.erase(host_); }

const HostName& SimulatedTransport::ResolveHost(const NodeId& node_id) const {
  if (node_id == node_id_) return host_;
  const auto peer = peer_hosts_.find(node_id);
  return peer == peer_hosts_.end() ? node_id : peer->second;
}

void SimulatedTransport::SetAddress(const NodeId& node_id,
                                    const std::string& address) {
  HostName host = address.substr(0, address.rfind(':'));
  if (host.empty() || node_id == node_id_ || host == ResolveHost(node_id)) {
    return;
  }
  peer_hosts_[node_id] = std::move(host);
  if (const auto calls = pending_calls_.find(node_id);
      calls != pending_calls_.end()) {
    calls->second.FailAllCalls(absl::UnavailableError(
        absl::StrFormat("the address of node %s changed", node_id)));
  }
}

void SimulatedTransport::Call(const NodeId& node_id, MethodInfo method,
                              std::string request, MonotonicTime deadline,
                              ResponseCallback callback) {
  network_.RecordMessageSize(method.id, request.size());
  PendingCalls& calls =
      pending_calls_.try_emplace(node_id, loop_, node_id).first->second;
  const std::shared_ptr<const Request> message(
      new Request{.network = network_,
                  .source = host_,
                  .target = ResolveHost(node_id),
                  .method_id = method.id,
                  .bytes = std::move(request),
                  .timeout = ComputeCallTimeout(loop_.GetTime(), deadline),
                  .caller_loop = loop_,
                  .caller_calls = &calls,
                  .call_id = calls.AddCall(deadline, std::move(callback)),
                  .silence_timeout = GetSilenceTimeout(method.traffic_class)});
  for (const Duration delay : network_.DrawDelays(host_, message->target)) {
    network_.simulator_.ScheduleAfter(delay,
                                      [message] { DeliverRequest(message); });
  }
}

void SimulatedTransport::DeliverRequest(
    const std::shared_ptr<const Request>& request) {
  SimulatedNetwork& network = request->network;
  if (request->source != request->target &&
      (network.blocked_call_sources_.contains(request->source) ||
       network.blocked_call_targets_.contains(request->target))) {
    return;
  }
  const auto entry = network.transports_.find(request->target);
  if (entry == network.transports_.end()) {
    // A host refuses the connection unless the host is down as well.
    if (network.simulator_.GetRandom().GenerateBool()) {
      SendResponse(*request, absl::UnavailableError(absl::StrFormat(
                                 "node %s is down", request->target)));
    }
    return;
  }
  entry->second->loop_.Post([target = entry->second, request] {
    target->handlers_.DispatchCall(
        request->method_id,
        {.request = request->bytes,
         .deadline = target->loop_.GetTime() + request->timeout,
         .respond = [request](const absl::StatusOr<std::string>& response) {
           SendResponse(*request, response);
         }});
  });
}

void SimulatedTransport::SendResponse(
    const Request& request, const absl::StatusOr<std::string>& response) {
  if (response.ok()) {
    request.network.RecordMessageSize(request.method_id, response->size());
  }
  for (const Duration delay :
       request.network.DrawDelays(request.target, request.source)) {
    request.has_response = true;
    request.caller_loop.StartTimer(
        request.caller_loop.GetTime() + delay,
        [calls = request.caller_calls, call_id = request.call_id,
         copy = RemoveErrorPayloads(response)]() mutable {
          calls->CompleteCall(call_id, std::move(copy));
        });
  }
}

}  // namespace sivf
