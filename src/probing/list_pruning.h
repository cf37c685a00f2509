// How much of each probed list a scan skips. The loss of a setting depends on
// the density of the rows, so the calibration of a large collection measures
// it, and then fits the levels with the cheapest setting that loses little. See
// journal/measured-pruning.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "kernels/distance.h"

namespace sivf {

struct ListPruning {
  friend bool operator==(const ListPruning&, const ListPruning&) = default;

  // Multiplies ScanMargins::list of each level.
  float list_margin = 1;
  // Is added to the multiple of ProbeGoal::ComputeCutoff. May be infinite.
  float cutoff_increase = 0;
};

// The setting with which the others are compared. It scans nearly every row.
inline constexpr ListPruning kWidestPruning = {
    2, std::numeric_limits<float>::infinity()};

// Returns whether a calibration measures the pruning. Below a million rows, the
// default loses little, and the measurement would cost more than it can save.
// Under kDot, a few long rows can be most hits, and a sample misses them.
bool MeasuresPruning(Metric metric, uint64_t row_count);

// The settings of one measurement, cheapest first.
struct PruningCandidates {
  // Returns the first setting whose element of `losses` is small enough, or
  // else `fallback`. A loss is the mean share of the hits of kWidestPruning
  // that a search misses.
  ListPruning SelectCheapest(std::span<const double> losses,
                             double permitted_miss) const;

  std::vector<ListPruning> settings;
  double max_loss_share = 0;  // Of the permitted miss.
  ListPruning fallback;
};

// The first measurement has no cutoff, since many searches have none.
PruningCandidates GetMarginCandidates();

// The second one adds the cutoff to the selected `list_margin`.
PruningCandidates GetCutoffCandidates(float list_margin);

}  // namespace sivf
