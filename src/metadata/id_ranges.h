#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/types.h"

namespace sivf {

// A set of row IDs that consists of disjoint ranges.
class IdRanges {
 public:
  IdRanges() = default;

  // `bounds` has the first and the last ID of each range, in ascending order.
  explicit IdRanges(std::vector<RowId> bounds) : bounds_(std::move(bounds)) {}

  const std::vector<RowId>& GetBounds() const { return bounds_; }

  // Returns whether the set has an ID in [min_id, max_id].
  bool Overlaps(RowId min_id, RowId max_id) const {
    const auto bound = std::ranges::lower_bound(bounds_, min_id);
    return bound != bounds_.end() &&
           ((bound - bounds_.begin()) % 2 == 1 || *bound <= max_id);
  }

 private:
  std::vector<RowId> bounds_;
};

}  // namespace sivf
