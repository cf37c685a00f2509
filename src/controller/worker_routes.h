#pragma once

#include "cluster/node_context.h"
#include "log/replicated_log.h"

namespace sivf {

// The routes of the controller's calls: through a third node while the direct
// link is cut. Use it on the event loop.
class WorkerRoutes {
 public:
  // Also makes this node relay the calls of another controller.
  WorkerRoutes(const NodeContext& node, LogService& log_service);

  Rpc GetRpc() const { return relaying_rpc_; }

  // Returns whether only a third node reaches `node_id`.
  bool IsRelayed(const NodeId& node_id) const;

 private:
  const LogService& log_service_;
  const Rpc relaying_rpc_;
};

}  // namespace sivf
