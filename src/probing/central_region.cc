#include "probing/central_region.h"

#include <algorithm>
#include <array>
#include <utility>

namespace sivf {
namespace {

// The region reaches half of the rows' median distance from the center, or 80%
// of the distance that 99% of them exceed. The metrics square both ratios.
constexpr double kMedianShare = 0.25;
constexpr double kFirstPercentileShare = 0.64;

// The squared norm of the mean of n unit vectors without a common direction is
// about 1 / n. Below this multiple of that, the mean's direction is random.
constexpr double kMinDirectionSignificance = 4;

constexpr size_t kEdgeQueryCount = 96;
constexpr size_t kInnerQueryCount = 48;
constexpr size_t kMinInnerRowCount = 32;
constexpr size_t kMaxInnerRowCount = 128;
constexpr size_t kMeanCount = 768;
constexpr std::array<size_t, 8> kAveragedRowCounts = {2,  3,  5,  8,
                                                      16, 32, 64, 128};

// Averages `count` rows from `first_row` on, and continues with row 0 after the
// last. Under kCosine, each has the same weight whatever its norm.
std::vector<float> ComputeMean(Metric metric, MatrixView rows, size_t first_row,
                               size_t count) {
  std::vector<double> mean(rows.dimension);
  for (size_t row = first_row; row < first_row + count; ++row) {
    const std::span vector = rows.GetRow(row % rows.GetRowCount());
    const double divisor =
        static_cast<double>(count) *
        (metric == Metric::kCosine ? ComputeNorm(vector) : 1);
    for (size_t i = 0; i < mean.size(); ++i) mean[i] += vector[i] / divisor;
  }
  return {mean.begin(), mean.end()};
}

}  // namespace

CentralRegion CentralRegion::Measure(Metric metric, MatrixView sample) {
  const size_t row_count = sample.GetRowCount();
  if (metric == Metric::kDot || row_count == 0) return {};
  CentralRegion region{.center = ComputeMean(metric, sample, 0, row_count)};
  if (!ValidateVector(metric, region.center).ok()) return {};
  if (const double norm = ComputeNorm(region.center);
      metric == Metric::kCosine &&
      norm * norm * static_cast<double>(row_count) <
          kMinDirectionSignificance) {
    return {};
  }
  std::vector<double> distances(row_count);
  for (size_t row = 0; row < row_count; ++row) {
    distances[row] = ComputeDistance(metric, sample.GetRow(row), region.center);
  }
  std::ranges::sort(distances);
  region.max_distance =
      std::max(kMedianShare * distances[row_count / 2],
               kFirstPercentileShare * distances[row_count / 100]);
  return region;
}

std::vector<RowBatch> CentralRegion::GenerateQueries(Metric metric,
                                                     MatrixView sample) const {
  if (center.empty()) return {};
  std::vector<std::pair<double, std::vector<float>>> means;  // By distance.
  for (size_t i = 0, first_row = 0; i < kMeanCount; ++i) {
    const size_t count = kAveragedRowCounts[i % kAveragedRowCounts.size()];
    std::vector<float> mean = ComputeMean(metric, sample, first_row, count);
    first_row += count + i;
    if (!ValidateVector(metric, mean).ok()) continue;
    const double distance = ComputeDistance(metric, mean, center);
    if (distance < max_distance) means.emplace_back(distance, std::move(mean));
  }
  if (means.size() < kEdgeQueryCount + kInnerQueryCount) return {};
  std::ranges::sort(means);
  std::vector<RowBatch> groups;
  for (const std::span group : {std::span(means).last(kEdgeQueryCount),
                                std::span(means).first(kInnerQueryCount)}) {
    RowBatch& queries = groups.emplace_back(RowBatch{sample.dimension});
    for (const auto& [distance, mean] : group) {
      queries.values.insert(queries.values.end(), mean.begin(), mean.end());
    }
  }
  return groups;
}

RowBatch CentralRegion::SelectOuterRows(Metric metric,
                                        const RowBatch& rows) const {
  RowBatch outer_rows{rows.dimension};
  for (size_t i = 0; i < rows.ids.size(); ++i) {
    const std::span vector = rows.GetVectors().GetRow(i);
    if (!IsCentral(metric, center, max_distance, vector)) {
      outer_rows.AppendRow(rows.ids[i], vector);
    }
  }
  return outer_rows;
}

std::optional<RowBatch> CentralRegion::SelectInnerRows(
    Metric metric, const RowBatch& rows) const {
  RowBatch inner_rows{rows.dimension};
  for (size_t i = 0;
       i < rows.ids.size() && inner_rows.ids.size() < kMaxInnerRowCount; ++i) {
    const std::span vector = rows.GetVectors().GetRow(i);
    if (IsCentral(metric, center, max_distance, vector)) {
      inner_rows.AppendRow(rows.ids[i], vector);
    }
  }
  if (inner_rows.ids.size() < kMinInnerRowCount) return std::nullopt;
  return inner_rows;
}

}  // namespace sivf
