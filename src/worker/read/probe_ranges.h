#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/status.h"
#include "routing/probe_range.h"
#include "sivf/worker.pb.h"

namespace sivf {

// Returns the range of each of the `query_count` queries of `request`, or
// InvalidArgument if one is missing or empty.
absl::StatusOr<std::vector<ProbeRange>> DecodeProbeRanges(
    const proto::ScanQueries& request, size_t query_count);

// Returns the mean size of the non-empty `ranges`, rounded up.
uint64_t GetMeanProbeCount(const std::vector<ProbeRange>& ranges);

}  // namespace sivf
