#include "probing/list_ranking.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "kernels/distance.h"
#include "kernels/top_k.h"

namespace sivf {
namespace {

double MeasureCentroidSpacing(const RoutingModel& model,
                              std::span<const ListId> list_ids) {
  constexpr std::array<size_t, 3> kRanks = {1, 3, 7};
  const MatrixView centroids = model.GetCentroids();
  double sum = 0;
  for (const size_t rank : kRanks) {
    sum += ComputeDistance(
        GetAssignmentMetric(model.GetMetric()), centroids.GetRow(list_ids[0]),
        centroids.GetRow(list_ids[std::min(rank, list_ids.size() - 1)]));
  }
  return sum / kRanks.size();
}

void MeasureSampleDistances(const RoutingModel& model,
                            std::span<const float> query,
                            ListRanking& ranking) {
  std::array<double, 16> distances{};
  for (size_t i = 0; i < distances.size(); ++i) {
    distances[i] =
        ComputeDistance(model.GetMetric(), query,
                        model.GetCentroids().GetRow(i * model.GetListCount() /
                                                    distances.size()));
    ranking.mean_distance += distances[i] / distances.size();
  }
  for (const double distance : distances) {
    ranking.distance_deviation +=
        std::abs(distance - ranking.mean_distance) / distances.size();
  }
}

}  // namespace

ListRanking CreateListRanking(const RoutingModel& model,
                              std::span<const float> query,
                              std::span<const ListId> list_ids) {
  const Metric metric = model.GetMetric();
  const MatrixView centroids = model.GetCentroids();
  const std::vector<Candidate> lists = model.MeasureLists(query, list_ids);

  ListRanking ranking;
  ranking.list_ids.reserve(lists.size());
  ranking.distances.reserve(lists.size());
  for (const Candidate& list : lists) {
    ranking.list_ids.push_back(list.id);
    ranking.distances.push_back(list.key);
    if (metric == Metric::kDot) {
      const std::span<const float> centroid = centroids.GetRow(list.id);
      ranking.squared_norms.push_back(ComputeProduct(centroid, centroid));
    }
  }
  ranking.centroid_spacing = MeasureCentroidSpacing(model, ranking.list_ids);
  MeasureSampleDistances(model, query, ranking);
  if (metric == Metric::kDot) ranking.query_norm = ComputeNorm(query);
  return ranking;
}

}  // namespace sivf
