// Decides which lists each query scans in which round.

#pragma once

#include <cstdint>
#include <span>

#include "coordinator/search/segment_search_state.h"

namespace sivf {

// Returns whether a round skips the lists of the earlier ones, and adds to
// their matches. Only a filtered search widens regularly.
bool ExtendsMatches(const SegmentSearch& search, uint32_t probe_count);

// Sets the lists of `queries`, and defers some or predicts a threshold. The
// queries still have the ranking of their previous round.
Task<absl::Status> RouteQueries(const SegmentSearch& search,
                                std::span<ActiveQuery> queries,
                                uint32_t probe_count);

}  // namespace sivf
