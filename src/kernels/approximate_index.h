#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/distance.h"
#include "kernels/matrix.h"
#include "kernels/screen_codes.h"

namespace sivf {

// Finds a near row for k-means, by the screen's scores alone wherever they are
// accurate. Results are equal on every instruction set. Thread-safe.
class ApproximateIndex {
 public:
  // Requires kL2 or kCosine, and valid `rows` that outlive the index.
  ApproximateIndex(Metric metric, MatrixView rows);

  // Writes one row index for each of the `query_indexes` into `queries`.
  void FindNearRows(MatrixView queries, std::span<const uint32_t> query_indexes,
                    uint32_t* row_indexes) const;

 private:
  const Metric metric_;
  const MatrixView rows_;
  const size_t block_count_;
  ScreenRowCodes codes_;
};

}  // namespace sivf
