#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/status.h"
#include "kernels/matrix.h"

namespace sivf {

// The rows of an import. Thread-safe.
class RowReader {
 public:
  virtual ~RowReader() = default;

  virtual size_t GetDimension() const = 0;
  virtual uint64_t GetRowCount() const = 0;

  // Returns the size of a row without attributes in an import part.
  size_t GetRowBytes() const {
    return (GetDimension() * sizeof(float)) + sizeof(RowId);
  }

  // Returns whether the rows are stored in chunks of varying sizes.
  virtual bool IsChunked() const { return false; }

  // Of a chunked reader. Returns the rows of the chunks from `begin` that fit
  // into an import part of `max_bytes`, but at least of one chunk. `begin` is
  // where the previous call has ended.
  virtual absl::StatusOr<size_t> CountPartRows(uint64_t /*begin*/,
                                               size_t /*max_bytes*/) const {
    return absl::UnimplementedError("the reader is not chunked");
  }

  // Returns whether each row of this chunked reader can be read only once, and
  // in ascending order. A call of ReadRows then waits until the rows before
  // `begin` have been read.
  virtual bool IsSequential() const { return false; }

  // Returns the rows [begin, begin + count).
  virtual absl::StatusOr<RowBatch> ReadRows(uint64_t begin,
                                            size_t count) const = 0;

  // Returns the name of the row at `index` in error messages.
  virtual std::string DescribeRow(uint64_t index) const {
    return absl::StrFormat("row %d", index);
  }
};

}  // namespace sivf
