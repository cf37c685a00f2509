// The RPC by which a worker names the copies that it cannot restore.

#pragma once

#include "rpc/rpc.h"
#include "sivf/repair.pb.h"

namespace sivf {

inline constexpr Method<proto::ReportFailedCopiesRequest,
                        proto::ReportFailedCopiesResponse>
    kReportFailedCopies{{195, TrafficClass::kBulk}};

// A worker repeats its report at this interval, and is otherwise silent.
inline constexpr Duration kFailedCopyReportInterval = 1s;

}  // namespace sivf
