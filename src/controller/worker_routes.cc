#include "controller/worker_routes.h"

#include "metadata/recall_methods.h"
#include "metadata/state_version.h"
#include "metadata/task_methods.h"
#include "metadata/worker_methods.h"

namespace sivf {

WorkerRoutes::WorkerRoutes(const NodeContext& node,
                           const ClusterDirectory& directory,
                           LogService& log_service)
    : directory_(directory),
      log_service_(log_service),
      direct_rpc_(node.GetRpc()),
      relaying_rpc_(
          node.loop,
          log_service.EnableRelaying(
              {kAssignTailRows, kBuildBitmaps, kBuildModel, kBuildRecordFiles,
               kBuildSegments, kCountListRows, kExchangeRecall, kInstallFiles,
               kPing, kSampleRows, kTakeShardLoads})) {}

Rpc WorkerRoutes::GetRpc() const {
  return CheckNodesUpgraded(directory_, kVerifiedStateVersion).ok()
             ? relaying_rpc_
             : direct_rpc_;
}

bool WorkerRoutes::IsRelayed(const NodeId& node_id) const {
  return log_service_.GetRelayNodeIds().contains(node_id);
}

}  // namespace sivf
