#include "coordinator/search/query_position.h"

#include <algorithm>
#include <cmath>

namespace sivf {
namespace {

// The lists are averaged in ranges of ranks that end at these.
constexpr std::array<size_t, 4> kRankEnds = {1, 3, 8,
                                             QueryPosition::kListCount};

}  // namespace

double QueryPosition::NormalizeKey(double key) const {
  return query_norm.has_value() ? key / *query_norm : std::log(key);
}

double QueryPosition::DenormalizeKey(double normalized_key) const {
  return query_norm.has_value() ? normalized_key * *query_norm
                                : std::exp(normalized_key);
}

QueryPosition LocateQuery(const ListRanking& ranking,
                          const ListStatistics& statistics) {
  QueryPosition position;
  if (statistics.metric == Metric::kDot) {
    position.query_norm = ranking.query_norm;
  }
  // A list of equal rows has the radius 0, which has no logarithm.
  const auto normalize_length = [&](double length) {
    return position.query_norm.has_value() || length == 0 ? length
                                                          : std::log(length);
  };
  const size_t list_count = ranking.list_ids.size();
  size_t feature_count = 0;
  const auto add_feature = [&](double value) {
    position.features.at(feature_count++) = value;
  };
  for (size_t rank = 0; const size_t end : kRankEnds) {
    const auto count = static_cast<double>(end - rank);
    double distance_sum = 0;
    double radius_sum = 0;
    double row_count_sum = 0;
    for (; rank < end; ++rank) {
      const size_t index = std::min(rank, list_count - 1);
      distance_sum += ranking.distances[index];
      row_count_sum += statistics.EstimateRowCount(ranking.list_ids[index]);
      if (statistics.HasSummaries()) {
        radius_sum += statistics.GetSummary(ranking.list_ids[index]).radius;
      }
    }
    add_feature(position.NormalizeKey(distance_sum / count));
    add_feature(normalize_length(radius_sum / count));
    add_feature(std::log(row_count_sum / count));
  }
  add_feature(position.NormalizeKey(ranking.mean_distance));
  add_feature(normalize_length(ranking.distance_deviation /
                               position.query_norm.value_or(1)));
  add_feature(normalize_length(ranking.centroid_spacing));
  for (size_t rank = 0; ListId & list_id : position.nearest_list_ids) {
    list_id = ranking.list_ids[rank++ % list_count];
  }
  return position;
}

}  // namespace sivf
