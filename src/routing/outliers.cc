#include "routing/outliers.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <vector>

namespace sivf {
namespace {

// The share of outliers then has a relative standard error of 22%.
constexpr double kSampledOutlierCount = 20;

// This share of the queries reads this share of the rows, so without drift the
// mean cost is at most 4 rows per query at any size.
double GetOutlierShare(uint64_t row_count) {
  constexpr double kMinRowsPerOutlier = 100;
  return 1 / std::max(kMinRowsPerOutlier, std::sqrt(row_count) / 2);
}

}  // namespace

double ComputeOutlierScore(const RoutingModel& model,
                           std::span<const float> vector, ListId list_id) {
  const std::span<const float> centroid = model.GetCentroids().GetRow(list_id);
  if (model.GetMetric() != Metric::kDot) {
    return ComputeDistance(model.GetMetric(), vector, centroid);
  }
  const double norm_product = ComputeNorm(vector) * ComputeNorm(centroid);
  if (norm_product == 0) return 0;
  return 1 - (ComputeProduct(vector, centroid) / norm_product);
}

uint64_t GetOutlierSampleRowCount(uint64_t row_count) {
  return std::llround(kSampledOutlierCount / GetOutlierShare(row_count));
}

double ChooseOutlierThreshold(const RoutingModel& model, MatrixView sample,
                              std::span<const ListId> list_ids,
                              uint64_t row_count) {
  std::vector<double> scores(list_ids.size());
  for (size_t i = 0; i < scores.size(); ++i) {
    scores[i] = ComputeOutlierScore(model, sample.GetRow(i), list_ids[i]);
  }
  const auto threshold =
      scores.begin() +
      static_cast<ptrdiff_t>(GetOutlierShare(row_count) * scores.size());
  std::ranges::nth_element(scores, threshold, std::greater());
  // A training row attracts its own centroid, so unseen rows score higher.
  return *threshold * (1 + (2.0 * model.GetListCount() / row_count));
}

}  // namespace sivf
