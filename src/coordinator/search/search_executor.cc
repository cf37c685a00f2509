#include "coordinator/search/search_executor.h"

#include <algorithm>
#include <span>
#include <utility>

#include "attributes/hit_records.h"
#include "base/async.h"
#include "coordinator/fanout/scan_round.h"
#include "coordinator/search/query_plan.h"
#include "coordinator/search/query_routing.h"

namespace sivf {
namespace {

// Queries are divided among fan-outs so that no message is larger than this.
constexpr size_t kMaxFanoutBytes = size_t{16} << 20;

// The seed round may use this fraction of the remaining time, so that the other
// workers are asked even if a group does not answer.
constexpr int kSeedTimeDivisor = 4;

// Queries that leave a seed round early cost another fan-out, and those that
// leave the main round only another pass over the tail. See
// journal/straggler-splitting.md.
constexpr double kSeedStragglerDelayFactor = 0.5;
constexpr double kMainStragglerDelayFactor = 0.15;
// A filtered search tends to widen, and each part of a divided batch then reads
// the same rows. See journal/filters.md.
constexpr double kFilteredStragglerDelayFactor = 2;

using Plans = std::vector<QueryPlan*>;

// Removes and returns the plans whose next step is `step`, by probe count.
Plans TakePlans(Plans& plans, SearchStep step) {
  Plans taken;
  std::erase_if(plans, [&](QueryPlan* plan) {
    if (plan->GetNextStep() != step) return false;
    taken.push_back(plan);
    return true;
  });
  // Adjacent queries with similar counts share rankings and reads.
  std::ranges::sort(taken, {}, [](const QueryPlan* plan) {
    return std::pair(plan->GetProbeCount(), plan->GetQueryIndex());
  });
  return taken;
}

// Removes and returns the plans that differ in precision from the first.
Plans TakeOtherPrecision(Plans& plans) {
  const bool is_exact = plans.front()->IsExact();
  Plans taken;
  std::erase_if(plans, [&](QueryPlan* plan) {
    if (plan->IsExact() != is_exact) taken.push_back(plan);
    return plan->IsExact() != is_exact;
  });
  return taken;
}

// Returns the groups, or their parts, that consist of `segment_ids`.
ExcludedGroups FindExcludedGroups(const SegmentLayout& layout,
                                  std::span<const SegmentId> segment_ids) {
  ExcludedGroups excluded;
  if (segment_ids.empty()) return excluded;
  const auto is_excluded = [&](const proto::SegmentInfo* segment) {
    return std::ranges::binary_search(segment_ids, segment->segment_id());
  };
  for (const SegmentGroup& group : layout.GetGroups()) {
    if (std::ranges::all_of(group.segments, is_excluded)) {
      excluded.groups.push_back(&group);
    } else if (std::ranges::any_of(group.segments, is_excluded)) {
      for (const SegmentGroup& part : group.GetParts()) {
        if (is_excluded(part.segments.front()))
          excluded.groups.push_back(&part);
      }
    }
  }
  return excluded;
}

class SearchExecutor {
 public:
  SearchExecutor(const SearchJob& job, const SearchSetup& setup,
                 std::span<QueryInput* const> inputs)
      : job_(job),
        context_(job.context),
        setup_(setup),
        // After the scope's deadline, routing still names the missing segments.
        routing_deadline_(job.options.allow_partial ? job.tail_deadline
                                                    : job.scope.deadline),
        plans_(setup, inputs) {}

  Task<absl::Status> Run() {
    return RunPlans(
        plans_.GetPointers(),
        FindExcludedGroups(setup_.layout, job_.options.excluded_segment_ids));
  }

 private:
  // Runs all remaining steps of `plans`, the earliest step first. The plans
  // stay together to share messages, except where `branches` continues some.
  Task<absl::Status> RunPlans(Plans plans, ExcludedGroups excluded) {
    TaskGroup branches(context_.loop);
    absl::Status status;
    while (status.ok()) {
      if (Plans done =
              plans_.SelectResults(TakePlans(plans, SearchStep::kMergeTail));
          !done.empty()) {
        branches.Start(FinishPlans(std::move(done)));
      }
      if (plans.empty()) break;
      LimitMessageSize(plans, excluded, branches);
      const SearchStep step =
          std::ranges::min(plans, {}, &QueryPlan::GetNextStep)->GetNextStep();
      Plans members = TakePlans(plans, step);
      if (step == SearchStep::kApplyRule) {
        status = co_await ApplyProbeRule(context_, routing_deadline_, setup_,
                                         members, list_permits_);
        // The few that need a deeper ranking must not delay the others.
        if (Plans deepened = TakePlans(members, step);
            status.ok() && !deepened.empty()) {
          branches.Start(RunPlans(std::move(deepened), excluded));
        }
        plans.insert(plans.end(), members.begin(), members.end());
      } else if (step == SearchStep::kRoute) {
        status = co_await RouteQueries(context_, routing_deadline_, setup_,
                                       members, list_permits_);
        plans.insert(plans.end(), members.begin(), members.end());
      } else {
        if (Plans others = TakeOtherPrecision(members); !others.empty()) {
          branches.Start(RunPlans(std::move(others), excluded));
        }
        const ScanRound round =
            ConfigureRound(step, members.front()->IsExact(), excluded);
        status = co_await RunScanRound(
            round, std::move(members), plans,
            [&] {
              branches.Start(RunPlans(std::exchange(plans, {}), excluded));
            },
            [&](Plans forks, ExcludedGroups unanswered) {
              branches.Start(RunPlans(std::move(forks), std::move(unanswered)));
            });
      }
    }
    status.Update(co_await branches.Join());
    co_return status;
  }

