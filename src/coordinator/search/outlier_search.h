// Keeps the recall of queries that the routing model does not describe, such as
// those for a category that was added after training. See routing/outliers.h.

#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "coordinator/search/query_input.h"
#include "routing/routing_model.h"

namespace sivf {

// A query that is an outlier of the current model probes more lists, and is
// also compared with the outlier rows of all lists. Immutable and thread-safe.
struct OutlierSearch {
  // Returns false if the ranking of `query` proves that it is no outlier.
  bool MayBeOutlier(const QueryInput& query) const;

  // Ranks the centroids, so do not call it on the event loop.
  bool IsOutlier(std::span<const float> vector) const;

  // Returns the probe count of an outlier, which may exceed the list count.
  uint32_t GetWidenedProbeCount() const;

  bool ScansOutlierRows() const;

  std::shared_ptr<const RoutingModel> model;
  double threshold = 0;
  double outlier_share = 0;  // Of the stored rows.
  uint32_t default_probe_count = 0;
};

}  // namespace sivf
