#include "coordinator/recall/recall_sampler.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/async.h"
#include "coordinator/recall/search_audit.h"
#include "coordinator/search/fresh_search.h"
#include "metadata/manifest.h"
#include "metadata/probe_inputs.h"
#include "metadata/recall_methods.h"

namespace sivf {
namespace {

// The reservoirs of a collection are emptied at most this often.
constexpr Duration kTurnInterval = 1s;

// The background threads may be busy, but an audit retains its snapshot.
constexpr Duration kAuditTimeout = 30s;

// Of all collections. Suspect classes may run as many further audits.
constexpr uint64_t kMaxRunningAuditCount = 4;
constexpr uint64_t kMaxSampleBytes = uint64_t{32} << 20;

// Of the node's query threads, or for a stable class, of the searches' CPU
// time. The rest of the promised 5% covers the work that is estimated instead
// of measured.
constexpr double kCpuShare = 0.04;

// A stable class only needs to reveal a change of its queries, so it gets fewer
// audits per turn, and a smaller part of the budget.
constexpr size_t kStableQueryCount = 4;
constexpr double kStableCostFactor = 4;

// With fewer workers, seed rounds would prolong an audit more than they save.
constexpr size_t kMinSeededWorkerCount = 16;

// Bounds the samples that wait for a controller.
constexpr int kMaxUntakenSampleCount = 1024;

SearchContext MakeBackgroundContext(const SearchContext& foreground,
                                    Executor& executor, FanoutDriver& fanout,
                                    CoordinatorMetrics& metrics,
                                    bool seeds_thresholds) {
  return {.loop = foreground.loop,
          .executor = executor,
          .background_executor = foreground.background_executor,
          .fanout = fanout,
          .tail_fanout = foreground.tail_fanout,
          .models = foreground.models,
          .metrics = metrics,
          .predictors = foreground.predictors,
          .extra_lists = Semaphore(foreground.loop, kMaxListCount),
          .seeds_thresholds = seeds_thresholds,
          .predicts_thresholds = false};
}

}  // namespace

RecallSampler::RecallSampler(const NodeContext& node,
                             const SearchContext& foreground)
    : foreground_fanout_(foreground.fanout),
      fanout_(node, discarded_metrics_),
      context_(MakeBackgroundContext(foreground, node.background_executor,
                                     fanout_, discarded_metrics_,
                                     /*seeds_thresholds=*/false)),
      seeding_context_(MakeBackgroundContext(
          foreground, node.background_executor, fanout_, discarded_metrics_,
          foreground.seeds_thresholds)),
      thread_count_(node.query_executor.GetConcurrency()),
      running_audits_(node.loop, kMaxRunningAuditCount),
      running_suspect_audits_(node.loop, kMaxRunningAuditCount),
      sample_bytes_(node.loop, kMaxSampleBytes),
      budget_(node.loop.GetTime()) {
  node.GetRpc().Serve(
      kExchangeRecall,
      [this](proto::ExchangeRecallRequest request, MonotonicTime /*deadline*/) {
        return ExchangeRecall(std::move(request));
      });
}

void RecallSampler::RecordSearch(const std::shared_ptr<Collection>& collection,
                                 MatrixView queries,
                                 const SearchOptions& options,
                                 std::span<const SearchResult> results,
                                 const HitOptions& hit_options) {
  if (results.empty() || !results.front().class_index.has_value()) return;
  const auto [entry, is_new] = reservoirs_.try_emplace(collection->GetId());
  for (size_t i = 0; i < results.size(); ++i) {
    const SearchResult& result = results[i];
    // The audit of a partial result would wait for the missing segments.
    if (!result.class_index.has_value() ||
        !result.missing_segment_ids.empty()) {
      continue;
    }
    QueryReservoir<SampledQuery>& reservoir =
        entry->second[*result.class_index];
    const uint64_t key = context_.loop.GenerateRandomBits();
    if (!reservoir.OfferQuery(key)) continue;
    const std::span<const float> vector = queries.GetRow(i);
    std::optional<Semaphore::Permit> memory = sample_bytes_.TryAcquire(
        sizeof(SampledQuery) + vector.size_bytes() +
        options.compiled_filter.size() +
        hit_options.excluded_group_key.value_or("").size());
    if (!memory.has_value()) continue;
    HitOptions selection = hit_options;
    selection.attribute_names.reset();
    reservoir.AddQuery(key,
                       {{vector.begin(), vector.end()},
                        {.k = options.k,
                         .is_exact = options.is_exact,
                         .is_background = true,
                         .compiled_filter = options.compiled_filter,
                         .filter_clause_count = options.filter_clause_count},
                        std::move(selection),
                        *std::move(memory)});
  }
  if (is_new) Spawn(context_.loop, RunAudits(collection));
}

bool RecallSampler::IsClassStable(CollectionId collection_id,
                                  uint32_t class_index) const {
  const auto found = estimates_.find(collection_id);
  return found != estimates_.end() &&
         std::ranges::count(found->second.stable_class_indexes(), class_index) >
             0;
}

Task<> RecallSampler::RunAudits(std::shared_ptr<Collection> collection) {
  const CollectionId collection_id = collection->GetId();
  EventLoop& loop = context_.loop;
  MonotonicTime turn_time = loop.GetTime();
  AuditSchedule schedule;
  while (!reservoirs_.at(collection_id).empty()) {
    co_await SleepFor(loop, turn_time + kTurnInterval - loop.GetTime());
    const Duration sampled_duration = loop.GetTime() - turn_time;
    turn_time = loop.GetTime();
    co_await RunTurn(*collection,
                     std::exchange(reservoirs_.at(collection_id), {}),
                     sampled_duration, schedule);
  }
  reservoirs_.erase(collection_id);
}

Task<> RecallSampler::RunTurn(Collection& collection, Reservoirs reservoirs,
                              Duration sampled_duration,
                              AuditSchedule& schedule) {
  double query_count = 0;
  for (const auto& [class_index, reservoir] : reservoirs) {
    query_count += static_cast<double>(reservoir.GetOfferedCount());
  }
  const double idle_cost_factor = schedule.ComputeIdleCostFactor(
      query_count / std::chrono::duration<double>(sampled_duration).count(),
      GetBudgetThreadCount());
  size_t audit_count = 0;  // Without suspect classes, like `duration`.
  Duration duration{};
  for (auto& [class_index, reservoir] : reservoirs) {
    const MonotonicTime start_time = context_.loop.GetTime();
    const bool is_suspect = schedule.IsSuspect(class_index);
    const bool is_stable =
        !is_suspect && IsClassStable(collection.GetId(), class_index);
    // The others must settle their levels soon, at any rate of searches.
    const double cost_factor =
        is_stable ? kStableCostFactor * idle_cost_factor : 1;
    const size_t count = schedule.GetQueryCount(class_index, reservoirs.size());
    auto [queries, weight] = reservoir.TakeSample(
        is_stable ? std::min(count, kStableQueryCount) : count);
    proto::RecallSample sample;
    sample.set_collection_id(collection.GetId());
    sample.set_class_index(class_index);
    sample.set_query_count(weight);
    for (SampledQuery& query : queries) {
      co_await AuditQuery(collection, std::move(query), sample, cost_factor,
                          schedule);
    }
    if (is_suspect) continue;
    audit_count += queries.size();
    duration += context_.loop.GetTime() - start_time;
  }
  schedule.RecordTurn(audit_count, duration);
}

Task<> RecallSampler::AuditQuery(Collection& collection, SampledQuery query,
                                 proto::RecallSample sample, double cost_factor,
                                 AuditSchedule& schedule) {
  EventLoop& loop = context_.loop;
  const bool is_suspect = schedule.IsSuspect(sample.class_index());
  const Semaphore::Permit permit =
      co_await (is_suspect ? running_suspect_audits_ : running_audits_)
          .Acquire();
  co_await SleepFor(loop, budget_.GetStartTime(is_suspect) - loop.GetTime());
  if (collection.IsClosed()) co_return;
  const ReadScope scope = foreground_fanout_.CreateScope(
      SelectEarlySnapshot(collection), loop.GetTime() + kAuditTimeout);
  const proto::Manifest& manifest = *scope.snapshot.manifest;
  if (manifest.segments().empty()) co_return;
  TrialSearcher searcher(scope.layout->GetWorkerCount() >= kMinSeededWorkerCount
                             ? seeding_context_
                             : context_,
                         scope);
  SearchAudit audit(searcher, std::move(query.vector), query.options,
                    query.hit_options);
  const uint32_t class_index = sample.class_index();
  const double permitted_miss = 1 - GetSearchTargetRecall(manifest);
  absl::Status status = co_await audit.RepeatSearch();
  Duration work = TakeWork(searcher);
  if (status.ok()) {
    schedule.RecordSearchWork(work);
    status = co_await audit.MeasureMisses(
        {.verified_query_count =
             schedule.NeedsVerification(class_index) ? 1U : 0U,
         .are_codes_lossy =
             schedule.AreCodesLossy(class_index, permitted_miss)},
        sample);
    work += TakeWork(searcher);
  }
  const double core_count = kCpuShare * GetBudgetThreadCount();
  budget_.ChargeAudit(
      is_suspect,
      std::chrono::duration_cast<Duration>(work * cost_factor / core_count),
      loop.GetTime());
  if (!status.ok()) co_return;
  schedule.RecordReference(class_index, searcher.GetReferenceMiss());
  schedule.RecordMiss(class_index, (1 - sample.recall()) / permitted_miss);
  if (untaken_samples_.samples_size() >= kMaxUntakenSampleCount) co_return;
  *sample.mutable_conditions() = GetRecallConditions(manifest);
  sample.set_miss_factor(GetEffortLevels(manifest).ComputeMissFactor());
  *untaken_samples_.add_samples() = std::move(sample);
}

Task<absl::StatusOr<proto::ExchangeRecallResponse>>
RecallSampler::ExchangeRecall(proto::ExchangeRecallRequest request) {
  estimates_.clear();
  for (const proto::RecallEstimate& estimate : request.estimates()) {
    estimates_[estimate.collection_id()] = estimate;
  }
  lent_thread_count_ = std::max(0.0, request.lent_thread_count());
  untaken_samples_.set_thread_count(thread_count_);
  untaken_samples_.set_has_pending_audits(!reservoirs_.empty() ||
                                          !untaken_samples_.samples().empty());
  co_return std::exchange(untaken_samples_, {});
}

MeasuredRecall RecallSampler::GetMeasuredRecall(
    const Snapshot& snapshot) const {
  const proto::Manifest& manifest = *snapshot.manifest;
  MeasuredRecall measured{.miss_factor =
                              GetEffortLevels(manifest).ComputeMissFactor()};
  const auto found = estimates_.find(snapshot.collection_id);
  if (found != estimates_.end() &&
      found->second.miss_factor() == measured.miss_factor &&
      AreConditionsEqual(found->second.conditions(),
                         GetRecallConditions(manifest))) {
    measured.mean_recall = found->second.mean_recall();
    measured.sample_count = found->second.sample_count();
  }
  return measured;
}

}  // namespace sivf
