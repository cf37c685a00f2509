#include "codec/bound_widths.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace sivf {
namespace {

// The Cauchy-Schwarz inequality, with room for the rounding of a length.
constexpr float kMaxWidth = 2.1F;

constexpr float kRowDeviationCount = 2.6F;
// Short rows are cheap to read, so they get this over their dimension more.
constexpr float kRefinementDeviationCount = 2.0F;
constexpr float kShortRowDeviationCount = 64;

// A list of few rows is assumed to fill a subspace of at most this dimension,
// with the weight of so many rows.
constexpr size_t kMaxPriorDimension = 64;
constexpr float kPriorWeight = 4;

// The assumed limit of the cosine between the residuals of a query and of its
// neighbors is a base plus a multiple of the spread.
constexpr float kFineBaseCosine = 0.15F;
constexpr float kLocalBaseCosine = 0.4F;
constexpr float kSpreadFactor = 2.5F;
// A list's radius reaches at least this share of the way to its farthest row.
constexpr float kMinRadiusShare = 0.75F;

// A fine list in which this share of the rows has near duplicates gets a bound
// that is valid for queries among those.
constexpr float kDuplicateShare = 0.25F;

// Without principal axes, errors are larger, and a given number of deviations
// loses more neighbors.
float GetBasisFactor(const Codec& codec) {
  constexpr float kIdentityFactor = 1.4F;
  return codec.GetParts().basis.IsIdentity() ? kIdentityFactor : 1;
}

float GetPriorCosine(size_t dimension) {
  return 1 /
         std::sqrt(static_cast<float>(std::min(dimension, kMaxPriorDimension)));
}

// Bounds the rows whose residuals have at most this `cosine` with the query's.
ListBound ComputeListBound(std::span<const RowShape> rows, float cosine) {
  float min_term = std::numeric_limits<float>::max();
  float max_energy = 0;
  float mean_energy = 0;
  for (const RowShape& row : rows) {
    min_term = std::min(min_term, row.energy - row.credit);
    max_energy = std::max(max_energy, row.energy + row.outside_energy);
    mean_energy += row.energy / rows.size();
  }
  const float max_length = std::sqrt(max_energy);
  const float length =
      std::max(std::sqrt(mean_energy), kMinRadiusShare * max_length);
  return {min_term, std::min(2 * cosine * length, kMaxWidth * max_length),
          kReachFactor * max_energy};
}

}  // namespace

void ErrorSpread::AddSample(size_t direction_index, float ratio) {
  const float square = std::min(ratio * ratio, kMaxWidth * kMaxWidth);
  Moments& moments = moments_[direction_index];
  moments.square_sum += square;
  moments.fourth_power_sum += square * square;
  ++moments.count;
}

float ErrorSpread::GetDeviation(float prior) const {
  // Errors with heavy tails count as the Gaussian ones of equal fourth moment.
  constexpr float kGaussianKurtosis = 3;
  float variance = 0;
  for (const auto [square_sum, fourth_power_sum, count] : moments_) {
    if (count == 0) continue;
    const float sum = std::max(
        square_sum, std::sqrt(fourth_power_sum * count / kGaussianKurtosis));
    variance = std::max(variance, (sum + kPriorWeight * prior * prior) /
                                      (count + kPriorWeight));
  }
  return variance > 0 ? std::sqrt(variance) : prior;
}

float ErrorSpread::GetRowWidth(const Codec& codec) const {
  return kRowDeviationCount * GetBasisFactor(codec) *
         GetDeviation(GetPriorCosine(codec.GetDimension()));
}

float ErrorSpread::GetRefinementWidth(const Codec& codec) const {
  const size_t dimension = codec.GetDimension();
  const float deviation_count =
      kRefinementDeviationCount * GetBasisFactor(codec) +
      kShortRowDeviationCount / dimension;
  return std::min(
      kMaxWidth, deviation_count * GetDeviation(2 * GetPriorCosine(dimension)));
}

float GetListWidthFactor(size_t k) {
  // The 16th root of this over k. std::pow is not specified bit for bit.
  constexpr float kReferenceK = 50;
  float factor = std::max(1.0F, kReferenceK / k);
  for (int i = 0; i < 4; ++i) factor = std::sqrt(factor);
  return factor;
}

ListBound ComputeLocalBound(std::span<const RowShape> rows, float spread) {
  return ComputeListBound(rows, kLocalBaseCosine + kSpreadFactor * spread);
}

ListBound ComputeFineBound(std::span<const RowShape> rows, float spread) {
  ListBound bound =
      ComputeListBound(rows, kFineBaseCosine + kSpreadFactor * spread);
  // By how much the bound exceeds the neighbor distance, for a query that
  // equals a row.
  std::vector<float> excesses;
  for (const RowShape& row : rows) {
    excesses.push_back(row.energy + bound.bias + row.credit -
                       bound.radius * std::sqrt(row.energy) -
                       row.neighbor_distance);
  }
  const auto quantile =
      excesses.end() - 1 - static_cast<size_t>(rows.size() * kDuplicateShare);
  std::ranges::nth_element(excesses, quantile);
  bound.bias -= std::max(0.0F, *quantile);
  return bound;
}

}  // namespace sivf
