#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "routing/routing_model.h"

namespace sivf {

// The lists whose rank for a query is in [begin, end) and is not skipped. The
// nearest list has rank 0.
struct ProbeRange {
  friend bool operator==(const ProbeRange&, const ProbeRange&) = default;

  // Requires ascending `ranks`, and at least one.
  static ProbeRange FromRanks(std::span<const uint32_t> ranks);

  // Requires a `rank` of at least `begin`.
  bool IsSkipped(uint32_t rank) const {
    const uint32_t index = rank - begin;
    return index / 8 < skipped_bits.size() &&
           (static_cast<uint8_t>(skipped_bits[index / 8]) >> (index % 8) & 1) !=
               0;
  }

  uint32_t GetSize() const;

  uint32_t begin = 0;
  uint32_t end = 0;
  // One bit per rank from `begin` on, the lowest first. May be shorter.
  std::string skipped_bits;
};

// Returns for each query the lists of its element of `ranges`, roughly nearest
// first. Ranks beyond the list count of `model` are ignored. Requires valid
// queries, and `begin` < `end` in each range.
std::vector<std::vector<ListId>> SelectListRanges(
    const RoutingModel& model, MatrixView queries,
    std::span<const ProbeRange> ranges);

}  // namespace sivf
