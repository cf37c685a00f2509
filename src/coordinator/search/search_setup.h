#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "coordinator/fanout/segment_layout.h"
#include "coordinator/search/filtered_probing.h"
#include "coordinator/search/outlier_search.h"
#include "coordinator/search/threshold_predictor.h"
#include "routing/routing_model.h"
#include "service/metrics.h"
#include "service/service.h"

namespace sivf {

// The candidates that may disappear before an early search must be repeated.
// Every search asks for them, because a row's key depends on the number of
// candidates (see PreparedQuery), and timing decides which search is early.
inline constexpr uint32_t kSpareCandidateCount = 2;

// What the plans of all queries of one search share.
struct SearchSetup {
  uint32_t GetCandidateCount() const {
    return options.k + kSpareCandidateCount;
  }

  const SegmentLayout& layout;
  const SearchOptions& options;
  CoordinatorMetrics& metrics;
  // The lists of the first round; 0 if there is no segment.
  uint32_t initial_probe_count = 0;
  // Null if the workers route, or if there is no segment.
  std::shared_ptr<const RoutingModel> model;
  bool seeds_thresholds = true;
  // Null unless the first round may use a predicted threshold.
  std::shared_ptr<ThresholdPredictor> predictor;
  // Both are absent if the request has an explicit probe count.
  std::optional<FilteredProbing> filtered_probing;
  std::optional<OutlierSearch> outliers;
};

inline bool IsRoutingShared(const SegmentLayout& layout,
                            const SearchOptions& options) {
  return layout.HasOneFingerprint() && !options.force_per_segment_routing;
}

}  // namespace sivf
