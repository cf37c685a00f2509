#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "rpc/pending_calls.h"
#include "rpc/transport.h"
#include "simulation/simulator.h"

namespace sivf {

// Names a simulated machine. The first machine of a node has the node's ID as
// its name.
using HostName = std::string;

// Returns the "host:port" at which the process on `host` listens.
std::string MakeRpcAddress(const HostName& host);

// Applied independently to each message between different machines.
struct NetworkConditions {
  DurationRange delay = {50us, 500us};  // Its spread reorders messages.
  double loss_probability = 0;
  double duplication_probability = 0;
  // With this probability, `long_delay` replaces `delay`.
  double long_delay_probability = 0;
  DurationRange long_delay = {10ms, 3s};
};

// Carries messages between SimulatedTransports.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Simulator& simulator) : simulator_(simulator) {}

  NetworkConditions& GetConditions() { return conditions_; }

  // Loses the messages that `source` sends to `target`, but not the reverse.
  void BlockLink(const HostName& source, const HostName& target) {
    blocked_links_.emplace(source, target);
  }
  void UnblockLink(const HostName& source, const HostName& target) {
    blocked_links_.erase({source, target});
  }
  void UnblockAllLinks() { blocked_links_.clear(); }

  // Loses the requests of other hosts to `target` for good, but no response.
  void BlockIncomingCalls(const HostName& target) {
    blocked_call_targets_.insert(target);
  }

  // Loses the requests of `source` to other hosts, but no response.
  void BlockOutgoingCalls(const HostName& source) {
    blocked_call_sources_.insert(source);
  }
  void UnblockOutgoingCalls(const HostName& source) {
    blocked_call_sources_.erase(source);
  }

  // Returns the size of the largest request or response so far, by method ID.
  const std::map<uint16_t, size_t>& GetMaxMessageByteCounts() const {
    return max_message_byte_counts_;
  }
  void ClearMaxMessageByteCounts() { max_message_byte_counts_.clear(); }

 private:
  friend class SimulatedTransport;

  void RecordMessageSize(uint16_t method_id, size_t byte_count);

  // Returns the delay of each copy of a message that arrives: 0, 1 or 2.
  std::vector<Duration> DrawDelays(const HostName& source,
                                   const HostName& target);

  Simulator& simulator_;
  NetworkConditions conditions_;
  std::map<uint16_t, size_t> max_message_byte_counts_;
  std::set<std::pair<HostName, HostName>> blocked_links_;
  std::set<HostName> blocked_call_sources_;
  std::set<HostName> blocked_call_targets_;
  std::map<HostName, class SimulatedTransport*> transports_;
};

// The transport of one process. Like TcpTransport, it calls a node at the last
// address that it was given, and its own node locally. Before SetAddress, it
// calls the node's first machine. A call whose request, response or target
// process is lost fails with Unavailable after the silence timeout of
// TcpTransport, unless it times out first. A delayed request may reach a later
// process on its target machine.
class SimulatedTransport final : public Transport {
 public:
  // Terminate `loop` before destroying the transport.
  SimulatedTransport(SimulatedNetwork& network, SimulatedEventLoop& loop,
                     NodeId node_id, HostName host);
  ~SimulatedTransport() override;

  void Call(const NodeId& node_id, MethodInfo method, std::string request,
            MonotonicTime deadline, ResponseCallback callback) override;
  void RegisterHandler(MethodInfo method, Handler handler) override {
    handlers_.RegisterHandler(method.id, std::move(handler));
  }
  // Ignores an empty `address`. A change fails the pending calls to `node_id`.
  void SetAddress(const NodeId& node_id, const std::string& address) override;

  // Discards the callbacks of the pending calls without running them.
  void DiscardPendingCalls() { pending_calls_.clear(); }

 private:
  struct Request;

  const HostName& ResolveHost(const NodeId& node_id) const;
  static void DeliverRequest(const std::shared_ptr<const Request>& request);
  static void SendResponse(const Request& request,
                           const absl::StatusOr<std::string>& response);

  SimulatedNetwork& network_;
  SimulatedEventLoop& loop_;
  const NodeId node_id_;
  const HostName host_;
  std::map<NodeId, HostName> peer_hosts_;
  HandlerTable handlers_;
  std::map<NodeId, PendingCalls> pending_calls_;
};

}  // namespace sivf
