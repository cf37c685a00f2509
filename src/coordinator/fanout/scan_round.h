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

// The groups that a fork does not ask, because an earlier round of its query
// still waits for them. Their segments count as missing.
struct ExcludedGroups {
  std::vector<const SegmentGroup*> groups;
  absl::Status last_error;  // Of that round.
};

struct ScanRound {
  const SearchContext& context;
  const ReadScope& scope;
  const SearchSetup& setup;
  QueryPlans& plans;
  const ExcludedGroups& excluded;
  SearchStep step;
  bool is_exact = false;  // QueryPlan::IsExact of all its plans.
  MonotonicTime deadline;
  // See FanoutDriver::StragglerHandler.
  double straggler_delay_factor = 0;
  DurationHistogram& durations;
};

// Runs the round's scan step for `plans`, whose probe ranges may differ, and
// appends each plan to `finished` after its QueryPlan::RecordScan. Calls
// `handle_early_finish` whenever `finished` has plans that could proceed while
// the others wait for a straggling worker. Requires at least one plan.
//
// A round that waits until the deadline leaves no time for the next. With
// `allow_partial`, it therefore passes forks of the waiting plans to
// `handle_forks` when groups are overdue. They have ended the step without
// those groups, and must run their remaining steps without them.
Task<absl::Status> RunScanRound(
    const ScanRound& round, std::vector<QueryPlan*> plans,
    std::vector<QueryPlan*>& finished,
    absl::FunctionRef<void()> handle_early_finish,
    absl::FunctionRef<void(std::vector<QueryPlan*>, ExcludedGroups)>
        handle_forks);

}  // namespace sivf
