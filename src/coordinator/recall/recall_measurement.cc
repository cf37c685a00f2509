#include "coordinator/recall/recall_measurement.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <ranges>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/async.h"
#include "base/bytes.h"
#include "coordinator/fanout/query_chunks.h"
#include "coordinator/recall/recall_check.h"
#include "coordinator/request_checks.h"
#include "coordinator/search/search_executor.h"
#include "metadata/manifest.h"
#include "metadata/task_methods.h"
#include "metadata/worker_methods.h"
#include "probing/trial_replay.h"

namespace sivf {
namespace {

// Calibration's truth probes at least this many lists, this share of all, and
// this multiple of the lists of a search for duplicates.
constexpr uint32_t kMinTruthProbeCount = 512;
constexpr uint32_t kListsPerTruthProbe = 64;
constexpr double kTruthProbeFactor = 6;
// Quantization discards a few rows near the k-th, so the truth has a greater k.
constexpr uint32_t kTruthK = 200;

// The recall of a greater k varies less between queries, and its truth is
// costly. So only one query in `period` gets it.
struct DeepTruth {
  uint32_t k = 0;
  size_t period = 1;
};
constexpr std::array<DeepTruth, 2> kDeepTruths = {
    {{1000, 4}, {kReplayedKs.back(), 16}}};
constexpr uint64_t kMinRowsPerTruthHit = 8;

// Yields the live holders that have a stalled disk or do not answer a ping, as
// across a cut link. A request to one of them could block until the deadline.
Task<std::set<NodeId>> FindUnresponsiveHolders(const NodeContext& node,
                                               const ClusterView& view,
                                               const Snapshot& snapshot) {
  constexpr Duration kPingTimeout = 1s;
  std::set<NodeId> holder_ids;
  for (const proto::SegmentInfo& segment : snapshot.manifest->segments()) {
    for (const NodeId& node_id : segment.node_ids()) {
      if (view.IsLive(node_id)) holder_ids.insert(node_id);
    }
  }
  std::vector<Task<absl::StatusOr<proto::Ping>>> calls;
  calls.reserve(holder_ids.size());
  for (const NodeId& node_id : holder_ids) {
    calls.push_back(node.GetRpc().Call(node_id, kPing, {},
                                       node.loop.GetTime() + kPingTimeout));
  }
  const auto pings = co_await WaitForAll(node.loop, std::move(calls));
  std::set<NodeId> unresponsive_ids;
  for (size_t index = 0; const NodeId& node_id : holder_ids) {
    const auto& ping = pings[index++];
    if (!ping.ok() || ping->is_disk_stalled()) unresponsive_ids.insert(node_id);
  }
  co_return unresponsive_ids;
}

// Returns a request per node. Each `row_count` is the size of its sources.
// Prefers live holders, and among them those outside `suspected_ids`.
std::map<NodeId, proto::SampleRowsRequest> AssignSources(
    const NodeId& own_node_id, const ClusterView& view,
    const Snapshot& snapshot, const std::set<NodeId>& suspected_ids) {
  std::map<NodeId, proto::SampleRowsRequest> requests;
  const auto add_source = [&](const NodeId& node_id, uint64_t row_count) {
    proto::SampleRowsRequest& request = requests[node_id];
    request.set_row_count(request.row_count() + row_count);
    return request.add_sources();
  };
  add_source(own_node_id, snapshot.tail.GetRowCount())
      ->set_tail_max_index(snapshot.index);
  for (const proto::SegmentInfo& segment : snapshot.manifest->segments()) {
    const auto holder = std::ranges::max_element(
        segment.node_ids(), {}, [&](const NodeId& node_id) {
          return std::pair(view.IsLive(node_id),
                           !suspected_ids.contains(node_id));
        });
    add_source(*holder, segment.row_count() - segment.deleted_row_count())
        ->set_segment_id(segment.segment_id());
  }
  std::erase_if(requests, [](const auto& entry) {
    return entry.second.row_count() == 0;
  });
  return requests;
}

// One attempt of SampleStoredRows. Adds the nodes whose calls fail to
// `suspected_ids`.
Task<absl::StatusOr<RowBatch>> TrySampleStoredRows(
    const NodeContext& node, const ClusterView& view, const ReadScope& scope,
    uint64_t row_count, std::set<NodeId>& suspected_ids) {
  auto requests =
      AssignSources(node.node_id, view, scope.snapshot, suspected_ids);
  uint64_t total_row_count = 0;
  for (const auto& [node_id, request] : requests) {
    total_row_count += request.row_count();
  }
  std::vector<Task<absl::StatusOr<proto::SampleRowsResponse>>> calls;
  for (auto& [node_id, request] : requests) {
    request.mutable_scope()->set_collection_id(scope.snapshot.collection_id);
    request.mutable_scope()->set_min_index(scope.snapshot.index);
    request.mutable_scope()->set_is_read_only(true);
    request.set_row_count(1 +
                          (row_count * request.row_count() / total_row_count));
    request.set_seed(node.loop.GenerateRandomBits());
    calls.push_back(
        node.GetRpc().Call(node_id, kSampleRows, request, scope.deadline));
  }
  const auto responses = co_await WaitForAll(node.loop, std::move(calls));
  for (size_t index = 0; const auto& [node_id, request] : requests) {
    if (!responses[index++].ok()) suspected_ids.insert(node_id);
  }
  RowBatch rows{scope.snapshot.manifest->settings().dimension()};
  const size_t row_bytes = rows.dimension * sizeof(float);
  std::map<uint64_t, std::pair<RowId, std::string_view>> shuffled_rows;
  for (const auto& response : responses) {
    if (!response.ok() || response->rows().vectors().size() !=
                              response->rows().ids_size() * row_bytes) {
      co_return absl::UnavailableError(absl::StrFormat(
          "cannot sample stored rows: %s", response.status().message()));
    }
    std::string_view vectors = response->rows().vectors();
    for (const RowId id : response->rows().ids()) {
      shuffled_rows[node.loop.GenerateRandomBits()] = {
          id, vectors.substr(0, row_bytes)};
      vectors.remove_prefix(row_bytes);
    }
  }
  for (const auto& [key, row] : shuffled_rows) {
    if (rows.ids.size() == row_count) break;
    rows.AppendRow(row.first, CopyFromBytes<float>(row.second));
  }
  co_return rows;
}

// Yields about `row_count` stored rows, and no more. Retries with other holders
// as long as each attempt fails on a node that was not yet suspected.
Task<absl::StatusOr<RowBatch>> SampleStoredRows(const NodeContext& node,
                                                const ClusterView& view,
                                                const ReadScope& scope,
                                                uint64_t row_count) {
  std::set<NodeId> suspected_ids =
      co_await FindUnresponsiveHolders(node, view, scope.snapshot);
  while (true) {
    const size_t suspected_count = suspected_ids.size();
    absl::StatusOr<RowBatch> rows = co_await TrySampleStoredRows(
        node, view, scope, row_count, suspected_ids);
    if (rows.ok() || suspected_ids.size() == suspected_count ||
        node.loop.GetTime() >= scope.deadline) {
      co_return rows;
    }
  }
}

// Yields the results of all queries, or the first refusal.
Task<absl::StatusOr<std::vector<SearchResult>>> SearchAll(
    const SearchContext& context, const ReadScope& scope,
    std::vector<QueryInput> inputs, SearchOptions options) {
  for (const QueryInput& input : inputs) {
    options.max_held_out_count =
        std::max<size_t>(options.max_held_out_count, input.held_out_ids.size());
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      std::vector<QueryOutcome> outcomes,
      co_await SearchSnapshot(context, scope, std::move(inputs), options));
  std::vector<SearchResult> results;
  for (QueryOutcome& outcome : outcomes) {
    SIVF_CO_RETURN_IF_ERROR(outcome.status());
    results.push_back(*std::move(outcome));
  }
  co_return results;
}

// Makes the stored rows `queries` behave like unseen ones: each input holds out
// its own row and its near duplicates. Yields the mean probe count of the
// searches for them.
Task<absl::StatusOr<double>> HoldOutDuplicates(const SearchContext& context,
                                               const ReadScope& scope,
                                               const RowBatch& queries,
                                               SearchOptions options,
                                               std::span<QueryInput> inputs) {
  options.k = kDuplicateSearchK;
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::vector<SearchResult> results,
      co_await SearchAll(context, scope,
                         CreateQueryInputs(queries.GetVectors()), options));
  const Metric metric = GetMetric(scope.snapshot.manifest->settings());
  double probe_count_sum = 0;
  for (size_t i = 0; i < inputs.size(); ++i) {
    const double own_distance =
        ComputeDistance(metric, inputs[i].vector, inputs[i].vector);
    std::vector<RowExcess> rows;
    for (const Hit& hit : results[i].hits) {
      rows.push_back({hit.id, hit.distance - own_distance});
    }
    inputs[i].held_out_ids = SelectNearDuplicates(rows);
    inputs[i].held_out_ids.push_back(queries.ids[i]);
    std::ranges::sort(inputs[i].held_out_ids);
    probe_count_sum += results[i].stats.probe_count;
  }
  co_return probe_count_sum / static_cast<double>(inputs.size());
}

// Per search, the results of all queries.
using SearchResults = std::vector<std::vector<SearchResult>>;

struct BatchSearch {
  std::vector<QueryInput> inputs;
  SearchOptions options;
};

// Concurrently, because workers retain a replaced snapshot only for seconds.
Task<absl::StatusOr<SearchResults>> SearchConcurrently(
    const SearchContext& context, const ReadScope& scope,
    std::vector<BatchSearch> searches) {
  std::vector<Task<absl::StatusOr<std::vector<SearchResult>>>> tasks;
  tasks.reserve(searches.size());
  for (auto& [inputs, options] : searches) {
    tasks.push_back(SearchAll(context, scope, std::move(inputs), options));
  }
  SearchResults results;
  for (auto& search : co_await WaitForAll(context.loop, std::move(tasks))) {
    SIVF_CO_RETURN_IF_ERROR(search.status());
    results.push_back(*std::move(search));
  }
  co_return results;
}

// Returns the distinct hits of one query in all of `searches`, nearest first.
std::vector<Candidate> CollectNeighbors(
    std::span<const std::vector<SearchResult>> searches, size_t query) {
  std::vector<Candidate> rows;
  for (const std::vector<SearchResult>& results : searches) {
    if (query >= results.size()) continue;
    const SearchResult& result = results[query];
    for (size_t i = 0; i < result.hits.size(); ++i) {
      const Hit& hit = result.hits[i];
      rows.push_back({hit.distance, hit.distance, hit.id,
                      result.list_indexes.empty() ? Candidate::kUnknownList
                                                  : result.list_indexes[i]});
    }
  }
  SortByKey(rows);
  rows.erase(std::ranges::unique(rows, {}, &Candidate::id).begin(), rows.end());
  return rows;
}

// Compares each of the first `trial_count` searches with the others together.
// A query whose input holds out all of its neighbors gets no trial.
RecallTrials ScoreTrials(const SearchResults& searches, size_t trial_count,
                         std::span<const QueryInput> inputs, uint32_t k) {
  RecallTrials trials(inputs.size());
  for (size_t query = 0; query < inputs.size(); ++query) {
    std::vector<Candidate> neighbors =
        CollectNeighbors(std::span(searches).subspan(trial_count), query);
    inputs[query].RemoveHeldOutRows(neighbors);
    if (neighbors.empty()) continue;
    std::vector<Hit> truth;
    for (const Candidate& row : neighbors | std::views::take(k)) {
      truth.push_back({row.id, row.distance});
    }
    for (const auto& results : std::span(searches).first(trial_count)) {
      const SearchResult& result = results[query];
      trials[query].push_back(
          {ComputeSampleRecall(result.hits, truth, k).value(),
           result.stats.probe_count});
    }
  }
  return trials;
}

// Returns the searches that together yield calibration's truth: an exact one of
// the nearest lists, and unless those are all, a wider one with the codes.
std::vector<SearchOptions> MakeTruthSearches(const ReadScope& scope,
                                             SearchOptions options,
                                             double probe_count) {
  const uint32_t list_count = scope.layout->GetMaxListCount();
  SearchOptions exact = options;
  exact.probe_count = CountCheapExactLists(
      *scope.layout, scope.snapshot.manifest->settings().dimension());
  exact.is_exact = true;
  if (exact.probe_count == list_count) return {exact};
  options.probe_count =
      std::max({kMinTruthProbeCount, list_count / kListsPerTruthProbe,
                static_cast<uint32_t>(kTruthProbeFactor * probe_count)});
  return {exact, options};
}

// Repeats the last of `batches` with each of kDeepTruths. Returns the greatest
// k to replay for each query. Those of the deepest truth stand for any greater
// k.
std::vector<size_t> AppendDeepTruthSearches(const ReadScope& scope,
                                            std::vector<BatchSearch>& batches) {
  // In few dimensions, the distance to a centroid predicts that to its rows, so
  // the estimate does not fail at a greater k.
  const uint64_t dimension = scope.snapshot.manifest->settings().dimension();
  const uint64_t max_truth_k = std::min(
      dimension * dimension, scope.layout->GetRowCount() / kMinRowsPerTruthHit);
  std::vector<size_t> max_ks(batches.back().inputs.size(), kTruthK);
  for (const auto& [k, period] : kDeepTruths) {
    BatchSearch deep = batches.back();
    deep.options.k = std::min<uint64_t>(k, max_truth_k);
    if (2 * deep.options.k < 3 * batches.back().options.k) break;
    deep.options.is_exact = false;
    deep.inputs.resize(std::max<size_t>(1, max_ks.size() / period));
    std::fill_n(max_ks.begin(), deep.inputs.size(), k);
    batches.push_back(std::move(deep));
  }
  std::fill_n(max_ks.begin(), batches.back().inputs.size(), kReplayedKs.back());
  return max_ks;
}

// Appends two replays to the `trials` of the stored row `id`: as a further view
// of a stored item, which has its near duplicates as neighbors, and as an
// unseen item. Appends none if a worker of an older release has omitted a row's
// list.
void AppendReplayedTrials(const ProbeRuleSetup& rule,
                          size_t typical_probe_count, RowId id,
                          const QueryInput& input,
                          std::vector<Candidate> neighbors, size_t max_k,
                          std::vector<RecallTrial>& trials) {
  if (trials.empty() || std::ranges::count(neighbors, Candidate::kUnknownList,
                                           &Candidate::list_index) > 0) {
    return;
  }
  const auto rank_lists = [&](size_t depth) {
    return std::move(
        RankModels(rule.models, {input.vector, input.vector.size()}, depth)[0]
            .rankings);
  };
  TrialReplay replay(rule.statistics, rank_lists, rule.goal.allowed_miss_share,
                     typical_probe_count);
  std::erase_if(neighbors, [&](const Candidate& row) { return row.id == id; });
  std::vector<RecallTrial> replayed = replay.ReplayTrials(neighbors, max_k);
  replayed.resize(kReplayedKs.size() * kReplayedMargins.size(),
                  {.is_skipped = true});
  std::ranges::copy(replayed, std::back_inserter(trials));
  // A top k of this many times the duplicates is nearly the same without them.
  constexpr size_t kMaxHitsPerDuplicate = 16;
  const size_t neighbor_count = neighbors.size();
  input.RemoveHeldOutRows(neighbors);
  max_k = std::min(max_k,
                   kMaxHitsPerDuplicate * (neighbor_count - neighbors.size()));
  std::ranges::copy(replay.ReplayTrials(neighbors, max_k), replayed.begin());
  std::ranges::copy(replayed, std::back_inserter(trials));
}

size_t ComputeMeanProbeCount(std::span<const SearchResult> results) {
  size_t sum = 0;
  for (const SearchResult& result : results) sum += result.stats.probe_count;
  return sum / results.size();
}

}  // namespace

