// Measures the probe rule with stored rows as queries. See docs/recall.md.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/types.h"
#include "probing/probe_rule.h"

namespace sivf {

// Calibration searches once with each of these margins.
inline constexpr std::array<float, 5> kTrialMargins = {
    kMinCalibratedMargin, -0.75, kMinDotMargin, 2, 3.5};

// Calibration replays the searches of each of kReplayedKs with these margins.
inline constexpr std::array<float, 11> kReplayedMargins = {kMinCalibratedMargin,
                                                           -0.75,
                                                           kMinDotMargin,
                                                           2,
                                                           kMaxReliableMargin,
                                                           5,
                                                           6.5,
                                                           8,
                                                           10,
                                                           12,
                                                           kExhaustiveMargin};

// A stored row is compared with this many nearest rows, to find its near
// duplicates.
inline constexpr uint32_t kDuplicateSearchK = 256;

struct RowExcess {
  RowId id = 0;
  // This row's distance less that of the query's own row. It can be negative
  // only under kDot.
  double excess = 0;
};

// Returns the `rows` that precede the last jump in their excess, which must
// ascend. An unseen query would have no such near duplicates.
std::vector<RowId> SelectNearDuplicates(std::span<const RowExcess> rows);

// What one search found.
struct RecallTrial {
  double recall = 0;
  uint32_t probe_count = 0;
  bool is_skipped = false;  // Then the fit ignores it.
};

// Per query, its searches with the different options.
using RecallTrials = std::vector<std::vector<RecallTrial>>;

struct FittedMargin {
  float margin = kUncalibratedMargin;
  uint32_t mean_probe_count = 0;
  std::vector<float> replayed_margins;  // See ProbeGoal.
};

// Returns the least margin at which unseen queries reach `target_recall` with
// high confidence. Requires at least two queries, each with a trial for each of
// kTrialMargins. If equally many results of TrialReplay::ReplayTrials follow
// these in all queries, `replayed_margins` suffice for each of them.
FittedMargin FitMargin(const RecallTrials& trials, double target_recall,
                       uint64_t row_count);

}  // namespace sivf
