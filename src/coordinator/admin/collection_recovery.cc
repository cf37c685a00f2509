#include "coordinator/admin/collection_recovery.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "absl/strings/str_join.h"
#include "base/async.h"
#include "base/logging.h"
#include "cluster/catalog.h"
#include "cluster/zone_map.h"
#include "log/node_ping.h"
#include "metadata/manifest.h"
#include "metadata/restore_edits.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

// Covers the transfer of a checkpoint to the new replicas.
constexpr Duration kLogTimeout = 60s;
// A holder reads the files that it has not loaded.
constexpr Duration kHolderTimeout = 5min;
// A longer training continues after the response.
constexpr Duration kTrainingTimeout = 3min;

// The nodes that have an intact copy, by the file's nonce.
using FileHolders = std::map<uint64_t, std::set<NodeId>>;
using FileRequests = std::map<NodeId, proto::FindIntactFilesRequest>;

// A drained node may be stopped at any time, so it becomes a log replica only
// if the live and active log hosts are too few for a quorum.
std::vector<NodeId> SelectSpareNodes(const ClusterView& view) {
  std::vector<NodeId> live_ids;
  std::vector<NodeId> active_ids;
  for (const auto& [node_id, member] : view.members) {
    if (!member.is_live || !member.registration.is_log_replica()) continue;
    live_ids.push_back(node_id);
    if (member.AcceptsLogs()) active_ids.push_back(node_id);
  }
  return active_ids.size() > kLogReplicaCount / 2 ? active_ids : live_ids;
}

// A node may run without a lease, for example while it cannot reach etcd.
Task<bool> IsRunning(const NodeContext& context,
                     const ClusterDirectory& directory, NodeId node_id) {
  if (directory.GetView()->IsLive(node_id)) co_return true;
  const bool has_responded = co_await replication::PingNode(context, node_id);
  co_return has_responded || directory.GetView()->IsLive(node_id);
}

// Yields the files of `request` that the holder has intact.
Task<absl::StatusOr<proto::FindIntactFilesResponse>> AskHolder(
    const NodeContext& context, const ClusterDirectory& directory,
    NodeId node_id, proto::FindIntactFilesRequest request) {
  if (!co_await IsRunning(context, directory, node_id)) {
    co_return proto::FindIntactFilesResponse();
  }
  auto response =
      co_await context.GetRpc().Call(node_id, kFindIntactFiles, request,
                                     context.loop.GetTime() + kHolderTimeout);
  if (response.ok()) co_return response;
  // The holder may be restarting, so its failure says nothing about its files.
  co_return absl::UnavailableError(
      absl::StrFormat("node %s was running but did not report its files: %s; "
                      "repeat the command",
                      node_id, response.status().message()));
}

Task<absl::StatusOr<FileHolders>> FindIntactFiles(
    const NodeContext& context, const ClusterDirectory& directory,
    CollectionId collection_id, FileRequests requests) {
  std::vector<Task<absl::StatusOr<proto::FindIntactFilesResponse>>> calls;
  for (auto& [node_id, request] : requests) {
    request.mutable_scope()->set_collection_id(collection_id);
    request.mutable_scope()->set_is_read_only(true);
    calls.push_back(AskHolder(context, directory, node_id, std::move(request)));
  }
  const auto responses = co_await WaitForAll(context.loop, std::move(calls));
  FileHolders holders;
  auto response = responses.begin();
  for (const auto& [node_id, request] : requests) {
    SIVF_CO_RETURN_IF_ERROR(response->status());
    for (const uint64_t nonce : (*response++)->nonces()) {
      holders[nonce].insert(node_id);
    }
  }
  co_return holders;
}

std::vector<proto::FileReference> ListFiles(const proto::SegmentInfo& segment) {
  if (!segment.has_delete_bitmap()) return {segment.file()};
  return {segment.file(), segment.delete_bitmap()};
}

bool HasAllFiles(const FileHolders& holders,
                 const proto::SegmentInfo& segment) {
  return std::ranges::all_of(ListFiles(segment), [&](const auto& file) {
    return holders.contains(file.nonce());
  });
}

