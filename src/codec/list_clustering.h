// k-means within one shared list. Results have equal bits on every instruction
// set.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "codec/basis.h"
#include "kernels/matrix.h"

namespace sivf {

using RowIndexes = std::vector<uint32_t>;

// No local list has more rows.
inline constexpr size_t kMaxLocalRowCount = 2048;

struct ClusteredPoints {
  MatrixView coordinates;
  size_t axis_count;  // Distances are measured on so many leading axes.
};

size_t CountClusteredAxes(const Basis& basis);

// Writes the mean of one or more `rows` of `points`, which are padded.
void ComputeMean(MatrixView points, std::span<const uint32_t> rows,
                 float* mean);

// Divides `rows` into at most min(`cluster_count`, 64) clusters, none empty.
// Requires 1 to rows.size() clusters. With `fills_blocks`, most sizes are
// multiples of kBlockCodeCount.
std::vector<RowIndexes> ClusterRows(const ClusteredPoints& points,
                                    std::span<const uint32_t> rows,
                                    size_t cluster_count,
                                    bool fills_blocks = false);

// Divides all points into local lists of about 1,000 rows.
std::vector<RowIndexes> DivideIntoLocalLists(const ClusteredPoints& points);

// Divides `rows` into fine lists of about 32 rows.
std::vector<RowIndexes> DivideIntoFineLists(const ClusteredPoints& points,
                                            std::span<const uint32_t> rows);

}  // namespace sivf
