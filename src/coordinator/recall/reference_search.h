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

// A greater miss of the wide reference would distort the levels.
inline constexpr double kMaxReferenceMiss = 0.002;

// Returns whether an exact search of all rows is cheap enough for every query.
bool AllowsExactReference(const SegmentLayout& layout, uint32_t dimension);

// Returns the options of a search of all lists with wide bounds. The nearest
// `probe_count` lists yield its threshold, or a guessed count if that is 0.
SearchOptions MakeWideReference(SearchOptions options, uint32_t probe_count,
                                const SegmentLayout& layout);

// Returns the options of an exact search, which finds the rows that even wide
// bounds discard, in as many of the nearest lists as a fixed cost allows. If
// `are_codes_lossy`, the other lists would hide a part of that loss, so a far
// greater cost per worker is allowed.
SearchOptions MakeExactReference(SearchOptions options,
                                 const SegmentLayout& layout,
                                 uint32_t dimension,
                                 bool are_codes_lossy = false);

// Estimates the CPU time of a single query's search apart from the scans of
// segments, which the workers measure.
Duration EstimateUnreportedWork(const SearchOptions& options,
                                const SearchStats& stats,
                                const SegmentLayout& layout,
                                uint32_t dimension);

// Returns the distinct rows of both spans, nearest first.
std::vector<Hit> MergeHits(std::span<const Hit> left,
                           std::span<const Hit> right);

// Adds the hits of `other` that `result` lacks, with their attribute records.
void MergeResults(SearchResult other, SearchResult& result);

// Returns the share of `reference_hits` that `hits` has, or nullopt if there is
// none. Both have one hit per group, nearest first, so a hit within the last
// distance may be the wrong row of its group. Only a row of equal distance is
// as good.
std::optional<double> ComputeGroupRecall(std::span<const Hit> hits,
                                         std::span<const Hit> reference_hits);

// Returns the recall of `hits` against the `k` nearest rows of both spans, or
// nullopt if both are empty. A row that ties with the last of those is as good.
std::optional<double> ComputeSampleRecall(std::span<const Hit> hits,
                                          std::span<const Hit> reference_hits,
                                          size_t k);

}  // namespace sivf
