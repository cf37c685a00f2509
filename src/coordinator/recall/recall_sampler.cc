#include "coordinator/recall/recall_sampler.h"

#include <algorithm>
#include <chrono>
#include <iterator>
#include <utility>

#include "base/async.h"
#include "coordinator/recall/recall_check.h"
#include "coordinator/search/search_executor.h"
#include "metadata/recall_methods.h"

namespace sivf {
namespace {

// Long enough to include the slow queries of a burst, and short enough that the
// workers still retain the snapshot of the first.
constexpr Duration kWindowDuration = 1s;

// The background threads may be busy, but a check retains its snapshot.
constexpr Duration kCheckTimeout = 30s;

// Of all collections, including their checks.
constexpr uint64_t kMaxWindowCount = 4;

// Whatever its traffic, a node may spend this share of one core on checks.
constexpr double kAllowedCoreShare = 0.002;

// These replace the window and the share while IsLowRecallSuspected. At k = 1,
// it takes about 60 samples to prove that a recall of 0.78 is below 0.95.
constexpr Duration kLowRecallWindowDuration = 100ms;
constexpr double kLowRecallCoreShare = 0.05;
constexpr uint64_t kMaxLowRecallSampleCount = 1000;

// Bounds the samples that wait for a controller.
constexpr int kMaxUntakenSampleCount = 1024;

SearchContext MakeBackgroundContext(const SearchContext& foreground,
                                    Executor& executor, FanoutDriver& fanout,
                                    CoordinatorMetrics& metrics) {
  return {.loop = foreground.loop,
          .executor = executor,
          .fanout = fanout,
          .tail_fanout = foreground.tail_fanout,
          .models = foreground.models,
          .metrics = metrics,
          .predictors = foreground.predictors,
          .extra_lists = Semaphore(foreground.loop, kMaxListCount),
          // A second round could start after its snapshot has expired.
          .seeds_thresholds = false,
          .predicts_thresholds = false};
}

}  // namespace

RecallSampler::RecallSampler(const NodeContext& node,
                             const SearchContext& foreground)
    : foreground_fanout_(foreground.fanout),
      fanout_(node, discarded_metrics_),
      context_(MakeBackgroundContext(foreground, node.background_executor,
                                     fanout_, discarded_metrics_)),
      windows_(node.loop, kMaxWindowCount) {
  node.GetRpc().Serve(
      kExchangeRecall,
      [this](proto::ExchangeRecallRequest request, MonotonicTime /*deadline*/) {
        return ExchangeRecall(std::move(request));
      });
}

void RecallSampler::RecordSearch(const std::shared_ptr<Collection>& collection,
                                 MatrixView queries,
                                 const SearchOptions& options,
                                 std::span<const SearchResult> results) {
  if (options.probe_count != 0 || results.empty() ||
      results.front().stats.segment_count == 0) {
    return;
  }
  EventLoop& loop = context_.loop;
  const MonotonicTime now = loop.GetTime();
  auto found = samplings_.find(collection->GetId());
  if (found == samplings_.end()) {
    // A window retains its collection, so none refers to these entries.
    std::erase_if(samplings_, [](const auto& entry) {
      return entry.second.collection.expired();
    });
    found = samplings_
                .emplace(collection->GetId(),
                         CollectionSampling{.collection = collection,
                                            .last_search_time = now})
                .first;
  }
  CollectionSampling& sampling = found->second;
  SampleSelector& selector = sampling.selector;
  const double core_share = IsLowRecallSuspected(collection->GetId())
                                ? kLowRecallCoreShare
                                : kAllowedCoreShare;
  selector.AddCredit(std::chrono::duration_cast<Duration>(
      (now - std::exchange(sampling.last_search_time, now)) * core_share /
      samplings_.size()));
  if (selector.ShouldOpenWindow(loop.GenerateRandomBits())) {
    if (auto permit = windows_.TryAcquire()) {
      selector.OpenWindow();
      Spawn(loop, RunWindow(collection, sampling, *std::move(permit)));
    }
  }
  if (const auto index =
          selector.OfferQueries(results.size(), loop.GenerateRandomBits())) {
    const std::span<const float> vector = queries.GetRow(*index);
    sampling.query = {{vector.begin(), vector.end()}, options, results[*index]};
  }
  Duration work{};
  for (const SearchResult& result : results) {
    work += EstimateQueryWork(options, result.stats, queries.dimension);
  }
  selector.AddCredit(
      std::chrono::duration_cast<Duration>(work * SampleSelector::kWorkShare));
}

bool RecallSampler::IsLowRecallSuspected(CollectionId collection_id) const {
  const auto found = estimates_.find(collection_id);
  if (found == estimates_.end()) return false;
  const proto::RecallEstimate& estimate = found->second;
  return estimate.sample_count() < kMaxLowRecallSampleCount &&
         estimate.mean_recall() < estimate.conditions().target_recall();
}

Task<> RecallSampler::RunWindow(std::shared_ptr<Collection> collection,
                                CollectionSampling& sampling,
                                Semaphore::Permit /*permit*/) {
  const Duration duration = IsLowRecallSuspected(collection->GetId())
                                ? kLowRecallWindowDuration
                                : kWindowDuration;
  co_await SleepFor(context_.loop, duration);
  const uint64_t query_count = sampling.selector.CloseWindow();
  const Duration work = co_await CheckQuery(
      *collection, std::exchange(sampling.query, {}), query_count);
  sampling.selector.FinishCheck(work, context_.loop.GenerateRandomBits());
}

Task<Duration> RecallSampler::CheckQuery(Collection& collection,
                                         SampledQuery query,
                                         uint64_t query_count) {
  const MonotonicTime deadline = context_.loop.GetTime() + kCheckTimeout;
  const absl::StatusOr<Snapshot> snapshot = co_await collection.GetSnapshotAt(
      query.result.snapshot_version, deadline);
  // A partial result says nothing about the choice of lists.
  if (!snapshot.ok() || !query.result.missing_segment_ids.empty()) {
    co_return Duration::zero();
  }
  const ReadScope scope = foreground_fanout_.CreateScope(*snapshot, deadline);
  const auto dimension = static_cast<uint32_t>(query.vector.size());
  Duration work{};
  std::vector<Hit> reference_hits;
  for (const SearchOptions& options :
       MakeReferenceSearches(query.options, query.result.stats.probe_count,
                             *scope.layout, dimension)) {
    const SearchOutcomes outcomes = co_await SearchSnapshot(
        context_, scope, CreateQueryInputs({query.vector, dimension}), options);
    const SearchResult* reference =
        outcomes.ok() && outcomes->front().ok() ? &*outcomes->front() : nullptr;
    work += EstimateCheckWork(
        options, reference != nullptr ? &reference->stats : nullptr,
        *scope.layout, dimension);
    if (reference == nullptr) co_return work;
    std::ranges::copy(reference->hits, std::back_inserter(reference_hits));
  }
  const std::optional<double> recall =
      ComputeSampleRecall(query.result.hits, reference_hits, query.options.k);
  if (recall.has_value() &&
      untaken_samples_.samples_size() < kMaxUntakenSampleCount) {
    proto::RecallSample& sample = *untaken_samples_.add_samples();
    sample.set_collection_id(snapshot->collection_id);
    *sample.mutable_conditions() = GetRecallConditions(*snapshot->manifest);
    sample.set_recall(*recall);
    sample.set_query_count(query_count);
  }
  co_return work;
}

Task<absl::StatusOr<proto::ExchangeRecallResponse>>
RecallSampler::ExchangeRecall(proto::ExchangeRecallRequest request) {
  estimates_.clear();
  for (const proto::RecallEstimate& estimate : request.estimates()) {
    estimates_[estimate.collection_id()] = estimate;
  }
  co_return std::exchange(untaken_samples_, {});
}

MeasuredRecall RecallSampler::GetMeasuredRecall(
    const Snapshot& snapshot) const {
  MeasuredRecall measured{.miss_factor = GetMissFactor(*snapshot.manifest)};
  const auto found = estimates_.find(snapshot.collection_id);
  if (found != estimates_.end() &&
      AreConditionsEqual(found->second.conditions(),
                         GetRecallConditions(*snapshot.manifest))) {
    measured.mean_recall = found->second.mean_recall();
    measured.sample_count = found->second.sample_count();
  }
  return measured;
}

}  // namespace sivf
