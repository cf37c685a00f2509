// Validated views of the arrays in messages.

#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/status.h"
#include "kernels/distance.h"
#include "kernels/matrix.h"
#include "sivf/cluster.pb.h"
#include "sivf/worker.pb.h"

namespace sivf {

// Returns the whole elements of a `bytes` field without copying them.
template <typename T>
std::span<const T> ViewBytesAs(const std::string& bytes) {
  SIVF_CHECK(reinterpret_cast<uintptr_t>(bytes.data()) % alignof(T) == 0);
  return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
}

// Returns the bytes of a row's ID and vector.
constexpr uint64_t GetRowBytes(size_t dimension) {
  return sizeof(RowId) + dimension * sizeof(float);
}

// Returns InvalidArgument unless `rows` has one valid vector per ID.
absl::StatusOr<MatrixView> ViewValidVectors(
    const proto::Rows& rows, const proto::CollectionSettings& settings);

}  // namespace sivf
