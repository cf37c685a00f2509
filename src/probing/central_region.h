#pragma once

#include <optional>
#include <span>
#include <vector>

#include "kernels/distance.h"
#include "kernels/matrix.h"

namespace sivf {

// The surroundings of the rows' mean, where few rows lie, but the means of many
// do. The neighbors of such a query can be the most central rows of any list.
struct CentralRegion {
  // Returns the region of a random `sample` of the rows. It is empty under
  // kDot, whose hits do not depend on the query's norm, and under kCosine if
  // the rows have no common direction.
  static CentralRegion Measure(Metric metric, MatrixView sample);

  // Returns means of rows of that `sample`, without IDs: those at the region's
  // edge, and those nearest to its center. Either group can be the harder one.
  // Returns no group if too few means lie in the region.
  std::vector<RowBatch> GenerateQueries(Metric metric, MatrixView sample) const;

  // Returns the `rows` that lie outside the region.
  RowBatch SelectOuterRows(Metric metric, const RowBatch& rows) const;

  // Returns a further group of queries: some of the `rows` inside the region.
  // They can form a dense cluster there, which no mean resembles. Returns no
  // group if they are too few to show a level.
  std::optional<RowBatch> SelectInnerRows(Metric metric,
                                          const RowBatch& rows) const;

  std::vector<float> center;  // Empty if the region is.
  double max_distance = 0;    // From `center`, by the metric.
};

// Takes the fields of a CentralRegion.
inline bool IsCentral(Metric metric, std::span<const float> center,
                      double max_distance, std::span<const float> query) {
  return !center.empty() &&
         ComputeDistance(metric, query, center) < max_distance;
}

}  // namespace sivf
