#include "coordinator/admin/part_staging.h"

#include <algorithm>
#include <random>
#include <utility>

#include "cluster/zone_map.h"
#include "metadata/job_edits.h"
#include "metadata/manifest.h"
#include "metadata/task_methods.h"
#include "metadata/worker_methods.h"

namespace sivf {
namespace {

constexpr Duration kPingTimeout = 1s;
constexpr Duration kBaseCopyTimeout = 15s;
constexpr Duration kCopyTimeoutPerByte = 500ns;
constexpr size_t kMaxAttempts = 3;  // For the first holder, and for each copy.

// Leaves room in a message for the envelope of a relay.
constexpr size_t kMaxStagedBytes = kMaxMessageBytes - (size_t{1} << 20);

// Storing a part on the node that received it saves a transfer, but an upload
// through few nodes must not fill their disks. See
// journal/bug-import-fills-one-disk.md.
bool HasTooManyParts(const proto::Job& job, const NodeId& node_id,
                     size_t worker_count) {
  constexpr int kMaxSampleCount = 4096;
  constexpr size_t kExtraPartCount = 16;
  // 1.5 times a worker's share of two copies.
  constexpr size_t kMaxCopyCount = 3;
  const int sample_count = std::min(job.parts_size(), kMaxSampleCount);
  const size_t held_count = std::count_if(
      job.parts().end() - sample_count, job.parts().end(),
      [&](const proto::ImportPartInfo& part) {
        return part.node_id() == node_id || part.copy_node_id() == node_id;
      });
  return held_count >=
         kExtraPartCount + (kMaxCopyCount * sample_count / worker_count);
}

// Returns the live workers in random order, but this node first. It is last if
// it has too many parts of `job`, which may be null. So it is without a lease,
// since the controller takes its parts for lost.
std::vector<NodeId> ListStagingNodes(const NodeContext& context,
                                     const ClusterDirectory& directory,
                                     const proto::Job* job,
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
    const bool is_first =
        directory.IsStoreAvailable() &&
        (job == nullptr ||
         !HasTooManyParts(*job, context.node_id, node_ids.size() + 1));
    node_ids.insert(is_first ? node_ids.begin() : node_ids.end(),
                    context.node_id);
  }
  return node_ids;
}

// The attempts to store one part on two workers.
class PartStaging {
 public:
  PartStaging(const NodeContext& context, Rpc rpc, ZoneMap zones,
              const proto::StageImportPartRequest& request,
              MonotonicTime deadline, proto::ImportPartInfo& part)
      : loop_(context.loop),
        rpc_(rpc),
        zones_(std::move(zones)),
        request_(request),
        deadline_(deadline),
        part_(part) {}

  // Every copy reads from the first holder, so a failure of all copies may be
  // that holder's. Requires at least two `node_ids`.
  Task<absl::Status> StoreOnTwoWorkers(std::vector<NodeId> node_ids) {
    absl::Status status;
    for (size_t attempt = 0; attempt < kMaxAttempts && node_ids.size() > 1;
         ++attempt) {
      part_.set_node_id(co_await TakeResponsiveNode(node_ids));
      const auto response = co_await rpc_.Call(
          part_.node_id(), kStageImportPart, request_, deadline_);
      status = response.status();
      if (status.ok()) {
        *part_.mutable_file() = response->file();
        status = co_await CopyPart(node_ids);
      }
      if (IsFinal(status)) break;
    }
    co_return status;
  }

 private:
  // Aborted means that the job has ended.
  bool IsFinal(const absl::Status& status) const {
    return status.ok() || absl::IsAborted(status) ||
           absl::IsInvalidArgument(status) || loop_.GetTime() >= deadline_;
  }

  // Removes and yields the first node with a responsive disk, or else the first
  // node: an import can slow all disks. Moves the skipped nodes to the end.
  Task<NodeId> TakeResponsiveNode(std::vector<NodeId>& node_ids) const {
    for (size_t i = 0; i < node_ids.size() && node_ids.size() > 1; ++i) {
      const auto ping = co_await rpc_.Call(
          node_ids.front(), kPing, {},
          std::min(deadline_, loop_.GetTime() + kPingTimeout));
      if (ping.ok() && !ping->is_disk_stalled()) break;
      std::ranges::rotate(node_ids, node_ids.begin() + 1);
    }
    NodeId node_id = std::move(node_ids.front());
    node_ids.erase(node_ids.begin());
    co_return node_id;
  }

