#include "routing/probe_range.h"

#include <algorithm>
#include <bit>
#include <map>

namespace sivf {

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
      return ranges[i].begin > 0 || get_end(i) < max_end;
    });
    const MatrixView vectors{values, queries.dimension};
    const std::vector<ListId> list_ids =
        needs_exact_order ? model.RankLists(vectors, max_end)
                          : model.SelectLists(vectors, max_end);
    for (auto first = list_ids.begin(); const size_t query : members) {
      query_lists[query].assign(first + ranges[query].begin,
                                first + get_end(query));
      first += max_end;
    }
  }
  return query_lists;
}

}  // namespace sivf
