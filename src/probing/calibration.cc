#include "probing/calibration.h"

#include <algorithm>
#include <cmath>

namespace sivf {
namespace {

// journal/probe-rule.md has the measurements behind these constants.

// Between rows this many ranks apart, the excess of evenly spread rows grows by
// this factor only among the first few.
constexpr size_t kJumpRankCount = 8;
constexpr double kJumpFactor = 1.6;

// A bound at this distance is wrong in one of 740 measurements.
constexpr double kStandardErrorCount = 3;

// The rest of the allowed miss is reserved: under skewed traffic a few popular
// queries weigh heavily, and they may be harder than the average one.
constexpr double kUsedMissShare = 0.9;
// In a small collection, a stored row has attracted its centroid, so it is
// easier than an unseen query. Lists are also cheap there.
constexpr uint64_t kSmallRowCount = 1'000'000;
constexpr double kSmallUsedMissShare = 0.75;

// With few lists, a minority of the queries can be much harder than the mean.
// So below this size the margin is at least that of the third trial.
constexpr uint64_t kTinyRowCount = 250'000;
// Above this target, that margin would leave a quarter of the permitted miss,
// so the least one is that of the second trial.
constexpr double kHighTargetRecall = 0.98;

// Keeps the logarithm of a trial without a miss finite.
constexpr double kMinMissShare = 1e-4;

// The upper confidence bound of the missed share, and the mean probe count.
struct TrialSummary {
  double miss_bound = 0;
  double probe_count = 0;
};

TrialSummary SummarizeTrial(const RecallTrials& trials, size_t index) {
  const auto count = static_cast<double>(trials.size());
  double mean = 0;
  double mean_square = 0;
  double probe_count = 0;
  for (const std::vector<RecallTrial>& query : trials) {
    const double miss = 1 - query[index].recall;
    mean += miss / count;
    mean_square += miss * miss / count;
    probe_count += query[index].probe_count / count;
  }
  const double standard_error =
      std::sqrt(std::max(0.0, mean_square - (mean * mean)) / (count - 1));
  return {
      std::max(kMinMissShare, mean + (kStandardErrorCount * standard_error)),
      probe_count};
}

FittedMargin RoundResult(double margin, double probe_count) {
  return {static_cast<float>(margin),
          static_cast<uint32_t>(std::max(1L, std::lround(probe_count)))};
}

}  // namespace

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

// The logarithm of the miss is nearly linear in the margin.
FittedMargin FitMargin(const RecallTrials& trials, double target_recall,
                       uint64_t row_count) {
  const double allowed_miss =
      (row_count < kSmallRowCount ? kSmallUsedMissShare : kUsedMissShare) *
      (1 - target_recall);
  const size_t first_tiny = target_recall > kHighTargetRecall ? 1 : 2;
  const size_t first = row_count < kTinyRowCount ? first_tiny : 0;
  TrialSummary lower = SummarizeTrial(trials, first);
  if (lower.miss_bound <= allowed_miss) {
    // These queries do not show at which margin hits begin to be missed.
    const size_t index = std::max<size_t>(first, 1);
    return RoundResult(kTrialMargins[index],
                       SummarizeTrial(trials, index).probe_count);
  }
  for (size_t i = first + 1; i < kTrialMargins.size(); ++i) {
    const TrialSummary upper = SummarizeTrial(trials, i);
    if (upper.miss_bound <= allowed_miss) {
      const double weight = std::log(lower.miss_bound / allowed_miss) /
                            std::log(lower.miss_bound / upper.miss_bound);
      return RoundResult(
          std::lerp(kTrialMargins[i - 1], kTrialMargins[i], weight),
          std::lerp(lower.probe_count, upper.probe_count, weight));
    }
    lower = upper;
  }
  // Beyond the last trial, assume that the miss halves per two units.
  return RoundResult(
      std::min<double>(kMaxCalibratedMargin,
                       kTrialMargins.back() +
                           (2 * std::log2(lower.miss_bound / allowed_miss))),
      lower.probe_count);
}

}  // namespace sivf
