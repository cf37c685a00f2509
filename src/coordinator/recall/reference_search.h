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

// Returns the options of searches that together find the top `options.k` of all
// lists. The first is exact, so it finds the rows that the codes discard, in at
// least the nearest `probe_count` lists. Unless those are all, a second one
// scans all lists with the looser threshold of a greater k.
std::vector<SearchOptions> MakeReferenceSearches(SearchOptions options,
                                                 uint32_t probe_count,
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
