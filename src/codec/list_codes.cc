#include "codec/list_codes.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <type_traits>

namespace sivf {
namespace {

template <typename T>
T ReadValue(std::string_view bytes, size_t offset) {
  T value;
  std::memcpy(&value, &bytes[offset], sizeof(value));
  return value;
}

// Requires that fine list `index` of `local` is within `bytes`.
FineListRows ReadFineListRows(std::string_view bytes, const ListLayout& layout,
                              size_t word_count, const LocalList& local,
                              size_t index) {
  const size_t lane = index % kBlockCodeCount;
  const size_t size =
      std::min(kBlockCodeCount, local.fine_count - (index - lane));
  const size_t word_index =
      (local.first_fine_list + index - lane) * word_count +
      kFineRowsWordIndex * size + lane;
  return FineListRows::Unpack(ReadValue<uint32_t>(
      bytes, layout.fine_codes + word_index * sizeof(uint32_t)));
}

// Converts the words after the factors of `code_count` codes in blocks.
void TransposeBlocks(char* blocks, size_t code_count, size_t word_count,
                     size_t factor_count) {
  constexpr size_t kWordSize = sizeof(uint32_t);
  const auto transpose_block = [&](auto size) {
    std::array<char, kBlockCodeCount * kWordSize> input;
    for (size_t w = factor_count; w < word_count; ++w) {
      char* const planes = blocks + w * size * kWordSize;
      std::memcpy(input.data(), planes, size * kWordSize);
      for (size_t i = 0; i < size; ++i) {
        for (size_t b = 0; b < kWordSize; ++b) {
          planes[b * size + i] = input[i * kWordSize + b];
        }
      }
    }
    blocks += word_count * size * kWordSize;
  };
  for (; code_count >= kBlockCodeCount; code_count -= kBlockCodeCount) {
    transpose_block(std::integral_constant<size_t, kBlockCodeCount>());
  }
  transpose_block(code_count);
}

// Returns the number of rows of `local`, whose fine lists are within `bytes`.
absl::StatusOr<size_t> CountLocalRows(std::string_view bytes,
                                      const ListLayout& layout,
                                      size_t word_count,
                                      const LocalList& local) {
  size_t row_count = 0;
  for (size_t i = 0; i < local.fine_count; ++i) {
    const FineListRows rows =
        ReadFineListRows(bytes, layout, word_count, local, i);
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

void ArrangeListCodes(const Codec& codec, std::span<char> bytes) {
  const std::string_view view(bytes.data(), bytes.size());
  const auto header = ReadValue<ListHeader>(view, 0);
  const ListLayout layout(codec, header);
  const CodeSizes& sizes = codec.GetSizes();
  char* row_codes = &bytes[layout.row_codes];
  const auto transpose_rows = [&](size_t row_count) {
    TransposeBlocks(row_codes, row_count, sizes.row_word_count,
                    CodeSizes::kRowFactorCount);
    row_codes += row_count * sizes.row_word_count * sizeof(uint32_t);
  };
  if (header.local_count == 0) transpose_rows(header.row_count);
  for (size_t i = 0; i < header.local_count; ++i) {
    const auto local =
        ReadValue<LocalList>(view, sizeof(header) + i * sizeof(LocalList));
    for (size_t j = 0; j < local.fine_count; ++j) {
      transpose_rows(
          ReadFineListRows(view, layout, sizes.fine_word_count, local, j)
              .row_count);
    }
    TransposeBlocks(&bytes[layout.fine_codes + local.first_fine_list *
                                                   sizes.fine_word_count *
                                                   sizeof(uint32_t)],
                    local.fine_count, sizes.fine_word_count,
                    CodeSizes::kFineFactorCount);
  }
}

}  // namespace sivf
