// Converts between the manifest and the inputs of the probe rule.

#pragma once

#include <optional>

#include "probing/effort.h"
#include "probing/list_pruning.h"
#include "probing/long_rows.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// Returns the target with which searches and audits apply the levels. A lower
// setting applies from its own calibration, since the levels would miss it.
double GetSearchTargetRecall(const proto::Manifest& manifest);

// The result refers to `manifest`.
EffortLevels GetEffortLevels(const proto::Manifest& manifest);

// Returns nullopt for the margin 0 of an unmeasured pruning, and for any value
// that no calibration selects.
std::optional<ListPruning> DecodePruning(float list_margin,
                                         float cutoff_increase);

std::optional<ListPruning> GetPruning(const proto::Calibration& calibration);

void SetPruning(const std::optional<ListPruning>& pruning,
                proto::Calibration& calibration);

// Returns the shards among which the searches of a new calibration select by
// their yield, or 0 if they select lists instead. Requires a measured pruning.
uint32_t CountSelectedShards(const proto::Manifest& manifest);

void EncodeLongRows(const LongRowSummary& summary, proto::SegmentInfo& segment);

LongRowSummary DecodeLongRows(const proto::SegmentInfo& segment);

}  // namespace sivf
