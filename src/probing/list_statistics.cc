#include "probing/list_statistics.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <vector>

#include "base/bytes.h"

namespace sivf {
namespace {

constexpr double kMinRowCountShare = 0.125;

constexpr uint32_t kBfloat16Mask = 0xffff0000;

// Rounds to the nearest bfloat16, and a greater value to the greatest.
uint32_t RoundToBfloat16(float value) {
  constexpr uint32_t kMaxFiniteBits = 0x7f7f0000;
  const uint32_t bits =
      std::min(std::bit_cast<uint32_t>(value), kMaxFiniteBits);
  return (bits + 0x8000) & kBfloat16Mask;
}

}  // namespace

std::string EncodeListSummaries(std::span<const ListSummary> summaries) {
  std::vector<uint32_t> words;
  words.reserve(summaries.size());
  for (const ListSummary& summary : summaries) {
    words.push_back(RoundToBfloat16(summary.radius) |
                    RoundToBfloat16(summary.row_count) >> 16);
  }
  return std::string(ViewAsBytes(std::span(words)));
}

ListSummary ListStatistics::GetSummary(ListId list_id) const {
  uint32_t word = 0;
  std::memcpy(&word, &encoded_summaries[list_id * sizeof(word)], sizeof(word));
  return {.row_count = std::bit_cast<float>(word << 16),
          .radius = std::bit_cast<float>(word & kBfloat16Mask)};
}

double ListStatistics::GetMeanRowCount() const {
  return std::max(
      1.0, static_cast<double>(row_count) / static_cast<double>(list_count));
}

double ListStatistics::EstimateRowCount(ListId list_id) const {
  if (!HasSummaries()) return GetMeanRowCount();
  return std::max<double>(kMinRowCountShare * GetMeanRowCount(),
                          GetSummary(list_id).row_count);
}

}  // namespace sivf
