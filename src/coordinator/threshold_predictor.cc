#include "coordinator/threshold_predictor.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <numeric>

namespace sivf {
namespace {

constexpr size_t kMaxSampleCount = 2048;
constexpr size_t kMaxPredictorCount = 64;

// A seed round is cheaper if the margin doubles the rows below the threshold
// more often than this.
constexpr double kMaxDoublingCount = 6;

// Keeps the normal equations solvable when features are equal.
constexpr double kRidgeFactor = 1 + 1e-9;

constexpr double kNoThreshold = std::numeric_limits<double>::infinity();

double SumProducts(const auto& left, const auto& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

}  // namespace

double ThresholdPredictor::PredictMaxKey(
    const CentroidDistances& distances) const {
  if (!weights_.has_value()) return kNoThreshold;
  const double key = SumProducts(*weights_, ComputeFeatures(distances));
  if (!std::isfinite(key)) return kNoThreshold;
  return is_logarithmic_ ? std::exp(key) : key;
}

void ThresholdPredictor::RecordResult(const CentroidDistances& distances,
                                      double median_key, double max_key) {
  const Sample sample{ComputeFeatures(distances), Transform(median_key),
                      Transform(max_key)};
  // A distance of zero has no logarithm.
  if (!std::isfinite(std::reduce(sample.features.begin(), sample.features.end(),
                                 sample.median_key + sample.max_key))) {
    return;
  }
  if (samples_.size() < kMaxSampleCount) samples_.emplace_back();
  samples_[recorded_count_ % kMaxSampleCount] = sample;
  if (++recorded_count_ % kSamplesPerFit == 0) FitModel();
}

double ThresholdPredictor::Transform(double distance) const {
  return is_logarithmic_ ? std::log(distance) : distance;
}

ThresholdPredictor::Features ThresholdPredictor::ComputeFeatures(
    const CentroidDistances& distances) const {
  Features features{};
  std::ranges::transform(distances, features.begin(),
                         [this](double value) { return Transform(value); });
  features.back() = 1;
  return features;
}

// The normal equations are positive definite, so elimination needs no pivoting.
ThresholdPredictor::Features ThresholdPredictor::SolveLeastSquares() const {
  constexpr size_t kSize = std::tuple_size_v<Features>;
  std::array<Features, kSize> matrix{};
  Features weights{};
  const auto add_equation = [&](size_t row, double factor,
                                const Features& coefficients, double value) {
    for (size_t i = 0; i < kSize; ++i)
      matrix[row][i] += factor * coefficients[i];
    weights[row] += factor * value;
  };
  for (const Sample& sample : samples_) {
    for (size_t row = 0; row < kSize; ++row) {
      add_equation(row, sample.features[row], sample.features, sample.max_key);
    }
  }
  for (size_t row = 0; row < kSize; ++row) matrix[row][row] *= kRidgeFactor;
  for (size_t pivot = 0; pivot < kSize; ++pivot) {
    for (size_t row = 0; row < kSize; ++row) {
      if (row == pivot) continue;
      add_equation(row, -matrix[row][pivot] / matrix[pivot][pivot],
                   matrix[pivot], weights[pivot]);
    }
  }
  for (size_t row = 0; row < kSize; ++row) weights[row] /= matrix[row][row];
  return weights;
}

void ThresholdPredictor::FitModel() {
  weights_.reset();
  Features weights = SolveLeastSquares();
  if (!std::isfinite(SumProducts(weights, weights))) return;
  std::vector<double> residuals;
  residuals.reserve(samples_.size());
  // The increase of a threshold that doubles the rows below it.
  double doubling_step = 0;
  for (const Sample& sample : samples_) {
    residuals.push_back(sample.max_key - SumProducts(weights, sample.features));
    doubling_step += sample.max_key - sample.median_key;
  }
  doubling_step /= static_cast<double>(samples_.size());
  const auto margin =
      residuals.begin() +
      static_cast<ptrdiff_t>(residuals.size() / kQueriesPerRepetition);
  std::ranges::nth_element(residuals, margin, std::greater());
  if (*margin > kMaxDoublingCount * doubling_step) return;
  weights.back() += *margin;
  weights_ = weights;
}

std::shared_ptr<ThresholdPredictor> ThresholdPredictorCache::GetPredictor(
    CollectionId collection_id, Metric metric, uint32_t k,
    uint32_t probe_count) {
  if (predictors_.size() > kMaxPredictorCount) predictors_.clear();
  auto& predictor = predictors_[{collection_id, k, probe_count}];
  if (predictor == nullptr) {
    predictor = std::make_shared<ThresholdPredictor>(metric);
  }
  return predictor;
}

}  // namespace sivf