Task<absl::StatusOr<RecallResult>> MeasureSnapshotRecall(
    const NodeContext& node, const ClusterView& view,
    const SearchContext& context, const ReadScope& scope,
    const RecallRequest& request) {
  const proto::CollectionSettings& settings =
      scope.snapshot.manifest->settings();
  SIVF_CO_RETURN_IF_ERROR(CheckVectors(settings, request.queries));
  RowBatch queries{settings.dimension(), {}, request.queries.values};
  if (queries.values.empty()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        queries,
        co_await SampleStoredRows(node, view, scope, request.query_count));
  }
  std::vector<QueryInput> inputs = CreateQueryInputs(queries.GetVectors());
  if (!queries.ids.empty()) {
    SIVF_CO_RETURN_IF_ERROR(
        (co_await HoldOutDuplicates(context, scope, queries, {}, inputs))
            .status());
  }
  std::vector<BatchSearch> batches = {
      {inputs, {.k = request.k, .probe_count = request.probe_count}},
      {inputs,
       {.k = request.k, .probe_count = kMaxListCount, .is_exact = true}}};
  SIVF_CO_ASSIGN_OR_RETURN(
      const SearchResults searches,
      co_await SearchConcurrently(context, scope, std::move(batches)));
  RecallTrials trials = ScoreTrials(searches, 1, inputs, request.k);
  std::erase_if(trials, std::ranges::empty);
  if (trials.empty()) {
    co_return absl::InvalidArgumentError(
        "the collection has too few rows to measure recall");
  }
  RecallResult result{.k = request.k,
                      .query_count = static_cast<uint32_t>(trials.size()),
                      .min_probe_count = kMaxListCount,
                      .min_recall = 1,
                      .snapshot_version = scope.snapshot.index};
  for (const std::vector<RecallTrial>& query : trials) {
    result.mean_recall += query[0].recall;
    result.min_recall = std::min(result.min_recall, query[0].recall);
    result.min_probe_count =
        std::min(result.min_probe_count, query[0].probe_count);
  }
  result.mean_recall /= result.query_count;
  co_return result;
}

