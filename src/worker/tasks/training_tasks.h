// A worker's part of a distributed training. training.proto has the contracts.

#pragma once

#include "routing/kmeans.h"
#include "sivf/training.pb.h"
#include "worker/tasks/task_context.h"

namespace sivf {

Task<absl::StatusOr<proto::RunTrainingStageResponse>> RunTrainingStage(
    const TaskContext& task, const proto::RunTrainingStageRequest& request);

Task<absl::StatusOr<proto::ReadTrainingVectorsResponse>> ReadTrainingVectors(
    const TaskContext& task, const proto::ReadTrainingVectorsRequest& request);

// Yields the centroids of the training of `request`, which then ends on this
// worker.
Task<absl::StatusOr<TrainedCentroids>> TakeTrainedCentroids(
    const TaskContext& task, const proto::BuildModelRequest& request);

}  // namespace sivf
