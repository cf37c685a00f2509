// Selection among scores. The sizes of `values` are multiples of 16.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace sivf {

// Returns a limit that `rank` of the `values` reach, and usually few more. If
// fewer than that reach the finite `max_limit`, returns `max_limit`.
float FindLimitAtRank(std::span<const float> values, size_t rank,
                      float max_limit);

// Writes the indexes of the `values` up to `limit`, and returns their count.
// `indexes` has room for all values.
size_t SelectValues(std::span<const float> values, float limit,
                    uint32_t* indexes);

}  // namespace sivf
