#include <algorithm>
#include <memory>
#include <span>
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

struct ListTotals {
  uint64_t row_count = 0;
  double radius_sum = 0;  // Over the rows.
};

absl::Status AddLiveRows(const LiveSegment& live, const ChangeSnapshot& changes,
                         std::span<ListTotals> lists) {
  const ListDirectory& directory = live.segment->GetDirectory();
  SIVF_ASSIGN_OR_RETURN(const DeleteBitmap dead_rows,
                        live.FindDeadRows(changes));
  for (ListId list_id = live.info->list_begin();
       list_id < live.info->list_end(); ++list_id) {
    const ListDirectory::Entry* entry = directory.FindEntry(list_id);
    if (entry == nullptr) continue;
    uint32_t row_count = 0;
    for (RowPosition row = entry->begin; row < entry[1].begin; ++row) {
      row_count += dead_rows.IsDeleted(row) ? 0 : 1;
    }
    lists[list_id].row_count += row_count;
    lists[list_id].radius_sum += double{entry->radius} * row_count;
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
  std::vector<ListTotals> lists(model->GetListCount());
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
        [&] { return AddLiveRows(live, snapshot.changes, lists); });
    if (!status.ok()) co_return task.ReportCorruption(live, status);
  }
  proto::CountListRowsResponse response;
  for (const ListTotals& list : lists) {
    response.add_list_row_counts(list.row_count);
    response.add_list_radii(static_cast<float>(
        list.radius_sum /
        static_cast<double>(std::max<uint64_t>(list.row_count, 1))));
  }
  co_return response;
}

Task<absl::StatusOr<proto::ShardLoads>> TakeShardLoads(
    const TaskContext& task, const proto::TakeShardLoadsRequest& /*request*/) {
  const NodeContext& node = task.context.node;
  proto::ShardLoads loads =
      task.context.load_counter.TakeLoads(node.loop.GetTime());
  SIVF_CO_ASSIGN_OR_RETURN(
      const DiskSpace space, co_await task.context.store.RunOnDisk([&] {
        return node.file_system.GetDiskSpace(node.data_directory);
      }));
  loads.set_available_disk_bytes(space.available_bytes);
  co_return loads;
}

}  // namespace sivf
