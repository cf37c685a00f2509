// One effort level per class of search decides how far it goes. Calibration and
// audits know only the levels, so a new means of trading recall for time is a
// further field of Effort. See docs/recall.md.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "codec/scan_margins.h"

namespace sivf {

using EffortLevel = uint32_t;

// This many further levels halve the estimated miss that a search accepts.
inline constexpr EffortLevel kLevelsPerHalving = 4;
// At this level, the accepted estimate is the permitted miss.
inline constexpr EffortLevel kNeutralLevel = 8;
// A greater level shows that the estimate is unreliable, so it also sets a
// least number of lists.
inline constexpr EffortLevel kMaxEstimatedLevel = 22;
inline constexpr EffortLevel kAllListsLevel = 64;
inline constexpr EffortLevel kExactLevel = 65;
// Until its class is audited, this replaces the calibrated level 0, which means
// that the stored rows show no reliable lower limit.
inline constexpr EffortLevel kUnboundedLevel = 12;

// What a level fixes.
struct Effort {
  // The estimated share of the hits in skipped lists, as a multiple of the
  // permitted miss.
  double miss_scale = 1;
  // A further round starts only if the estimate exceeds that by this factor.
  double miss_tolerance = 1;
  // The search scans at least the list count to this power.
  float min_list_exponent = 0;
  // The network was not fitted on central queries. They scan the nearest lists
  // instead: the list count to this power.
  float central_list_exponent = 0;
  // The widths of the bounds; see ProbeGoal::GetMargins.
  ScanMargins margins;
  bool is_exact = false;
};

Effort GetEffort(EffortLevel level);

// Returns `level` with the further levels of a search that lacks near rows.
EffortLevel AddAbsentRowHeadroom(EffortLevel level);

// Returns the greater of each pair of margins, and no cutoff.
ScanMargins SelectWiderMargins(const ScanMargins& left,
                               const ScanMargins& right);

// The greatest k of each bucket.
inline constexpr std::array<uint32_t, 10> kBucketKs = {
    1, 3, 10, 25, 50, 100, 300, 1000, 3000, 10'000};

// The k of the searches whose mean lists are the typical probe count.
inline constexpr uint32_t kTypicalK = 50;

// Returns the last bucket for a greater `k` than any has.
size_t FindBucket(double k);

enum class QueryType : uint8_t {
  kOrdinary,
  // The ranking or the scan differs from those of the stored rows.
  kUnusual,
  kCentral,  // See CentralRegion.
};

// Returns the margins at which the scan loses almost no hit of a query of
// `type` in a collection of `row_count` rows.
ScanMargins GetSafeMargins(QueryType type, uint64_t row_count);

// Returns those of a search that has an explicit probe count.
ScanMargins GetExplicitMargins(QueryType type, uint64_t row_count);

// Returns those of the search of all lists with which the levels are compared.
ScanMargins GetReferenceMargins(QueryType type, uint64_t row_count);

// Returns those of that search for the stored rows of a calibration, which has
// measured that they need `list_margin`.
ScanMargins GetCalibrationReferenceMargins(float list_margin);

// The options by which a request selects among the nearest rows, in the order
// of their bits in SearchClass::selection_mask.
inline constexpr std::array<std::string_view, 4> kSelectionOptionNames = {
    "id", "group_by", "search_after", "max_distance"};
inline constexpr uint32_t kIdSelection = 1 << 0;
inline constexpr uint32_t kGroupSelection = 1 << 1;
inline constexpr uint32_t kCursorSelection = 1 << 2;
inline constexpr uint32_t kDistanceSelection = 1 << 3;

// Describes a request, and applies to all its rounds of searches.
struct SearchClass {
  static constexpr size_t kCountPerSelection = kBucketKs.size() * 2 * 3;
  static constexpr size_t kCount = kCountPerSelection
                                   << kSelectionOptionNames.size();

  // Requires `index` < kCount.
  static SearchClass FromIndex(size_t index);

  // The manifest stores levels by this index.
  size_t GetIndex() const;

  size_t bucket = 0;
  bool has_filter = false;
  QueryType type = QueryType::kOrdinary;
  uint32_t selection_mask = 0;
};

// The levels of one snapshot. Each span may be empty.
struct EffortLevels {
  // Returns the level that the stored rows have shown to be necessary.
  EffortLevel GetCalibratedLevel(SearchClass search_class) const;

  // The hits of a filter lie among more than k rows, up to those of
  // `spanned_bucket`, so the calibrated levels of those buckets apply too. A
  // search that `may_lack_rows` has further levels until it is audited.
  // Until then, a selection that may return only the first ranks also has the
  // levels of the lower buckets.
  EffortLevel GetLevel(SearchClass search_class, size_t spanned_bucket = 0,
                       bool may_lack_rows = false) const;

  bool IsAudited(SearchClass search_class) const;

  // Returns the levels as they were before any audit.
  EffortLevels OmitAudits() const;

  // Returns the greatest factor by which audits have lowered any class's
  // accepted miss, and at least 1.
  double ComputeMissFactor() const;

  // By bucket.
  std::span<const EffortLevel> stored_row_levels;
  std::span<const EffortLevel> central_levels;
  // By SearchClass::GetIndex.
  std::span<const EffortLevel> audited_levels;
  std::span<const bool> is_audited;
  EffortLevel uncalibrated_level = kAllListsLevel;  // For empty spans.
  // How often a later target has halved the miss that the calibration
  // permitted.
  float target_halving_count = 0;
  // Replaces every calibrated level.
  std::optional<EffortLevel> trial_level;
  bool assumes_audits = false;  // Whether every class counts as audited.
  // The level of a request's class, which applies to each of its rounds even if
  // that finds another query type.
  EffortLevel min_level = 0;
};

}  // namespace sivf
