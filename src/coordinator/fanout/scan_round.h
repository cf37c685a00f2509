// One fan-out of scans: each worker gets one request, with those queries and
// lists that concern its segments.

#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/search/active_query.h"
#include "coordinator/search/search_context.h"

namespace sivf {

struct ScanRound {
  const SearchContext& context;
  const ReadScope& scope;
  const SearchOptions& options;
  // Of the model that selected the lists; empty if workers route.
  const std::string& fingerprint;
  MonotonicTime deadline;
  // See FanoutDriver::StragglerHandler.
  double straggler_delay_factor = 0;
  DurationHistogram& durations;
  bool scans_outliers = false;  // Requires an empty `fingerprint`.
};

// Scans each query's `lists` for rows that can beat its candidates, adds them
// and any missing segments to its matches, and passes it to `next_stage`.
// Queries that do not need a straggling worker proceed without it. Yields when
// all stages have ended, with the first error. Requires at least one query, and
// equal probe counts.
Task<absl::Status> RunScanRound(ScanRound round, ActiveQueries queries,
                                SearchStage next_stage);

}  // namespace sivf
