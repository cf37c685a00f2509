#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/types.h"
#include "routing/routing_model.h"

namespace sivf {

// The nearest lists of one query, by the routing rule. A list's
// index here is its rank. A shorter ranking is a prefix of a longer one.
struct ListRanking {
  std::vector<ListId> list_ids;
  std::vector<double> distances;
  std::vector<double> squared_norms;  // Of the centroids; only under kDot.
  // The mean distance from the first centroid to some of the next, by the
  // assignment metric.
  double centroid_spacing = 0;
  // Of the distances to a fixed sample of all centroids.
  double mean_distance = 0;
  double distance_deviation = 0;
  double query_norm = 0;  // Only under kDot.
};

// Ranks `list_ids`, which must be a result of model.SelectLists for `query`.
ListRanking CreateListRanking(const RoutingModel& model,
                              std::span<const float> query,
                              std::span<const ListId> list_ids);

}  // namespace sivf
