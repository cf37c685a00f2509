#include "probing/level_trials.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sivf {
namespace {

// Keeps the logarithm of a bound finite.
constexpr double kMinMiss = 1e-4;

// A bound that falls faster from one trial level to the next rests on too few
// misses to interpolate.
constexpr double kMaxStepFactor = 8;

// If the codes take the allowed miss, the lists may miss this part of it too.
constexpr double kMinListMissShare = 0.15;

// Returns the index of the first trial level from 1 that is at least `level`,
// and how far `level` lies toward it from the preceding one, from 0 to 1.
std::pair<size_t, double> LocateLevel(EffortLevel level) {
  const size_t upper = std::lower_bound(kTrialLevels.begin() + 1,
                                        kTrialLevels.end() - 1, level) -
                       kTrialLevels.begin();
  const double lower_level = kTrialLevels[upper - 1];
  return {upper, std::min(1.0, (level - lower_level) /
                                   (kTrialLevels[upper] - lower_level))};
}

}  // namespace

MissBound::MissBound(std::span<const LevelTrial> trials, double error_count) {
  double weight_sum = 0;
  double squared_weight_sum = 0;
  for (const LevelTrial& trial : trials) {
    weight_sum += trial.weight;
    squared_weight_sum += trial.weight * trial.weight;
  }
  // The inverse of Kish's effective sample size.
  const double resolution = squared_weight_sum / (weight_sum * weight_sum);
  for (size_t i = 0; i < misses_.size(); ++i) {
    double mean = 0;
    double mean_square = 0;
    for (const LevelTrial& trial : trials) {
      const double miss = trial.misses[i];
      mean += trial.weight / weight_sum * miss;
      mean_square += trial.weight / weight_sum * miss * miss;
    }
    // A few equal misses do not prove a high mean, so a lower bound assumes one
    // further trial of the greatest deviation.
    const double variance = std::max(0.0, mean_square - (mean * mean)) +
                            (error_count < 0 ? resolution : 0);
    misses_[i] = std::max(
        kMinMiss, mean + (error_count * std::sqrt(variance * resolution)));
  }
}

// The logarithm of the miss is nearly linear in the level.
double MissBound::GetMiss(EffortLevel level) const {
  if (level >= kExactLevel) return 0;
  const auto [upper, fraction] = LocateLevel(level);
  if (fraction == 1) return misses_[upper];
  const double first = misses_[upper - 1];
  const double second = std::max(misses_[upper], first / kMaxStepFactor);
  return first * std::pow(second / first, fraction);
}

EffortLevel MissBound::FindLevel(double miss) const {
  EffortLevel level = 0;
  while (level < kAllListsLevel && GetMiss(level) > miss) ++level;
  return level;
}

EffortLevel FitLevel(std::span<const LevelTrial> trials, double error_count,
                     double allowed_miss, double permitted_miss) {
  if (MissBound(trials, 0).GetMiss(kAllListsLevel) > permitted_miss) {
    return kExactLevel;
  }
  const MissBound bound(trials, error_count);
  return bound.FindLevel(std::max(
      allowed_miss,
      bound.GetMiss(kAllListsLevel) + (kMinListMissShare * allowed_miss)));
}

uint32_t InterpolateProbeCount(std::span<const LevelTrial> trials,
                               EffortLevel level) {
  const auto [upper, fraction] = LocateLevel(level);
  double sum = 0;
  for (const LevelTrial& trial : trials) {
    sum += std::lerp(trial.probe_counts[upper - 1], trial.probe_counts[upper],
                     fraction);
  }
  return std::max(1L, std::lround(sum / static_cast<double>(trials.size())));
}

}  // namespace sivf
