#pragma once

#include <cstdint>
#include <limits>
#include <span>

#include "kernels/matrix.h"
#include "routing/routing_model.h"
#include "segment/format/code_layout.h"

namespace sivf {

// Of the distance between a list's centroid and the shared origin to its
// radius. A list above it has its own origin.
inline constexpr double kMaxOriginDistanceRatio = 4;

struct LayoutSelection {
  CodeLayout layout;
  // Limits ListEncoding::row_gain, which a list calibrates on its own rows.
  double max_row_gain = std::numeric_limits<double>::infinity();
};

// Returns the layout with the fewest principal axes that describe the `rows`
// with these `indexes` well, or else the unprojected one. `list_ids` are by
// row. A wide projection is considered only if `allows_wide_projection`. The
// result is equal on every instruction set. See journal/wide-projection.md.
LayoutSelection SelectCodeLayout(const RoutingModel& model, MatrixView rows,
                                 std::span<const uint32_t> indexes,
                                 std::span<const ListId> list_ids,
                                 bool allows_wide_projection);

}  // namespace sivf