// Yields the intact copies of the files of `segments` on the nodes that
// `list_node_ids` returns for each.
Task<absl::StatusOr<FileHolders>> FindSegmentFiles(
    const NodeContext& context, const ClusterDirectory& directory,
    CollectionId collection_id, const std::vector<proto::SegmentInfo>& segments,
    absl::FunctionRef<std::vector<NodeId>(const proto::SegmentInfo&)>
        list_node_ids) {
  FileRequests requests;
  for (const proto::SegmentInfo& segment : segments) {
    const std::vector<proto::FileReference> files = ListFiles(segment);
    for (const NodeId& node_id : list_node_ids(segment)) {
      requests[node_id].mutable_files()->Add(files.begin(), files.end());
    }
  }
  return FindIntactFiles(context, directory, collection_id,
                         std::move(requests));
}

// Yields a command without segments and adoptions if no segment is lost.
Task<absl::StatusOr<proto::DiscardSegments>> ExamineSegments(
    const NodeContext& context, const ClusterDirectory& directory,
    const Collection& collection) {
  const auto manifest = collection.GetLatestSnapshot().manifest;
  std::vector segments(manifest->segments().begin(),
                       manifest->segments().end());
  const auto list_holders = [](const proto::SegmentInfo& segment) {
    return std::vector(segment.node_ids().begin(), segment.node_ids().end());
  };
  SIVF_CO_ASSIGN_OR_RETURN(
      FileHolders holders,
      co_await FindSegmentFiles(context, directory, collection.GetId(),
                                segments, list_holders));
  std::erase_if(segments, std::bind_front(HasAllFiles, std::cref(holders)));
  // Entries that the log has lost may have moved a segment to any node.
  const auto list_members = [&](const proto::SegmentInfo& /*segment*/) {
    std::vector<NodeId> node_ids;
    for (const auto& [node_id, member] : directory.GetView()->members) {
      if (member.registration.is_worker()) node_ids.push_back(node_id);
    }
    return node_ids;
  };
  SIVF_CO_ASSIGN_OR_RETURN(
      holders, co_await FindSegmentFiles(context, directory, collection.GetId(),
                                         segments, list_members));
  proto::DiscardSegments command;
  for (const proto::SegmentInfo& segment : segments) {
    if (!HasAllFiles(holders, segment)) {
      *command.add_segments() = segment;
      continue;
    }
    std::set<NodeId> node_ids;
    for (const proto::FileReference& file : ListFiles(segment)) {
      const std::set<NodeId>& file_holders = holders.at(file.nonce());
      node_ids.insert(file_holders.begin(), file_holders.end());
    }
    proto::DiscardSegments::Adoption& adoption = *command.add_adoptions();
    *adoption.mutable_segment() = segment;
    adoption.mutable_node_ids()->Add(node_ids.begin(), node_ids.end());
  }
  command.set_is_recorded(!command.segments().empty());
  co_return command;
}

Task<absl::Status> DiscardLostSegments(const NodeContext& context,
                                       const ClusterDirectory& directory,
                                       Collection& collection,
                                       CollectionRecovery& recovery) {
  proto::Command command;
  proto::DiscardSegments& discard = *command.mutable_discard_segments();
  SIVF_CO_ASSIGN_OR_RETURN(
      discard, co_await ExamineSegments(context, directory, collection));
  if (discard.segments().empty() && discard.adoptions().empty()) {
    co_return absl::OkStatus();
  }
  const absl::StatusOr<LogIndex> index = co_await collection.Propose(
      command, context.loop.GetTime() + kLogTimeout);
  for (const auto& adoption : discard.adoptions()) {
    LogWarning("collection %s: adopting the copies of segment %d on %s: %s",
               collection.GetName(), adoption.segment().segment_id(),
               absl::StrJoin(adoption.node_ids(), ", "),
               index.status().ToString());
  }
  for (const auto& segment : discard.segments()) {
    LogWarning(
        "collection %s: discarding lost segment %d with IDs %d to %d: %s",
        collection.GetName(), segment.segment_id(), segment.min_row_id(),
        segment.max_row_id(), index.status().ToString());
    if (index.ok()) recovery.discarded_segments.push_back(segment);
  }
  co_return index.status();
}

