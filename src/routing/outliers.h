// An outlier is a vector that its nearest centroid describes much worse than a
// typical row. Neighboring outliers are scattered over many lists, so probing a
// few lists finds few of them. See journal/outliers.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>

#include "routing/routing_model.h"

namespace sivf {

// No score exceeds it.
inline constexpr double kNoOutlierThreshold =
    std::numeric_limits<double>::infinity();

// Returns the distance from `vector` to the centroid of `list_id`. Under kDot,
// where the norm of a query is arbitrary, it is the cosine distance, or 0 if
// either vector is zero.
double ComputeOutlierScore(const RoutingModel& model,
                           std::span<const float> vector, ListId list_id);

// Returns how many of `row_count` rows ChooseOutlierThreshold needs.
uint64_t GetOutlierSampleRowCount(uint64_t row_count);

// Returns the score that about 2 * sqrt(`row_count`) of `row_count` rows
// exceed, and at most 1% of them. `list_ids` are the assigned lists of the
// non-empty uniform `sample`.
double ChooseOutlierThreshold(const RoutingModel& model, MatrixView sample,
                              std::span<const ListId> list_ids,
                              uint64_t row_count);

}  // namespace sivf
