#include "probing/calibration.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>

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

// The queries of a dense region need the most lists, and would take the miss
// that the others leave. So the sixth with the most lists must reach the target
// by itself, at this many standard errors.
constexpr size_t kHardQueryDivisor = 6;
constexpr double kHardStandardErrorCount = 2;

// With few lists, those queries are harder to tell from the others. So below
// this size they are fitted with less confidence, and raise the margin of a top
// 50 at most to kSafeTinyMargin. It is at least kMinTinyMargin, or the former
// if no query misses a hit.
constexpr uint64_t kTinyRowCount = 250'000;
constexpr double kTinyHardStandardErrorCount = 1;
constexpr double kSafeTinyMargin = 0.5;
constexpr double kMinTinyMargin = 0;
// Above this target, those margins would leave little of the permitted miss.
constexpr double kHighTargetRecall = 0.98;
// Below kTinyRowCount, none of a permitted miss up to this one is reserved:
// with so few misses, the standard errors alone take about a quarter of it.
// That holds only below kMinDotMargin, since searches under kDot need the
// reserve.
constexpr double kMaxUnreservedTinyMiss = 0.01;

// Keeps the logarithm of a trial without a miss finite.
constexpr double kMinMissShare = 1e-4;
// Trials without a miss are consistent with this many expected ones.
constexpr double kUnseenMissCount = 3;

// Returns the upper confidence bound of the missed share of trial `index`.
double BoundMiss(const RecallTrials& trials, size_t index,
                 double standard_error_count) {
  const auto count = static_cast<double>(std::ranges::count_if(
      trials, [&](const auto& query) { return !query[index].is_skipped; }));
  if (count < 2) return kMinMissShare;
  double mean = 0;
  double mean_square = 0;
  for (const std::vector<RecallTrial>& query : trials) {
    if (query[index].is_skipped) continue;
    const double miss = 1 - query[index].recall;
    mean += miss / count;
    mean_square += miss * miss / count;
  }
  const double standard_error =
      std::sqrt(std::max(0.0, mean_square - (mean * mean)) / (count - 1));
  return std::max(kMinMissShare,
                  mean + (standard_error_count * standard_error));
}

// Returns the queries that scan the most lists at the least margin. At greater
// ones, those of sparse regions scan many lists too.
RecallTrials SelectHardQueries(RecallTrials trials) {
  std::ranges::sort(trials, std::greater(),
                    [](const std::vector<RecallTrial>& query) {
                      return query.front().probe_count;
                    });
  trials.resize(std::max<size_t>(2, trials.size() / kHardQueryDivisor));
  return trials;
}

// The trials of one k, from `first_index` on.
struct TrialSeries {
  std::span<const float> margins;
  size_t first_index = 0;
  double min_miss = 0;  // The least that the trials can prove.
};

// Returns the least margin whose miss bound is allowed. The logarithm of the
// miss is nearly linear in the margin.
double InterpolateMargin(const RecallTrials& trials, TrialSeries series,
                         double standard_error_count, double allowed_miss) {
  double previous_miss = 0;
  for (size_t i = 0; i < series.margins.size(); ++i) {
    const double miss = std::max(
        series.min_miss,
        BoundMiss(trials, series.first_index + i, standard_error_count));
    if (miss <= allowed_miss) {
      // Then these queries do not show at which margin hits begin to be missed.
      if (i == 0) return series.margins[1];
      return std::lerp(series.margins[i - 1], series.margins[i],
                       std::log(previous_miss / allowed_miss) /
                           std::log(previous_miss / miss));
    }
    previous_miss = miss;
  }
  // Beyond the last trial, assume that the miss halves per two units.
  return series.margins.back() + (2 * std::log2(previous_miss / allowed_miss));
}

