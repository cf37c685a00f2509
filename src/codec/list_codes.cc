#include "codec/list_codes.h"

#include <algorithm>
#include <cstring>

namespace sivf {
namespace {

template <typename T>
T ReadValue(std::string_view bytes, size_t offset) {
  T value;
  std::memcpy(&value, &bytes[offset], sizeof(value));
  return value;
}

// Returns the number of rows of `local`, whose fine lists are within `bytes`.
absl::StatusOr<size_t> CountLocalRows(std::string_view bytes,
                                      const ListLayout& layout,
                                      size_t word_count,
                                      const LocalList& local) {
  size_t row_count = 0;
  for (size_t i = 0; i < local.fine_count; ++i) {
    const size_t lane = i % kBlockCodeCount;
    const size_t size =
        std::min(kBlockCodeCount, local.fine_count - (i - lane));
    const size_t word_index = (local.first_fine_list + i - lane) * word_count +
                              kFineRowsWordIndex * size + lane;
    const auto rows = FineListRows::Unpack(ReadValue<uint32_t>(
        bytes, layout.fine_codes + word_index * sizeof(uint32_t)));
    if (rows.first_row != row_count || rows.row_count == 0) {
      return absl::DataLossError(absl::StrFormat(
          "fine list %d has %d rows from %d, expected at least 1 from %d",
          local.first_fine_list + i, rows.row_count, rows.first_row,
          row_count));
    }
    row_count += rows.row_count;
  }
  return row_count;
}

}  // namespace

absl::Status ValidateListCodes(const Codec& codec, std::string_view bytes,
                               uint32_t row_count) {
  const ListHeader header = bytes.size() < sizeof(ListHeader)
                                ? ListHeader()
                                : ReadValue<ListHeader>(bytes, 0);
  const ListLayout layout(codec, header);
  if (row_count == 0 || header.row_count != row_count ||
      bytes.size() != layout.end) {
    return absl::DataLossError(absl::StrFormat(
        "list codes have %d rows and %d bytes, expected %d and %d",
        header.row_count, bytes.size(), row_count, layout.end));
  }
  size_t next_row = 0;
  size_t next_fine_list = 0;
  for (size_t i = 0; i < header.local_count; ++i) {
    const auto local =
        ReadValue<LocalList>(bytes, sizeof(header) + i * sizeof(LocalList));
    if (local.first_row != next_row ||
        local.first_fine_list != next_fine_list ||
        local.fine_count > header.fine_count - next_fine_list) {
      return absl::DataLossError(absl::StrFormat(
          "local list %d starts at row %d and has %d fine lists from %d, "
          "expected row %d and at most %d from %d",
          i, local.first_row, local.fine_count, local.first_fine_list, next_row,
          header.fine_count - next_fine_list, next_fine_list));
    }
    SIVF_ASSIGN_OR_RETURN(
        const size_t local_row_count,
        CountLocalRows(bytes, layout, codec.GetSizes().fine_word_count, local));
    next_row += local_row_count;
    next_fine_list += local.fine_count;
  }
  if (next_fine_list != header.fine_count ||
      (header.local_count > 0 && next_row != row_count)) {
    return absl::DataLossError(absl::StrFormat(
        "the local lists have %d fine lists and %d rows, expected %d and %d",
        next_fine_list, next_row, header.fine_count, row_count));
  }
  return absl::OkStatus();
}

}  // namespace sivf
