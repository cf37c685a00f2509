#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/semaphore.h"
#include "cluster/node_context.h"
#include "coordinator/recall/sample_selector.h"
#include "coordinator/search/search_context.h"
#include "metadata/collection.h"
#include "service/service.h"
#include "sivf/recall.pb.h"

namespace sivf {

// Repeats a sample of this node's default searches much wider, on the same
// snapshot and at low priority. The controller takes the samples, and returns
// the estimates from those of all nodes. Use it on the event loop.
class RecallSampler {
 public:
  // `foreground` is the context of the users' searches. The checks have their
  // own metrics and worker statistics, so they affect neither.
  RecallSampler(const NodeContext& node, const SearchContext& foreground);

  // Considers the `results` of one request, without delaying it.
  void RecordSearch(const std::shared_ptr<Collection>& collection,
                    MatrixView queries, const SearchOptions& options,
                    std::span<const SearchResult> results);

  // Has no samples unless the estimate applies to the manifest of `snapshot`.
  MeasuredRecall GetMeasuredRecall(const Snapshot& snapshot) const;

 private:
  struct SampledQuery {
    std::vector<float> vector;
    SearchOptions options;
    SearchResult result;
  };

  struct CollectionSampling {
    std::weak_ptr<Collection> collection;
    SampleSelector selector;
    MonotonicTime last_search_time;
    SampledQuery query;  // Of the open window or the running check.
  };

  // Returns whether the estimate is below the target, from so few samples that
  // the controller may need more to raise the miss factor.
  bool IsLowRecallSuspected(CollectionId collection_id) const;

  // Waits for the end of the open window, and checks its sample.
  Task<> RunWindow(std::shared_ptr<Collection> collection,
                   CollectionSampling& sampling, Semaphore::Permit permit);

  // Records a sample unless the check fails. Yields its estimated work.
  Task<Duration> CheckQuery(Collection& collection, SampledQuery query,
                            uint64_t query_count);

  Task<absl::StatusOr<proto::ExchangeRecallResponse>> ExchangeRecall(
      proto::ExchangeRecallRequest request);

  FanoutDriver& foreground_fanout_;  // Its cache has the layouts.
  CoordinatorMetrics discarded_metrics_;
  FanoutDriver fanout_;
  const SearchContext context_;
  Semaphore windows_;
  std::map<CollectionId, CollectionSampling> samplings_;
  std::map<CollectionId, proto::RecallEstimate> estimates_;
  proto::ExchangeRecallResponse untaken_samples_;
};

}  // namespace sivf
