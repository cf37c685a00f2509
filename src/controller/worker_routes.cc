#include "controller/worker_routes.h"

#include <algorithm>
#include <array>

#include "metadata/recall_methods.h"
#include "metadata/repair_methods.h"
#include "metadata/task_methods.h"
#include "metadata/worker_methods.h"

namespace sivf {
namespace {

// The calls of the controller, to it, and of a coordinator that stages a part.
constexpr auto kRelayableMethods = std::to_array<MethodInfo>(
    {kAssignTailRows, kBuildBitmaps, kBuildModel, kBuildRecordFiles,
     kBuildSegments, kCountListRows, kExchangeRecall, kFindSegmentsWithIds,
     kInstallFiles, kJoinRunIds, kListRuns, kPartitionRows, kPing,
     kReportFailedCopies, kRunTrainingStage, kSampleRows, kStageImportPart,
     kTakeShardLoads});

}  // namespace

WorkerRoutes::WorkerRoutes(const NodeContext& node, LogService& log_service)
    : log_service_(log_service),
      relaying_rpc_(node.loop,
                    log_service.EnableRelaying({kRelayableMethods.begin(),
                                                kRelayableMethods.end()})) {}

bool WorkerRoutes::IsRelayable(MethodInfo method) {
  return std::ranges::count(kRelayableMethods, method.id, &MethodInfo::id) > 0;
}

bool WorkerRoutes::IsRelayed(const NodeId& node_id) const {
  return log_service_.GetRelayNodeIds().contains(node_id);
}

}  // namespace sivf
