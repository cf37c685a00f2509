#include "controller/policy/recall_policy.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

#include "metadata/probe_inputs.h"
#include "metadata/recall_methods.h"

namespace sivf {
namespace {

// journal/effort-levels.md has the measurements behind these constants.

// For this many audits after a violation, the raised level stays only while
// this bound of its miss is permitted.
constexpr size_t kConfirmingAuditCount = 2 * ClassAudits::kMinAuditCount;
constexpr double kConfirmedErrorCount = 2;
// The audits of a minute cannot show a recall@1 that is 0.01 too low. So the
// first ones of a class must exclude this multiple of the permitted miss.
constexpr double kFirstMissFactor = 1.2;
// A new level has a stricter bound, so that it lasts.
constexpr double kNewErrorCount = 3;
constexpr double kNewMissShare = 0.9;

// The tests of the latest audits are repeated often, so a proof must be strict.
constexpr size_t kMinViolationCount = 8;
constexpr double kProofErrorCount = 3;
constexpr double kSuspicionErrorCount = 1;
// From kMinAuditCount audits on, a weaker bound shows a violation. From
// kMaxAuditCount on, the mean itself does, so that no deficit lasts.
constexpr double kViolationErrorCount = 1;

// High recall is only a cost, so a decrease waits for more audits.
constexpr size_t kMinDecreaseCount = 2 * ClassAudits::kMinAuditCount;

bool IsShare(double value) { return value >= 0 && value <= 1; }

// Returns `trials` with their greatest weights lowered, until none has over one
// part in `min_count` of the total. They are then as precise as `min_count`
// equal ones, of which it requires at least that many. On an overloaded node,
// one audit stands for thousands of searches, and would decide alone. See
// journal/bug-overload-raises-effort-level.md.
std::vector<LevelTrial> LimitWeights(std::span<const LevelTrial> trials,
                                     size_t min_count) {
  std::vector<double> weights(trials.size());
  std::ranges::transform(trials, weights.begin(), &LevelTrial::weight);
  std::ranges::sort(weights);
  // The limit is the least quotient of the sum of all but the greatest n
  // weights by `min_count` - n.
  double limit = weights.back();
  double sum = 0;
  for (size_t i = 0; i < weights.size(); ++i) {
    sum += weights[i];
    const size_t greater_count = weights.size() - 1 - i;
    if (greater_count >= min_count) continue;
    limit =
        std::min(limit, sum / static_cast<double>(min_count - greater_count));
  }
  std::vector<LevelTrial> limited(trials.begin(), trials.end());
  for (LevelTrial& trial : limited) {
    trial.weight = std::min(trial.weight, limit);
  }
  return limited;
}

}  // namespace

void ClassAudits::RecordTrial(const LevelTrial& trial) {
  if (trials_.size() == kMaxAuditCount) trials_.erase(trials_.begin());
  trials_.push_back(trial);
  if (confirming_audit_count_ > 0) --confirming_audit_count_;
}

std::optional<std::vector<LevelTrial>> ClassAudits::FindViolation(
    EffortLevel level) const {
  for (size_t count = kMinViolationCount; count <= trials_.size(); count *= 2) {
    const std::span latest = std::span(trials_).last(count);
    if (ExceedsPermittedMiss(latest, level, -kProofErrorCount)) {
      return std::vector(latest.begin(), latest.end());
    }
    if (count < kMinAuditCount) continue;
    std::vector<LevelTrial> limited = LimitWeights(latest, kMinAuditCount);
    if (ExceedsPermittedMiss(
            limited, level,
            count == kMaxAuditCount ? 0 : -kViolationErrorCount)) {
      return limited;
    }
  }
  return std::nullopt;
}

bool ClassAudits::ExceedsPermittedMiss(std::span<const LevelTrial> trials,
                                       EffortLevel level,
                                       double error_count) const {
  return MissBound(trials, error_count).GetMiss(level) > permitted_miss_;
}

std::optional<ClassAudits::Verdict> ClassAudits::JudgeLevel(EffortLevel level) {
  const auto fit_level = [&](std::span<const LevelTrial> trials) {
    return FitLevel(trials, kNewErrorCount, kNewMissShare * permitted_miss_,
                    permitted_miss_);
  };
  if (const auto violation = FindViolation(level)) {
    trials_.erase(trials_.begin(), trials_.end() - std::ssize(*violation));
    confirming_audit_count_ = kConfirmingAuditCount;
    return Verdict{std::max(level, fit_level(*violation)),
                   trials_.size() >= kMinAuditCount};
  }
  // The few audits of a violation often understate the needed level, and a
  // second proof of the smaller deficit would take far more of them.
  if (trials_.size() < kMinAuditCount) {
    if (confirming_audit_count_ == 0 ||
        !ExceedsPermittedMiss(trials_, level, 0)) {
      return std::nullopt;
    }
    return Verdict{std::max(level, fit_level(trials_)), false};
  }
  if (confirming_audit_count_ > 0 || trials_.size() < kMinDecreaseCount) {
    const std::vector<LevelTrial> limited =
        LimitWeights(trials_, kMinAuditCount);
    const double factor = confirming_audit_count_ > 0 ? 1 : kFirstMissFactor;
    if (MissBound(limited, kConfirmedErrorCount).GetMiss(level) >
        factor * permitted_miss_) {
      return Verdict{std::max(level, fit_level(limited)), true};
    }
  }
  const EffortLevel fitted = fit_level(trials_);
  return Verdict{fitted < level && IsStable(fitted) ? fitted : level, true};
}

bool ClassAudits::IsStable(EffortLevel level) const {
  return trials_.size() >= kMinDecreaseCount && !SuggestsLowRecall(level);
}

bool ClassAudits::SuggestsLowRecall(EffortLevel level) const {
  constexpr size_t kMinMeanCount = kMinAuditCount / 2;
  for (size_t count = kMinViolationCount; count <= trials_.size(); count *= 2) {
    const std::span latest = std::span(trials_).last(count);
    if (ExceedsPermittedMiss(latest, level, -kSuspicionErrorCount) ||
        (count >= kMinMeanCount &&
         ExceedsPermittedMiss(LimitWeights(latest, kMinMeanCount), level, 0))) {
      return true;
    }
  }
  return false;
}

void RecallPolicy::ObserveManifest(const proto::Manifest& manifest) {
  const proto::RecallConditions conditions = GetRecallConditions(manifest);
  if (!AreConditionsEqual(conditions, conditions_)) *this = {};
  conditions_ = conditions;
  const double miss_factor = GetEffortLevels(manifest).ComputeMissFactor();
  if (miss_factor != miss_factor_) served_recalls_.clear();
  miss_factor_ = miss_factor;
}

void RecallPolicy::RecordSample(const proto::RecallSample& sample) {
  LevelTrial trial{.weight = sample.query_count()};
  const bool is_valid = IsShare(sample.recall()) &&
                        std::isnormal(trial.weight) && trial.weight > 0 &&
                        sample.class_index() < SearchClass::kCount &&
                        sample.misses_size() == std::ssize(trial.misses) &&
                        std::ranges::all_of(sample.misses(), IsShare);
  if (!is_valid || !AreConditionsEqual(sample.conditions(), conditions_)) {
    return;
  }
  std::ranges::copy(sample.misses(), trial.misses.begin());
  ClassState& state =
      classes_
          .try_emplace(sample.class_index(),
                       ClassState{ClassAudits(1 - conditions_.target_recall())})
          .first->second;
  state.audits.RecordTrial(trial);
  state.has_new_samples = true;
  if (sample.miss_factor() != miss_factor_) return;
  if (served_recalls_.size() == kMaxSampleCount) served_recalls_.pop_front();
  served_recalls_.push_back({sample.recall(), trial.weight});
}

void RecallPolicy::EvaluateSamples(const proto::Manifest& manifest) {
  const EffortLevels levels = GetEffortLevels(manifest);
  for (auto& [index, state] : classes_) {
    const SearchClass search_class = SearchClass::FromIndex(index);
    const EffortLevel initial_level =
        levels.OmitAudits().GetLevel(search_class);
    if (std::exchange(state.initial_level, initial_level) != initial_level) {
      state.verdict.reset();
    } else if (!state.has_new_samples) {
      continue;
    }
    state.has_new_samples = false;
    const EffortLevel level = levels.GetLevel(search_class);
    state.was_audited &= levels.IsAudited(search_class);
    if (const auto verdict = state.audits.JudgeLevel(level)) {
      state.verdict = verdict;
      state.was_audited &= verdict->is_audited && verdict->level <= level;
    }
    state.is_stable = state.was_audited ? !state.audits.SuggestsLowRecall(level)
                                        : state.audits.IsStable(level);
  }
}

std::optional<proto::RecallEstimate> RecallPolicy::GetEstimate() const {
  if (classes_.empty()) return std::nullopt;
  proto::RecallEstimate estimate;
  *estimate.mutable_conditions() = conditions_;
  estimate.set_miss_factor(miss_factor_);
  estimate.set_sample_count(served_recalls_.size());
  double recall_sum = 0;
  double weight_sum = 0;
  for (const auto& [recall, weight] : served_recalls_) {
    recall_sum += weight * recall;
    weight_sum += weight;
  }
  if (weight_sum > 0) estimate.set_mean_recall(recall_sum / weight_sum);
  for (const auto& [index, state] : classes_) {
    if (state.is_stable) estimate.add_stable_class_indexes(index);
  }
  return estimate;
}

std::optional<proto::AuditedLevels> RecallPolicy::ChooseLevels(
    const proto::Manifest& manifest) const {
  if (!AreConditionsEqual(GetRecallConditions(manifest), conditions_)) {
    return std::nullopt;
  }
  const EffortLevels current = GetEffortLevels(manifest);
  proto::AuditedLevels chosen;
  chosen.set_fingerprint(conditions_.fingerprint());
  chosen.set_target_recall(conditions_.target_recall());
  bool has_changed = false;
  for (uint32_t index = 0; index < SearchClass::kCount; ++index) {
    const SearchClass search_class = SearchClass::FromIndex(index);
    const ClassAudits::Verdict stored{index < current.audited_levels.size()
                                          ? current.audited_levels[index]
                                          : 0,
                                      current.IsAudited(search_class)};
    ClassAudits::Verdict verdict = stored;
    const auto found = classes_.find(index);
    if (found != classes_.end() && found->second.verdict.has_value() &&
        found->second.initial_level ==
            current.OmitAudits().GetLevel(search_class)) {
      verdict = *found->second.verdict;
      // Only a level above the calibrated one has an effect, and a later
      // calibration may be lower.
      if (verdict.level <= current.GetCalibratedLevel(search_class)) {
        verdict.level = 0;
      }
    }
    has_changed |= verdict != stored;
    if (verdict == ClassAudits::Verdict()) continue;
    const auto size = static_cast<int>(index);
    chosen.mutable_levels()->Resize(size, 0);
    chosen.mutable_is_audited()->Resize(size, false);
    chosen.add_levels(verdict.level);
    chosen.add_is_audited(verdict.is_audited);
  }
  if (!has_changed) return std::nullopt;
  return chosen;
}

}  // namespace sivf