// Discards the record files of unpublished imports that no running holder has.
Task<absl::Status> DiscardLostRecordFiles(const NodeContext& context,
                                          const ClusterDirectory& directory,
                                          Collection& collection) {
  const auto manifest = collection.GetLatestSnapshot().manifest;
  for (const proto::Job& job : manifest->jobs()) {
    FileRequests requests;
    for (const proto::ImportRecordFile& info : job.import_record().files()) {
      for (const NodeId& node_id : info.node_ids()) {
        *requests[node_id].add_files() = info.file();
      }
    }
    SIVF_CO_ASSIGN_OR_RETURN(
        const FileHolders holders,
        co_await FindIntactFiles(context, directory, collection.GetId(),
                                 std::move(requests)));
    proto::Command command;
    proto::ExtendImportRecord& discard =
        *command.mutable_extend_import_record();
    discard.set_job_id(job.job_id());
    discard.set_discards_files(true);
    for (const proto::ImportRecordFile& info : job.import_record().files()) {
      if (!holders.contains(info.file().nonce())) *discard.add_files() = info;
    }
    if (discard.files().empty()) continue;
    const absl::StatusOr<LogIndex> index = co_await collection.Propose(
        command, context.loop.GetTime() + kLogTimeout);
    LogWarning("collection %s: discarding %d lost record files of job %d: %s",
               collection.GetName(), discard.files_size(), job.job_id(),
               index.status().ToString());
    // Aborted means that the import has ended meanwhile.
    if (!index.ok() && !absl::IsAborted(index.status())) {
      co_return index.status();
    }
  }
  co_return absl::OkStatus();
}

// Yields DataLoss if no running node has an intact copy of a routing model. Its
// segments are not discarded, since they are intact.
Task<absl::Status> CheckModels(const NodeContext& context,
                               const ClusterDirectory& directory,
                               const Collection& collection) {
  const auto manifest = collection.GetLatestSnapshot().manifest;
  const auto view = directory.GetView();
  // Every node has a copy, so the first one usually suffices.
  std::vector<NodeId> node_ids = {context.node_id};
  for (const auto& [node_id, member] : view->members) {
    if (node_id != context.node_id) node_ids.push_back(node_id);
  }
  for (const proto::ModelInfo& model : manifest->models()) {
    FileHolders intact;
    for (auto next = node_ids.begin(); intact.empty() && next != node_ids.end();
         ++next) {
      FileRequests requests;
      *requests[*next].add_files() = model.file();
      SIVF_CO_ASSIGN_OR_RETURN(
          intact,
          co_await FindIntactFiles(context, directory, collection.GetId(),
                                   std::move(requests)));
    }
    // A training may have replaced the model meanwhile.
    const auto& models = collection.GetLatestSnapshot().manifest->models();
    if (intact.empty() &&
        std::ranges::count(models, model.fingerprint(),
                           &proto::ModelInfo::fingerprint) > 0) {
      co_return absl::DataLossError(absl::StrFormat(
          "no running node has an intact copy of a routing model; start a node "
          "that has the file files/%d/*.model, or drop the collection and "
          "restore a backup",
          collection.GetId()));
    }
  }
  co_return absl::OkStatus();
}

