#include "coordinator/search/snapshot_search.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "coordinator/fanout/query_chunks.h"
#include "coordinator/search/outlier_search.h"
#include "coordinator/search/segment_search.h"
#include "kernels/top_k.h"

namespace sivf {
namespace {

std::vector<Hit> OrderByDistance(TopK top_k) {
  const std::vector<Candidate> candidates = std::move(top_k).TakeSorted();
  std::vector<Hit> hits;
  hits.reserve(candidates.size());
  for (const Candidate& candidate : candidates) {
    hits.push_back({candidate.id, candidate.distance});
  }
  std::ranges::sort(
      hits, {}, [](const Hit& hit) { return std::tie(hit.distance, hit.id); });
  return hits;
}

// An ID has one live row in a snapshot, so the queries can share one table.
void AddHitAttributes(const TailSnapshot& tail,
                      std::span<ActiveQuery> queries) {
  absl::flat_hash_map<RowId, std::string_view> records;
  for (const ActiveQuery& query : queries) {
    for (const auto& [id, record] : query.matches.attribute_records) {
      records.emplace(id, record);
    }
  }
  const size_t segment_row_count = records.size();
  for (const ActiveQuery& query : queries) {
    for (const Hit& hit : query.result.hits) records[hit.id];
  }
  if (records.size() > segment_row_count) {
    tail.VisitRowsWithAttributes([&](RowId id, LogIndex /*index*/,
                                     std::span<const float> /*vector*/,
                                     std::string_view record) {
      const auto found = records.find(id);
      if (found != records.end()) found->second = record;
    });
  }
  for (ActiveQuery& query : queries) {
    for (const Hit& hit : query.result.hits) {
      query.result.attribute_records.emplace_back(records[hit.id]);
    }
  }
}

// Returns the query's best segment rows at `snapshot`, and advances its
// `snapshot_version` to it, unless too few candidates remain to tell.
TopK AdvanceMatches(const Snapshot& snapshot, size_t k, ActiveQuery& query) {
  SegmentMatches& matches = query.matches;
  LogIndex& index = query.result.snapshot_version;
  matches.KeepLowest(k + kSpareCandidateCount);
  // Returns whether the remaining candidates suffice.
  const auto remove_changed_rows = [&](std::vector<Candidate>& candidates) {
    const size_t removed_count =
        std::erase_if(candidates, [&](const Candidate& candidate) {
          return snapshot.changes.HasChanged(candidate.id, index);
        });
    return removed_count == 0 || candidates.size() >= k;
  };
  if (index >= snapshot.index ||
      (remove_changed_rows(matches.candidates) &&
       remove_changed_rows(matches.list_candidates)) ||
      !matches.missing_segment_ids.empty()) {
    index = snapshot.index;
  }
  TopK top_k(k);
  for (const Candidate& candidate : matches.candidates) top_k.Offer(candidate);
  return top_k;
}

// The tail is scanned last, because the segments' threshold then spares nearly
// all of its rescoring.
void MergeWithTail(const Snapshot& snapshot, const SearchOptions& options,
                   std::span<ActiveQuery> queries) {
  std::vector<TopK> top_ks;
  top_ks.reserve(queries.size());
  for (ActiveQuery& query : queries) {
    top_ks.push_back(AdvanceMatches(snapshot, options.k, query));
    if (!query.tail_candidates.has_value()) continue;
    for (const Candidate& row : *query.tail_candidates)
      top_ks.back().Offer(row);
  }
  const TailSnapshot& tail = snapshot.tail;
  proto::Filter filter;
  SIVF_CHECK(filter.ParseFromString(options.compiled_filter));
  if (!queries.front().tail_candidates.has_value()) {
    tail.Scan(GatherVectors(GetInputs(queries)).GetVectors(), top_ks,
              options.compiled_filter.empty() ? nullptr : &filter);
  }
  for (size_t i = 0; i < queries.size(); ++i) {
    SearchResult& result = queries[i].result;
    result.hits = OrderByDistance(std::move(top_ks[i]));
    result.missing_segment_ids = queries[i].matches.missing_segment_ids;
    result.stats.worker_count = queries[i].asked_node_ids.size();
    result.stats.tail_row_count = tail.GetRowCount();
    result.stats.scanned_row_count += tail.GetRowCount();
  }
  if (options.includes_attributes) AddHitAttributes(tail, queries);
}

void CountQuery(const ActiveQuery& query, const SearchOptions& options,
                CoordinatorMetrics& metrics) {
  if (query.result.is_routing_shared) {
    ++metrics.shared_routing_count;
  } else if (options.force_per_segment_routing) {
    ++metrics.requested_per_segment_routing_count;
  } else {
    ++metrics.fallback_routing_count;
  }
  if (!options.allow_partial || query.matches.missing_segment_ids.empty()) {
    return;
  }
  ++(IsSegmentTimeout(query.matches.last_error)
         ? metrics.timeout_partial_count
         : metrics.unavailable_partial_count);
}

}  // namespace

Task<SearchOutcomes> SearchSnapshot(const SearchContext& context,
                                    const ReadScope& scope, MatrixView vectors,
                                    const SearchOptions& options) {
  std::vector<QueryInput> inputs = CreateQueryInputs(vectors);
  ActiveQueries queries;
  AppendQueries(/*request_index=*/0, inputs, queries);
  std::vector<QueryOutcome> outcomes(queries.size());
  const auto deliver = [&](const ActiveQuery& query, QueryOutcome outcome) {
    outcomes[query.query_index] = std::move(outcome);
  };
  SIVF_CO_RETURN_IF_ERROR(co_await SearchListsAndOutliers(
      context, scope, std::move(queries), options, [&](ActiveQueries matched) {
        return CompleteSearch(context, scope.snapshot, std::move(matched),
                              options, scope.deadline, deliver);
      }));
  co_return outcomes;
}

Task<absl::Status> CompleteSearch(const SearchContext& context,
                                  const Snapshot& snapshot,
                                  ActiveQueries queries,
                                  const SearchOptions& options,
                                  MonotonicTime deadline,
                                  DeliverOutcome deliver) {
  const StageTimer timer(context.loop, context.metrics.stages.tail_merge);
  const auto is_refused = [&](const ActiveQuery& query) {
    return !options.allow_partial && !query.matches.missing_segment_ids.empty();
  };
  for (const ActiveQuery& query : queries) {
    if (!is_refused(query)) continue;
    CountQuery(query, options, context.metrics);
    deliver(query, MakeMissingSegmentsError(query.matches.missing_segment_ids,
                                            query.matches.last_error));
  }
  std::erase_if(queries, is_refused);

  SIVF_CO_RETURN_IF_ERROR(co_await context.tail_fanout.ScanBacklog(
      snapshot, options, queries, deadline));
  if (!co_await RunQueryChunks(context.loop, context.executor, queries.size(),
                               deadline, [&](size_t begin, size_t count) {
                                 MergeWithTail(
                                     snapshot, options,
                                     std::span(queries).subspan(begin, count));
                               })) {
    co_return absl::DeadlineExceededError(
        "the deadline passed during the tail scan");
  }
  for (ActiveQuery& query : queries) {
    if (query.result.snapshot_version != snapshot.index) continue;
    CountQuery(query, options, context.metrics);
    deliver(query, std::move(query.result));
  }
  co_return absl::OkStatus();
}

}  // namespace sivf
