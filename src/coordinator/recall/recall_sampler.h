#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/semaphore.h"
#include "cluster/node_context.h"
#include "coordinator/recall/audit_schedule.h"
#include "coordinator/recall/level_searches.h"
#include "coordinator/recall/query_reservoir.h"
#include "coordinator/search/search_context.h"
#include "metadata/collection.h"
#include "service/service.h"
#include "sivf/recall.pb.h"

namespace sivf {

// Audits a sample of each class of this node's default searches against all
// lists, at low priority and within a budget of CPU time. The controller takes
// the outcomes, and returns the estimates from those of all nodes. Use it on
// the event loop.
class RecallSampler {
 public:
  // `foreground` is the context of the users' searches. The audits have their
  // own metrics and worker statistics, so they affect neither.
  RecallSampler(const NodeContext& node, const SearchContext& foreground);

  // Considers the `results` of one request, without delaying it. With
  // `hit_options.row_id`, the query is that row's vector.
  void RecordSearch(const std::shared_ptr<Collection>& collection,
                    MatrixView queries, const SearchOptions& options,
                    std::span<const SearchResult> results,
                    const HitOptions& hit_options = {});

  // Has no samples unless the estimate applies to the manifest of `snapshot`.
  MeasuredRecall GetMeasuredRecall(const Snapshot& snapshot) const;

 private:
  struct SampledQuery {
    std::vector<float> vector;
    SearchOptions options;
    HitOptions hit_options;
    Semaphore::Permit memory;  // Of `sample_bytes_`.
  };

  // By SearchClass::GetIndex.
  using Reservoirs = std::map<uint32_t, QueryReservoir<SampledQuery>>;

  bool IsClassStable(CollectionId collection_id, uint32_t class_index) const;

  // Includes the threads of the nodes that lend their budgets.
  double GetBudgetThreadCount() const {
    return static_cast<double>(thread_count_) + lent_thread_count_;
  }

  // Returns the CPU time of the searches since the last call.
  Duration TakeWork(TrialSearcher& searcher) {
    return searcher.TakeUnreportedWork() + fanout_.TakeReportedCpuTime();
  }

  // Audits the collection's reservoirs in turns, until none has a query.
  Task<> RunAudits(std::shared_ptr<Collection> collection);

  // `sampled_duration` is the time in which `reservoirs` were filled.
  Task<> RunTurn(Collection& collection, Reservoirs reservoirs,
                 Duration sampled_duration, AuditSchedule& schedule);

  // Waits for the budget, and charges `cost_factor` times the work to it.
  // Completes and records `sample` unless the audit fails.
  Task<> AuditQuery(Collection& collection, SampledQuery query,
                    proto::RecallSample sample, double cost_factor,
                    AuditSchedule& schedule);

  Task<absl::StatusOr<proto::ExchangeRecallResponse>> ExchangeRecall(
      proto::ExchangeRecallRequest request);

  FanoutDriver& foreground_fanout_;  // Its cache has the layouts.
  CoordinatorMetrics discarded_metrics_;
  FanoutDriver fanout_;
  const SearchContext context_;
  const SearchContext seeding_context_;  // The same with seed rounds.
  const size_t thread_count_;
  Semaphore running_audits_;
  Semaphore running_suspect_audits_;
  Semaphore sample_bytes_;
  AuditBudget budget_;
  double lent_thread_count_ = 0;
  // Has the collections for which RunAudits is running.
  std::map<CollectionId, Reservoirs> reservoirs_;
  std::map<CollectionId, proto::RecallEstimate> estimates_;
  proto::ExchangeRecallResponse untaken_samples_;
};

}  // namespace sivf
