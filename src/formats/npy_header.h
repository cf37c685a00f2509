#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "formats/array_layout.h"

namespace sivf {

// A header that describes a numeric array has under 200 bytes. NumPy itself
// refuses more than 10,000 by default.
inline constexpr size_t kMaxNpyHeaderBytes = size_t{16} << 10;

struct NpyHeader {
  ElementType type;
  std::vector<uint64_t> shape;
  bool is_column_major = false;
  uint64_t data_offset = 0;
};

// Parses the header of a NumPy file of version 1, 2 or 3. `bytes` is the start
// of the file: kMaxNpyHeaderBytes, or all of a shorter file.
//
// Returns InvalidArgument if the header is malformed or its dtype is not
// boolean, integer or floating-point.
absl::StatusOr<NpyHeader> ParseNpyHeader(std::string_view bytes);

}  // namespace sivf
