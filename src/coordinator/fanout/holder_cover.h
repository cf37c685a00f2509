// Chooses few workers that together hold all groups of a read. See
// journal/holder-cover.md.

#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/types.h"

namespace sivf {

// Returns the positive cost of asking a worker, or nullopt to exclude it.
using HolderCostFunction =
    absl::FunctionRef<std::optional<Duration>(const NodeId&)>;

// Returns workers among which each element of `holder_lists` has a holder,
// unless all of its holders are excluded. The greedy choice prefers the most
// uncovered elements per cost, and then first holders.
//
// Returns none if the cover would have most of the holders, as for a large
// batch on many workers. It would then save few messages, and divide the
// adjacent shards of each query among more workers.
std::vector<std::string_view> SelectHolderCover(
    std::span<const std::span<const NodeId>> holder_lists,
    HolderCostFunction get_cost);

}  // namespace sivf
