#include "coordinator/admin/collection_recovery.h"

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/async.h"
#include "base/logging.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

// Covers the transfer of a checkpoint to the new replicas.
constexpr Duration kLogTimeout = 60s;
// A holder reads the files that it has not loaded.
constexpr Duration kLiveHolderTimeout = 5min;
constexpr Duration kAbsentHolderTimeout = 5s;

using FileNonces = std::set<uint64_t>;

// Yields the files of `request` that the holder has intact.
Task<absl::StatusOr<proto::FindIntactFilesResponse>> AskHolder(
    const NodeContext& context, const ClusterDirectory& directory,
    NodeId node_id, proto::FindIntactFilesRequest request) {
  const bool was_live = directory.GetView()->IsLive(node_id);
  auto response = co_await context.GetRpc().Call(
      node_id, kFindIntactFiles, request,
      context.loop.GetTime() +
          (was_live ? kLiveHolderTimeout : kAbsentHolderTimeout));
  if (response.ok()) co_return response;
  if (!directory.GetView()->IsLive(node_id)) {
    co_return proto::FindIntactFilesResponse();
  }
  co_return absl::UnavailableError(
      absl::StrFormat("node %s is live but does not report its files: %s",
                      node_id, response.status().message()));
}

Task<absl::StatusOr<FileNonces>> FindIntactFiles(
    const NodeContext& context, const ClusterDirectory& directory,
    CollectionId collection_id, const proto::Manifest& manifest) {
  std::map<NodeId, proto::FindIntactFilesRequest> requests;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    for (const NodeId& node_id : segment.node_ids()) {
      *requests[node_id].add_files() = segment.file();
      if (segment.has_delete_bitmap()) {
        *requests[node_id].add_files() = segment.delete_bitmap();
      }
    }
  }
  std::vector<Task<absl::StatusOr<proto::FindIntactFilesResponse>>> calls;
  for (auto& [node_id, request] : requests) {
    request.mutable_scope()->set_collection_id(collection_id);
    request.mutable_scope()->set_is_read_only(true);
    calls.push_back(AskHolder(context, directory, node_id, std::move(request)));
  }
  const auto responses = co_await WaitForAll(context.loop, std::move(calls));
  FileNonces nonces;
  for (const auto& response : responses) {
    SIVF_CO_RETURN_IF_ERROR(response.status());
    nonces.insert(response->nonces().begin(), response->nonces().end());
  }
  co_return nonces;
}

Task<absl::Status> DiscardLostSegments(const NodeContext& context,
                                       const ClusterDirectory& directory,
                                       Collection& collection,
                                       CollectionRecovery& recovery) {
  const auto manifest = collection.GetLatestSnapshot().manifest;
  SIVF_CO_ASSIGN_OR_RETURN(
      const FileNonces intact,
      co_await FindIntactFiles(context, directory, collection.GetId(),
                               *manifest));
  proto::Command command;
  for (const proto::SegmentInfo& segment : manifest->segments()) {
    if (!intact.contains(segment.file().nonce()) ||
        (segment.has_delete_bitmap() &&
         !intact.contains(segment.delete_bitmap().nonce()))) {
      *command.mutable_discard_segments()->add_segments() = segment;
    }
  }
  if (!command.has_discard_segments()) co_return absl::OkStatus();
  const absl::StatusOr<LogIndex> index = co_await collection.Propose(
      command, context.loop.GetTime() + kLogTimeout);
  for (const auto& segment : command.discard_segments().segments()) {
    LogWarning(
        "collection %s: discarding lost segment %d with IDs %d to %d: %s",
        collection.GetName(), segment.segment_id(), segment.min_row_id(),
        segment.max_row_id(), index.status().ToString());
    if (index.ok()) recovery.discarded_segments.push_back(segment);
  }
  co_return index.status();
}

}  // namespace

Task<CollectionRecovery> RecoverCollection(
    const NodeContext& context, const ClusterDirectory& directory,
    std::shared_ptr<Collection> collection) {
  CollectionRecovery recovery{.name = collection->GetName()};
  std::vector<NodeId> spare_node_ids;
  for (const auto& [node_id, member] : directory.GetView()->members) {
    if (member.is_live && member.registration.is_log_replica()) {
      spare_node_ids.push_back(node_id);
    }
  }
  const MonotonicTime deadline = context.loop.GetTime() + kLogTimeout;
  const auto last_kept_index = co_await collection->GetLog().ForceRecovery(
      std::move(spare_node_ids), deadline);
  recovery.error = last_kept_index.status();
  if (!recovery.error.ok()) co_return recovery;
  recovery.last_kept_version = *last_kept_index;
  recovery.error = (co_await collection->GetFreshSnapshot(deadline)).status();
  if (!recovery.error.ok()) co_return recovery;
  recovery.error =
      co_await DiscardLostSegments(context, directory, *collection, recovery);
  co_return recovery;
}

}  // namespace sivf
