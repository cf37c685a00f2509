// The searches of a measurement may read all rows, so no timeout suits every
// collection. They are therefore divided into steps of bounded work per worker,
// and only a step has a timeout. See journal/bug-measurements-time-out.md.

#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "base/types.h"
#include "coordinator/fanout/segment_layout.h"
#include "service/service.h"

namespace sivf {

// The estimated time of a step on one thread per worker. The rest of its
// timeout is for searches, other measurements and failovers.
inline constexpr Duration kMeasurementStepWork = kMaxSearchTimeout / 12;

// Divides the segments of `manifest` into slices, for an exact scan of all
// rows by `query_count` queries. A slice has at most `step_work`, or else one
// segment, per first holder. It has only the fields that a SegmentLayout reads.
std::vector<std::shared_ptr<const proto::Manifest>> SplitSegments(
    const proto::Manifest& manifest, size_t query_count, Duration step_work);

// Returns how many queries can scan all rows of `layout` in one step. That is
// at least 1.
size_t GetStepQueryCount(const SegmentLayout& layout, uint32_t dimension,
                         bool is_exact, Duration step_work);

}  // namespace sivf
