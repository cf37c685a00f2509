#pragma once

#include <vector>

#include "base/status.h"
#include "codec/scan_margins.h"
#include "sivf/worker.pb.h"

namespace sivf {

// Returns the margins of each query. Returns InvalidArgument if their number is
// wrong, or if one is negative or not finite.
absl::StatusOr<std::vector<ScanMargins>> DecodeScanMargins(
    const proto::ScanQueries& request, size_t query_count);

}  // namespace sivf
