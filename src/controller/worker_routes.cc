#include "controller/worker_routes.h"

#include "metadata/recall_methods.h"
#include "metadata/task_methods.h"
#include "metadata/worker_methods.h"

namespace sivf {

WorkerRoutes::WorkerRoutes(const NodeContext& node, LogService& log_service)
    : log_service_(log_service),
      relaying_rpc_(
          node.loop,
          log_service.EnableRelaying(
              {kAssignTailRows, kBuildBitmaps, kBuildModel, kBuildRecordFiles,
               kBuildSegments, kCountListRows, kExchangeRecall, kInstallFiles,
               kPing, kSampleRows, kTakeShardLoads})) {}

bool WorkerRoutes::IsRelayed(const NodeId& node_id) const {
  return log_service_.GetRelayNodeIds().contains(node_id);
}

}  // namespace sivf
