// Under kDot, a long row is a hit of queries that are far from its list. So
// each segment records the longest rows of its lists, and the probe rule
// estimates whether they are among a query's hits.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/types.h"
#include "probing/list_ranking.h"
#include "routing/routing_model.h"

namespace sivf {

// The longest row of a list, relative to the list's centroid.
struct LongRow {
  ListId list_id = 0;
  float centroid_norm = 0;
  float excess_norm = 0;      // Over `centroid_norm`.
  float parallel_excess = 0;  // That of its component along the centroid.
  // Of the product of its other components with a typical unit vector.
  float deviation = 0;
  // The rows that it stands for. Shorter ones count in part.
  float row_count = 0;
};

struct LongRowSummary {
  // Those with the greatest excess, by ascending list ID.
  std::vector<LongRow> rows;
  LongRow others;  // Stands for the rows of all other lists.
};

// Returns the summary of `rows`, which `model` has assigned to `list_ids`.
LongRowSummary MeasureLongRows(const RoutingModel& model, MatrixView rows,
                               std::span<const ListId> list_ids);

// Returns the summary of all segments of one model.
LongRowSummary MergeLongRows(std::span<const LongRowSummary> segments);

// Returns the share of a top `k` that the long rows of each ranked list are
// expected to take from hits up to `last_key`, and then that of all unranked
// lists. A pure function, with equal results on every instruction set.
std::vector<float> EstimateLongRowShares(const LongRowSummary& summary,
                                         const ListRanking& ranking,
                                         size_t list_count, uint32_t k,
                                         double last_key);

}  // namespace sivf
