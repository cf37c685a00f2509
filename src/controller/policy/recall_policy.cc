#include "controller/policy/recall_policy.h"

#include <algorithm>
#include <cmath>

#include "metadata/recall_methods.h"

namespace sivf {
namespace {

// The test is repeated after every sample, so it must be strict.
constexpr double kStandardErrorCount = 3;

// These are shares of the allowed miss. The factor stays while the miss is
// between the first and 1, and a change aims at the middle.
constexpr double kMinMissShare = 0.6;
constexpr double kIntendedMissShare = 0.8;

constexpr double kMinDecreaseRatio = 0.5;

// Low recall is a wrong result and high recall only a cost, so a decrease of
// the factor needs more samples, and far more after one had to be reversed.
constexpr uint64_t kDecreaseSampleCount = 500;
constexpr uint64_t kReversedDecreaseSampleCount = 50'000;

}  // namespace

void RecallPolicy::SetConditions(const proto::RecallConditions& conditions) {
  if (AreConditionsEqual(conditions, conditions_)) return;
  if (conditions.fingerprint() != conditions_.fingerprint() ||
      conditions.target_recall() != conditions_.target_recall()) {
    *this = {};
  }
  if (conditions.miss_factor() < conditions_.miss_factor()) {
    last_change_ = Change::kDecrease;
  } else if (last_change_ == Change::kDecrease) {
    last_change_ = Change::kReversal;
  }
  conditions_ = conditions;
  samples_.clear();
  recorded_count_ = 0;
}

void RecallPolicy::RecordSample(const proto::RecallSample& sample) {
  const bool is_valid =
      sample.recall() >= 0 && sample.recall() <= 1 && sample.query_count() > 0;
  if (!is_valid || !AreConditionsEqual(sample.conditions(), conditions_))
    return;
  if (samples_.size() == kMaxSampleCount) samples_.pop_front();
  samples_.push_back(
      {1 - sample.recall(), static_cast<double>(sample.query_count())});
  ++recorded_count_;
}

RecallPolicy::MissStatistics RecallPolicy::ComputeStatistics() const {
  double weight_sum = 0;
  double squared_weight_sum = 0;
  double miss_sum = 0;
  double squared_miss_sum = 0;
  for (const auto& [miss, weight] : samples_) {
    weight_sum += weight;
    squared_weight_sum += weight * weight;
    miss_sum += weight * miss;
    squared_miss_sum += weight * miss * miss;
  }
  const double mean = miss_sum / weight_sum;
  // Kish's effective sample size.
  const double count = weight_sum * weight_sum / squared_weight_sum;
  // The last term stands for one unseen sample of the greatest deviation, since
  // a few equal samples do not prove a low variance.
  const double variance =
      (squared_miss_sum / weight_sum) - (mean * mean) + (1 / count);
  return {mean, std::sqrt(variance / count)};
}

std::optional<proto::RecallEstimate> RecallPolicy::GetEstimate() const {
  if (samples_.empty()) return std::nullopt;
  proto::RecallEstimate estimate;
  *estimate.mutable_conditions() = conditions_;
  estimate.set_mean_recall(1 - ComputeStatistics().mean);
  estimate.set_sample_count(samples_.size());
  return estimate;
}

std::optional<double> RecallPolicy::ChooseMissFactor() const {
  if (samples_.empty()) return std::nullopt;
  const auto [mean, standard_error] = ComputeStatistics();
  const double margin = kStandardErrorCount * standard_error;
  const double allowed_miss = 1 - conditions_.target_recall();
  const double intended_miss = kIntendedMissShare * allowed_miss;
  const bool may_decrease =
      recorded_count_ >= (last_change_ == Change::kReversal
                              ? kReversedDecreaseSampleCount
                              : kDecreaseSampleCount);
  double ratio = 1;
  if (mean - margin > allowed_miss) {
    ratio = mean / intended_miss;
  } else if (may_decrease && mean + margin < kMinMissShare * allowed_miss) {
    // The root keeps the target even if the miss grows with the square.
    ratio =
        std::max(kMinDecreaseRatio, std::sqrt((mean + margin) / intended_miss));
  }
  // Otherwise a factor near 1 would outlast its cause: it lowers the miss too
  // little for the preceding test.
  if (may_decrease && kMinDecreaseRatio * conditions_.miss_factor() <= 1 &&
      (mean + margin) * conditions_.miss_factor() <= allowed_miss) {
    ratio = kMinDecreaseRatio;
  }
  const double factor =
      std::clamp(conditions_.miss_factor() * ratio, 1.0, kMaxMissFactor);
  if (factor == conditions_.miss_factor()) return std::nullopt;
  return factor;
}

}  // namespace sivf
