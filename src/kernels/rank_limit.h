#pragma once

#include <cstddef>
#include <span>

namespace sivf {

// Returns a limit that at least `k` of the `values` do not exceed, and usually
// few more. Requires `k` in [1, values.size()], and no NaN.
float FindRankLimit(std::span<const float> values, size_t k);
double FindRankLimit(std::span<const double> values, size_t k);

}  // namespace sivf
