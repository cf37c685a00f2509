#include "probing/neighbor_gap.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace sivf {
namespace {

// Fewer rows are evenly spaced by chance too often.
constexpr size_t kMinRowCount = 24;

// The mean offset of the rows from the last one, as a share of the first one's,
// is 1/2 behind a gap. Without a gap, it is 1/4 for 32 rows, and less for more.
constexpr double kMinGapOffsetShare = 0.39;

// Below this share of the second distance, the first row is a copy of the
// query, which says nothing about the other rows.
constexpr double kMaxCopyDistanceShare = 0.25;

// Returns a value that is nearly linear in the logarithm of a metric distance.
// Unlike std::log, std::sqrt has equal bits on every machine.
double CompressDistance(Metric metric, double distance) {
  if (metric == Metric::kDot) return distance;
  return std::sqrt(std::sqrt(std::sqrt(std::max(distance, 0.0))));
}

}  // namespace

bool HasNeighborGap(Metric metric, std::vector<double> distances) {
  if (distances.size() < kMinRowCount) return false;
  std::ranges::sort(distances);
  const bool has_copy = metric != Metric::kDot &&
                        distances[0] < kMaxCopyDistanceShare * distances[1];
  const std::span values = std::span(distances).subspan(has_copy ? 1 : 0);
  for (double& value : values) value = CompressDistance(metric, value);
  const std::span inner_values = values.subspan(1, values.size() - 2);
  double offset_sum = 0;
  for (const double value : inner_values) offset_sum += values.back() - value;
  return offset_sum > kMinGapOffsetShare * (values.back() - values.front()) *
                          static_cast<double>(inner_values.size());
}

}  // namespace sivf
