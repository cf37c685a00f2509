#include "formats/array_file.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <string>
#include <type_traits>
#include <vector>

#include "formats/layout_detection.h"

namespace sivf {
namespace {

using Kind = ElementType::Kind;

// Rows as they are in the file. Element (row, column) starts at
// first_offset + row * row_stride + column * column_stride.
struct RawRows {
  std::string bytes;
  size_t first_offset = 0;
  size_t row_stride = 0;
  size_t column_stride = 0;
};

absl::StatusOr<RawRows> ReadColumnMajorRows(const File& file,
                                            const ArrayLayout& layout,
                                            uint64_t begin, size_t count) {
  // A stride that is a power of two would map all columns to one cache set.
  constexpr size_t kPaddingBytes = 64;
  const size_t element_bytes = layout.type.byte_count;
  const size_t column_bytes = count * element_bytes;
  RawRows rows{.row_stride = element_bytes,
               .column_stride = column_bytes + kPaddingBytes};
  rows.bytes.resize(layout.column_count * rows.column_stride);
  for (size_t column = 0; column < layout.column_count; ++column) {
    const uint64_t element_index = (column * layout.row_count) + begin;
    SIVF_RETURN_IF_ERROR(
        file.ReadAt(layout.data_offset + (element_index * element_bytes),
                    {&rows.bytes[column * rows.column_stride], column_bytes}));
  }
  return rows;
}

absl::StatusOr<RawRows> ReadRowMajorRows(const File& file, const Path& path,
                                         const ArrayLayout& layout,
                                         uint64_t begin, size_t count) {
  RawRows rows{.first_offset = layout.has_row_prefix ? sizeof(uint32_t) : 0,
               .column_stride = layout.type.byte_count};
  rows.row_stride =
      rows.first_offset + (layout.column_count * rows.column_stride);
  rows.bytes.resize(count * rows.row_stride);
  SIVF_RETURN_IF_ERROR(
      file.ReadAt(layout.data_offset + (begin * rows.row_stride), rows.bytes));
  for (size_t row = 0; layout.has_row_prefix && row < count; ++row) {
    uint32_t dimension = 0;
    std::memcpy(&dimension, &rows.bytes[row * rows.row_stride],
                sizeof(dimension));
    if (dimension != layout.column_count) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s: row %d has dimension %d, expected %d as in row 0", path.native(),
          begin + row, dimension, layout.column_count));
    }
  }
  return rows;
}

absl::StatusOr<RawRows> ReadRawRows(const Path& path, const ArrayLayout& layout,
                                    uint64_t begin, size_t count) {
  SIVF_CHECK(begin <= layout.row_count && count <= layout.row_count - begin);
  SIVF_ASSIGN_OR_RETURN(
      const auto file,
      GetPosixFileSystem().OpenFile(path, FileSystem::OpenMode::kRead));
  absl::StatusOr<RawRows> rows =
      layout.is_column_major
          ? ReadColumnMajorRows(*file, layout, begin, count)
          : ReadRowMajorRows(*file, path, layout, begin, count);
  // A change also explains any error of the read.
  SIVF_ASSIGN_OR_RETURN(const FileVersion version, file->GetVersion());
  if (version != layout.file_version) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s was modified or replaced after its header was read",
                        path.native()));
  }
  return rows;
}

// Stored types without a C++ counterpart of the same size.

struct Bool {
  explicit operator float() const { return byte != 0 ? 1 : 0; }
  uint8_t byte;
};

struct Float16 {
  // A table is several times faster than the conversion without F16C.
  explicit operator float() const {
    static const std::vector<float> table = [] {
      std::vector<float> values(size_t{1} << 16);
      for (size_t i = 0; i < values.size(); ++i) {
        values[i] = std::bit_cast<_Float16>(static_cast<uint16_t>(i));
      }
      return values;
    }();
    return table[bits];
  }
  uint16_t bits;
};

template <size_t kByteCount>
struct PaddedLongDouble {
  static_assert(std::numeric_limits<long double>::digits == 64);
  explicit operator float() const {
    long double value = 0;
    std::memcpy(&value, bytes.data(), bytes.size());
    return static_cast<float>(value);
  }
  std::array<char, kByteCount> bytes;
};

