#pragma once

#include <map>
#include <set>
#include <string>

#include "base/task.h"
#include "log/replicated_log.h"
#include "rpc/transport.h"

namespace sivf::replication {

// The transport of one node's logs. It sends a call through a third node while
// that node reaches the recipient and this one does not, and relays the calls
// of others. It never repeats a call. Use it on the node's event loop.
class RelayRouter final : public Transport {
 public:
  RelayRouter(const NodeContext& node,
              LogService::GetLiveNodeIds get_live_node_ids);

  void Call(const NodeId& node_id, MethodInfo method, std::string request,
            MonotonicTime deadline, ResponseCallback callback) override;
  void RegisterHandler(MethodInfo method, Handler handler) override {
    node_.transport.RegisterHandler(method, std::move(handler));
  }
  void SetAddress(const NodeId& node_id, const std::string& address) override {
    node_.transport.SetAddress(node_id, address);
  }

  // Relays `method` for other nodes, besides the methods of the log.
  void EnableRelaying(MethodInfo method) {
    extra_method_ids_.insert(method.id);
  }

  // As LogService::GetRelayNodeIds.
  std::map<NodeId, NodeId> GetRelayNodeIds() const;

  // As LogService::ProbeIncomingCalls.
  Task<bool> ProbeIncomingCalls();

 private:
  // Calls `node_id` through `relay_node_id`, or directly if that is empty.
  void Send(const NodeId& relay_node_id, const NodeId& node_id,
            MethodInfo method, std::string request, MonotonicTime deadline,
            ResponseCallback callback);
  void HandleRelay(TrafficClass traffic_class, IncomingCall call);

  // Selects the route to `node_id`, and again periodically while it is relayed.
  Task<> MaintainRoute(NodeId node_id);

  // Pings `node_id` directly, through `relay_node_id` and through a few other
  // nodes. Yields the first relay that works, or an empty ID for the direct
  // link.
  Task<NodeId> SelectRelay(NodeId node_id, NodeId relay_node_id);

  const NodeContext node_;
  const LogService::GetLiveNodeIds get_live_node_ids_;
  std::set<uint32_t> extra_method_ids_;
  // By recipient, while MaintainRoute runs for it. Empty for the direct link.
  std::map<NodeId, NodeId> relay_node_ids_;
};

}  // namespace sivf::replication
