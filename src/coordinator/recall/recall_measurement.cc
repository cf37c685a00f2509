#include "coordinator/recall/recall_measurement.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/async.h"
#include "base/bytes.h"
#include "coordinator/recall/level_searches.h"
#include "coordinator/recall/reference_search.h"
#include "coordinator/request_checks.h"
#include "metadata/manifest.h"
#include "metadata/task_methods.h"
#include "metadata/worker_methods.h"

namespace sivf {
namespace {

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

}  // namespace

Task<absl::StatusOr<RecallResult>> MeasureSnapshotRecall(
    const NodeContext& node, const ClusterView& view,
    const SearchContext& context, const ReadScope& scope,
    const RecallRequest& request, Duration step_work) {
  const proto::CollectionSettings& settings =
      scope.snapshot.manifest->settings();
  SIVF_CO_RETURN_IF_ERROR(CheckVectors(settings, request.queries));
  RowBatch queries{settings.dimension(), {}, request.queries.values};
  if (queries.values.empty()) {
    ReadScope sample_scope = scope;
    sample_scope.deadline = node.loop.GetTime() + kMaxSearchTimeout;
    SIVF_CO_ASSIGN_OR_RETURN(queries,
                             co_await SampleStoredRows(node, view, sample_scope,
                                                       request.query_count));
  }
  std::vector<QueryInput> inputs = CreateQueryInputs(queries.GetVectors());
  TrialSearcher searcher(context, scope, step_work);
  if (!queries.ids.empty()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const std::vector<SearchResult> nearest,
        co_await searcher.Search(inputs, {.k = kDuplicateSearchK}));
    for (size_t i = 0; i < inputs.size(); ++i) {
      HoldOutDuplicates(GetMetric(settings), queries.ids[i], nearest[i].hits,
                        inputs[i]);
    }
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::vector<SearchResult> results,
      co_await searcher.Search(
          inputs, {.k = request.k, .probe_count = request.probe_count}));
  SIVF_CO_ASSIGN_OR_RETURN(const std::vector<SearchResult> references,
                           co_await searcher.SearchAllRows(inputs, request.k));
  RecallResult result{.k = request.k,
                      .min_probe_count = kMaxListCount,
                      .min_recall = 1,
                      .snapshot_version = scope.snapshot.index};
  for (size_t i = 0; i < results.size(); ++i) {
    const std::optional<double> recall =
        ComputeSampleRecall(results[i].hits, references[i].hits, request.k);
    if (!recall.has_value()) continue;
    ++result.query_count;
    result.mean_recall += *recall;
    result.min_recall = std::min(result.min_recall, *recall);
    result.min_probe_count =
        std::min(result.min_probe_count, results[i].stats.probe_count);
  }
  if (result.query_count == 0) {
    co_return absl::InvalidArgumentError(
        "the collection has too few rows to measure recall");
  }
  result.mean_recall /= result.query_count;
  co_return result;
}

}  // namespace sivf
