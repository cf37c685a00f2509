// The inputs of the HitNetwork. They are ratios, so they do not depend on the
// scale of the vectors, and they are finite for any ranking.

#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "probing/hit_network.h"
#include "probing/list_ranking.h"
#include "probing/list_statistics.h"

namespace sivf {

// What completed rounds have found, once they have yielded k rows.
struct ScanEvidence {
  friend bool operator==(const ScanEvidence&, const ScanEvidence&) = default;

  // Of the k lowest keys.
  double first_key = 0;
  double middle_key = 0;
  double last_key = 0;
  // With a filter, the share of the scanned lists' rows that match it.
  std::optional<double> selectivity;
};

// An entry is a ranked list or, after the last, the remainder: all the lists
// that the ranking omits. A complete ranking has a remainder without rows.
struct HitFeatures {
  QueryFeatures query{};
  std::vector<ListFeatureBlock> blocks;
  std::vector<float> row_counts;  // Per entry.
  // The rank of the list that would store the query.
  size_t home_rank = 0;
};

HitFeatures ComputeHitFeatures(const ListRanking& ranking,
                               const ListStatistics& statistics, uint32_t k,
                               const std::optional<ScanEvidence>& evidence);

}  // namespace sivf
