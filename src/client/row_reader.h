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

  // Returns the most bytes that a row's attributes add to an import part.
  virtual size_t GetMaxAttributeBytes() const { return 0; }

  // Returns whether each row can be read only once, and in ascending order. A
  // call of ReadRows then waits until the rows before `begin` have been read.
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
