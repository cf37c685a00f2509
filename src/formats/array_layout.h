#pragma once

#include <cstddef>
#include <cstdint>

#include "base/file_system.h"

namespace sivf {

struct ElementType {
  friend bool operator==(const ElementType&, const ElementType&) = default;

  // The values are NumPy's type codes.
  enum class Kind : char {
    kBool = 'b',
    kSigned = 'i',
    kUnsigned = 'u',
    kFloat = 'f',
  };

  Kind kind = Kind::kFloat;
  // 1, 2, 4 or 8; 12 or 16 for a padded x87 long double.
  size_t byte_count = sizeof(float);
  bool is_big_endian = false;
};

// Where the elements of a two-dimensional array are in a file.
struct ArrayLayout {
  ElementType type;
  uint64_t row_count = 0;
  uint64_t column_count = 0;
  uint64_t data_offset = 0;
  bool is_column_major = false;
  // Each row starts with its column count as an int32, as in .fvecs.
  bool has_row_prefix = false;
  FileVersion file_version;  // From before the header was read.
};

}  // namespace sivf
