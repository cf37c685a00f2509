// The file format of the parts of imports and of runs; see docs/storage.md.
// Rows have a fixed size and their own checksum, so any range is read directly.

#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_system.h"
#include "kernels/matrix.h"
#include "sivf/worker.pb.h"
#include "worker/index_range.h"

namespace sivf {

struct PartRow {
  RowId id = 0;
  std::span<const float> vector;
  std::string_view attribute_record;
};

// Returns the contents of a part file. A `checksum_seed` other than 0 ties them
// to one file, which then has float16 components if that is lossless.
std::string SerializePartFile(std::span<const PartRow> rows, size_t dimension,
                              uint32_t checksum_seed);

// The same for `rows`, whose vectors `vectors` views.
std::string SerializePartFile(const proto::Rows& rows, MatrixView vectors,
                              uint32_t checksum_seed = 0);

class PartFile {
 public:
  // Returns DataLoss unless the header is that of a part with `row_count` rows
  // of `dimension`. `checksum_seed` applies if it was written with one. Retains
  // `file`.
  static absl::StatusOr<PartFile> Open(const File& file, uint64_t row_count,
                                       size_t dimension,
                                       uint32_t checksum_seed = 0);

  // Appends the rows at `positions` to `rows`, whose dimension is the part's.
  // Returns DataLoss if one fails its checksum.
  absl::Status ReadRows(IndexRange positions, RowBatch& rows) const;

 private:
  PartFile(const File& file, uint64_t attribute_table_offset,
           uint32_t checksum_seed, bool is_float16)
      : file_(&file),
        attribute_table_offset_(attribute_table_offset),
        checksum_seed_(checksum_seed),
        is_float16_(is_float16) {}

  // Returns one record per position, or none if the part has no attributes.
  absl::StatusOr<std::vector<std::string>> ReadAttributeRecords(
      IndexRange positions) const;

  const File* file_;
  uint64_t attribute_table_offset_;  // 0 if the part has no attributes.
  uint32_t checksum_seed_;
  bool is_float16_;
};

}  // namespace sivf
