#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/matrix.h"

namespace sivf {

// Returns an order of `rows` in which each block of kCodeBlockRowCount rows is
// a tight cluster. It is equal on every instruction set. Requires more than two
// blocks, a dimension that is a multiple of 32, and norms of at most
// kMaxMagnitude.
std::vector<uint32_t> ClusterIntoBlocks(MatrixView rows);

// Writes the mean of the rows with these `indexes`, of which there are some.
void ComputeMeanRow(MatrixView rows, std::span<const uint32_t> indexes,
                    float* mean);

}  // namespace sivf
