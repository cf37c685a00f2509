#include "segment/build/list_calibration.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "kernels/code_scan.h"
#include "kernels/exact_search.h"
#include "routing/clustering.h"
#include "segment/build/block_clustering.h"

namespace sivf {
namespace {

// journal/blocks.md has the measurements behind these constants.
constexpr size_t kRowsPerQuery = 16;
constexpr size_t kMinQueryCount = 8;
constexpr size_t kMaxQueryCount = 32;
constexpr size_t kNeighborCount = 16;
// A gain is the inverse of a ratio's mean plus this many standard deviations.
constexpr double kBlockDeviationCount = 3.3;
constexpr double kRowDeviationCount = 2.7;
// Of the estimate of a projected row code, relative to the distance.
constexpr double kRowCodeDeviation = 0.115;
// The sample has no query from another list, which matters most with few
// blocks. With this many, the block gain is halved.
constexpr double kHalvingBlockCount = 4;

uint8_t EncodeGain(double gain) {
  return std::clamp<double>(gain / ListEncoding::kGainUnit, 1, UINT8_MAX);
}

}  // namespace

void RatioMoments::AddRatio(double numerator, double denominator) {
  if (denominator <= 0) return;
  const double ratio = std::max(0.0, numerator) / denominator;
  count_ += 1;
  sum_ += ratio;
  square_sum_ += ratio * ratio;
}

double RatioMoments::ComputeGain(double deviation_count,
                                 double covered_deviation) const {
  if (sum_ == 0) return 0;
  const double mean = GetMean();
  const double variance = std::max(0.0, square_sum_ / count_ - mean * mean);
  const double covered = covered_deviation * mean;
  return 1 / (mean + deviation_count *
                         (std::sqrt(variance + covered * covered) - covered));
}

void CalibrateList(MatrixView residuals, MatrixView primary_rows,
                   absl::FunctionRef<double(size_t, size_t)> estimate_block,
                   double max_row_gain, ListEncoding& encoding) {
  const size_t row_count = residuals.GetRowCount();
  std::vector<uint32_t> queries(
      std::clamp(row_count / kRowsPerQuery, kMinQueryCount, kMaxQueryCount));
  for (size_t i = 0; i < queries.size(); ++i) {
    queries[i] = (2 * i + 1) * row_count / (2 * queries.size());
  }
  // So few queries repay neither the filter of an ExactIndex nor a median.
  std::vector<float> center(residuals.dimension);
  ComputeMeanRow(residuals, queries, center.data());
  ScreenRowCodes codes(Metric::kL2, residuals.dimension, row_count, center);
  codes.EncodeNewBlocks(residuals);
  const std::vector<uint32_t> nearest_rows =
      FindNearestRows(Metric::kL2, residuals, codes, /*filter=*/nullptr,
                      {GatherRows(residuals, queries), residuals.dimension},
                      kNeighborCount + 1);
  std::vector<double> thresholds;
  RatioMoments block_ratios;
  RatioMoments row_ratios;
  for (size_t i = 0; i < queries.size(); ++i) {
    const auto compute_distance = [&](MatrixView rows, uint32_t row) {
      return ComputeDistance(Metric::kL2, rows.GetRow(queries[i]),
                             rows.GetRow(row));
    };
    // The first is the row itself.
    const std::span neighbors(&nearest_rows[i * (kNeighborCount + 1) + 1],
                              kNeighborCount);
    thresholds.push_back(compute_distance(residuals, neighbors.back()));
    for (const uint32_t row : neighbors) {
      block_ratios.AddRatio(estimate_block(queries[i], row), thresholds.back());
      row_ratios.AddRatio(compute_distance(primary_rows, row),
                          compute_distance(residuals, row));
    }
  }
  const double block_count = GetCodeBlockCount(row_count);
  encoding.block_gain =
      EncodeGain(block_ratios.ComputeGain(kBlockDeviationCount, 0) *
                 block_count / (block_count + kHalvingBlockCount));
  encoding.row_gain = EncodeGain(std::max(
      1.0, std::min(max_row_gain, row_ratios.ComputeGain(kRowDeviationCount,
                                                         kRowCodeDeviation))));
  std::ranges::sort(thresholds);
  encoding.block_floor =
      ListEncoding::kFloorRatio * thresholds[thresholds.size() / 2];
}

}  // namespace sivf
