#include "worker/read/row_access.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "metadata/manifest.h"
#include "worker/peer_methods.h"
#include "worker/tasks/run_access.h"
#include "worker/tasks/wire_rows.h"

namespace sivf {
namespace {

// How long a paused holder delays the failover to the next one.
constexpr Duration kFailoverTimeout = 5s;

// The last holder may only be slow, with many reads queued for its disk.
constexpr Duration kLastHolderTimeout = 20s;

Task<absl::StatusOr<RowChunk>> ReadLocalPartRows(
    const TaskContext& task, const proto::ReadRowsRequest& request) {
  const proto::ImportPartInfo& part = request.part();
  FileStore& store = task.context.store;
  auto chunk = co_await store.RunOnDisk([&]() -> absl::StatusOr<RowChunk> {
    SIVF_ASSIGN_OR_RETURN(const auto file, store.OpenFile(part.file()));
    return SelectPartRows(*file, part, task.settings.dimension(),
                          request.selection());
  });
  // Another part of the same size passes every checksum if it has no seed.
  const FileKey key = GetFileKey(part.file());
  std::vector<FileKey> keys = {key};
  co_await task.context.cache.CheckFiles(std::move(keys));
  absl::Status error = task.context.cache.GetFileError(key);
  if (error.ok() && !store.IsVerified(key)) {
    Throttle throttle = task.MakeThrottle();
    error = co_await store.VerifyFile(part.file(), throttle);
  }
  if (!error.ok()) chunk = std::move(error);
  if (absl::IsNotFound(chunk.status()) || absl::IsDataLoss(chunk.status())) {
    co_return absl::DataLossError(absl::StrFormat(
        "node %s lost part %d of the import; repeat the import: %s",
        task.context.node.node_id, part.part_index(),
        GetMessage(chunk.status())));
  }
  co_return chunk;
}

// Loads or repairs the files of `info` if a backup has pinned them on this
// node. The reconciler does so only for the latest manifest.
Task<absl::Status> LoadPinnedSegment(const TaskContext& task,
                                     const proto::SegmentInfo& info) {
  if (!IsHolder(info, task.context.node.node_id)) co_return absl::OkStatus();
  const auto has_files = [&](const proto::SegmentInfo& segment) {
    return GetFileKey(segment.file()) == GetFileKey(info.file()) &&
           GetFileKey(segment.delete_bitmap()) ==
               GetFileKey(info.delete_bitmap()) &&
           IsHolder(segment, task.context.node.node_id);
  };
  for (const auto& [job_id, pin] : task.context.collection->GetPins()) {
    const auto manifest = pin.manifest;
    const auto segment = std::ranges::find_if(manifest->segments(), has_files);
    if (segment == manifest->segments().end()) continue;
    Throttle throttle = task.MakeThrottle();
    co_return (
        co_await task.context.cache.LoadSegment(*segment, *manifest, throttle))
        .status();
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<RowChunk>> ReadLocalRows(
    const TaskContext& task, const proto::ReadRowsRequest& request) {
  if (request.has_part()) co_return co_await ReadLocalPartRows(task, request);
  if (request.has_runs()) co_return co_await ReadRunRows(task, request);
  CollectionContext& context = task.context;
  const Snapshot snapshot = context.collection->GetLatestSnapshot();
  const proto::SegmentInfo* info = &request.unpublished_segment();
  if (!request.has_unpublished_segment()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        info, GetPublishedSegment(*snapshot.manifest, request.segment_id()));
  }
  absl::StatusOr<LiveSegment> loaded = context.cache.GetLoadedSegment(*info);
  if (!loaded.ok() && request.has_unpublished_segment() &&
      (co_await LoadPinnedSegment(task, *info)).ok()) {
    loaded = context.cache.GetLoadedSegment(*info);
  }
  if (!loaded.ok() && !request.has_lists() &&
      IsHolder(*info, context.node.node_id) &&
      FindModelReplacement(*snapshot.manifest) != nullptr) {
    Throttle throttle = task.MakeThrottle();
    loaded = co_await context.cache.LoadSegmentWithoutModel(
        *info, task.settings.dimension(), throttle);
  }
  SIVF_CO_ASSIGN_OR_RETURN(LiveSegment live, std::move(loaded));
  proto::RowSelection selection = request.selection();
  if (request.has_lists()) {
    selection.set_begin(live.segment->GetListBegin(request.lists().begin()));
    selection.set_end(live.segment->GetListBegin(request.lists().end()));
    selection.set_stratum_count(selection.end() - selection.begin());
  }
  const absl::Status overlay_status =
      co_await context.overlays.ApplyEditsForTask(snapshot,
                                                  task.scope.owner_id(), live);
  const auto select_rows = [&]() -> absl::StatusOr<RowChunk> {
    SIVF_RETURN_IF_ERROR(overlay_status);
    return SelectSegmentRows(live, snapshot.changes, selection);
  };
  auto chunk = co_await (request.is_low_priority()
                             ? task.RunInBackground(select_rows)
                             : context.store.RunOnDisk(select_rows));
  if (chunk.ok() && request.has_lists()) {
    chunk->positions = {selection.begin(), selection.end()};
  }
  if (absl::IsDataLoss(chunk.status())) {
    context.cache.ReportCorruption(info->file(), chunk.status());
    co_return absl::UnavailableError(chunk.status().message());
  }
  co_return chunk;
}

absl::StatusOr<RowChunk> ParseRowChunk(
    const proto::ReadRowsResponse& response,
    const proto::RowSelection& selection,
    const proto::CollectionSettings& settings) {
  const proto::Rows& rows = response.rows();
  RowChunk chunk{
      .row_count = response.row_count(),
      .rows = {settings.dimension(), {rows.ids().begin(), rows.ids().end()}},
      .list_ids = {response.list_ids().begin(), response.list_ids().end()},
      .positions = {response.position_begin(), response.position_end()}};
  if (chunk.row_count > selection.stratum_count() ||
      (selection.columns() != proto::RowSelection::NONE &&
       chunk.rows.ids.size() != chunk.row_count) ||
      (!chunk.list_ids.empty() && chunk.list_ids.size() != chunk.row_count)) {
    return absl::DataLossError(absl::StrFormat(
        "the response has row_count %d, %d IDs and %d list IDs, for a "
        "selection of %d rows",
        chunk.row_count, chunk.rows.ids.size(), chunk.list_ids.size(),
        selection.stratum_count()));
  }
  if (selection.columns() == proto::RowSelection::ALL) {
    SIVF_ASSIGN_OR_RETURN(const MatrixView vectors,
                          ViewValidVectors(rows, settings));
    chunk.rows.values.assign(vectors.values.begin(), vectors.values.end());
    chunk.rows.attribute_records.assign(rows.attribute_records().begin(),
                                        rows.attribute_records().end());
  }
  return chunk;
}

Task<absl::StatusOr<RowChunk>> ReadRemoteRows(
    const TaskContext& task, const proto::ReadRowsRequest& request,
    const NodeId& holder_id, Duration timeout) {
  const NodeContext& node = task.context.node;
  const auto response = co_await task.context.peer_rpc.Call(
      holder_id, kReadRows, request,
      std::min(task.deadline, node.loop.GetTime() + timeout));
  SIVF_CO_RETURN_IF_ERROR(
      AddContext(response.status(), "reading rows from node " + holder_id));
  co_return co_await task.RunInBackground([&] {
    return ParseRowChunk(*response, request.selection(), task.settings);
  });
}

}  // namespace

Task<absl::StatusOr<RowChunk>> ReadRows(const TaskContext& task,
                                        const proto::ReadRowsRequest& request,
                                        std::vector<NodeId> holder_ids,
                                        std::set<NodeId>& failed_node_ids) {
  absl::StatusOr<RowChunk> chunk;
  // A part is lost only if every holder says so.
  absl::Status transient_error;
  if ((!request.has_part() && !request.has_runs()) ||
      std::ranges::count(holder_ids, task.context.node.node_id) > 0) {
    chunk = co_await ReadLocalRows(task, request);
    if (absl::IsUnavailable(chunk.status())) {
      transient_error = chunk.status();
    } else if (!request.has_part() || !absl::IsDataLoss(chunk.status())) {
      co_return chunk;
    }
  }
  holder_ids = task.context.transfer.OrderPeers(std::move(holder_ids));
  std::ranges::partition(holder_ids, [&](const NodeId& holder_id) {
    return !failed_node_ids.contains(holder_id);
  });
  for (const NodeId& holder_id : holder_ids) {
    SIVF_CO_RETURN_IF_ERROR(task.CheckCancellation());
    chunk = co_await ReadRemoteRows(
        task, request, holder_id,
        holder_id == holder_ids.back() ? kLastHolderTimeout : kFailoverTimeout);
    if (chunk.ok()) co_return chunk;
    failed_node_ids.insert(holder_id);
    if (!absl::IsDataLoss(chunk.status())) transient_error = chunk.status();
  }
  // The controller does not take this code for a failure of this worker.
  if (request.has_runs())
    co_return absl::AbortedError(chunk.status().message());
  if (request.has_part() && !transient_error.ok()) co_return transient_error;
  co_return chunk;
}

Task<absl::StatusOr<proto::ReadRowsResponse>> ServeRows(
    const TaskContext& task, const proto::ReadRowsRequest& request) {
  SIVF_CO_ASSIGN_OR_RETURN(const RowChunk chunk,
                           co_await ReadLocalRows(task, request));
  proto::ReadRowsResponse response;
  response.set_row_count(chunk.row_count);
  response.set_position_begin(chunk.positions.begin);
  response.set_position_end(chunk.positions.end);
  response.mutable_list_ids()->Add(chunk.list_ids.begin(),
                                   chunk.list_ids.end());
  proto::Rows& rows = *response.mutable_rows();
  rows.mutable_ids()->Add(chunk.rows.ids.begin(), chunk.rows.ids.end());
  rows.mutable_vectors()->assign(ViewAsBytes(chunk.rows.values));
  rows.mutable_attribute_records()->Add(chunk.rows.attribute_records.begin(),
                                        chunk.rows.attribute_records.end());
  co_return response;
}

}  // namespace sivf
