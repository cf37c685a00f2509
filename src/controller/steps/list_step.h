#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "controller/policy/compaction_policy.h"
#include "controller/term.h"

namespace sivf {

// One element per list of a model.
struct ListMeasurements {
  explicit ListMeasurements(size_t list_count)
      : row_counts(list_count), radii(list_count) {}

  // Adds a response of the worker `node_id`. Returns Internal unless it has one
  // row count and one radius per list.
  absl::Status AddRows(const NodeId& node_id,
                       std::span<const uint64_t> added_row_counts,
                       std::span<const float> added_radii);

  std::vector<uint64_t> row_counts;  // Of live rows.
  std::vector<double> radii;         // See ListSummary.
};

// Asks one holder of each of `segments`, which must all have `model`.
Task<absl::StatusOr<ListMeasurements>> MeasureLists(
    const Scope& scope, const Segments& segments,
    const proto::ModelInfo& model);

}  // namespace sivf
