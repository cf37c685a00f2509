#pragma once

#include <cstdint>
#include <vector>

#include "base/executor.h"
#include "kernels/distance.h"
#include "kernels/matrix.h"

namespace sivf {

// Returns a permutation of the centroid indexes in which every contiguous range
// tends to be a compact region. Requires kL2 or kCosine, and valid centroids.
std::vector<uint32_t> OrderByLocality(Metric metric, MatrixView centroids,
                                      Executor& executor);

}  // namespace sivf
