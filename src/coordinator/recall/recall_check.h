// The searches that check a sampled query, their cost and their outcome.

#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"
#include "coordinator/fanout/segment_layout.h"
#include "service/service.h"

namespace sivf {

// Returns how many lists an exact search scans in a few milliseconds, or 1.
uint32_t CountCheapExactLists(const SegmentLayout& layout, uint32_t dimension);

// Returns the options of searches that together find nearly all neighbors which
// one with `options` and `probe_count` lists has missed. The first is exact, so
// it finds those that the codes discard. Unless it scans all lists, a second
// one finds those in farther lists.
std::vector<SearchOptions> MakeReferenceSearches(const SearchOptions& options,
                                                 uint32_t probe_count,
                                                 const SegmentLayout& layout,
                                                 uint32_t dimension);

// Estimates the CPU time, on all nodes, of one query of a batch.
Duration EstimateQueryWork(const SearchOptions& options,
                           const SearchStats& stats, uint32_t dimension);

// The same for a reference search, which shares nothing with other queries.
// `stats` is null if it failed, possibly after most of its work.
Duration EstimateCheckWork(const SearchOptions& options,
                           const SearchStats* stats,
                           const SegmentLayout& layout, uint32_t dimension);

// Returns the recall of `hits` against the `k` nearest rows of both spans, or
// nullopt if both are empty. A row that ties with the last of those is as good.
std::optional<double> ComputeSampleRecall(std::span<const Hit> hits,
                                          std::span<const Hit> reference_hits,
                                          size_t k);

}  // namespace sivf
