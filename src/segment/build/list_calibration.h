#pragma once

#include <cstddef>

#include "absl/functional/function_ref.h"
#include "kernels/matrix.h"
#include "segment/format/segment_format.h"

namespace sivf {

// Sets the gains and the block floor of `encoding`, by letting some rows of a
// list query for their neighbors in it. `residuals` and `primary_rows` hold the
// rows in the full and the primary space. `estimate_block(query, row)` returns
// the estimate for the block of `row`. Requires at least 32 rows.
void CalibrateList(MatrixView residuals, MatrixView primary_rows,
                   absl::FunctionRef<double(size_t, size_t)> estimate_block,
                   ListEncoding& encoding);

}  // namespace sivf
