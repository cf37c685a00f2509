// The file format of an uploaded part of an import; see docs/storage.md. Rows
// have a fixed size and their own checksum, so any range is read directly.

#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/file_system.h"
#include "kernels/matrix.h"
#include "worker/index_range.h"

namespace sivf {

// Returns the contents of a part file. Requires one vector per ID.
std::string SerializePartFile(std::span<const RowId> ids, MatrixView vectors);

// Returns DataLoss unless the header is that of a part of this version with
// `row_count` rows of `dimension`.
absl::Status CheckPartFileHeader(const File& file, uint64_t row_count,
                                 size_t dimension);

// Appends the rows at `positions` to `rows`, whose dimension is the part's.
// Returns DataLoss if one fails its checksum.
absl::Status ReadPartFileRows(const File& file, IndexRange positions,
                              RowBatch& rows);

}  // namespace sivf
