#include "probing/long_rows.h"

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <functional>

namespace sivf {
namespace {

// A row that is 5% longer than the others weighs as much as 265,000 of them.
constexpr double kNormExponent = 256;
constexpr double kLongRowGrowthFactor = 1.25;
constexpr double kNormBinsPerDoubling = 8;
constexpr size_t kMaxNormBinCount = 24;
constexpr size_t kMaxLongListCount = 32;

// Returns whether random samples of `row_count` rows rarely have `long_count`
// long ones, by the Chernoff bound, if `long_share` of all rows are long.
bool IsLongCountUnusual(double long_count, double row_count,
                        double long_share) {
  constexpr double kMinLongCount = 3;
  constexpr double kMaxProbability = 0.005;
  const double expected_count = long_share * row_count;
  if (long_count < kMinLongCount || long_count <= expected_count) return false;
  double exponent = long_count * std::log(long_count / expected_count);
  if (const double short_count = row_count - long_count; short_count > 0) {
    exponent +=
        short_count * std::log(short_count / (row_count - expected_count));
  }
  return std::exp(-exponent) < kMaxProbability;
}

struct BinCounts {
  double calibrated = 0;
  double current = 0;
};

}  // namespace

double ComputeSoftMaxNorm(std::span<const double> norms) {
  const double max_norm = norms.empty() ? 0 : std::ranges::max(norms);
  if (max_norm == 0) return 0;
  double sum = 0;
  for (const double norm : norms)
    sum += std::pow(norm / max_norm, kNormExponent);
  return max_norm * std::pow(sum, 1 / kNormExponent);
}

bool HasGainedLongRows(double calibrated_norm, double current_norm) {
  return current_norm >
         calibrated_norm * std::pow(kLongRowGrowthFactor, 1 / kNormExponent);
}

NormHistogram ComputeNormHistogram(std::span<const double> norms) {
  NormHistogram histogram;
  for (const double norm : norms) {
    if (!std::isnormal(norm)) continue;
    // Rounding puts unit vectors in the center of a bin.
    ++histogram[static_cast<int32_t>(
        std::lround(kNormBinsPerDoubling * std::log2(norm)))];
  }
  while (histogram.size() > kMaxNormBinCount) {
    const uint64_t row_count = histogram.begin()->second;
    histogram.erase(histogram.begin())->second += row_count;
  }
  return histogram;
}

bool HasGainedLongRows(const NormHistogram& calibrated,
                       const NormHistogram& current) {
  std::map<int32_t, BinCounts, std::greater<>> bins;
  BinCounts total;
  for (const auto& [index, count] : calibrated) {
    bins[index].calibrated = static_cast<double>(count);
    total.calibrated += static_cast<double>(count);
  }
  for (const auto& [index, count] : current) {
    bins[index].current = static_cast<double>(count);
    total.current += static_cast<double>(count);
  }
  if (total.calibrated == 0) return total.current > 0;

  BinCounts sum;
  for (const auto& [index, counts] : bins) {
    sum.calibrated += counts.calibrated;
    sum.current += counts.current;
    if (sum.current > kLongRowGrowthFactor * sum.calibrated) return true;
    const double gain = sum.current - sum.calibrated;
    if (IsLongCountUnusual(gain,
                           std::max(gain, total.current - total.calibrated),
                           sum.calibrated / total.calibrated)) {
      return true;
    }
  }
  return false;
}

std::vector<std::pair<ListId, double>> SelectLongestLists(
    const ListNorms& list_norms) {
  std::vector<std::pair<ListId, double>> lists(list_norms.begin(),
                                               list_norms.end());
  std::ranges::sort(lists, std::greater(), &std::pair<ListId, double>::second);
  lists.resize(std::min(lists.size(), kMaxLongListCount));
  return lists;
}

}  // namespace sivf
