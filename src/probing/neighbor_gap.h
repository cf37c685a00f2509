// The number of rows within a distance of the query grows with some power of
// that distance. So the nearest rows are sparse near the first and dense near
// the last. If many nearer rows are deleted or filtered out, the others are
// evenly spaced instead. See journal/thinned-neighbors.md.

#pragma once

#include <vector>

#include "kernels/distance.h"

namespace sivf {

// Returns whether the nearest rows, which have `distances` in any order,
// probably follow at least as many absent rows. A pure function, with equal
// results on every machine.
bool HasNeighborGap(Metric metric, std::vector<double> distances);

}  // namespace sivf
