#pragma once

#include <cstdint>
#include <optional>

#include "controller/term.h"
#include "probing/calibration.h"

namespace sivf {

// Yields about `row_count` live rows of the segments, in random order.
Task<absl::StatusOr<RowBatch>> SampleStoredRows(const Scope& scope,
                                                uint64_t row_count);

// Yields the cheapest pruning at which searches for the stored `rows` lose
// little.
Task<absl::StatusOr<ListPruning>> MeasurePruning(const Scope& scope,
                                                 const RowBatch& rows,
                                                 double target_recall);

// Runs the trials of `queries`, which have IDs only if they are stored rows.
// Stops at the least number of trials if IsNearlyExhaustive. Yields no trial if
// central queries on many rows NeedsMostLists.
Task<absl::StatusOr<CalibrationTrials>> RunTrials(
    const Scope& scope, const RowBatch& queries, QueryType type,
    double target_recall, std::optional<ListPruning> pruning);

}  // namespace sivf
