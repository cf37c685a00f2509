#include "coordinator/search/query_routing.h"

#include <algorithm>
#include <utility>

#include "coordinator/fanout/query_chunks.h"

namespace sivf {
namespace {

QueryPosition LocateQuery(const QueryInput& query) {
  constexpr size_t kRankDivisor = 4;
  QueryPosition position;
  for (size_t rank = query.list_ids.size() - 1;
       double& distance : position.distances) {
    distance = ComputeDistance(
        query.model->GetMetric(), query.vector,
        query.model->GetCentroids().GetRow(query.list_ids[rank]));
    rank /= kRankDivisor;
  }
  for (size_t rank = 0; ListId & list_id : position.nearest_list_ids) {
    list_id = query.list_ids[rank++ % query.list_ids.size()];
  }
  return position;
}

}  // namespace

bool IsRoutingShared(const SegmentLayout& layout,
                     const SearchOptions& options) {
  return layout.HasOneFingerprint() && !options.force_per_segment_routing;
}

Task<absl::StatusOr<std::shared_ptr<const RoutingModel>>> GetSharedModel(
    const SearchContext& context, const ReadScope& scope,
    const SearchOptions& options) {
  const auto& segments = scope.snapshot.manifest->segments();
  if (segments.empty() || !IsRoutingShared(*scope.layout, options)) {
    co_return nullptr;
  }
  co_return co_await context.models.GetModel(
      scope.snapshot.collection_id, segments[0].fingerprint(), scope.deadline);
}

uint32_t GetInitialProbeCount(const SegmentLayout& layout,
                              const SearchOptions& options) {
  const uint32_t requested =
      options.probe_count != 0
          ? options.probe_count
          : layout.GetManifest()->calibration().probe_count();
  // With fewer than k stored rows, widening would reach all lists anyway.
  return requested == 0 || layout.GetRowCount() < options.k
             ? layout.GetMaxListCount()
             : std::min(requested, layout.GetMaxListCount());
}

Task<absl::Status> RankLists(const SearchContext& context,
                             std::shared_ptr<const RoutingModel> model,
                             uint32_t probe_count, MonotonicTime deadline,
                             std::vector<QueryInput*> queries) {
  std::erase_if(queries, [&](const QueryInput* query) {
    return query->model == model && query->list_ids.size() == probe_count;
  });
  if (queries.empty()) co_return absl::OkStatus();
  const StageTimer timer(context.loop, context.metrics.stages.routing);
  const bool is_finished = co_await RunQueryChunks(
      context.loop, context.executor, queries.size(), deadline,
      [&](size_t begin, size_t count) {
        const auto chunk = std::span(queries).subspan(begin, count);
        const std::vector<ListId> list_ids =
            model->SelectLists(GatherVectors(chunk).GetVectors(), probe_count);
        for (auto first = list_ids.begin(); QueryInput * query : chunk) {
          query->model = model;
          query->list_ids.assign(first, first + probe_count);
          query->position = LocateQuery(*query);
          first += probe_count;
        }
      });
  if (is_finished) co_return absl::OkStatus();
  co_return absl::DeadlineExceededError("the deadline passed during routing");
}

Task<absl::Status> RankListsEarly(const SearchContext& context, ReadScope scope,
                                  SearchOptions options,
                                  std::vector<QueryInput*> queries) {
  const uint32_t probe_count = GetInitialProbeCount(*scope.layout, options);
  if (!options.compiled_filter.empty() ||
      probe_count > kMaxAdmittedProbeCount) {
    co_return absl::OkStatus();
  }
  SIVF_CO_ASSIGN_OR_RETURN(auto model,
                           co_await GetSharedModel(context, scope, options));
  if (model == nullptr) co_return absl::OkStatus();
  co_return co_await RankLists(context, std::move(model), probe_count,
                               scope.deadline, std::move(queries));
}

}  // namespace sivf
