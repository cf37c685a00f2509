#include "coordinator/search/threshold_predictor.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <numeric>

namespace sivf {
namespace {

constexpr size_t kMaxSampleCount = 2048;
constexpr size_t kOffsetCount = size_t{1} << 16;
constexpr double kLearningRate = 0.3;

// A seed round is cheaper if the margin doubles the rows below the threshold
// more often than this.
constexpr double kMaxDoublingCount = 6;
// Covers the rounding errors when the model fits exactly.
constexpr double kMinDoublingCount = 0.1;

// Keeps the normal equations solvable when features are equal.
constexpr double kRidgeFactor = 1 + 1e-9;

constexpr double kNoThreshold = std::numeric_limits<double>::infinity();

double SumProducts(const auto& left, const auto& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

}  // namespace

bool ThresholdPredictor::IsAccurate() const {
  return weights_.has_value() && margin_ <= kMaxDoublingCount * doubling_step_;
}

double ThresholdPredictor::PredictMaxKey(const QueryPosition& position) const {
  if (!IsAccurate()) return kNoThreshold;
  const double key = SumProducts(*weights_, ComputeFeatures(position)) +
                     GetOffset(position) + margin_;
  if (!std::isfinite(key)) return kNoThreshold;
  return is_logarithmic_ ? std::exp(key) : key;
}

void ThresholdPredictor::RecordResult(const QueryPosition& position,
                                      double median_key, double max_key) {
  const double offset = GetOffset(position);
  const Sample sample{ComputeFeatures(position), Transform(median_key) - offset,
                      Transform(max_key) - offset};
  // A distance of zero has no logarithm.
  if (!std::isfinite(std::reduce(sample.features.begin(), sample.features.end(),
                                 sample.median_key + sample.max_key))) {
    return;
  }
  if (weights_.has_value()) {
    // The limit keeps a near duplicate from distorting its lists.
    const double residual =
        std::clamp(sample.max_key - SumProducts(*weights_, sample.features),
                   -2 * doubling_step_, 2 * doubling_step_);
    list_offsets_.resize(kOffsetCount);
    for (const ListId list_id : position.nearest_list_ids) {
      list_offsets_[list_id % kOffsetCount] +=
          static_cast<float>(kLearningRate * residual);
    }
  }
  if (samples_.size() < kMaxSampleCount) samples_.emplace_back();
  samples_[recorded_count_ % kMaxSampleCount] = sample;
  if (++recorded_count_ % kSamplesPerFit == 0) FitModel();
}

double ThresholdPredictor::Transform(double distance) const {
  return is_logarithmic_ ? std::log(distance) : distance;
}

ThresholdPredictor::Features ThresholdPredictor::ComputeFeatures(
    const QueryPosition& position) const {
  Features features{};
  std::ranges::transform(position.distances, features.begin(),
                         [this](double value) { return Transform(value); });
  features.back() = 1;
  return features;
}

double ThresholdPredictor::GetOffset(const QueryPosition& position) const {
  if (list_offsets_.empty()) return 0;
  double sum = 0;
  for (const ListId list_id : position.nearest_list_ids) {
    sum += list_offsets_[list_id % kOffsetCount];
  }
  return sum / static_cast<double>(position.nearest_list_ids.size());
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
  doubling_step_ = 0;
  for (const Sample& sample : samples_) {
    residuals.push_back(sample.max_key - SumProducts(weights, sample.features));
    doubling_step_ += sample.max_key - sample.median_key;
  }
  doubling_step_ /= static_cast<double>(samples_.size());
  const auto margin =
      residuals.begin() +
      static_cast<ptrdiff_t>(residuals.size() / kQueriesPerRepetition);
  std::ranges::nth_element(residuals, margin, std::greater());
  margin_ = std::max(*margin, kMinDoublingCount * doubling_step_);
  weights_ = weights;
}

std::shared_ptr<ThresholdPredictor> ThresholdPredictorCache::GetPredictor(
    CollectionId collection_id, const RoutingModel& model, uint32_t k,
    uint32_t probe_count) {
  Entry& entry =
      entries_[{collection_id, model.GetFingerprint(), k, probe_count}];
  entry.last_use = ++use_count_;
  if (entry.predictor == nullptr) {
    entry.predictor = std::make_shared<ThresholdPredictor>(model.GetMetric());
  }
  if (entries_.size() > kMaxPredictorCount) {
    entries_.erase(std::ranges::min_element(
        entries_, {}, [](const auto& other) { return other.second.last_use; }));
  }
  return entry.predictor;
}

}  // namespace sivf
