// One fan-out of scans: each worker gets one request, with those queries and
// lists that concern its segments.

#pragma once

#include <vector>

#include "absl/functional/function_ref.h"
#include "base/status.h"
#include "base/task.h"
#include "coordinator/search/query_plan.h"
#include "coordinator/search/search_context.h"

namespace sivf {

struct ScanRound {
  const SearchContext& context;
  const ReadScope& scope;
  const SearchSetup& setup;
  SearchStep step;
  MonotonicTime deadline;
  // See FanoutDriver::StragglerHandler.
  double straggler_delay_factor = 0;
  DurationHistogram& durations;
};

// Runs the round's scan step for `plans`, whose probe ranges may differ, and
// appends each plan to `finished` after its QueryPlan::RecordScan. Calls
// `handle_early_finish` whenever `finished` has plans that could proceed while
// the others wait for a straggling worker. Requires at least one plan.
Task<absl::Status> RunScanRound(const ScanRound& round,
                                std::vector<QueryPlan*> plans,
                                std::vector<QueryPlan*>& finished,
                                absl::FunctionRef<void()> handle_early_finish);

}  // namespace sivf
