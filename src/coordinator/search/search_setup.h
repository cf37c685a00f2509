#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/fanout/segment_layout.h"
#include "coordinator/search/adaptive_probing.h"
#include "coordinator/search/threshold_predictor.h"
#include "metadata/snapshot.h"
#include "routing/routing_model.h"
#include "service/metrics.h"
#include "service/service.h"

namespace sivf {

struct ReadScope;
struct SearchContext;

// The candidates that may disappear before an early search must be repeated.
// Every search asks for them, because a row's key depends on the number of
// candidates (see PreparedQuery), and timing decides which search is early.
inline constexpr uint32_t kSpareCandidateCount = 2;

// What the plans of all queries of one search share.
struct SearchSetup {
  // Returns how many of the lowest rows decide the lists and the hits.
  uint32_t GetDecisiveCount() const {
    return rule.has_value() ? GetSampleSize(options.k) : options.k;
  }

  uint32_t GetCandidateCount() const {
    return GetDecisiveCount() + kSpareCandidateCount +
           options.max_held_out_count;
  }

  // Returns the type of a query before any ranking or scan.
  QueryType ClassifyType(std::span<const float> query) const;

  const SegmentLayout& layout;
  const SearchOptions& options;
  CoordinatorMetrics& metrics;
  // The lists of the first round, or with `rule` their typical number. 0 if
  // there is no segment.
  uint32_t initial_probe_count = 0;
  // By the layout's model index. Empty if the workers route.
  RoutingModels models;
  bool seeds_thresholds = true;
  // Null unless the first round may use a predicted threshold.
  std::shared_ptr<ThresholdPredictor> predictor;
  ListStatistics first_statistics;  // With `predictor`: of the first model.
  // Absent if the request has a probe count, or if there is no segment.
  std::optional<ProbeGoal> goal;
  const proto::Manifest* manifest = nullptr;  // Null if there is no segment.
  // Absent without `goal`, or if the search needs all lists anyway.
  std::optional<ProbeRuleSetup> rule;
};

// Returns the probe count of a search before any widening. If the probe rule
// decides, returns the typical one.
uint32_t GetInitialProbeCount(const Snapshot& snapshot,
                              const SegmentLayout& layout,
                              const SearchOptions& options);

// Loads the models that a search in `scope` needs. The result retains `options`
// and `scope`.
Task<absl::StatusOr<SearchSetup>> CreateSearchSetup(
    const SearchContext& context, const ReadScope& scope,
    const SearchOptions& options);

}  // namespace sivf
