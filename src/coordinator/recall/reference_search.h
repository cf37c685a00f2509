// The searches that yield a query's true neighbors, and the comparison with
// them.

#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"
#include "coordinator/fanout/segment_layout.h"
#include "service/service.h"

namespace sivf {

// Returns whether an exact search of all rows is cheap enough for every query.
bool AllowsExactReference(const SegmentLayout& layout, uint32_t dimension);

// Returns the options of a search of all lists with wide bounds. The nearest
// `probe_count` lists yield its threshold, or a guessed count if that is 0.
SearchOptions MakeWideReference(SearchOptions options, uint32_t probe_count,
                                const SegmentLayout& layout);

// Returns the options of an exact search, which finds the rows that even wide
// bounds discard, in as many of the nearest lists as a fixed cost allows.
SearchOptions MakeExactReference(SearchOptions options,
                                 const SegmentLayout& layout,
                                 uint32_t dimension);

// Estimates the CPU time of a single query's search apart from the scans of
// segments, which the workers measure.
Duration EstimateUnreportedWork(const SearchOptions& options,
                                const SearchStats& stats,
                                const SegmentLayout& layout,
                                uint32_t dimension);

// Returns the distinct rows of both spans, nearest first.
std::vector<Hit> MergeHits(std::span<const Hit> left,
                           std::span<const Hit> right);

// Returns the recall of `hits` against the `k` nearest rows of both spans, or
// nullopt if both are empty. A row that ties with the last of those is as good.
std::optional<double> ComputeSampleRecall(std::span<const Hit> hits,
                                          std::span<const Hit> reference_hits,
                                          size_t k);

}  // namespace sivf
