#include "probing/effort.h"

#include <algorithm>
#include <cmath>

#include "probing/portable_math.h"

namespace sivf {
namespace {

// journal/effort-levels.md has the measurements behind these constants.

// A further round costs messages and latency. A low level shows that the first
// round is reliable, so it tolerates more.
constexpr double kMaxMissTolerance = 4.5;
constexpr double kMinMissTolerance = 1.6;
constexpr EffortLevel kMaxToleranceLevel = 4;
constexpr EffortLevel kMinToleranceLevel = 14;

// The margins of the levels 0 and kAllListsLevel. They reach their defaults at
// kMaxEstimatedLevel. See journal/scan-margins.md.
constexpr ScanMargins kMinMargins = {1, 0.8, 0.6};
constexpr ScanMargins kMaxMargins = {1.5, 4, 3};

// Trained codes omit the weakest axes, and their bounds assume that a query is
// unrelated to the row along those. Another view of the row's item is not. A
// level is measured against such queries, and the other searches need these
// margins. See journal/bug-row-codes-discard-views.md.
constexpr ScanMargins kUnmeasuredMargins = {1, kMaxMargins.row,
                                            kMaxMargins.refinement};

// Up to this size, the scan is a small part of a search's cost.
constexpr uint64_t kMaxWideMarginRowCount = 50'000;
constexpr ScanMargins kWideMargins = {2, 1.5, 1.5};

// Among 300M rows, the default bounds of lists lose over 3% of the hits. These
// margins are for the searches that have no measured ListPruning. See
// journal/400-workers.md.
constexpr uint64_t kMinDenseRowCount = 32'000'000;
constexpr ScanMargins kDenseMargins = {2, 1, 1};

// No level adapts the margins of an explicit probe count to the rows, so these
// also suit sparse ones. See journal/bug-explicit-nprobe-loses-sparse-rows.md.
constexpr ScanMargins kExplicitMargins = {2, kUnmeasuredMargins.row, 4};

// The hits of a central query are the rows that lie toward it from the centers
// of their lists, which the default bounds of lists do not expect.
constexpr ScanMargins kCentralMargins = {3, 1.5, 1.5};

// Calibration has no sample of these searches, or only an artificial one, so
// they get further levels until their class is audited.
constexpr EffortLevel kAbsentRowHeadroom = 3;
constexpr EffortLevel kUnusualHeadroom = 5;
constexpr EffortLevel kMinUnusualLevel = 16;
// A central query gets at most the second level, above which each level adds
// many lists and few hits.
constexpr EffortLevel kCentralHeadroom = 12;
constexpr EffortLevel kMaxCentralHeadroomLevel = 60;

// Per halving of the permitted miss since the calibration. The accepted
// estimate follows the target by itself, unlike a level's least number of
// lists.
constexpr float kEstimatedLevelsPerHalving = 2;
constexpr float kCountedLevelsPerHalving = 7;

// Returns `level` for a target that the calibration has not measured yet.
EffortLevel AdaptToTarget(EffortLevel level, QueryType type,
                          float halving_count) {
  const bool is_estimated =
      type != QueryType::kCentral && level <= kMaxEstimatedLevel;
  const auto increase = static_cast<EffortLevel>(
      std::ceil(halving_count * (is_estimated ? kEstimatedLevelsPerHalving
                                              : kCountedLevelsPerHalving)));
  return std::max(level, std::min(level + increase, kAllListsLevel));
}

// Returns `level` for a class that is not audited.
EffortLevel AddHeadroom(EffortLevel level, QueryType type, bool may_lack_rows) {
  if (type == QueryType::kCentral) {
    return std::max(
        level, std::min(level + kCentralHeadroom, kMaxCentralHeadroomLevel));
  }
  if (type == QueryType::kOrdinary) {
    return may_lack_rows ? AddAbsentRowHeadroom(level) : level;
  }
  return std::max(level, std::clamp(level + kUnusualHeadroom, kMinUnusualLevel,
                                    kMaxEstimatedLevel));
}

std::span<const EffortLevel> GetBucketLevels(const EffortLevels& levels,
                                             QueryType type) {
  return type == QueryType::kCentral ? levels.central_levels
                                     : levels.stored_row_levels;
}

// Returns whether kUnboundedLevel applies while `search_class` is unaudited.
bool IsUnbounded(const EffortLevels& levels, SearchClass search_class) {
  const std::span bucket_levels = GetBucketLevels(levels, search_class.type);
  return !levels.trial_level.has_value() &&
         search_class.bucket < bucket_levels.size() &&
         bucket_levels[search_class.bucket] == 0;
}

// Returns how far `level` lies from `low` to `high`, from 0 to 1.
float GetFraction(EffortLevel level, EffortLevel low, EffortLevel high) {
  return static_cast<float>(std::clamp(level, low, high) - low) /
         static_cast<float>(high - low);
}

ScanMargins InterpolateMargins(const ScanMargins& low, const ScanMargins& high,
                               float fraction) {
  const auto interpolate = [&](float ScanMargins::* margin) {
    return low.*margin + (fraction * (high.*margin - low.*margin));
  };
  return {interpolate(&ScanMargins::list), interpolate(&ScanMargins::row),
          interpolate(&ScanMargins::refinement)};
}

ScanMargins GetLevelMargins(EffortLevel level) {
  if (level < kMaxEstimatedLevel) {
    return InterpolateMargins(kMinMargins, {},
                              GetFraction(level, 0, kMaxEstimatedLevel));
  }
  return InterpolateMargins(
      {}, kMaxMargins, GetFraction(level, kMaxEstimatedLevel, kAllListsLevel));
}

}  // namespace

Effort GetEffort(EffortLevel level) {
  const float tolerance_fraction =
      GetFraction(level, kMaxToleranceLevel, kMinToleranceLevel);
  return {.miss_scale = ComputePowerOfTwo(
              (kNeutralLevel - static_cast<float>(level)) / kLevelsPerHalving),
          .miss_tolerance =
              kMaxMissTolerance -
              (tolerance_fraction * (kMaxMissTolerance - kMinMissTolerance)),
          .min_list_exponent =
              GetFraction(level, kMaxEstimatedLevel, kAllListsLevel),
          .central_list_exponent = GetFraction(level, 0, kAllListsLevel),
          .margins = GetLevelMargins(level),
          .is_exact = level >= kExactLevel};
}

EffortLevel AddAbsentRowHeadroom(EffortLevel level) {
  return std::max(level,
                  std::min(level + kAbsentRowHeadroom, kMaxEstimatedLevel));
}

ScanMargins SelectWiderMargins(const ScanMargins& left,
                               const ScanMargins& right) {
  return {std::max(left.list, right.list), std::max(left.row, right.row),
          std::max(left.refinement, right.refinement)};
}

ScanMargins GetSafeMargins(QueryType type, uint64_t row_count) {
  if (type == QueryType::kCentral) return kCentralMargins;
  if (row_count >= kMinDenseRowCount) return kDenseMargins;
  return row_count <= kMaxWideMarginRowCount ? kWideMargins : ScanMargins{};
}

ScanMargins GetExplicitMargins(QueryType type, uint64_t row_count) {
  return SelectWiderMargins(GetSafeMargins(type, row_count), kExplicitMargins);
}

ScanMargins GetReferenceMargins(QueryType type, uint64_t row_count) {
  constexpr float kListFactor = 2;
  return SelectWiderMargins(
      {.list = kListFactor * GetSafeMargins(type, row_count).list},
      kExplicitMargins);
}

ScanMargins GetCalibrationReferenceMargins(float list_margin) {
  // This lowers the loss over tenfold. A margin of 2 would scan most rows of
  // even the farthest lists.
  constexpr float kListFactor = 1.25F;
  return SelectWiderMargins({.list = kListFactor * list_margin},
                            kUnmeasuredMargins);
}

size_t FindBucket(double k) {
  return std::lower_bound(kBucketKs.begin(), kBucketKs.end() - 1, k) -
         kBucketKs.begin();
}

SearchClass SearchClass::FromIndex(size_t index) {
  const size_t group = index % kCountPerSelection / kBucketKs.size();
  return {.bucket = index % kBucketKs.size(),
          .has_filter = group % 2 == 1,
          .type = static_cast<QueryType>(group / 2),
          .selection_mask = static_cast<uint32_t>(index / kCountPerSelection)};
}

size_t SearchClass::GetIndex() const {
  const size_t group = (2 * static_cast<size_t>(type)) + (has_filter ? 1 : 0);
  return (selection_mask * kCountPerSelection) + (group * kBucketKs.size()) +
         bucket;
}

EffortLevel EffortLevels::GetCalibratedLevel(SearchClass search_class) const {
  if (trial_level.has_value()) return *trial_level;
  const std::span levels = GetBucketLevels(*this, search_class.type);
  if (search_class.bucket >= levels.size()) return uncalibrated_level;
  return AdaptToTarget(levels[search_class.bucket], search_class.type,
                       target_halving_count);
}

EffortLevel EffortLevels::GetLevel(SearchClass search_class,
                                   size_t spanned_bucket,
                                   bool may_lack_rows) const {
  const bool is_class_audited = IsAudited(search_class);
  const bool spans_lower_buckets =
      !is_class_audited && (search_class.selection_mask &
                            (kGroupSelection | kDistanceSelection)) != 0;
  EffortLevel level = 0;
  for (SearchClass spanned{
           .bucket = spans_lower_buckets ? 0 : search_class.bucket,
           .type = search_class.type};
       spanned.bucket <= std::max(search_class.bucket, spanned_bucket);
       ++spanned.bucket) {
    level = std::max(level, GetCalibratedLevel(spanned));
  }
  // A level that was fitted with its headroom would cancel that.
  const bool is_central_trial =
      trial_level.has_value() && search_class.type == QueryType::kCentral;
  if (!is_class_audited && !is_central_trial) {
    level = std::max(AddHeadroom(level, search_class.type, may_lack_rows),
                     IsUnbounded(*this, search_class) ? kUnboundedLevel : 0);
  }
  level = std::max(level, min_level);
  const size_t index = search_class.GetIndex();
  return index < audited_levels.size() ? std::max(level, audited_levels[index])
                                       : level;
}

bool EffortLevels::IsAudited(SearchClass search_class) const {
  const size_t index = search_class.GetIndex();
  return assumes_audits || (index < is_audited.size() && is_audited[index]);
}

EffortLevels EffortLevels::OmitAudits() const {
  EffortLevels levels = *this;
  levels.audited_levels = {};
  levels.is_audited = {};
  levels.min_level = 0;
  return levels;
}

double EffortLevels::ComputeMissFactor() const {
  const EffortLevels unraised = OmitAudits();
  EffortLevel max_increase = 0;
  for (size_t index = 0;
       index < std::min(audited_levels.size(), SearchClass::kCount); ++index) {
    const EffortLevel initial_level =
        unraised.GetLevel(SearchClass::FromIndex(index));
    if (audited_levels[index] <= initial_level) continue;
    max_increase =
        std::max(max_increase, audited_levels[index] - initial_level);
  }
  return ComputePowerOfTwo(static_cast<float>(max_increase) /
                           kLevelsPerHalving);
}

}  // namespace sivf
