#include "coordinator/admin/part_staging.h"

#include <algorithm>
#include <random>
#include <utility>

#include "base/logging.h"
#include "cluster/zone_map.h"
#include "metadata/job_edits.h"
#include "metadata/task_methods.h"
#include "metadata/worker_methods.h"

namespace sivf {
namespace {

constexpr Duration kPingTimeout = 1s;
constexpr Duration kCopyTimeout = 15s;
constexpr size_t kMaxCopyAttempts = 3;

// Returns the live workers in random order, but this node first. Without a
// lease this node is last, since the controller takes its parts for lost.
std::vector<NodeId> ListStagingNodes(const NodeContext& context,
                                     const ClusterDirectory& directory,
                                     bool is_local_node_reachable) {
  const std::shared_ptr<const ClusterView> view = directory.GetView();
  std::vector<NodeId> node_ids;
  bool is_local_node_usable = false;
  for (const auto& [node_id, member] : view->members) {
    if (!member.AcceptsSegments()) continue;
    if (node_id == context.node_id) {
      is_local_node_usable = is_local_node_reachable;
    } else if (member.is_live) {
      node_ids.push_back(node_id);
    }
  }
  std::ranges::shuffle(node_ids,
                       std::mt19937_64(context.loop.GenerateRandomBits()));
  if (is_local_node_usable) {
    node_ids.insert(
        directory.IsStoreAvailable() ? node_ids.begin() : node_ids.end(),
        context.node_id);
  }
  return node_ids;
}

Task<bool> IsDiskResponsive(const NodeContext& context, NodeId node_id) {
  const auto ping = co_await context.GetRpc().Call(
      node_id, kPing, {}, context.loop.GetTime() + kPingTimeout);
  co_return ping.ok() && !ping->is_disk_stalled();
}

// Yields the index of the first responsive node, or else 0.
Task<size_t> FindResponsiveNode(const NodeContext& context,
                                const std::vector<NodeId>& node_ids) {
  for (size_t i = 0; i < node_ids.size(); ++i) {
    if (co_await IsDiskResponsive(context, node_ids[i])) co_return i;
  }
  co_return 0;
}

// Sets `copy_node_id` to the first of `candidates` that copies `part`.
Task<absl::Status> CopyPart(const NodeContext& context,
                            const proto::StageImportPartRequest& staged,
                            std::vector<NodeId> candidates,
                            MonotonicTime deadline,
                            proto::ImportPartInfo& part) {
  proto::InstallFilesRequest request;
  request.mutable_scope()->set_collection_id(staged.collection_id());
  request.mutable_scope()->set_owner_id(staged.job_id());
  request.mutable_scope()->set_is_growth(true);
  *request.add_parts() = part;
  absl::Status status = absl::UnavailableError("no other worker responds");
  for (const NodeId& node_id : candidates) {
    if (!co_await IsDiskResponsive(context, node_id)) continue;
    const auto response = co_await context.GetRpc().Call(
        node_id, kInstallFiles, request,
        std::min(deadline, context.loop.GetTime() + kCopyTimeout));
    status = response.status();
    if (status.ok()) part.set_copy_node_id(node_id);
    if (status.ok() || absl::IsAborted(status)) break;
  }
  co_return status;
}

}  // namespace

Task<absl::Status> StagePart(const NodeContext& context,
                             const ClusterDirectory& directory,
                             bool is_local_node_reachable,
                             const proto::StageImportPartRequest& request,
                             MonotonicTime deadline,
                             proto::ImportPartInfo& part) {
  std::vector<NodeId> node_ids =
      ListStagingNodes(context, directory, is_local_node_reachable);
  if (node_ids.empty()) co_return absl::UnavailableError("no worker is live");
  const size_t holder_index = co_await FindResponsiveNode(context, node_ids);
  part.set_node_id(node_ids[holder_index]);
  SIVF_CO_ASSIGN_OR_RETURN(
      const proto::StageImportPartResponse response,
      co_await context.GetRpc().Call(part.node_id(), kStageImportPart, request,
                                     deadline));
  *part.mutable_file() = response.file();

  std::rotate(node_ids.begin(),
              node_ids.begin() + static_cast<ptrdiff_t>(holder_index),
              node_ids.end());
  node_ids = ZoneMap(*directory.GetView(), &Member::AcceptsSegments)
                 .OrderByZone(node_ids);
  node_ids.erase(node_ids.begin());
  node_ids.resize(std::min(node_ids.size(), kMaxCopyAttempts));
  const absl::Status status =
      co_await CopyPart(context, request, std::move(node_ids), deadline, part);
  if (absl::IsAborted(status)) co_return status;
  if (!status.ok()) {
    LogWarning("part %d of job %d is only on node %s: %s", part.part_index(),
               request.job_id(), part.node_id(), GetMessage(status));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> PartLogger::LogPart(std::shared_ptr<Collection> collection,
                                       proto::AddImportPart addition,
                                       MonotonicTime deadline) {
  Batch batch;
  *batch.command.mutable_add_import_part() = addition;
  // The log rejects this part, and would reject the others of its batch.
  if (addition.part().part_index() >= kMaxImportPartCount) {
    co_return (co_await collection->Propose(batch.command, deadline)).status();
  }
  const std::tuple key(collection->GetId(), addition.job_id(),
                       addition.has_centroids());
  Queue& queue = queues_.try_emplace(key, Queue{{loop_, 1}}).first->second;
  if (Batch* waiting = queue.waiting_batch) {
    *waiting->command.mutable_add_import_part()->add_further_parts() =
        addition.part();
    const Promise<absl::Status> result = waiting->results.emplace_back(loop_);
    co_return co_await result;
  }
  queue.waiting_batch = &batch;
  const Semaphore::Permit turn = co_await queue.turn.Acquire();
  queue.waiting_batch = nullptr;
  const absl::Status status =
      (co_await collection->Propose(batch.command, deadline)).status();
  for (const Promise<absl::Status>& result : batch.results) {
    result.Resolve(status);
  }
  if (queue.waiting_batch == nullptr) queues_.erase(key);
  co_return status;
}

}  // namespace sivf
