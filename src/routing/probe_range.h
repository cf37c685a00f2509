#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "routing/routing_model.h"

namespace sivf {

// The lists whose rank for a query is in [begin, end). The nearest list has
// rank 0.
struct ProbeRange {
  friend bool operator==(const ProbeRange&, const ProbeRange&) = default;

  uint32_t GetSize() const { return end - begin; }

  uint32_t begin = 0;
  uint32_t end = 0;
};

// Returns for each query the lists of its element of `ranges`, roughly nearest
// first. Ranks beyond the list count of `model` are ignored. Requires valid
// queries, and `begin` < `end` in each range.
std::vector<std::vector<ListId>> SelectListRanges(
    const RoutingModel& model, MatrixView queries,
    std::span<const ProbeRange> ranges);

}  // namespace sivf
