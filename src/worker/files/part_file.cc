#include "worker/files/part_file.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <string_view>
#include <utility>

#include "attributes/schema.h"
#include "base/bytes.h"
#include "base/crc32c.h"
#include "kernels/float16.h"

namespace sivf {
namespace {

// Since release 0.3.0.
constexpr uint32_t kMinSeededFormatVersion = 3;
// Since release 0.4.0.
constexpr uint32_t kMinFloat16FormatVersion = 5;

// With attributes, the rows are followed by an AttributeEntry per row, then by
// their records.
uint32_t GetFormatVersion(bool has_attributes, uint32_t checksum_seed,
                          bool is_float16) {
  const uint32_t float32_version =
      checksum_seed == 0 ? 1 : kMinSeededFormatVersion;
  return (is_float16 ? kMinFloat16FormatVersion : float32_version) +
         (has_attributes ? 1 : 0);
}

struct AttributeEntry {
  uint64_t offset = 0;
  uint32_t byte_count = 0;
  uint32_t checksum = 0;
};

// The reader knows every field, so comparison takes the place of a checksum.
struct Header {
  std::array<char, 8> magic = {'S', 'I', 'V', 'F', 'P', 'A', 'R', 'T'};
  uint32_t format_version = 0;
  uint32_t dimension = 0;
  uint64_t row_count = 0;
};
static_assert(sizeof(Header) == 24);

template <typename T>
std::string_view ViewObjectAsBytes(const T& object) {
  return ViewAsBytes(std::span(&object, 1));
}

// Returns the bytes of a row's ID, vector and checksum.
uint64_t GetRecordBytes(size_t dimension, bool is_float16) {
  return sizeof(RowId) +
         (dimension * (is_float16 ? kFloat16ByteCount : sizeof(float))) +
         sizeof(uint32_t);
}

// Depends on the file's `seed` and on `position`, so that a row of another file
// and a misplaced row fail too.
uint32_t ComputeRowChecksum(uint32_t seed, std::string_view row,
                            uint64_t position) {
  return ComputeCrc32c(row, seed ^ static_cast<uint32_t>(position));
}

void AppendAttributes(std::span<const PartRow> rows, uint32_t checksum_seed,
                      std::string& contents) {
  uint64_t offset = contents.size() + (rows.size() * sizeof(AttributeEntry));
  for (size_t position = 0; position < rows.size(); ++position) {
    const std::string_view record = rows[position].attribute_record;
    contents += ViewObjectAsBytes(
        AttributeEntry{offset, static_cast<uint32_t>(record.size()),
                       ComputeRowChecksum(checksum_seed, record, position)});
    offset += record.size();
  }
  for (const PartRow& row : rows) contents += row.attribute_record;
}

}  // namespace

std::string SerializePartFile(std::span<const PartRow> rows, size_t dimension,
                              uint32_t checksum_seed) {
  const bool has_attributes = std::ranges::any_of(
      rows, [](const PartRow& row) { return !row.attribute_record.empty(); });
  const bool is_float16 =
      checksum_seed != 0 && std::ranges::all_of(rows, [](const PartRow& row) {
        return AreExactInFloat16(row.vector);
      });
  const Header header{.format_version = GetFormatVersion(
                          has_attributes, checksum_seed, is_float16),
                      .dimension = static_cast<uint32_t>(dimension),
                      .row_count = rows.size()};
  std::string contents(ViewObjectAsBytes(header));
  contents.reserve(sizeof(Header) +
                   (rows.size() * GetRecordBytes(dimension, is_float16)));
  std::string narrowed(dimension * kFloat16ByteCount, '\0');
  for (size_t position = 0; position < rows.size(); ++position) {
    const size_t offset = contents.size();
    contents += ViewObjectAsBytes(rows[position].id);
    if (is_float16) NarrowToFloat16(rows[position].vector, narrowed.data());
    contents += is_float16 ? narrowed : ViewAsBytes(rows[position].vector);
    const uint32_t checksum = ComputeRowChecksum(
        checksum_seed, std::string_view(contents).substr(offset), position);
    contents += ViewObjectAsBytes(checksum);
  }
  if (has_attributes) AppendAttributes(rows, checksum_seed, contents);
  return contents;
}

std::string SerializePartFile(const proto::Rows& rows, MatrixView vectors,
                              uint32_t checksum_seed) {
  std::vector<PartRow> views;
  for (int row = 0; std::cmp_less(row, vectors.GetRowCount()); ++row) {
    views.push_back({rows.ids(row), vectors.GetRow(row),
                     GetAttributeRecord(rows.attribute_records(), row)});
  }
  return SerializePartFile(views, vectors.dimension, checksum_seed);
}

absl::StatusOr<PartFile> PartFile::Open(const File& file, uint64_t row_count,
                                        size_t dimension,
                                        uint32_t checksum_seed) {
  Header expected{.dimension = static_cast<uint32_t>(dimension),
                  .row_count = row_count};
  Header actual;
  SIVF_RETURN_IF_ERROR(
      file.ReadAt(0, {reinterpret_cast<char*>(&actual), sizeof(actual)}));
  if (actual.format_version < kMinSeededFormatVersion) checksum_seed = 0;
  const bool is_float16 =
      checksum_seed != 0 && actual.format_version >= kMinFloat16FormatVersion;
  const bool has_attributes =
      actual.format_version ==
      GetFormatVersion(/*has_attributes=*/true, checksum_seed, is_float16);
  expected.format_version =
      GetFormatVersion(has_attributes, checksum_seed, is_float16);
  if (ViewObjectAsBytes(actual) == ViewObjectAsBytes(expected)) {
    const uint64_t end_offset =
        sizeof(Header) + (row_count * GetRecordBytes(dimension, is_float16));
    return PartFile(file, has_attributes ? end_offset : 0, checksum_seed,
                    is_float16);
  }
  return absl::DataLossError(absl::StrFormat(
      "the header has version %d and %d rows of dimension %d, expected an "
      "import part of version %d with %d rows of dimension %d",
      actual.format_version, actual.row_count, actual.dimension,
      expected.format_version, row_count, dimension));
}

absl::StatusOr<std::vector<std::string>> PartFile::ReadAttributeRecords(
    IndexRange positions) const {
  std::vector<std::string> records;
  if (attribute_table_offset_ == 0 || positions.GetSize() == 0) return records;
  std::string bytes(positions.GetSize() * sizeof(AttributeEntry), '\0');
  SIVF_RETURN_IF_ERROR(file_->ReadAt(
      attribute_table_offset_ + (positions.begin * sizeof(AttributeEntry)),
      bytes));
  const auto entries = CopyFromBytes<AttributeEntry>(bytes);
  // A corrupt entry must not cause a large allocation.
  bytes.resize(std::min(entries.back().offset + entries.back().byte_count -
                            entries.front().offset,
                        entries.size() * kMaxStoredRecordBytes));
  SIVF_RETURN_IF_ERROR(file_->ReadAt(entries.front().offset, bytes));
  std::string_view rest = bytes;
  for (const AttributeEntry& entry : entries) {
    const uint64_t position = positions.begin + records.size();
    const std::string& record =
        records.emplace_back(rest.substr(0, entry.byte_count));
    rest.remove_prefix(record.size());
    const uint32_t checksum =
        ComputeRowChecksum(checksum_seed_, record, position);
    if (checksum != entry.checksum) {
      return absl::DataLossError(absl::StrFormat(
          "the attributes of row %d have checksum %08x, expected %08x",
          position, checksum, entry.checksum));
    }
  }
  return records;
}

absl::Status PartFile::ReadRows(IndexRange positions, RowBatch& rows) const {
  SIVF_ASSIGN_OR_RETURN(const std::vector<std::string> attribute_records,
                        ReadAttributeRecords(positions));
  const uint64_t record_bytes = GetRecordBytes(rows.dimension, is_float16_);
  std::string records(positions.GetSize() * record_bytes, '\0');
  SIVF_RETURN_IF_ERROR(file_->ReadAt(
      sizeof(Header) + (positions.begin * record_bytes), records));
  std::vector<float> vector(rows.dimension);
  for (uint64_t index = 0; index < positions.GetSize(); ++index) {
    const std::string_view row(&records[index * record_bytes],
                               record_bytes - sizeof(uint32_t));
    uint32_t stored_checksum = 0;
    std::memcpy(&stored_checksum, row.data() + row.size(), sizeof(uint32_t));
    const uint32_t checksum =
        ComputeRowChecksum(checksum_seed_, row, positions.begin + index);
    if (checksum != stored_checksum) {
      return absl::DataLossError(
          absl::StrFormat("row %d has checksum %08x, expected %08x",
                          positions.begin + index, checksum, stored_checksum));
    }
    RowId id = 0;
    std::memcpy(&id, &row.front(), sizeof(id));
    if (is_float16_) {
      WidenFloat16(&row[sizeof(id)], vector);
    } else {
      std::memcpy(vector.data(), &row[sizeof(id)], row.size() - sizeof(id));
    }
    rows.AppendRow(id, vector, GetAttributeRecord(attribute_records, index));
  }
  return absl::OkStatus();
}

}  // namespace sivf
