#include "coordinator/snapshot_search.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "coordinator/query_chunks.h"
#include "kernels/top_k.h"

namespace sivf {
namespace {

std::vector<Hit> OrderByDistance(TopK top_k) {
  std::vector<Hit> hits;
  for (const Candidate& candidate : std::move(top_k).TakeSorted()) {
    hits.push_back({candidate.id, candidate.distance});
  }
  std::ranges::sort(
      hits, {}, [](const Hit& hit) { return std::tie(hit.distance, hit.id); });
  return hits;
}

// An ID has one live row in a snapshot, so the queries can share one table.
void AddHitAttributes(const TailSnapshot& tail,
                      std::span<SegmentMatches> matches) {
  absl::flat_hash_map<RowId, std::string_view> records;
  for (const SegmentMatches& query_matches : matches) {
    records.insert(query_matches.attribute_records.begin(),
                   query_matches.attribute_records.end());
  }
  const size_t segment_row_count = records.size();
  for (const SegmentMatches& query_matches : matches) {
    for (const Hit& hit : query_matches.result.hits) records[hit.id];
  }
  if (records.size() > segment_row_count) {
    tail.VisitRowsWithAttributes([&](RowId id, LogIndex /*index*/,
                                     std::span<const float> /*vector*/,
                                     std::string_view record) {
      const auto found = records.find(id);
      if (found != records.end()) found->second = record;
    });
  }
  for (SegmentMatches& query_matches : matches) {
    for (const Hit& hit : query_matches.result.hits) {
      query_matches.result.attribute_records.emplace_back(records[hit.id]);
    }
  }
}

// The tail is scanned last, because the segments' threshold then spares nearly
// all of its rescoring.
void MergeWithTail(const TailSnapshot& tail, MatrixView queries,
                   const SearchOptions& options,
                   std::span<SegmentMatches> matches) {
  std::vector<TopK> top_ks;
  top_ks.reserve(matches.size());
  for (const SegmentMatches& query_matches : matches) {
    top_ks.push_back(MergeCandidates(query_matches, options.k));
  }
  proto::Filter filter;
  SIVF_CHECK(filter.ParseFromString(options.compiled_filter));
  tail.Scan(queries, top_ks,
            options.compiled_filter.empty() ? nullptr : &filter);
  for (size_t i = 0; i < matches.size(); ++i) {
    SearchResult& result = matches[i].result;
    result.hits = OrderByDistance(std::move(top_ks[i]));
    std::vector<std::string_view>& node_ids = matches[i].asked_node_ids;
    std::ranges::sort(node_ids);
    result.stats.worker_count =
        std::ranges::unique(node_ids).begin() - node_ids.begin();
    result.stats.tail_row_count = tail.GetRowCount();
    result.stats.scanned_row_count += tail.GetRowCount();
  }
  if (options.includes_attributes) AddHitAttributes(tail, matches);
}

void CountQuery(const SegmentMatches& matches, const SearchOptions& options,
                CoordinatorMetrics& metrics) {
  if (matches.result.is_routing_shared) {
    ++metrics.shared_routing_count;
  } else if (options.force_per_segment_routing) {
    ++metrics.requested_per_segment_routing_count;
  } else {
    ++metrics.fallback_routing_count;
  }
  if (!options.allow_partial || matches.result.missing_segment_ids.empty()) {
    return;
  }
  ++(IsSegmentTimeout(matches.outcomes.back()->last_error)
         ? metrics.timeout_partial_count
         : metrics.unavailable_partial_count);
}

}  // namespace

Task<SearchOutcomes> SearchSnapshot(const SearchContext& context,
                                    const ReadScope& scope, MatrixView queries,
                                    const SearchOptions& options,
                                    MonotonicTime tail_deadline) {
  SIVF_CO_ASSIGN_OR_RETURN(
      std::vector<SegmentMatches> matches,
      co_await SearchSegments(context, scope, queries, options));
  co_return co_await CompleteSearch(context, scope.snapshot.tail, queries,
                                    options, std::move(matches), tail_deadline);
}

Task<SearchOutcomes> CompleteSearch(const SearchContext& context,
                                    const TailSnapshot& tail,
                                    MatrixView queries,
                                    const SearchOptions& options,
                                    std::vector<SegmentMatches> matches,
                                    MonotonicTime deadline) {
  const StageTimer timer(context.loop, context.metrics.stages.tail_merge);
  const auto is_refused = [&](const SegmentMatches& query_matches) {
    return !options.allow_partial &&
           !query_matches.result.missing_segment_ids.empty();
  };

  if (!std::ranges::all_of(matches, is_refused) &&
      !co_await RunQueryChunks(
          context.loop, context.executor, matches.size(), deadline,
          [&](size_t begin, size_t count) {
            MergeWithTail(tail, queries.GetRows(begin, count), options,
                          std::span(matches).subspan(begin, count));
          })) {
    co_return absl::DeadlineExceededError(
        "the deadline passed during the tail scan");
  }

  std::vector<absl::StatusOr<SearchResult>> results;
  results.reserve(matches.size());
  for (SegmentMatches& query_matches : matches) {
    CountQuery(query_matches, options, context.metrics);
    if (is_refused(query_matches)) {
      results.emplace_back(
          MakeMissingSegmentsError(query_matches.result.missing_segment_ids,
                                   query_matches.outcomes.back()->last_error));
    } else {
      results.emplace_back(std::move(query_matches.result));
    }
  }
  co_return results;
}

}  // namespace sivf
