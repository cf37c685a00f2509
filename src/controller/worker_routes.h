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

  // Requires that `method` is in the list that every node relays. Another one
  // would fail only while a link is cut.
  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> Call(const NodeId& node_id,
                                      Method<Request, Response> method,
                                      const Request& request,
                                      MonotonicTime deadline) const {
    SIVF_CHECK(IsRelayable(method));
    return relaying_rpc_.Call(node_id, method, request, deadline);
  }

  // Returns whether only a third node reaches `node_id`.
  bool IsRelayed(const NodeId& node_id) const;

 private:
  static bool IsRelayable(MethodInfo method);

  const LogService& log_service_;
  const Rpc relaying_rpc_;
};

}  // namespace sivf