Task<absl::StatusOr<RecallTrials>> RunCalibrationTrials(
    const SearchContext& context, ReadScope scope, const RowBatch& queries) {
  scope.snapshot.tail = {};  // Any search finds its rows.
  const SearchOptions base{
      .k = kCalibrationK, .timeout = kMaxSearchTimeout, .is_calibration = true};
  std::vector<QueryInput> inputs = CreateQueryInputs(queries.GetVectors());
  SIVF_CO_ASSIGN_OR_RETURN(
      const double probe_count,
      co_await HoldOutDuplicates(context, scope, queries, base, inputs));
  std::vector<BatchSearch> batches;
  for (const float margin : kTrialMargins) {
    batches.emplace_back(inputs, base).options.trial_margin = margin;
  }
  // The truth includes the held-out rows, which one of the replays needs.
  SearchOptions truth = base;
  for (const QueryInput& input : inputs) {
    truth.k = std::max<uint32_t>(truth.k, kTruthK + input.held_out_ids.size());
  }
  for (const SearchOptions& options :
       MakeTruthSearches(scope, truth, probe_count)) {
    batches.emplace_back(CreateQueryInputs(queries.GetVectors()), options);
  }
  const std::vector<size_t> max_ks = AppendDeepTruthSearches(scope, batches);
  SIVF_CO_ASSIGN_OR_RETURN(
      const SearchResults searches,
      co_await SearchConcurrently(context, scope, std::move(batches)));
  RecallTrials trials =
      ScoreTrials(searches, kTrialMargins.size(), inputs, kCalibrationK);

  const SearchOptions replayed{.k = kCalibrationK, .trial_margin = 0};
  SIVF_CO_ASSIGN_OR_RETURN(
      const SearchSetup setup,
      co_await CreateSearchSetup(context, scope, replayed));
  // A low count ranks few lists, which errs towards a greater margin.
  const size_t typical_probe_count = ComputeMeanProbeCount(searches[1]);
  const auto replay_chunk = [&](size_t begin, size_t count) {
    if (!setup.rule.has_value()) return;
    for (size_t i = begin; i < begin + count; ++i) {
      AppendReplayedTrials(
          *setup.rule, typical_probe_count, queries.ids[i], inputs[i],
          CollectNeighbors(std::span(searches).subspan(kTrialMargins.size()),
                           i),
          max_ks[i], trials[i]);
    }
  };
  if (!co_await RunQueryChunks(context.loop, context.executor, inputs.size(),
                               scope.deadline, replay_chunk)) {
    co_return absl::DeadlineExceededError(
        "the deadline passed during the replay of calibration trials");
  }
  std::erase_if(trials, std::ranges::empty);
  co_return trials;
}

}  // namespace sivf
