// The worker RPCs that coordinators and the controller's monitor call.

#pragma once

#include "rpc/rpc.h"
#include "sivf/cluster.pb.h"
#include "sivf/worker.pb.h"

namespace sivf {

inline constexpr Method<proto::ReadSegmentsRequest, proto::ReadSegmentsResponse>
    kReadSegments{{100, TrafficClass::kInteractive}};

inline constexpr Method<proto::StageImportPartRequest,
                        proto::StageImportPartResponse>
    kStageImportPart{{101, TrafficClass::kBulk}};

inline constexpr Method<proto::RenewSnapshotLeasesRequest,
                        proto::RenewSnapshotLeasesResponse>
    kRenewSnapshotLeases{{102, TrafficClass::kInteractive}};

inline constexpr Method<proto::Ping, proto::Ping> kPing{{200}};

}  // namespace sivf
