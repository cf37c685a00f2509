// Measures the probe rule with stored rows as queries. See docs/recall.md.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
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

// Returns slightly more than the greatest of `norms`, and the more, the more of
// them are near it. Results for disjoint sets combine like single norms.
double ComputeSoftMaxNorm(std::span<const double> norms);

// Compares results of ComputeSoftMaxNorm. Under kDot, even a few longer rows
// are the first hits of many queries, so they invalidate a calibration.
bool HasGainedLongRows(double calibrated_norm, double current_norm);

// Row counts by a bin index that grows with the logarithm of the norm.
using NormHistogram = std::map<int32_t, uint64_t>;

// Returns a bounded number of bins, of which the lowest also counts all shorter
// rows. Omits norms that are 0 or not finite.
NormHistogram ComputeNormHistogram(std::span<const double> norms);

// Returns whether the number of rows above any norm has grown notably. It is
// coarser than the soft maximum, but longer rows cannot mask the growth.
bool HasGainedLongRows(const NormHistogram& calibrated,
                       const NormHistogram& current);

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
