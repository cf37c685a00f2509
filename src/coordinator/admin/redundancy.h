// Decides whether a collection stays available if any one node stops.

#pragma once

#include <map>

#include "base/status.h"
#include "log/replicated_log.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// For each live node, OK if it has just confirmed all its copies.
using NodeStatuses = std::map<NodeId, absl::Status>;

// Returns Unavailable, which names a node, unless all replicas of the log and
// two holders of each segment, import part and record file are OK in `nodes`.
absl::Status CheckRedundancy(const proto::Manifest& manifest,
                             const LogStatus& log, const NodeStatuses& nodes);

}  // namespace sivf
