#include <memory>
#include <vector>

#include "worker/tasks/row_stream.h"
#include "worker/tasks/tasks.h"

namespace sivf {
namespace {

// Mixes the ID first, because IDs are often multiples of a constant.
uint32_t GetPartitionIndex(RowId id, uint32_t partition_count) {
  constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  constexpr int kHalfBitCount = 32;
  return (id * kGoldenRatio >> kHalfBitCount) * partition_count >>
         kHalfBitCount;
}

absl::Status AddLiveListRowCounts(const LiveSegment& live,
                                  const ChangeSnapshot& changes,
                                  proto::CountListRowsResponse& response) {
  const Segment& segment = *live.segment;
  SIVF_ASSIGN_OR_RETURN(const DeleteBitmap dead_rows,
                        live.FindDeadRows(changes));
  for (ListId list_id = live.info->list_begin();
       list_id < live.info->list_end(); ++list_id) {
    const RowPosition end = segment.GetListBegin(list_id + 1);
    uint64_t row_count = response.list_row_counts(static_cast<int>(list_id));
    for (RowPosition row = segment.GetListBegin(list_id); row < end; ++row) {
      row_count += dead_rows.IsDeleted(row) ? 0 : 1;
    }
    response.set_list_row_counts(static_cast<int>(list_id), row_count);
  }
  return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<proto::AssignedTailRows>> AssignTailRows(
    const TaskContext& task, const proto::AssignTailRowsRequest& request) {
  Throttle throttle = task.MakeThrottle();
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::shared_ptr<const RoutingModel> model,
      co_await task.context.cache.LoadModel(request.model(), throttle));
  RowStream stream(task);
  stream.AssignLists(model);
  co_await stream.AddTailRows(request.max_index(), [&](RowId id) {
    return GetPartitionIndex(id, request.partition_count()) ==
           request.partition_index();
  });
  proto::AssignedTailRows response;
  response.set_max_index(request.max_index());
  while (!stream.IsAtEnd()) {
    SIVF_CO_ASSIGN_OR_RETURN(const auto chunks, co_await stream.ReadChunks());
    for (const RowChunk& chunk : chunks) {
      response.mutable_ids()->Add(chunk.rows.ids.begin(), chunk.rows.ids.end());
      response.mutable_list_ids()->Add(chunk.list_ids.begin(),
                                       chunk.list_ids.end());
    }
  }
  co_return response;
}

Task<absl::StatusOr<proto::CountListRowsResponse>> CountListRows(
    const TaskContext& task, const proto::CountListRowsRequest& request) {
  const Snapshot snapshot = task.context.collection->GetLatestSnapshot();
  Throttle throttle = task.MakeThrottle();
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::shared_ptr<const RoutingModel> model,
      co_await task.context.cache.LoadModel(request.model(), throttle));
  proto::CountListRowsResponse response;
  response.mutable_list_row_counts()->Resize(
      static_cast<int>(model->GetListCount()), 0);
  for (const SegmentId segment_id : request.segment_ids()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const proto::SegmentInfo* info,
        GetPublishedSegment(*snapshot.manifest, segment_id));
    if (info->fingerprint() != model->GetFingerprint()) {
      co_return absl::InvalidArgumentError(absl::StrFormat(
          "segment %d has fingerprint %s, expected %s", segment_id,
          info->fingerprint(), model->GetFingerprint()));
    }
    SIVF_CO_ASSIGN_OR_RETURN(const LiveSegment live,
                             task.context.cache.GetLoadedSegment(*info));
    const absl::Status status = co_await task.RunInBackground(
        [&] { return AddLiveListRowCounts(live, snapshot.changes, response); });
    if (!status.ok()) co_return task.ReportCorruption(live, status);
  }
  co_return response;
}

Task<absl::StatusOr<proto::ShardLoads>> TakeShardLoads(
    const TaskContext& task, const proto::TakeShardLoadsRequest& /*request*/) {
  const NodeContext& node = task.context.node;
  proto::ShardLoads loads =
      task.context.load_counter.TakeLoads(node.loop.GetTime());
  SIVF_CO_ASSIGN_OR_RETURN(
      const uint64_t byte_count, co_await task.context.store.RunOnDisk([&] {
        return node.file_system.GetAvailableBytes(node.data_directory);
      }));
  loads.set_available_disk_bytes(byte_count);
  co_return loads;
}

}  // namespace sivf
