// The inputs from which a ThresholdPredictor estimates a query's k-th key. See
// journal/threshold-features.md.

#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "base/types.h"
#include "probing/list_ranking.h"
#include "probing/list_statistics.h"

namespace sivf {

// Describes the nearest lists of a query. The k-th key, once normalized, is
// about linear in the features.
struct QueryPosition {
  static constexpr size_t kFeatureCount = 15;
  // LocateQuery reads at most this many lists of a ranking.
  static constexpr size_t kListCount = 32;

  // Returns the logarithm of a distance, since its errors are relative. A dot
  // product may be negative, and is divided by `query_norm` instead.
  double NormalizeKey(double key) const;
  // The inverse of NormalizeKey.
  double DenormalizeKey(double normalized_key) const;

  std::array<double, kFeatureCount> features{};  // Not finite if unusable.
  std::array<ListId, 8> nearest_list_ids{};      // May repeat.
  std::optional<double> query_norm;              // Only under kDot.
};

// Requires a `ranking` of at least one list.
QueryPosition LocateQuery(const ListRanking& ranking,
                          const ListStatistics& statistics);

}  // namespace sivf
