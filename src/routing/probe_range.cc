#include "routing/probe_range.h"

#include <algorithm>
#include <bit>
#include <map>

namespace sivf {

ProbeRange ProbeRange::FromRanks(std::span<const uint32_t> ranks) {
  ProbeRange range{ranks.front(), ranks.back() + 1};
  if (ranks.size() == range.end - range.begin) return range;
  range.skipped_bits.resize((range.end - range.begin + 7) / 8);
  for (uint32_t index = 0; const uint32_t rank : ranks) {
    for (; index < rank - range.begin; ++index) {
      char& bits = range.skipped_bits[index / 8];
      bits = static_cast<char>(bits | 1 << (index % 8));
    }
    ++index;
  }
  return range;
}

uint32_t ProbeRange::GetSize() const {
  uint32_t size = end - begin;
  for (const char bits : skipped_bits) {
    size -= std::popcount(static_cast<uint8_t>(bits));
  }
  return size;
}

std::vector<std::vector<ListId>> SelectListRanges(
    const RoutingModel& model, MatrixView queries,
    std::span<const ProbeRange> ranges) {
  const auto list_count = static_cast<uint32_t>(model.GetListCount());
  const auto get_end = [&](size_t query) {
    return std::min(ranges[query].end, list_count);
  };
  // Queries whose ends differ by less than a factor of 2 share one pass over
  // the centroids.
  std::map<int, std::vector<size_t>> groups;
  for (size_t query = 0; query < ranges.size(); ++query) {
    if (ranges[query].begin >= list_count) continue;
    groups[static_cast<int>(std::bit_width(get_end(query)))].push_back(query);
  }
  std::vector<std::vector<ListId>> query_lists(ranges.size());
  for (const auto& [bit_width, members] : groups) {
    std::vector<float> values;
    values.reserve(members.size() * queries.dimension);
    uint32_t max_end = 0;
    for (const size_t query : members) {
      const std::span<const float> vector = queries.GetRow(query);
      values.insert(values.end(), vector.begin(), vector.end());
      max_end = std::max(max_end, get_end(query));
    }
    const bool needs_exact_order = std::ranges::any_of(members, [&](size_t i) {
      return ranges[i].begin > 0 || !ranges[i].skipped_bits.empty() ||
             get_end(i) < max_end;
    });
    const MatrixView vectors{values, queries.dimension};
    const std::vector<ListId> list_ids =
        needs_exact_order ? model.RankLists(vectors, max_end)
                          : model.SelectLists(vectors, max_end);
    for (auto first = list_ids.begin(); const size_t query : members) {
      query_lists[query].reserve(get_end(query) - ranges[query].begin);
      for (uint32_t rank = ranges[query].begin; rank < get_end(query); ++rank) {
        if (!ranges[query].IsSkipped(rank)) {
          query_lists[query].push_back(first[rank]);
        }
      }
      first += max_end;
    }
  }
  return query_lists;
}

}  // namespace sivf
