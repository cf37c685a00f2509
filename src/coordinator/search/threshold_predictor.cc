#include "coordinator/search/threshold_predictor.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <functional>
#include <limits>
#include <numeric>

namespace sivf {
namespace {

constexpr size_t kMaxSampleCount = 2048;
constexpr size_t kSamplesPerFit = 256;
constexpr size_t kOffsetCount = size_t{1} << 16;
constexpr double kLearningRate = 0.3;

// The margin doubles the rows below the threshold at most this often. A seed
// round is cheaper if more than one query in this many is then repeated.
constexpr double kMaxDoublingCount = 6;
constexpr size_t kMinQueriesPerRepetition = 64;
// Covers the rounding errors when the model fits exactly.
constexpr double kMinDoublingCount = 0.1;

// The ridge penalty of a feature is its variance times this many samples. The
// least variance keeps the equations solvable when a feature is constant.
constexpr double kRidgeSampleCount = 0.5;
constexpr double kMinVariance = 1e-18;

// The standard deviation of a normal distribution over its median deviation.
constexpr double kDeviationPerMedian = 1.48;

constexpr double kNoThreshold = std::numeric_limits<double>::infinity();

// Returns the value that one in `divisor` further samples exceeds, or the
// greatest if there are fewer `values` than that. Reorders them.
double FindUpperQuantile(std::span<double> values, size_t divisor) {
  const size_t rank = std::max<size_t>(values.size() / divisor, 1);
  const auto quantile = values.begin() + static_cast<ptrdiff_t>(rank - 1);
  std::ranges::nth_element(values, quantile, std::greater());
  return *quantile;
}

// Adds `factor` times `source` to `destination`.
template <size_t kSize>
void AddMultiple(double factor, const std::array<double, kSize>& source,
                 std::array<double, kSize>& destination) {
  for (size_t i = 0; i < kSize; ++i) destination[i] += factor * source[i];
}

}  // namespace

double ThresholdPredictor::LinearModel::EstimateKey(
    const Features& features) const {
  return std::inner_product(features.begin(), features.end(),
                            coefficients.begin(), intercept);
}

double ThresholdPredictor::PredictMaxKey(const QueryPosition& position) const {
  if (!is_accurate_ || !model_.has_value()) return kNoThreshold;
  const double key =
      model_->EstimateKey(position.features) + GetOffset(position) + margin_;
  return std::isfinite(key) ? position.DenormalizeKey(key) : kNoThreshold;
}

void ThresholdPredictor::RecordResult(const QueryPosition& position,
                                      double median_key, double max_key) {
  const double offset = GetOffset(position);
  const Sample sample{position.features,
                      position.NormalizeKey(median_key) - offset,
                      position.NormalizeKey(max_key) - offset};
  // A distance of zero has no logarithm.
  if (!std::isfinite(std::reduce(sample.features.begin(), sample.features.end(),
                                 sample.median_key + sample.max_key))) {
    return;
  }
  if (model_.has_value()) {
    // The limit keeps a near duplicate from distorting its lists.
    const double residual =
        std::clamp(sample.max_key - model_->EstimateKey(sample.features),
                   -2 * doubling_step_, 2 * doubling_step_);
    list_offsets_.resize(kOffsetCount);
    for (const ListId list_id : position.nearest_list_ids) {
      list_offsets_[list_id % kOffsetCount] +=
          static_cast<float>(kLearningRate * residual);
    }
  }
  if (samples_.size() < kMaxSampleCount) samples_.emplace_back();
  samples_[recorded_count_++ % kMaxSampleCount] = sample;
  if (recorded_count_ % kSamplesPerFit == 0 ||
      (recorded_count_ >= kMinSampleCount &&
       std::has_single_bit(recorded_count_))) {
    FitModel();
  }
}

double ThresholdPredictor::GetOffset(const QueryPosition& position) const {
  if (list_offsets_.empty()) return 0;
  double sum = 0;
  for (const ListId list_id : position.nearest_list_ids) {
    sum += list_offsets_[list_id % kOffsetCount];
  }
  return sum / static_cast<double>(position.nearest_list_ids.size());
}

std::vector<double> ThresholdPredictor::ComputeResiduals(
    const LinearModel& model) const {
  std::vector<double> residuals(samples_.size());
  std::ranges::transform(
      samples_, residuals.begin(), [&](const Sample& sample) {
        return sample.max_key - model.EstimateKey(sample.features);
      });
  return residuals;
}

// A query with k near duplicates has a far lower key than its position implies.
// Such samples would distort the model, and only high keys cause repetitions.
// So each fit is one step of iteratively reweighted least squares.
std::vector<double> ThresholdPredictor::ComputeSampleWeights() const {
  std::vector<double> weights(samples_.size(), 1);
  if (!model_.has_value()) return weights;
  const std::vector<double> residuals = ComputeResiduals(*model_);
  std::vector<double> magnitudes(residuals.size());
  std::ranges::transform(residuals, magnitudes.begin(),
                         [](double residual) { return std::abs(residual); });
  const double deviation =
      kDeviationPerMedian * FindUpperQuantile(magnitudes, /*divisor=*/2);
  for (size_t i = 0; i < residuals.size(); ++i) {
    if (residuals[i] >= -deviation) continue;
    const double ratio = deviation / residuals[i];
    weights[i] = ratio * ratio;
  }
  return weights;
}

// The normal equations are positive definite, so elimination needs no pivoting.
ThresholdPredictor::LinearModel ThresholdPredictor::SolveLeastSquares(
    std::span<const double> weights) const {
  constexpr size_t kSize = QueryPosition::kFeatureCount;
  using Row = std::array<double, kSize + 1>;  // The features, then the key.
  const auto make_row = [](const Sample& sample) {
    Row row{};
    std::ranges::copy(sample.features, row.begin());
    row.back() = sample.max_key;
    return row;
  };
  const double weight_sum = std::reduce(weights.begin(), weights.end());
  Row means{};
  for (size_t i = 0; i < samples_.size(); ++i) {
    AddMultiple(weights[i] / weight_sum, make_row(samples_[i]), means);
  }
  std::array<Row, kSize> equations{};
  for (size_t i = 0; i < samples_.size(); ++i) {
    Row centered = make_row(samples_[i]);
    AddMultiple(-1, means, centered);
    const double share = weights[i] / weight_sum;
    for (size_t row = 0; row < kSize; ++row) {
      AddMultiple(share * centered[row], centered, equations[row]);
    }
  }
  for (size_t row = 0; row < kSize; ++row) {
    double& variance = equations[row][row];
    variance += (variance * kRidgeSampleCount / weight_sum) + kMinVariance;
  }
  for (size_t pivot = 0; pivot < kSize; ++pivot) {
    for (size_t row = 0; row < kSize; ++row) {
      if (row == pivot) continue;
      AddMultiple(-equations[row][pivot] / equations[pivot][pivot],
                  equations[pivot], equations[row]);
    }
  }
  LinearModel model{.intercept = means.back()};
  for (size_t row = 0; row < kSize; ++row) {
    model.coefficients[row] = equations[row].back() / equations[row][row];
    model.intercept -= model.coefficients[row] * means[row];
  }
  return model;
}

void ThresholdPredictor::FitModel() {
  const LinearModel model = SolveLeastSquares(ComputeSampleWeights());
  model_.reset();
  is_accurate_ = false;
  // It is not finite if any coefficient is not.
  if (!std::isfinite(model.intercept)) return;
  model_ = model;
  const auto sample_count = static_cast<double>(samples_.size());
  doubling_step_ = 0;
  for (const Sample& sample : samples_) {
    doubling_step_ += (sample.max_key - sample.median_key) / sample_count;
  }
  // The errors of new queries exceed the residuals of the fitted samples.
  const double error_factor = (sample_count + QueryPosition::kFeatureCount) /
                              (sample_count - QueryPosition::kFeatureCount);
  std::vector<double> residuals = ComputeResiduals(model);
  const auto find_margin = [&](size_t queries_per_repetition) {
    return error_factor * FindUpperQuantile(residuals, queries_per_repetition);
  };
  const double max_margin = kMaxDoublingCount * doubling_step_;
  is_accurate_ = find_margin(kMinQueriesPerRepetition) <= max_margin;
  margin_ = std::clamp(find_margin(queries_per_repetition_),
                       kMinDoublingCount * doubling_step_, max_margin);
}

std::shared_ptr<ThresholdPredictor> ThresholdPredictorCache::GetPredictor(
    CollectionId collection_id, const RoutingModel& model, uint32_t k,
    uint32_t probe_count) {
  Entry& entry =
      entries_[{collection_id, model.GetFingerprint(), k, probe_count}];
  entry.last_use = ++use_count_;
  if (entry.predictor == nullptr) {
    entry.predictor =
        std::make_shared<ThresholdPredictor>(queries_per_repetition_);
  }
  if (entries_.size() > kMaxPredictorCount) {
    entries_.erase(std::ranges::min_element(
        entries_, {}, [](const auto& other) { return other.second.last_use; }));
  }
  return entry.predictor;
}

}  // namespace sivf
