// What searches at several effort levels have missed, and the level that this
// supports. Calibration and audits share it.

#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "probing/effort.h"

namespace sivf {

inline constexpr std::array<EffortLevel, 12> kTrialLevels = {
    0, 5, 10, 16, kMaxEstimatedLevel, 28, 34, 40, 48, 56, 60, kAllListsLevel};

// The searches of one query, by index into kTrialLevels.
struct LevelTrial {
  std::array<float, kTrialLevels.size()> misses{};  // 1 - recall.
  std::array<uint32_t, kTrialLevels.size()> probe_counts{};
  double weight = 1;  // The queries that it stands for.
};

// A confidence bound of the mean miss at each level.
class MissBound {
 public:
  // Lies `error_count` standard errors above the mean, or below it if that is
  // negative. Requires a trial.
  MissBound(std::span<const LevelTrial> trials, double error_count);

  // Returns 0 for kExactLevel.
  double GetMiss(EffortLevel level) const;

  // Returns the least level up to kAllListsLevel whose bound is at most `miss`.
  EffortLevel FindLevel(double miss) const;

 private:
  std::array<double, kTrialLevels.size()> misses_{};
};

// Returns the least level whose miss is at most `allowed_miss`, at a confidence
// of `error_count` standard errors. Returns kExactLevel only if the mean miss
// of all lists exceeds `permitted_miss`, since that level costs far more.
EffortLevel FitLevel(std::span<const LevelTrial> trials, double error_count,
                     double allowed_miss, double permitted_miss);

// Returns the mean probe count at `level`, and at least 1. Requires a trial.
uint32_t InterpolateProbeCount(std::span<const LevelTrial> trials,
                               EffortLevel level);

}  // namespace sivf
