// The worker RPCs of maintenance tasks.

#pragma once

#include "rpc/rpc.h"
#include "sivf/training.pb.h"
#include "sivf/worker_task.pb.h"

namespace sivf {

inline constexpr Method<proto::SampleRowsRequest, proto::SampleRowsResponse>
    kSampleRows{{110, TrafficClass::kBulk}};

inline constexpr Method<proto::BuildModelRequest, proto::BuildModelResponse>
    kBuildModel{{111, TrafficClass::kBulk}};

inline constexpr Method<proto::RunTrainingStageRequest,
                        proto::RunTrainingStageResponse>
    kRunTrainingStage{{180, TrafficClass::kBulk}};

inline constexpr Method<proto::BuildSegmentsRequest,
                        proto::BuildSegmentsResponse>
    kBuildSegments{{112, TrafficClass::kBulk}};

inline constexpr Method<proto::PartitionRowsRequest,
                        proto::PartitionRowsResponse>
    kPartitionRows{{170, TrafficClass::kBulk}};

inline constexpr Method<proto::ListRunsRequest, proto::RunSet> kListRuns{
    {171, TrafficClass::kBulk}};

inline constexpr Method<proto::JoinRunIdsRequest, proto::JoinRunIdsResponse>
    kJoinRunIds{{172, TrafficClass::kBulk}};

inline constexpr Method<proto::FindSegmentsWithIdsRequest,
                        proto::FindSegmentsWithIdsResponse>
    kFindSegmentsWithIds{{175, TrafficClass::kBulk}};

inline constexpr Method<proto::InstallFilesRequest, proto::InstallFilesResponse>
    kInstallFiles{{113, TrafficClass::kBulk}};

inline constexpr Method<proto::BuildBitmapsRequest, proto::BuildBitmapsResponse>
    kBuildBitmaps{{114, TrafficClass::kBulk}};

inline constexpr Method<proto::AssignTailRowsRequest, proto::AssignedTailRows>
    kAssignTailRows{{115, TrafficClass::kBulk}};

inline constexpr Method<proto::CountListRowsRequest,
                        proto::CountListRowsResponse>
    kCountListRows{{116, TrafficClass::kBulk}};

inline constexpr Method<proto::BuildRecordFilesRequest,
                        proto::BuildRecordFilesResponse>
    kBuildRecordFiles{{137, TrafficClass::kBulk}};

inline constexpr Method<proto::TakeShardLoadsRequest, proto::ShardLoads>
    kTakeShardLoads{{130, TrafficClass::kBulk}};

inline constexpr Method<proto::FindIntactFilesRequest,
                        proto::FindIntactFilesResponse>
    kFindIntactFiles{{119, TrafficClass::kBulk}};

inline constexpr Method<proto::CountUnpublishedFilesRequest,
                        proto::CountUnpublishedFilesResponse>
    kCountUnpublishedFiles{{138, TrafficClass::kBulk}};

}  // namespace sivf