// Converts `count` elements that are `stride` bytes apart. Inlining makes the
// stride and byte order constants in the common case, which then vectorizes.
template <typename Stored, typename Output>
[[gnu::always_inline]] inline void ConvertElements(const char* input,
                                                   size_t stride,
                                                   bool is_big_endian,
                                                   std::span<Output> output) {
  for (size_t i = 0; i < output.size(); ++i) {
    std::array<char, sizeof(Stored)> bytes;
    std::memcpy(bytes.data(), input + (i * stride), bytes.size());
    if (is_big_endian) std::ranges::reverse(bytes);
    // NOLINTNEXTLINE(bugprone-signed-char-misuse): int8_t is a number here.
    output[i] = static_cast<Output>(std::bit_cast<Stored>(bytes));
  }
}

template <typename Stored, typename Output>
void ConvertRows(const RawRows& rows, const ArrayLayout& layout,
                 std::span<Output> output) {
  const size_t column_count = layout.column_count;
  const bool is_big_endian = layout.type.is_big_endian;
  for (size_t row = 0; row * column_count < output.size(); ++row) {
    const char* input =
        &rows.bytes[rows.first_offset + (row * rows.row_stride)];
    const auto output_row = output.subspan(row * column_count, column_count);
    if (!is_big_endian && rows.column_stride == sizeof(Stored)) {
      ConvertElements<Stored>(input, sizeof(Stored), false, output_row);
    } else {
      ConvertElements<Stored>(input, rows.column_stride, is_big_endian,
                              output_row);
    }
  }
}

// Converts rows of that type among `Stored` which has the element's size.
template <typename... Stored, typename Output>
void ConvertBySize(const RawRows& rows, const ArrayLayout& layout,
                   std::span<Output> output) {
  ((sizeof(Stored) == layout.type.byte_count
        ? ConvertRows<Stored>(rows, layout, output)
        : void()),
   ...);
}

template <typename Output>
void ConvertIntegers(const RawRows& rows, const ArrayLayout& layout,
                     std::span<Output> output) {
  if (layout.type.kind == Kind::kSigned) {
    ConvertBySize<int8_t, int16_t, int32_t, int64_t>(rows, layout, output);
  } else {
    ConvertBySize<uint8_t, uint16_t, uint32_t, uint64_t>(rows, layout, output);
  }
}

}  // namespace

absl::StatusOr<VectorFile> VectorFile::Open(const Path& path) {
  SIVF_ASSIGN_OR_RETURN(const ArrayLayout layout, ReadVectorLayout(path));
  return VectorFile(path, layout);
}

absl::Status VectorFile::ReadVectors(uint64_t begin,
                                     std::span<float> values) const {
  // The raw bytes of a step stay in the cache.
  constexpr size_t kRowsPerStep = 1024;
  SIVF_CHECK(values.empty() || values.size() % GetDimension() == 0);
  for (; !values.empty(); begin += kRowsPerStep) {
    const size_t row_count =
        std::min(kRowsPerStep, values.size() / GetDimension());
    const std::span<float> output = values.first(row_count * GetDimension());
    values = values.subspan(output.size());
    SIVF_ASSIGN_OR_RETURN(const RawRows rows,
                          ReadRawRows(path_, layout_, begin, row_count));
    if (layout_.type.kind == Kind::kFloat) {
      ConvertBySize<Float16, float, double, PaddedLongDouble<12>,
                    PaddedLongDouble<16>>(rows, layout_, output);
    } else if (layout_.type.kind == Kind::kBool) {
      ConvertRows<Bool>(rows, layout_, output);
    } else {
      ConvertIntegers(rows, layout_, output);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<IdFile> IdFile::Open(const Path& path) {
  SIVF_ASSIGN_OR_RETURN(const ArrayLayout layout, ReadIdLayout(path));
  return IdFile(path, layout);
}

absl::Status IdFile::ReadIds(uint64_t begin, std::span<RowId> ids) const {
  SIVF_ASSIGN_OR_RETURN(const RawRows rows,
                        ReadRawRows(path_, layout_, begin, ids.size()));
  ConvertIntegers(rows, layout_, ids);
  if (layout_.type.kind != Kind::kSigned) return absl::OkStatus();
  for (size_t i = 0; i < ids.size(); ++i) {
    if (const auto id = static_cast<int64_t>(ids[i]); id < 0) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s: row %d has the negative ID %d, expected a uint64",
          path_.native(), begin + i, id));
    }
  }
  return absl::OkStatus();
}

}  // namespace sivf