  // Sets `copy_node_id` to the one of `node_ids` that has copied the part.
  Task<absl::Status> CopyPart(std::vector<NodeId> node_ids) {
    node_ids.insert(node_ids.begin(), part_.node_id());
    node_ids = zones_.OrderByZone(node_ids);
    node_ids.erase(node_ids.begin());
    proto::InstallFilesRequest request;
    request.mutable_scope()->set_collection_id(request_.collection_id());
    request.mutable_scope()->set_owner_id(request_.job_id());
    request.mutable_scope()->set_is_growth(true);
    *request.add_parts() = part_;
    const Duration timeout =
        kBaseCopyTimeout + (part_.file().byte_count() * kCopyTimeoutPerByte);
    absl::Status status;
    for (size_t attempt = 0; attempt < kMaxAttempts && !node_ids.empty();
         ++attempt) {
      const NodeId node_id = co_await TakeResponsiveNode(node_ids);
      const auto response =
          co_await rpc_.Call(node_id, kInstallFiles, request,
                             std::min(deadline_, loop_.GetTime() + timeout));
      status = response.status();
      if (status.ok()) part_.set_copy_node_id(node_id);
      if (IsFinal(status)) break;
    }
    co_return AddContext(
        status, absl::StrFormat("copying part %d from node %s to a second one",
                                part_.part_index(), part_.node_id()));
  }

  EventLoop& loop_;
  const Rpc rpc_;
  const ZoneMap zones_;
  const proto::StageImportPartRequest& request_;
  const MonotonicTime deadline_;
  proto::ImportPartInfo& part_;
};

}  // namespace

Task<absl::Status> StagePart(const NodeContext& context,
                             const ClusterDirectory& directory,
                             LogService& log_service,
                             const proto::Manifest& manifest,
                             const proto::StageImportPartRequest& request,
                             MonotonicTime deadline,
                             proto::ImportPartInfo& part) {
  if (const size_t byte_count = request.ByteSizeLong();
      byte_count > kMaxStagedBytes) {
    co_return absl::InvalidArgumentError(absl::StrFormat(
        "the rows of part %d take %d bytes as stored, expected at most %d; an "
        "element of an integer[] takes 10, so upload fewer rows per part",
        part.part_index(), byte_count, kMaxStagedBytes));
  }
  // No task could read the part from a node that accepts no calls.
  const bool is_reachable = co_await log_service.ProbeIncomingCalls();
  std::vector<NodeId> node_ids = ListStagingNodes(
      context, directory, FindJob(manifest, request.job_id()), is_reachable);
  if (node_ids.size() < 2) {
    co_return absl::UnavailableError(absl::StrFormat(
        "%d workers are live, but a part is stored on 2", node_ids.size()));
  }
  // WorkerRoutes has enabled the relaying of these calls on every node.
  PartStaging staging(context, {context.loop, log_service.EnableRelaying({})},
                      {*directory.GetView(), &Member::AcceptsSegments}, request,
                      deadline, part);
  co_return co_await staging.StoreOnTwoWorkers(std::move(node_ids));
}

Task<absl::Status> PartLogger::LogPart(std::shared_ptr<Collection> collection,
                                       proto::AddImportPart addition,
                                       LogIndex snapshot_index,
                                       MonotonicTime deadline) {
  Batch batch{.snapshot_index = snapshot_index};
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
    waiting->snapshot_index = std::min(waiting->snapshot_index, snapshot_index);
    const Promise<absl::Status> result = waiting->results.emplace_back(loop_);
    co_return co_await result;
  }
  queue.waiting_batch = &batch;
  const Semaphore::Permit turn = co_await queue.turn.Acquire();
  queue.waiting_batch = nullptr;
  absl::Status status = collection->CheckHistory(batch.snapshot_index);
  if (status.ok()) {
    status = (co_await collection->Propose(batch.command, deadline)).status();
  }
  for (const Promise<absl::Status>& result : batch.results) {
    result.Resolve(status);
  }
  if (queue.waiting_batch == nullptr) queues_.erase(key);
  co_return status;
}

}  // namespace sivf
