#include "coordinator/search/segment_matches.h"

#include <algorithm>
#include <iterator>

namespace sivf {
namespace {

template <typename T>
void AppendElements(std::vector<T> source, std::vector<T>& destination) {
  if (destination.empty()) return destination.swap(source);
  destination.insert(destination.end(), std::move_iterator(source.begin()),
                     std::move_iterator(source.end()));
}

}  // namespace

void SegmentMatches::AddRound(SegmentMatches round) {
  AppendElements(std::move(round.candidates), candidates);
  AppendElements(std::move(round.attribute_records), attribute_records);
  removed_keys.Merge(round.removed_keys);
  scanned_row_count += round.scanned_row_count;
  routing_count += round.routing_count;
  std::erase_if(round.asked_node_ids, [&](const NodeId& node_id) {
    return std::ranges::find(asked_node_ids, node_id) != asked_node_ids.end();
  });
  AppendElements(std::move(round.asked_node_ids), asked_node_ids);
  AppendElements(std::move(round.missing_segment_ids), missing_segment_ids);
  std::ranges::sort(missing_segment_ids);
  missing_segment_ids.erase(std::ranges::unique(missing_segment_ids).begin(),
                            missing_segment_ids.end());
  AppendElements(std::move(round.unanswered_segment_ids),
                 unanswered_segment_ids);
  last_error.Update(std::move(round.last_error));
}

void SegmentMatches::DiscardRows(double max_key) {
  *this = {.requested_max_key = max_key,
           .routing_count = routing_count,
           .asked_node_ids = std::move(asked_node_ids)};
}

double SegmentMatches::KeepLowest(size_t k) {
  if (candidates.size() < k) return requested_max_key;
  std::ranges::nth_element(candidates,
                           candidates.begin() + static_cast<ptrdiff_t>(k - 1),
                           [](const Candidate& left, const Candidate& right) {
                             return HasLowerKey(left, right);
                           });
  candidates.resize(k);
  return candidates.back().key;
}

}  // namespace sivf
