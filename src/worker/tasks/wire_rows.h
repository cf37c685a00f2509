// Validated views of the arrays in messages.

#pragma once

#include <cstdint>

#include "base/status.h"
#include "kernels/distance.h"
#include "kernels/matrix.h"
#include "metadata/repeated_field.h"
#include "sivf/cluster.pb.h"
#include "sivf/worker.pb.h"

namespace sivf {

// Returns the bytes of a row's ID and vector.
constexpr uint64_t GetRowBytes(size_t dimension) {
  return sizeof(RowId) + dimension * sizeof(float);
}

// Returns InvalidArgument unless `rows` has one valid vector per ID.
absl::StatusOr<MatrixView> ViewValidVectors(
    const proto::Rows& rows, const proto::CollectionSettings& settings);

}  // namespace sivf