uint32_t InterpolateProbeCount(const RecallTrials& trials, double margin) {
  size_t upper = 1;
  while (upper + 1 < kTrialMargins.size() && kTrialMargins[upper] < margin)
    ++upper;
  const double weight =
      std::min(1.0, (margin - kTrialMargins[upper - 1]) /
                        (kTrialMargins[upper] - kTrialMargins[upper - 1]));
  double sum = 0;
  for (const std::vector<RecallTrial>& query : trials) {
    sum += std::lerp(query[upper - 1].probe_count, query[upper].probe_count,
                     weight);
  }
  return std::max(1L, std::lround(sum / static_cast<double>(trials.size())));
}

double GetUsedMiss(double target_recall, uint64_t row_count) {
  return (1 - target_recall) *
         (row_count < kSmallRowCount ? kSmallUsedMissShare : kUsedMissShare);
}

// Returns the least margin at which the mean recall reaches `target_recall`.
double FitMeanMargin(const RecallTrials& trials, TrialSeries series,
                     double target_recall, uint64_t row_count) {
  const double permitted_miss = 1 - target_recall;
  const double used_miss = GetUsedMiss(target_recall, row_count);
  series.min_miss = std::min(series.min_miss, used_miss);
  const double margin =
      InterpolateMargin(trials, series, kStandardErrorCount, used_miss);
  if (row_count >= kTinyRowCount || margin >= kMinDotMargin) return margin;
  return InterpolateMargin(
      trials, series, kStandardErrorCount,
      std::max(used_miss, std::min(permitted_miss, kMaxUnreservedTinyMiss)));
}

// Returns no margin unless all queries have replayed trials.
std::vector<float> FitReplayedMargins(const RecallTrials& trials,
                                      double target_recall,
                                      uint64_t row_count) {
  const size_t trial_count =
      std::ranges::min(trials | std::views::transform(std::ranges::size));
  const size_t series_count =
      (trial_count - kTrialMargins.size()) / kReplayedMargins.size();
  if (series_count == 0) return {};
  std::vector<float> margins(kReplayedKs.size(), kMinCalibratedMargin);
  for (size_t i = 0; i < series_count; ++i) {
    const size_t k_index = i % kReplayedKs.size();
    const TrialSeries series{
        .margins = kReplayedMargins,
        .first_index = kTrialMargins.size() + (i * kReplayedMargins.size()),
        .min_miss = kUnseenMissCount /
                    static_cast<double>(trials.size() * kReplayedKs[k_index])};
    if (BoundMiss(trials, series.first_index, kStandardErrorCount) >
        GetUsedMiss(target_recall, row_count)) {
      margins[k_index] =
          std::clamp(static_cast<float>(FitMeanMargin(
                         trials, series, target_recall, row_count)),
                     margins[k_index], kExhaustiveMargin);
    }
  }
  return margins;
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

FittedMargin FitMargin(const RecallTrials& trials, double target_recall,
                       uint64_t row_count) {
  const double permitted_miss = 1 - target_recall;
  const double hard_error_count = row_count < kTinyRowCount
                                      ? kTinyHardStandardErrorCount
                                      : kHardStandardErrorCount;
  const RecallTrials hard_trials = SelectHardQueries(trials);
  double margin =
      FitMeanMargin(trials, {kTrialMargins}, target_recall, row_count);
  // Otherwise the hard queries reach the target at any margin.
  if (BoundMiss(hard_trials, 0, hard_error_count) > permitted_miss) {
    const double hard_margin = InterpolateMargin(
        hard_trials, {kTrialMargins}, hard_error_count, permitted_miss);
    margin = std::max(margin, row_count < kTinyRowCount
                                  ? std::min(hard_margin, kSafeTinyMargin)
                                  : hard_margin);
  }
  if (row_count < kTinyRowCount) {
    const double tiny_margin = BoundMiss(trials, 1, 0) > kMinMissShare
                                   ? kMinTinyMargin
                                   : kSafeTinyMargin;
    margin = std::max<double>(margin, target_recall > kHighTargetRecall
                                          ? kTrialMargins[1]
                                          : tiny_margin);
  }
  margin = std::min<double>(margin, kMaxCalibratedMargin);
  return {static_cast<float>(margin), InterpolateProbeCount(trials, margin),
          FitReplayedMargins(trials, target_recall, row_count)};
}

}  // namespace sivf
