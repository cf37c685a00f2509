#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/search/active_query.h"
#include "coordinator/search/filtered_probing.h"
#include "coordinator/search/search_context.h"

namespace sivf {

// The arguments of SearchSegments and the state that its stages share.
struct SegmentSearch {
  const SearchContext& context;
  const ReadScope& scope;
  SearchOptions options;    // Its `k` includes the spare candidates.
  uint32_t required_count;  // The request's `k`.
  SearchStage next_stage;
  // Both are empty if workers route.
  std::string fingerprint;
  std::shared_ptr<const RoutingModel> model;
  std::optional<FilteredProbing> filtered_probing;
  // Null, or for the queries that have `initial_probe_count`.
  std::shared_ptr<ThresholdPredictor> predictor;
  uint32_t initial_probe_count = 0;
  // Held to the end, because a query's ranking outlasts its rounds.
  mutable std::vector<Semaphore::Permit> list_permits;
};

}  // namespace sivf
