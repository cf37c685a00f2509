#include "segment/format/vector_index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace sivf {
namespace {

// The constants of wyhash.
constexpr std::array<uint64_t, 3> kHashKeys = {
    0x2d358dccaa6c78a5, 0x8bb84b93962eacc9, 0x4b33a62ed433d4a3};

// Including the factors keeps one of them if the other is 0.
uint64_t MixWords(uint64_t left, uint64_t right) {
  const __uint128_t product = __uint128_t{left} * right;
  return left + right +
         (static_cast<uint64_t>(product) ^
          static_cast<uint64_t>(product >> 64));
}

}  // namespace

uint64_t HashVector(std::span<const float> vector) {
  std::array<uint64_t, 2> states = {kHashKeys[0], kHashKeys[1]};
  std::array<uint64_t, 4> words{};
  const auto add_words = [&] {
    states[0] = MixWords(words[0] ^ kHashKeys[2], words[1] ^ states[0]);
    states[1] = MixWords(words[2] ^ kHashKeys[2], words[3] ^ states[1]);
  };
  std::string_view bytes = ViewAsBytes(vector);
  for (; bytes.size() >= sizeof(words); bytes.remove_prefix(sizeof(words))) {
    std::memcpy(words.data(), bytes.data(), sizeof(words));
    add_words();
  }
  words = {};
  bytes.copy(reinterpret_cast<char*>(words.data()), sizeof(words));
  add_words();
  return MixWords(MixWords(states[0], kHashKeys[2]), states[1]);
}

VectorIndex::VectorIndex(size_t distinct_count, size_t row_count)
    : slots_(distinct_count + (distinct_count / 3) + 1),
      position_mask_((uint64_t{1} << std::bit_width(row_count)) - 1) {}

absl::StatusOr<VectorIndex> VectorIndex::Parse(std::vector<uint32_t> slots,
                                               size_t row_count) {
  VectorIndex index(/*distinct_count=*/0, row_count);
  index.slots_ = std::move(slots);
  const auto is_valid = [&](uint32_t slot) {
    return slot == 0 || (slot & index.position_mask_) - 1 < row_count;
  };
  if (std::ranges::find(index.slots_, 0) == index.slots_.end() ||
      !std::ranges::all_of(index.slots_, is_valid)) {
    return absl::DataLossError(absl::StrFormat(
        "segment vector index has no empty slot, or a position outside its %d "
        "rows",
        row_count));
  }
  return index;
}

void VectorIndex::InsertRow(uint64_t hash, RowPosition position) {
  size_t index = GetFirstSlot(hash);
  while (slots_[index] != 0) index = GetNextSlot(index);
  slots_[index] = GetTag(hash) | (position + 1);
}

}  // namespace sivf
