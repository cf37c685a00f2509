#pragma once

#include "cluster/cluster_directory.h"
#include "log/replicated_log.h"

namespace sivf {

// The routes of the controller's calls: through a third node while the direct
// link is cut. Use it on the event loop.
class WorkerRoutes {
 public:
  // Also makes this node relay the calls of another controller.
  WorkerRoutes(const NodeContext& node, const ClusterDirectory& directory,
               LogService& log_service);

  // The result relays nothing during a rolling upgrade, since an older release
  // refuses to relay these calls. Use it for one call.
  Rpc GetRpc() const;

  // Returns whether only a third node reaches `node_id`.
  bool IsRelayed(const NodeId& node_id) const;

 private:
  const ClusterDirectory& directory_;
  const LogService& log_service_;
  const Rpc direct_rpc_;
  const Rpc relaying_rpc_;
};

}  // namespace sivf