// Trains a model on the rows of the segments, and rebuilds them with it.
Task<absl::Status> RunReplacingTraining(EventLoop& loop,
                                        Collection& collection) {
  const MonotonicTime deadline = loop.GetTime() + kTrainingTimeout;
  const auto is_running = [&] {
    return FindModelReplacement(*collection.GetLatestSnapshot().manifest) !=
           nullptr;
  };
  if (!is_running()) {
    LogWarning("collection %s: replacing a lost model", collection.GetName());
    proto::Command command;
    proto::SubmitJob& submit = *command.mutable_submit_job();
    submit.set_may_use_reserved_slot(true);
    submit.mutable_job()->set_kind(proto::Job::TRAIN);
    submit.mutable_job()->set_replaces_lost_model(true);
    SIVF_CO_RETURN_IF_ERROR(
        (co_await collection.Propose(command, deadline)).status());
  }
  while (is_running()) {
    if (collection.IsClosed() || loop.GetTime() >= deadline) {
      co_return absl::UnavailableError(
          "the training that replaces a lost routing model has not finished; "
          "repeat the command");
    }
    co_await collection.WaitForManifestChange(deadline);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> ReplaceLostModels(const NodeContext& context,
                                     const ClusterDirectory& directory,
                                     Collection& collection) {
  const absl::Status status =
      co_await CheckModels(context, directory, collection);
  if (!absl::IsDataLoss(status)) co_return status;
  SIVF_CO_RETURN_IF_ERROR(
      co_await RunReplacingTraining(context.loop, collection));
  co_return co_await CheckModels(context, directory, collection);
}

// Returns the recorded losses other than those of `recovery`.
std::vector<EarlierLoss> ListEarlierLosses(Collection& collection,
                                           const CollectionRecovery& recovery) {
  std::vector<EarlierLoss> losses;
  const LogStatus log = collection.GetLog().GetStatus();
  for (const LogIndex index : log.last_kept_indexes) {
    if (index != recovery.last_kept_version) losses.push_back({index, {}});
  }
  const auto manifest = collection.GetLatestSnapshot().manifest;
  for (const proto::DiscardRecord& record : manifest->discard_records()) {
    if (!std::ranges::equal(record.segments(), recovery.discarded_segments, {},
                            &proto::SegmentInfo::segment_id,
                            &proto::SegmentInfo::segment_id)) {
      losses.push_back(
          {std::nullopt, {record.segments().begin(), record.segments().end()}});
    }
  }
  return losses;
}

Task<CollectionRecovery> DiscardLostData(const NodeContext& context,
                                         ClusterDirectory& directory,
                                         std::shared_ptr<Collection> collection,
                                         bool are_nodes_stopped) {
  CollectionRecovery recovery{.name = collection->GetName()};
  const MonotonicTime deadline = context.loop.GetTime() + kLogTimeout;
  const auto last_kept_index = co_await collection->GetLog().ForceRecovery(
      SelectSpareNodes(*directory.GetView()),
      ZoneMap(*directory.GetView(), &Member::AcceptsLogs), are_nodes_stopped,
      deadline);
  recovery.error = last_kept_index.status();
  if (!recovery.error.ok()) co_return recovery;
  recovery.last_kept_version = *last_kept_index;
  // The second condition completes a call that was interrupted here.
  if (last_kept_index->has_value() ||
      !collection->GetLog().GetStatus().last_kept_indexes.empty()) {
    recovery.error = co_await directory.GetCatalog().MarkCollectionRecovered(
        collection->GetId(), context.loop.GetTime() + kLogTimeout);
    if (!recovery.error.ok()) co_return recovery;
  }
  recovery.error = (co_await collection->GetFreshSnapshot(
                        context.loop.GetTime() + kLogTimeout))
                       .status();
  if (!recovery.error.ok()) co_return recovery;
  recovery.error =
      co_await DiscardLostSegments(context, directory, *collection, recovery);
  if (!recovery.error.ok()) co_return recovery;
  recovery.error =
      co_await DiscardLostRecordFiles(context, directory, *collection);
  if (!recovery.error.ok()) co_return recovery;
  recovery.error = co_await ReplaceLostModels(context, directory, *collection);
  co_return recovery;
}

}  // namespace

Task<CollectionRecovery> RecoverCollection(
    const NodeContext& context, ClusterDirectory& directory,
    std::shared_ptr<Collection> collection, bool are_nodes_stopped) {
  CollectionRecovery recovery = co_await DiscardLostData(
      context, directory, collection, are_nodes_stopped);
  recovery.earlier_losses = ListEarlierLosses(*collection, recovery);
  if (const proto::Job* job =
          FindRestoreRecord(*collection->GetLatestSnapshot().manifest)) {
    recovery.lost_record_file_count = job->import_record().lost_file_count();
  }
  co_return recovery;
}

}  // namespace sivf
