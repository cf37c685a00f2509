#include "probing/calibration.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

namespace sivf {
namespace {

// journal/effort-levels.md has the measurements behind these constants.

// Between rows this many ranks apart, the excess of evenly spread rows grows by
// this factor only among the first few.
constexpr size_t kJumpRankCount = 8;
constexpr double kJumpFactor = 1.6;

// A bound at this distance is wrong in one of 740 measurements.
constexpr double kErrorCount = 3;

// The rest of the permitted miss is reserved: under skewed traffic a few
// popular queries weigh heavily, and they may be harder than the average one.
constexpr double kUsedMissShare = 0.9;
// In a small collection, a stored row has attracted its centroid, so it is
// easier than an unseen query.
constexpr uint64_t kSmallRowCount = 1'000'000;
constexpr double kSmallUsedMissShare = 0.85;

// There, none of a permitted miss up to this one is reserved: with so few
// misses, the standard errors alone take about a quarter of it.
constexpr double kMaxUnreservedMiss = 0.01;

// The queries of a dense region need the most lists, and would take the miss
// that the others leave. So the sixth with the most lists must reach the target
// by itself, at this many standard errors.
constexpr size_t kHardQueryDivisor = 6;
constexpr double kHardErrorCount = 0.5;

// For the lower end of a bucket, which only few searches have.
constexpr double kLowerEndErrorCount = 1.5;

// The level 0 is reserved for trials that show no reliable lower limit; see
// EffortLevels::GetLevel. They miss less than this part of the used miss there,
// or belong to a small collection and need less than this level.
constexpr double kBoundingMissShare = 0.6;
constexpr EffortLevel kMinSmallBoundingLevel = 4;

// For a k that was not measured. The estimate accounts for k, but a central
// query uses none, so its level grows with each bucket.
constexpr EffortLevel kExtrapolationHeadroom = 4;
constexpr EffortLevel kCentralLevelsPerBucket = 8;

// Where central queries need more on average, their level with its confidence
// bound and its headroom is about 60.
constexpr EffortLevel kMaxPreciseCentralLevel = 48;

// Returns the trials that scan the most lists at the least level. At greater
// ones, those of sparse regions scan many lists too.
std::vector<LevelTrial> SelectHardTrials(std::vector<LevelTrial> trials) {
  std::ranges::sort(trials, std::greater(), [](const LevelTrial& trial) {
    return trial.probe_counts.front();
  });
  trials.resize(1 + (trials.size() / kHardQueryDivisor));
  return trials;
}

}  // namespace

bool SharesNextTrials(size_t bucket, uint64_t row_count) {
  return row_count <= kMaxCoarseCalibrationRowCount &&
         kBucketKs[bucket] < kTypicalK && bucket % 2 == 1;
}

std::vector<RowId> SelectNearDuplicates(std::span<const RowExcess> rows) {
  size_t count = 0;
  for (size_t rank = 0; rank + kJumpRankCount < rows.size(); ++rank) {
    const double spread = std::max(-rows[0].excess, rows[rank].excess);
    if (rows[rank + kJumpRankCount].excess > kJumpFactor * spread)
      count = rank + 1;
  }
  std::vector<RowId> ids(count);
  std::ranges::transform(rows.first(count), ids.begin(), &RowExcess::id);
  return ids;
}

void CalibrationTrials::Append(const CalibrationTrials& other) {
  for (size_t bucket = 0; bucket < kBucketKs.size(); ++bucket) {
    std::ranges::copy(other.unseen_items[bucket],
                      std::back_inserter(unseen_items[bucket]));
    std::ranges::copy(other.further_views[bucket],
                      std::back_inserter(further_views[bucket]));
  }
  std::ranges::copy(other.pruning_losses, std::back_inserter(pruning_losses));
}

std::vector<double> CalibrationTrials::ComputeMeanLosses() const {
  std::vector<double> means;
  for (const std::vector<double>& losses : pruning_losses) {
    means.resize(losses.size());
    for (size_t i = 0; i < losses.size(); ++i) {
      means[i] += losses[i] / static_cast<double>(pruning_losses.size());
    }
  }
  return means;
}

bool NeedsMostLists(const CalibrationTrials& trials, double target_recall) {
  const std::vector<LevelTrial>& typical = trials.GetTypicalTrials();
  return !typical.empty() &&
         MissBound(typical, 0).GetMiss(kMaxPreciseCentralLevel) >
             1 - target_recall;
}

std::vector<EffortLevel> FitBucketLevels(const CalibrationTrials& trials,
                                         double target_recall,
                                         uint64_t row_count, QueryType type) {
  const double permitted_miss = 1 - target_recall;
  const double used_miss =
      row_count >= kSmallRowCount
          ? kUsedMissShare * permitted_miss
          : std::max(kSmallUsedMissShare * permitted_miss,
                     std::min(permitted_miss, kMaxUnreservedMiss));
  std::vector<EffortLevel> levels;
  EffortLevel lower_end_level = 0;
  for (size_t bucket = 0; bucket < kBucketKs.size(); ++bucket) {
    if (trials.unseen_items[bucket].empty()) break;
    EffortLevel level = std::exchange(lower_end_level, 0);
    for (const auto* series :
         {&trials.unseen_items[bucket], &trials.further_views[bucket]}) {
      if (series->empty()) continue;
      level = std::max(
          {level, FitLevel(*series, kErrorCount, used_miss, permitted_miss),
           std::min(kAllListsLevel,
                    FitLevel(SelectHardTrials(*series), kHardErrorCount,
                             permitted_miss, permitted_miss))});
      if (MissBound(*series, 0).GetMiss(0) > kBoundingMissShare * used_miss) {
        level = std::max<EffortLevel>(level, 1);
      }
      lower_end_level =
          std::max(lower_end_level, FitLevel(*series, kLowerEndErrorCount,
                                             permitted_miss, permitted_miss));
    }
    const bool is_unreliable =
        row_count < kSmallRowCount && level < kMinSmallBoundingLevel;
    levels.push_back(is_unreliable ? 0 : level);
  }
  EffortLevel last = levels.empty() ? kAllListsLevel : levels.back();
  if (last == 0 && type != QueryType::kCentral) last = kUnboundedLevel;
  for (EffortLevel count = 1; levels.size() < kBucketKs.size(); ++count) {
    const EffortLevel increase = type == QueryType::kCentral
                                     ? count * kCentralLevelsPerBucket
                                     : kExtrapolationHeadroom;
    levels.push_back(std::max(last, std::min(last + increase, kAllListsLevel)));
  }
  return levels;
}

}  // namespace sivf
