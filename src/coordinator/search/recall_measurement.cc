#include "coordinator/search/recall_measurement.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/async.h"
#include "base/bytes.h"
#include "coordinator/request_checks.h"
#include "coordinator/search/search_executor.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

using QueryOutcomes = std::vector<absl::StatusOr<SearchResult>>;

// Returns a request per node. Each `row_count` is the size of its sources.
std::map<NodeId, proto::SampleRowsRequest> AssignSources(
    const NodeId& own_node_id, const ClusterView& view,
    const Snapshot& snapshot) {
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
        segment.node_ids(), {},
        [&](const NodeId& node_id) { return view.IsLive(node_id); });
    add_source(*holder, segment.row_count() - segment.deleted_row_count())
        ->set_segment_id(segment.segment_id());
  }
  std::erase_if(requests, [](const auto& entry) {
    return entry.second.row_count() == 0;
  });
  return requests;
}

// Yields about `row_count` stored rows, and no more.
Task<absl::StatusOr<RowBatch>> SampleStoredRows(const NodeContext& node,
                                                const ClusterView& view,
                                                const ReadScope& scope,
                                                uint64_t row_count) {
  auto requests = AssignSources(node.node_id, view, scope.snapshot);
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

std::vector<Hit> SelectHits(std::vector<Hit> hits, size_t k,
                            std::optional<RowId> omitted_id) {
  std::erase_if(hits, [&](const Hit& hit) { return hit.id == omitted_id; });
  hits.resize(std::min(hits.size(), k));
  return hits;
}

// `query_ids` is empty unless the queries are stored rows.
absl::StatusOr<RecallResult> CompareOutcomes(
    const QueryOutcomes& actual, const QueryOutcomes& expected,
    const std::vector<RowId>& query_ids, uint32_t k) {
  RecallResult result{
      .k = k, .min_probe_count = kMaxListCount, .min_recall = 1};
  for (size_t query = 0; query < actual.size(); ++query) {
    SIVF_RETURN_IF_ERROR(actual[query].status());
    SIVF_RETURN_IF_ERROR(expected[query].status());
    const std::optional<RowId> own_id =
        query_ids.empty() ? std::nullopt : std::optional(query_ids[query]);
    const std::vector<Hit> truth = SelectHits(expected[query]->hits, k, own_id);
    if (truth.empty()) continue;
    // A row that ties with the last true neighbor is as good.
    const auto found_count = std::ranges::count_if(
        SelectHits(actual[query]->hits, k, own_id),
        [&](const Hit& hit) { return hit.distance <= truth.back().distance; });
    const double recall =
        static_cast<double>(found_count) / static_cast<double>(truth.size());
    ++result.query_count;
    result.mean_recall += recall;
    result.min_recall = std::min(result.min_recall, recall);
    result.min_probe_count =
        std::min(result.min_probe_count, actual[query]->stats.probe_count);
    result.snapshot_version = actual[query]->snapshot_version;
  }
  if (result.query_count == 0) {
    return absl::InvalidArgumentError(
        "the collection has too few rows to measure recall");
  }
  result.mean_recall /= result.query_count;
  return result;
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
  if (queries.values.empty()) co_return CompareOutcomes({}, {}, {}, request.k);
  const uint32_t k = request.k + (queries.ids.empty() ? 0 : 1);
  const SearchOptions measured{.k = k, .probe_count = request.probe_count};
  const SearchOptions exact{
      .k = k, .probe_count = kMaxListCount, .is_exact = true};
  // Concurrently, because workers retain a replaced snapshot only for seconds.
  std::vector<Task<SearchOutcomes>> searches;
  for (const SearchOptions* options : {&measured, &exact}) {
    searches.push_back(SearchSnapshot(
        context, scope, {queries.values, queries.dimension}, *options));
  }
  const auto outcomes = co_await WaitForAll(node.loop, std::move(searches));
  for (const auto& outcome : outcomes) {
    SIVF_CO_RETURN_IF_ERROR(outcome.status());
  }
  co_return CompareOutcomes(*outcomes[0], *outcomes[1], queries.ids, request.k);
}

}  // namespace sivf
