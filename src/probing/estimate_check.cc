#include "probing/estimate_check.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace sivf {
namespace {

// journal/bug-emptied-lists-mislead-probe-rule.md has the measurements behind
// these constants.

// The last half of the rows contradicts the estimate if it has more than this
// multiple of its estimated hits, plus this many standard deviations.
constexpr double kExcessFactor = 1.5;
constexpr double kExcessDeviationCount = 1.5;
// Calibration has allowed for such excesses among the rows that it saw. So if
// none is absent, that half must also hold more than this share of the hits.
constexpr double kMaxCalibratedHitShare = 0.4;

// At the reference share of allowed misses, the last three quarters of the rows
// rarely hold more of the hits than this. It grows with the fourth root of the
// allowed share.
constexpr double kMaxLateHitShare = 0.36;
constexpr double kReferenceMissShare = 0.05;
// With fewer rows per hit, the hits fill all of the lists anyway.
constexpr double kMinRowsPerHit = 10;

struct HitCounts {
  double row_count = 0;
  double observed = 0;
  double expected = 0;
};

// Counts the hits of the lists after the first `skipped_share` of the rows.
HitCounts CountLateHits(std::span<const CheckedList> lists,
                        double skipped_share) {
  CheckedList total;
  for (const CheckedList& list : lists) {
    total.row_count += list.row_count;
    total.estimated_share += list.estimated_share;
    total.hit_count += list.hit_count;
  }
  HitCounts counts;
  for (double row_count = 0; const CheckedList& list : lists) {
    if (row_count + (list.row_count / 2) > skipped_share * total.row_count) {
      counts.row_count += list.row_count;
      counts.observed += static_cast<double>(list.hit_count);
      counts.expected += list.estimated_share;
    }
    row_count += list.row_count;
  }
  if (counts.expected > 0) {
    counts.expected *=
        static_cast<double>(total.hit_count) / total.estimated_share;
  }
  return counts;
}

// Returns `lists` with their mean as the row count of each.
std::vector<CheckedList> EqualizeRowCounts(std::span<const CheckedList> lists) {
  double row_count = 0;
  for (const CheckedList& list : lists) row_count += list.row_count;
  std::vector<CheckedList> equal_lists(lists.begin(), lists.end());
  for (CheckedList& list : equal_lists) {
    list.row_count = row_count / static_cast<double>(lists.size());
  }
  return equal_lists;
}

bool HasTooManyLateHits(std::span<const CheckedList> lists,
                        const CheckContext& context) {
  const auto hit_count = static_cast<double>(context.hit_count);
  // Each doubling of the rows yields fewer hits than the one before.
  const HitCounts half = CountLateHits(lists, 0.5);
  if (half.observed <= context.permitted_miss * hit_count) return false;
  if (!context.may_lack_rows &&
      half.observed <= kMaxCalibratedHitShare * hit_count) {
    return false;
  }
  if (half.observed > (kExcessFactor * half.expected) +
                          (kExcessDeviationCount * std::sqrt(half.expected))) {
    return true;
  }
  const HitCounts late = CountLateHits(lists, 0.25);
  return context.may_lack_rows &&
         late.row_count >= kMinRowsPerHit * late.observed &&
         late.observed > late.expected &&
         late.observed > kMaxLateHitShare * hit_count *
                             std::sqrt(std::sqrt(context.permitted_miss /
                                                 kReferenceMissShare));
}

}  // namespace

bool NeedsMoreLists(std::span<const CheckedList> lists,
                    const CheckContext& context) {
  // One large list without matches can be the whole last half of the rows, so
  // these checks also divide the lists by their number.
  return HasTooManyLateHits(lists, context) ||
         (context.may_lack_rows &&
          HasTooManyLateHits(EqualizeRowCounts(lists), context));
}

bool HasHitsInLastHalf(std::span<const CheckedList> lists,
                       size_t unscanned_list_count,
                       const CheckContext& context) {
  if (lists.empty() || unscanned_list_count == 0) return false;
  const double miss_factor =
      2 * std::min(1.0, static_cast<double>(unscanned_list_count) /
                            static_cast<double>(lists.size()));
  return CountLateHits(lists, 0.5).observed >
         std::round(context.permitted_miss *
                    static_cast<double>(context.hit_count) / miss_factor);
}

}  // namespace sivf