  // Moves plans to branches until each fan-out is within kMaxFanoutBytes.
  void LimitMessageSize(Plans& plans, const ExcludedGroups& excluded,
                        TaskGroup& branches) {
    const proto::CollectionSettings& settings =
        job_.scope.snapshot.manifest->settings();
    const size_t record_bytes = GetMaxHitRecordBytes(
        settings.attributes(), job_.options.includes_attributes,
        job_.options.only_attribute_name.has_value());
    const size_t fixed_bytes =
        (setup_.GetCandidateCount() * (sizeof(Candidate) + record_bytes)) +
        (settings.dimension() * sizeof(float));
    auto first = plans.begin();
    size_t byte_count = 0;
    for (auto plan = plans.begin(); plan != plans.end(); ++plan) {
      const size_t query_bytes =
          fixed_bytes + ((*plan)->GetRange().GetSize() * sizeof(ListId));
      if (plan != first && byte_count + query_bytes > kMaxFanoutBytes) {
        branches.Start(RunPlans({std::exchange(first, plan), plan}, excluded));
        byte_count = 0;
      }
      byte_count += query_bytes;
    }
    plans.erase(plans.begin(), first);
  }

  ScanRound ConfigureRound(SearchStep step, bool is_exact,
                           const ExcludedGroups& excluded) {
    SearchStageMetrics& stages = context_.metrics.stages;
    ScanRound round{.context = context_,
                    .scope = job_.scope,
                    .setup = setup_,
                    .plans = plans_,
                    .excluded = excluded,
                    .step = step,
                    .is_exact = is_exact,
                    .deadline = job_.scope.deadline,
                    .straggler_delay_factor =
                        setup_.rule.has_value() && setup_.rule->goal.has_filter
                            ? kFilteredStragglerDelayFactor
                            : kMainStragglerDelayFactor,
                    .durations = step == SearchStep::kScanSeedLists
                                     ? stages.seed_round

                                     : stages.main_round};
    if (step == SearchStep::kScanSeedLists) {
      const MonotonicTime now = context_.loop.GetTime();
      round.deadline = now + ((round.deadline - now) / kSeedTimeDivisor);
      round.straggler_delay_factor = kSeedStragglerDelayFactor;
    }
    return round;
  }

  Task<absl::Status> FinishPlans(Plans plans) {
    const Snapshot* snapshot = &job_.scope.snapshot;
    if (job_.wait_for_result_snapshot) {
      SIVF_CO_ASSIGN_OR_RETURN(snapshot,
                               co_await job_.wait_for_result_snapshot());
      if (snapshot == nullptr) co_return absl::OkStatus();
    }
    co_return co_await MergeTail(
        {context_, job_.options, *snapshot, job_.scope.snapshot.index,
         job_.tail_deadline},
        std::move(plans), [this](const QueryPlan& plan, QueryOutcome outcome) {
          job_.deliver(plan.GetQueryIndex(), std::move(outcome));
        });
  }

  const SearchJob& job_;
  const SearchContext& context_;
  const SearchSetup& setup_;
  const MonotonicTime routing_deadline_;
  QueryPlans plans_;
  // Held to the end, because a query's ranking outlasts its rounds.
  std::vector<Semaphore::Permit> list_permits_;
};

}  // namespace

Task<absl::Status> RunSearch(const SearchJob& job,
                             std::vector<QueryInput*> inputs) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const SearchSetup setup,
      co_await CreateSearchSetup(job.context, job.scope, job.options));
  SearchExecutor executor(job, setup, inputs);
  co_return co_await executor.Run();
}

Task<SearchOutcomes> SearchSnapshot(const SearchContext& context,
                                    const ReadScope& scope,
                                    std::vector<QueryInput> inputs,
                                    const SearchOptions& options) {
  co_return co_await SearchSnapshotInPlace(context, scope,
                                           GetInputPointers(inputs), options);
}

Task<SearchOutcomes> SearchSnapshotInPlace(const SearchContext& context,
                                           const ReadScope& scope,
                                           std::vector<QueryInput*> inputs,
                                           const SearchOptions& options) {
  std::vector<QueryOutcome> outcomes(inputs.size());
  const SearchJob job{.context = context,
                      .scope = scope,
                      .options = options,
                      .tail_deadline = scope.deadline,
                      .deliver = [&](size_t index, QueryOutcome outcome) {
                        outcomes[index] = std::move(outcome);
                      }};
  SIVF_CO_RETURN_IF_ERROR(co_await RunSearch(job, std::move(inputs)));
  co_return outcomes;
}

}  // namespace sivf
