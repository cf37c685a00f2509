// The RPCs that workers call on each other.

#pragma once

#include "rpc/rpc.h"
#include "sivf/training.pb.h"
#include "sivf/worker_peer.pb.h"

namespace sivf {

inline constexpr Method<proto::ReadFileRequest, proto::ReadFileResponse>
    kReadFile{{120, TrafficClass::kBulk}};

inline constexpr Method<proto::ReadRowsRequest, proto::ReadRowsResponse>
    kReadRows{{121, TrafficClass::kBulk}};

inline constexpr Method<proto::ReadTrainingVectorsRequest,
                        proto::ReadTrainingVectorsResponse>
    kReadTrainingVectors{{181, TrafficClass::kBulk}};

inline constexpr Method<proto::ReadRunIdsRequest, proto::RankedIds> kReadRunIds{
    {173, TrafficClass::kBulk}};

inline constexpr Method<proto::DropRunRowsRequest, proto::DropRunRowsResponse>
    kDropRunRows{{174, TrafficClass::kBulk}};

}  // namespace sivf
