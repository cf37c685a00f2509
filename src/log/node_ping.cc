#include "log/node_ping.h"

#include <string>

#include "base/async.h"
#include "log/log_methods.h"

namespace sivf::replication {
namespace {

constexpr Duration kPingTimeout = 2s;

Task<absl::Status> SendPing(const NodeContext& context, NodeId node_id,
                            MethodInfo method, std::string request) {
  const Promise<absl::Status> result(context.loop);
  context.transport.Call(node_id, method, std::move(request),
                         context.loop.GetTime() + kPingTimeout,
                         [result](const absl::StatusOr<std::string>& response) {
                           result.Resolve(response.status());
                         });
  co_return co_await result;
}

}  // namespace

Task<bool> PingNode(const NodeContext& context, NodeId node_id) {
  co_return (co_await SendPing(context, node_id, kPing, node_id)).ok();
}

Task<absl::Status> CheckReachabilityFrom(const NodeContext& context,
                                         NodeId node_id) {
  proto::LogRelayRequest relayed;
  relayed.set_node_id(context.node_id);
  relayed.set_method_id(kPing.id);
  relayed.set_request(context.node_id);
  SIVF_CO_ASSIGN_OR_RETURN(std::string request, SerializeMessage(relayed));
  const absl::Status status =
      co_await SendPing(context, node_id, kRelay, std::move(request));
  if (status.ok()) co_return status;
  co_return absl::UnavailableError(absl::StrFormat(
      "node %s cannot reach this node at its advertised address: %s", node_id,
      GetMessage(status)));
}

}  // namespace sivf::replication
