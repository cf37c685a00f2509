#include "worker/part_file.h"

#include <array>
#include <cstring>
#include <string_view>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "worker/wire_rows.h"

namespace sivf {
namespace {

constexpr uint32_t kFormatVersion = 1;

// The reader knows every field, so comparison takes the place of a checksum.
struct Header {
  std::array<char, 8> magic = {'S', 'I', 'V', 'F', 'P', 'A', 'R', 'T'};
  uint32_t format_version = kFormatVersion;
  uint32_t dimension = 0;
  uint64_t row_count = 0;
};
static_assert(sizeof(Header) == 24);

template <typename T>
std::string_view ViewObjectAsBytes(const T& object) {
  return ViewAsBytes(std::span(&object, 1));
}

uint64_t GetRecordBytes(size_t dimension) {
  return GetRowBytes(dimension) + sizeof(uint32_t);
}

// Depends on `position`, so that a misplaced row fails too.
uint32_t ComputeRowChecksum(std::string_view row, uint64_t position) {
  return ComputeCrc32c(row, static_cast<uint32_t>(position));
}

}  // namespace

std::string SerializePartFile(std::span<const RowId> ids, MatrixView vectors) {
  const Header header{.dimension = static_cast<uint32_t>(vectors.dimension),
                      .row_count = ids.size()};
  std::string contents(ViewObjectAsBytes(header));
  contents.reserve(sizeof(Header) +
                   ids.size() * GetRecordBytes(vectors.dimension));
  for (size_t position = 0; position < ids.size(); ++position) {
    const size_t offset = contents.size();
    contents += ViewObjectAsBytes(ids[position]);
    contents += ViewAsBytes(vectors.GetRow(position));
    const uint32_t checksum =
        ComputeRowChecksum(std::string_view(contents).substr(offset), position);
    contents += ViewObjectAsBytes(checksum);
  }
  return contents;
}

absl::Status CheckPartFileHeader(const File& file, uint64_t row_count,
                                 size_t dimension) {
  const Header expected{.dimension = static_cast<uint32_t>(dimension),
                        .row_count = row_count};
  Header actual;
  SIVF_RETURN_IF_ERROR(
      file.ReadAt(0, {reinterpret_cast<char*>(&actual), sizeof(actual)}));
  if (ViewObjectAsBytes(actual) == ViewObjectAsBytes(expected)) {
    return absl::OkStatus();
  }
  return absl::DataLossError(absl::StrFormat(
      "the header has version %d and %d rows of dimension %d, expected an "
      "import part of version %d with %d rows of dimension %d",
      actual.format_version, actual.row_count, actual.dimension, kFormatVersion,
      row_count, dimension));
}

absl::Status ReadPartFileRows(const File& file, IndexRange positions,
                              RowBatch& rows) {
  const uint64_t row_bytes = GetRowBytes(rows.dimension);
  const uint64_t record_bytes = GetRecordBytes(rows.dimension);
  std::vector<float> records(positions.GetSize() * record_bytes /
                             sizeof(float));
  SIVF_RETURN_IF_ERROR(
      file.ReadAt(sizeof(Header) + positions.begin * record_bytes,
                  {reinterpret_cast<char*>(records.data()),
                   records.size() * sizeof(float)}));
  const MatrixView record_view{records, record_bytes / sizeof(float)};
  for (uint64_t index = 0; index < positions.GetSize(); ++index) {
    const std::span<const float> record = record_view.GetRow(index);
    const std::string_view row = ViewAsBytes(record).substr(0, row_bytes);
    const auto stored_checksum = std::bit_cast<uint32_t>(record.back());
    const uint32_t checksum = ComputeRowChecksum(row, positions.begin + index);
    if (checksum != stored_checksum) {
      return absl::DataLossError(
          absl::StrFormat("row %d has checksum %08x, expected %08x",
                          positions.begin + index, checksum, stored_checksum));
    }
    RowId id = 0;
    std::memcpy(&id, record.data(), sizeof(id));
    rows.AppendRow(id,
                   record.subspan(sizeof(id) / sizeof(float), rows.dimension));
  }
  return absl::OkStatus();
}

}  // namespace sivf
