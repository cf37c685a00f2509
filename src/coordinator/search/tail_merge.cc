#include "coordinator/search/tail_merge.h"

#include <algorithm>
#include <optional>
#include <span>
#include <tuple>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "kernels/top_k.h"
#include "metadata/probe_inputs.h"

namespace sivf {
namespace {

void SelectHits(TopK top_k, const QueryInput& input,
                const SearchOptions& options, SearchResult& result) {
  std::vector<Candidate> candidates = std::move(top_k).TakeSorted();
  input.RemoveHeldOutRows(candidates);
  candidates.resize(std::min<size_t>(candidates.size(), options.k));
  std::ranges::sort(candidates, {}, [](const Candidate& row) {
    return std::tie(row.distance, row.id);
  });
  result.hits.reserve(candidates.size());
  for (const Candidate& row : candidates) {
    result.hits.push_back({row.id, row.distance});
  }
}

// An ID has one live row in a snapshot, so the queries can share one table.
void AddHitAttributes(const TailSnapshot& tail, const SearchOptions& options,
                      std::span<QueryPlan* const> plans,
                      std::span<SearchResult> results) {
  absl::flat_hash_map<RowId, PatchedRecord> records;
  for (QueryPlan* plan : plans) {
    for (const auto& [id, record] : plan->GetMatches().attribute_records) {
      records.emplace(id, PatchedRecord{record});
    }
  }
  const size_t segment_row_count = records.size();
  for (const SearchResult& result : results) {
    for (const Hit& hit : result.hits) records[hit.id];
  }
  if (records.size() > segment_row_count) {
    tail.VisitRowsWithAttributes([&](RowId id, LogIndex /*index*/,
                                     std::span<const float> /*vector*/,
                                     const PatchedRecord& record) {
      const auto found = records.find(id);
      if (found != records.end()) found->second = record;
    });
  }
  for (SearchResult& result : results) {
    for (const Hit& hit : result.hits) {
      std::string record = records[hit.id].CopyRecord();
      result.attribute_records.push_back(
          options.only_attribute_name.has_value()
              ? SelectAttributes(record, {*options.only_attribute_name})
              : std::move(record));
    }
  }
}

// Removes the rows that changed between the two snapshots from the matches.
// Returns false if the search must be repeated.
bool AdvanceMatches(const TailMerge& merge, QueryPlan& plan) {
  return merge.searched_index >= merge.snapshot.index ||
         plan.RemoveChangedRows([&](RowId id) {
           return merge.snapshot.changes.HasChanged(id, merge.searched_index);
         });
}

void DescribeSearch(const Snapshot& snapshot, QueryPlan& plan,
                    SearchResult& result) {
  const SegmentMatches& matches = plan.GetMatches();
  const uint64_t tail_row_count = snapshot.tail.GetRowCount();
  result.missing_segment_ids = matches.missing_segment_ids;
  result.unanswered_segment_ids = matches.unanswered_segment_ids;
  result.is_routing_shared = plan.IsRoutingShared();
  result.stats.probe_count = plan.GetProbeCount();
  result.stats.routing_count = matches.routing_count;
  result.stats.segment_count = snapshot.manifest->segments_size();
  result.stats.worker_count = matches.asked_node_ids.size();
  result.stats.scanned_row_count = matches.scanned_row_count + tail_row_count;
  result.stats.tail_row_count = tail_row_count;
  if (const std::optional<SearchClass> search_class = plan.GetClass()) {
    result.class_index = search_class->GetIndex();
    result.stats.is_recall_unaudited =
        !GetEffortLevels(*snapshot.manifest).IsAudited(*search_class);
  }
}

// Sets `results`; one that is not valid at the merge's snapshot gets the older
// `snapshot_version`. Scans the tail unless `tail_candidates` has an element
// per plan. The tail is scanned last, because the segments' threshold then
// spares nearly all of its rescoring.
void MergeChunk(const TailMerge& merge, std::span<QueryPlan* const> plans,
                std::span<const std::vector<Candidate>> tail_candidates,
                std::span<SearchResult> results) {
  const SearchOptions& options = merge.options;
  std::vector<TopK> top_ks(plans.size(),
                           TopK(options.k + options.max_held_out_count));
  for (size_t i = 0; i < plans.size(); ++i) {
    SegmentMatches& matches = plans[i]->GetMatches();
    results[i].snapshot_version = AdvanceMatches(merge, *plans[i])
                                      ? merge.snapshot.index
                                      : merge.searched_index;
    plans[i]->RankSampleByDistance();
    for (const Candidate& row : matches.candidates) top_ks[i].Offer(row);
    if (tail_candidates.empty()) continue;
    for (const Candidate& row : tail_candidates[i]) top_ks[i].Offer(row);
  }
  const TailSnapshot& tail = merge.snapshot.tail;
  if (tail_candidates.empty()) {
    proto::Filter filter;
    SIVF_CHECK(filter.ParseFromString(options.compiled_filter));
    tail.Scan(GatherVectors(GetInputs(plans)).GetVectors(), top_ks,
              options.compiled_filter.empty() ? nullptr : &filter);
  }
  for (size_t i = 0; i < plans.size(); ++i) {
    SelectHits(std::move(top_ks[i]), plans[i]->GetInput(), options, results[i]);
    DescribeSearch(merge.snapshot, *plans[i], results[i]);
  }
  if (options.includes_attributes)
    AddHitAttributes(tail, options, plans, results);
  // The plans outlive their results, so their memory is released here.
  for (QueryPlan* plan : plans) {
    plan->GetMatches().candidates = std::vector<Candidate>();
    plan->GetMatches().attribute_records.clear();
  }
}

Picoseconds EstimateMergeTime(const TailMerge& merge, size_t query_count) {
  // Filters and attribute records have no useful bound.
  if (!merge.options.compiled_filter.empty() ||
      merge.options.includes_attributes) {
    return Picoseconds::max();
  }
  // The projected screen reads a quarter of the components, and so many queries
  // double the time of a pass.
  constexpr size_t kComponentsPerByte = 4;
  constexpr size_t kMinRowByteCount = 32;
  constexpr double kQueriesPerPass = 4;
  constexpr Duration kHitTime = 500ns;
  const size_t byte_count =
      merge.snapshot.tail.GetStoredRowCount() *
      std::max(
          kMinRowByteCount,
          merge.snapshot.manifest->settings().dimension() / kComponentsPerByte);
  return (byte_count * kStepByteTime *
          (1 + (static_cast<double>(query_count) / kQueriesPerPass))) +
         (query_count * merge.options.k * kHitTime);
}

void CountQuery(QueryPlan& plan, const SearchOptions& options,
                CoordinatorMetrics& metrics) {
  if (plan.IsRoutingShared()) {
    ++metrics.shared_routing_count;
  } else if (options.force_per_segment_routing) {
    ++metrics.requested_per_segment_routing_count;
  } else {
    ++metrics.fallback_routing_count;
  }
  const SegmentMatches& matches = plan.GetMatches();
  if (!options.allow_partial || matches.missing_segment_ids.empty()) return;
  ++(IsSegmentTimeout(matches.last_error) ? metrics.timeout_partial_count
                                          : metrics.unavailable_partial_count);
}

}  // namespace

Task<absl::Status> MergeTail(
    const TailMerge& merge, std::vector<QueryPlan*> plans,
    absl::FunctionRef<void(const QueryPlan&, QueryOutcome)> deliver) {
  const SearchContext& context = merge.context;
  const StageTimer timer(context.loop, context.metrics.stages.tail_merge);
  const auto is_refused = [&](QueryPlan* plan) {
    return !merge.options.allow_partial &&
           !plan->GetMatches().missing_segment_ids.empty();
  };
  for (QueryPlan* plan : plans) {
    if (!is_refused(plan)) continue;
    CountQuery(*plan, merge.options, context.metrics);
    const SegmentMatches& matches = plan->GetMatches();
    deliver(*plan, MakeMissingSegmentsError(matches.missing_segment_ids,
                                            matches.last_error));
  }
  std::erase_if(plans, is_refused);

  merge.snapshot.tail.TrainProjectionIfDue(context.background_executor);
  SIVF_CO_ASSIGN_OR_RETURN(
      const TailFanout::QueryCandidates tail_candidates,
      co_await context.tail_fanout.ScanBacklog(merge.snapshot, merge.options,
                                               plans, merge.deadline));
  std::vector<SearchResult> results(plans.size());
  const auto merge_chunk = [&](size_t begin, size_t count) {
    const std::span candidates(tail_candidates);
    MergeChunk(
        merge, std::span(plans).subspan(begin, count),
        candidates.empty() ? candidates : candidates.subspan(begin, count),
        std::span(results).subspan(begin, count));
  };
  if (!co_await context.steps.RunStep(context.loop, context.executor,
                                      plans.size(),
                                      EstimateMergeTime(merge, plans.size()),
                                      merge.deadline, merge_chunk)) {
    co_return absl::DeadlineExceededError(
        "the deadline passed during the tail scan");
  }
  for (size_t i = 0; i < plans.size(); ++i) {
    if (results[i].snapshot_version != merge.snapshot.index) continue;
    CountQuery(*plans[i], merge.options, context.metrics);
    deliver(*plans[i], std::move(results[i]));
  }
  co_return absl::OkStatus();
}

}  // namespace sivf
