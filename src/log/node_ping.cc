#include "log/node_ping.h"

#include <string>

#include "base/async.h"
#include "log/log_methods.h"

namespace sivf::replication {
namespace {

constexpr Duration kPingTimeout = 2s;

}  // namespace

Task<bool> PingNode(const NodeContext& context, NodeId node_id) {
  const Promise<bool> result(context.loop);
  context.transport.Call(node_id, kPing, node_id,
                         context.loop.GetTime() + kPingTimeout,
                         [result](const absl::StatusOr<std::string>& response) {
                           result.Resolve(response.ok());
                         });
  co_return co_await result;
}

}  // namespace sivf::replication
