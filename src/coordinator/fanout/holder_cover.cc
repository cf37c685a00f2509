#include "coordinator/fanout/holder_cover.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"

namespace sivf {
namespace {

constexpr double kMaxCoveredHolderShare = 0.75;

// Only breaks ties, so that idle workers share the reads evenly.
constexpr uint32_t kFirstHolderWeight = 17;
constexpr uint32_t kLaterHolderWeight = 16;

struct Holder {
  std::string_view node_id;
  double inverse_cost = 0;  // 0 if it is excluded.
  uint32_t uncovered_weight = 0;
  absl::InlinedVector<uint32_t, 8> element_indexes;
};

struct Element {
  absl::InlinedVector<uint32_t, 4> holder_indexes;
  uint32_t cover_count = 0;  // Its holders in the cover.
};

uint32_t GetWeight(size_t position) {
  return position == 0 ? kFirstHolderWeight : kLaterHolderWeight;
}

std::vector<const Holder*> CoverGreedily(std::span<Holder> holders,
                                         std::span<Element> elements) {
  const auto get_gain = [](const Holder& holder) {
    return holder.uncovered_weight * holder.inverse_cost;
  };
  std::vector<const Holder*> cover;
  while (true) {
    const auto best = std::ranges::max_element(holders, {}, get_gain);
    if (best == holders.end() || get_gain(*best) == 0) return cover;
    cover.push_back(&*best);
    for (const uint32_t index : best->element_indexes) {
      if (elements[index].cover_count++ > 0) continue;
      for (size_t position = 0;
           const uint32_t holder_index : elements[index].holder_indexes) {
        holders[holder_index].uncovered_weight -= GetWeight(position++);
      }
    }
  }
}

}  // namespace

std::vector<std::string_view> SelectHolderCover(
    std::span<const std::span<const NodeId>> holder_lists,
    HolderCostFunction get_cost) {
  std::vector<Holder> holders;
  std::vector<Element> elements(holder_lists.size());
  absl::flat_hash_map<std::string_view, uint32_t> holder_indexes;
  for (uint32_t index = 0; index < elements.size(); ++index) {
    for (size_t position = 0; const NodeId& node_id : holder_lists[index]) {
      const auto [entry, is_new] =
          holder_indexes.try_emplace(node_id, holders.size());
      if (is_new) {
        const std::optional<Duration> cost = get_cost(node_id);
        holders.push_back({node_id, cost.has_value()
                                        ? 1 / static_cast<double>(cost->count())
                                        : 0});
      }
      holders[entry->second].uncovered_weight += GetWeight(position++);
      holders[entry->second].element_indexes.push_back(index);
      elements[index].holder_indexes.push_back(entry->second);
    }
  }
  std::vector<const Holder*> cover = CoverGreedily(holders, elements);
  // Later choices can make an earlier one redundant. The costliest go first.
  std::ranges::sort(cover, {}, [](const Holder* holder) {
    return std::pair(holder->inverse_cost, holder->node_id);
  });
  std::vector<std::string_view> node_ids;
  for (const Holder* holder : cover) {
    if (std::ranges::any_of(holder->element_indexes, [&](uint32_t index) {
          return elements[index].cover_count == 1;
        })) {
      node_ids.push_back(holder->node_id);
      continue;
    }
    for (const uint32_t index : holder->element_indexes) {
      --elements[index].cover_count;
    }
  }
  if (static_cast<double>(node_ids.size()) >
      kMaxCoveredHolderShare * static_cast<double>(holders.size())) {
    node_ids.clear();
  }
  return node_ids;
}

}  // namespace sivf
