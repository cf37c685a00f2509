// The request body of an import part: a .fbin file followed by the row IDs.
//
//   uint32   row_count
//   uint32   dimension
//   float32  values[row_count][dimension]
//   uint64   ids[row_count]                 Absent from a centroid part.
//   char     attributes[]                   Optional, after IDs: a JSON array
//                                           of one object per row.
//
// All numbers are little-endian.

#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "kernels/matrix.h"

namespace sivf {

std::string EncodeImportPart(const RowBatch& rows, bool has_ids,
                             std::string_view attributes = {});

// Returns the row count in the header, or 0 if `bytes` are too few for one.
uint32_t GetImportPartRowCount(std::string_view bytes);

// Removes and returns the attributes of a part with IDs; empty if it has none.
std::string_view TakeImportPartAttributes(std::string_view& bytes);

// Returns InvalidArgument if the part is empty or its size contradicts its
// header. Without `has_ids`, all IDs of the result are 0.
absl::StatusOr<RowBatch> DecodeImportPart(std::string_view bytes, bool has_ids);

}  // namespace sivf
