// Connects the queries of a search to a ThresholdPredictor.

#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "coordinator/search/segment_search_state.h"

namespace sivf {

// Returns null if `search` cannot use predictions.
std::shared_ptr<ThresholdPredictor> SelectPredictor(
    const SegmentSearch& search);

// Sets `predicted_max_key` of all `queries` and returns true, or of none.
bool PredictThresholds(const SegmentSearch& search, uint32_t probe_count,
                       std::span<ActiveQuery> queries);

// Discards the matches and returns true if a predicted threshold left too few.
bool DiscardMisprediction(const SegmentSearch& search, ActiveQuery& query);

// Learns from complete matches. May reorder them and drop surplus candidates.
void TrainPredictor(const SegmentSearch& search, ActiveQuery& query);

}  // namespace sivf
