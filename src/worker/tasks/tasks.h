// The handlers of the requests that a transaction or job owns. The .proto files
// state their contracts. Each retains its arguments until it finishes.

#pragma once

#include "sivf/worker.pb.h"
#include "sivf/worker_task.pb.h"
#include "worker/tasks/task_context.h"

namespace sivf {

// In model_tasks.cc.
Task<absl::StatusOr<proto::SampleRowsResponse>> SampleRows(
    const TaskContext& task, const proto::SampleRowsRequest& request);
Task<absl::StatusOr<proto::BuildModelResponse>> BuildModel(
    const TaskContext& task, const proto::BuildModelRequest& request);

// In segment_task.cc.
Task<absl::StatusOr<proto::BuildSegmentsResponse>> BuildSegments(
    const TaskContext& task, const proto::BuildSegmentsRequest& request);

// In list_tasks.cc.
Task<absl::StatusOr<proto::AssignedTailRows>> AssignTailRows(
    const TaskContext& task, const proto::AssignTailRowsRequest& request);
Task<absl::StatusOr<proto::CountListRowsResponse>> CountListRows(
    const TaskContext& task, const proto::CountListRowsRequest& request);

// In bitmap_task.cc.
Task<absl::StatusOr<proto::BuildBitmapsResponse>> BuildBitmaps(
    const TaskContext& task, const proto::BuildBitmapsRequest& request);

// In record_files.cc.
Task<absl::StatusOr<proto::BuildRecordFilesResponse>> BuildRecordFiles(
    const TaskContext& task, const proto::BuildRecordFilesRequest& request);

// In file_tasks.cc.
Task<absl::StatusOr<proto::InstallFilesResponse>> InstallFiles(
    const TaskContext& task, const proto::InstallFilesRequest& request);
Task<absl::StatusOr<proto::StageImportPartResponse>> StageImportPart(
    const TaskContext& task, const proto::StageImportPartRequest& request);

Task<absl::StatusOr<proto::ShardLoads>> TakeShardLoads(
    const TaskContext& task, const proto::TakeShardLoadsRequest& request);

// How many files one task writes or loads at a time, so that the syncs and
// round trips of small files overlap.
inline constexpr size_t kMaxConcurrentFileCount = 16;

Task<absl::StatusOr<proto::FindIntactFilesResponse>> FindIntactFiles(
    const TaskContext& task, const proto::FindIntactFilesRequest& request);

Task<absl::StatusOr<proto::CountUnpublishedFilesResponse>>
CountUnpublishedFiles(const TaskContext& task,
                      const proto::CountUnpublishedFilesRequest& request);

}  // namespace sivf
