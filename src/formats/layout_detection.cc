#include "formats/layout_detection.h"

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/numeric/int128.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_join.h"
#include "base/bytes.h"
#include "base/quoted_text.h"
#include "formats/npy_header.h"

namespace sivf {
namespace {

using Kind = ElementType::Kind;

struct FileStart {
  std::string bytes;  // Enough for any header.
  uint64_t file_size = 0;
};

struct RawFormat {
  std::string_view extension;
  ElementType type;
  // Otherwise, the file starts with its row count and dimension as uint32.
  bool has_row_prefix = false;
};

constexpr auto kRawFormats = std::to_array<RawFormat>({
    {".fvecs", {Kind::kFloat, 4}, true},
    {".bvecs", {Kind::kUnsigned, 1}, true},
    {".fbin", {Kind::kFloat, 4}},
    {".f16bin", {Kind::kFloat, 2}},
    {".u8bin", {Kind::kUnsigned, 1}},
    {".i8bin", {Kind::kSigned, 1}},
});

absl::Status CheckFileSize(const ArrayLayout& layout, uint64_t file_size) {
  if (layout.row_count > 0 && layout.column_count == 0) {
    return absl::InvalidArgumentError("the vectors have dimension 0");
  }
  const uint64_t data_bytes = file_size - layout.data_offset;
  const absl::uint128 element_count =
      absl::uint128(layout.row_count) * layout.column_count;
  // The first condition rules out an overflow in the second.
  const bool is_truncated = element_count > data_bytes ||
                            element_count * layout.type.byte_count > data_bytes;
  if (!is_truncated && element_count * layout.type.byte_count == data_bytes) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "the file is %s: it has %d bytes after its header, expected %d x %d "
      "elements of %d bytes",
      is_truncated ? "truncated" : "longer than its header declares",
      data_bytes, layout.row_count, layout.column_count,
      layout.type.byte_count));
}

absl::StatusOr<ArrayLayout> MakeNpyLayout(const NpyHeader& header,
                                          uint64_t row_count,
                                          uint64_t column_count,
                                          uint64_t file_size) {
  // With a single row or column, both orders are equal.
  const ArrayLayout layout{.type = header.type,
                           .row_count = row_count,
                           .column_count = column_count,
                           .data_offset = header.data_offset,
                           .is_column_major = header.is_column_major &&
                                              row_count > 1 &&
                                              column_count > 1};
  SIVF_RETURN_IF_ERROR(CheckFileSize(layout, file_size));
  return layout;
}

absl::Status MakeShapeError(const NpyHeader& header,
                            std::string_view expected) {
  return absl::InvalidArgumentError(
      absl::StrFormat("the array has shape (%s), expected %s",
                      absl::StrJoin(header.shape, ", "), expected));
}

absl::StatusOr<ArrayLayout> ParseNpyVectorLayout(const FileStart& start) {
  SIVF_ASSIGN_OR_RETURN(const NpyHeader header, ParseNpyHeader(start.bytes));
  const std::vector<uint64_t>& shape = header.shape;
  if (shape.size() == 2) {
    return MakeNpyLayout(header, shape[0], shape[1], start.file_size);
  }
  if (shape.size() == 1) {
    return MakeNpyLayout(header, shape[0] == 0 ? 0 : 1, shape[0],
                         start.file_size);
  }
  return MakeShapeError(header, "(rows, dimension) or (dimension,)");
}

absl::StatusOr<ArrayLayout> ParseNpyIdLayout(const FileStart& start) {
  SIVF_ASSIGN_OR_RETURN(const NpyHeader header, ParseNpyHeader(start.bytes));
  const ElementType& type = header.type;
  if (type.kind != Kind::kSigned && type.kind != Kind::kUnsigned) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the dtype is '%c%d', expected integer IDs",
                        static_cast<char>(type.kind), type.byte_count));
  }
  const std::vector<uint64_t>& shape = header.shape;
  if (shape.size() != 1 && (shape.size() != 2 || shape[1] != 1)) {
    return MakeShapeError(header, "(rows,) or (rows, 1)");
  }
  return MakeNpyLayout(header, shape[0], 1, start.file_size);
}

absl::StatusOr<ArrayLayout> ParseRawLayout(const RawFormat& format,
                                           const FileStart& start) {
  ArrayLayout layout{.type = format.type,
                     .has_row_prefix = format.has_row_prefix};
  if (format.has_row_prefix && start.file_size == 0) return layout;
  const auto header = CopyFromBytes<uint32_t>(start.bytes);
  if (header.size() < (format.has_row_prefix ? 1 : 2)) {
    return absl::InvalidArgumentError("the file is truncated in its header");
  }
  if (!format.has_row_prefix) {
    layout.row_count = header[0];
    layout.column_count = header[1];
    layout.data_offset = 2 * sizeof(uint32_t);
    SIVF_RETURN_IF_ERROR(CheckFileSize(layout, start.file_size));
    return layout;
  }
  layout.column_count = header[0];
  const uint64_t row_bytes =
      sizeof(uint32_t) + (layout.column_count * format.type.byte_count);
  layout.row_count = start.file_size / row_bytes;
  if (layout.column_count == 0 || start.file_size % row_bytes != 0) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the file is truncated or not in the %s format: row 0 has dimension "
        "%d, but the %d bytes are not whole rows of that dimension",
        format.extension, layout.column_count, start.file_size));
  }
  return layout;
}

absl::StatusOr<ArrayLayout> ReadLayout(
    const Path& path,
    absl::FunctionRef<absl::StatusOr<ArrayLayout>(const FileStart&)> parse) {
  SIVF_ASSIGN_OR_RETURN(
      const auto file,
      GetPosixFileSystem().OpenFile(path, FileSystem::OpenMode::kRead));
  if (!std::filesystem::is_regular_file(path)) {
    return absl::InvalidArgumentError(path.string() + " is not a regular file");
  }
  FileStart start;
  SIVF_ASSIGN_OR_RETURN(const FileVersion version, file->GetVersion());
  start.file_size = version.byte_count;
  start.bytes.resize(std::min(start.file_size, kMaxNpyHeaderBytes));
  SIVF_RETURN_IF_ERROR(file->ReadAt(0, start.bytes));
  absl::StatusOr<ArrayLayout> layout = parse(start);
  SIVF_RETURN_IF_ERROR(AddContext(layout.status(), path.native()));
  layout->file_version = version;
  return layout;
}

}  // namespace

absl::StatusOr<ArrayLayout> ReadVectorLayout(const Path& path) {
  const std::string extension =
      absl::AsciiStrToLower(path.extension().string());
  if (extension == ".npy") return ReadLayout(path, ParseNpyVectorLayout);
  std::string known_extensions = ".npy";
  for (const RawFormat& format : kRawFormats) {
    if (format.extension == extension) {
      return ReadLayout(path, [&](const FileStart& start) {
        return ParseRawLayout(format, start);
      });
    }
    known_extensions.append(", ").append(format.extension);
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("%s: the extension is %s, expected one of %s; "
                      "sivf-import of the Python client reads Parquet and HDF5",
                      path.native(), QuoteText(extension), known_extensions));
}

absl::StatusOr<ArrayLayout> ReadIdLayout(const Path& path) {
  return ReadLayout(path, ParseNpyIdLayout);
}

}  // namespace sivf
