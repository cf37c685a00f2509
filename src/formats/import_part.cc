#include "formats/import_part.h"

#include <array>
#include <cstdint>

#include "base/bytes.h"

namespace sivf {
namespace {

constexpr size_t kHeaderBytes = 2 * sizeof(uint32_t);

}  // namespace

std::string EncodeImportPart(const RowBatch& rows, bool has_ids,
                             std::string_view attributes) {
  const std::array header = {static_cast<uint32_t>(rows.ids.size()),
                             static_cast<uint32_t>(rows.dimension)};
  const std::string_view values = ViewAsBytes(rows.values);
  const std::string_view ids = has_ids ? ViewAsBytes(rows.ids) : "";
  std::string bytes;
  bytes.reserve(kHeaderBytes + values.size() + ids.size() + attributes.size());
  bytes.append(ViewAsBytes(header))
      .append(values)
      .append(ids)
      .append(attributes);
  return bytes;
}

uint32_t GetImportPartRowCount(std::string_view bytes) {
  if (bytes.size() < kHeaderBytes) return 0;
  return CopyFromBytes<uint32_t>(bytes.substr(0, kHeaderBytes))[0];
}

std::string_view TakeImportPartAttributes(std::string_view& bytes) {
  if (bytes.size() < kHeaderBytes) return {};
  const auto header = CopyFromBytes<uint32_t>(bytes.substr(0, kHeaderBytes));
  const size_t row_bytes = (header[1] * sizeof(float)) + sizeof(RowId);
  if (header[0] > (bytes.size() - kHeaderBytes) / row_bytes) return {};
  const std::string_view attributes =
      bytes.substr(kHeaderBytes + (header[0] * row_bytes));
  if (!attributes.starts_with('[')) return {};
  bytes.remove_suffix(attributes.size());
  return attributes;
}

absl::StatusOr<RowBatch> DecodeImportPart(std::string_view bytes,
                                          bool has_ids) {
  if (bytes.size() < kHeaderBytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the part has %d bytes, expected a header of %d",
                        bytes.size(), kHeaderBytes));
  }
  const auto header = CopyFromBytes<uint32_t>(bytes.substr(0, kHeaderBytes));
  const size_t row_count = header[0];
  const size_t dimension = header[1];
  if (row_count == 0 || dimension == 0) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the part declares %d rows of dimension %d, expected both positive",
        row_count, dimension));
  }
  bytes.remove_prefix(kHeaderBytes);
  const size_t vector_bytes = dimension * sizeof(float);
  const size_t row_bytes = vector_bytes + (has_ids ? sizeof(RowId) : 0);
  if (bytes.size() % row_bytes != 0 || bytes.size() / row_bytes != row_count) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the part has %d bytes after its header, expected %d rows of %d bytes",
        bytes.size(), row_count, row_bytes));
  }
  const size_t id_offset = row_count * vector_bytes;
  RowBatch rows{.dimension = dimension,
                .ids = CopyFromBytes<RowId>(bytes.substr(id_offset)),
                .values = CopyFromBytes<float>(bytes.substr(0, id_offset))};
  rows.ids.resize(row_count);
  return rows;
}

}  // namespace sivf
