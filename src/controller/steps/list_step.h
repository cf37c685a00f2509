#pragma once

#include <cstdint>
#include <vector>

#include "controller/policy/compaction_policy.h"
#include "controller/term.h"

namespace sivf {

// One element per list of a model.
struct ListMeasurements {
  std::vector<uint64_t> row_counts;  // Of live rows.
  std::vector<double> radii;         // See ListSummary.
};

// Asks one holder of each of `segments`, which must all have `model`.
Task<absl::StatusOr<ListMeasurements>> MeasureLists(
    const Scope& scope, const Segments& segments,
    const proto::ModelInfo& model);

}  // namespace sivf
