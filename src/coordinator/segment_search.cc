#include "coordinator/segment_search.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <numeric>
#include <optional>
#include <span>
#include <utility>

#include "attributes/schema.h"
#include "base/async.h"
#include "coordinator/filtered_probing.h"
#include "coordinator/query_chunks.h"
#include "coordinator/scan_round.h"

namespace sivf {
namespace {

constexpr uint32_t kWideningFactor = 4;

// Queries are divided among fan-outs so that no message is larger than this.
constexpr size_t kMaxFanoutBytes = size_t{16} << 20;

// The groups of the nearest 1/128 of the lists form the seed round, which is
// worthwhile only if the threshold spares several workers their own top k. See
// journal/threshold-seeding.md.
constexpr size_t kListsPerSeedList = 128;
constexpr size_t kMinSeededWorkerCount = 4;

// The seed round may use this fraction of the remaining time, so that the other
// workers are asked even if a group does not answer.
constexpr int kSeedTimeDivisor = 4;

// The arguments of SearchSegments and the state that its passes share.
struct Search {
  const SearchContext& context;
  const ReadScope& scope;
  MatrixView queries;
  SearchOptions options;    // Its `k` includes the spare candidates.
  uint32_t required_count;  // The request's `k`.
  // Both are empty if workers route.
  std::string fingerprint;
  std::shared_ptr<const RoutingModel> model;
  std::vector<SegmentMatches> matches;
};

// A query's lists in two parts, each nearest first.
struct QueryPlan {
  std::vector<ProbedList> seed_lists;
  std::vector<ProbedList> other_lists;
};

QueryPlan PlanQuery(const SegmentLayout& layout,
                    std::span<const ListId> list_ids, bool may_seed) {
  QueryPlan plan;
  plan.other_lists.reserve(list_ids.size());
  const size_t nearest_count =
      may_seed ? (list_ids.size() / kListsPerSeedList) + 1 : 0;
  std::vector<uint32_t> seed_groups;
  for (size_t rank = 0; rank < list_ids.size(); ++rank) {
    const ProbedList list{list_ids[rank], layout.FindInterval(list_ids[rank])};
    const auto group = layout.GetMajorityGroup(list.interval_index);
    if (group.has_value() && rank < nearest_count)
      seed_groups.push_back(*group);
    const bool is_seed = std::ranges::count(seed_groups, group) > 0;
    (is_seed ? plan.seed_lists : plan.other_lists).push_back(list);
  }
  if (plan.other_lists.empty()) std::swap(plan.seed_lists, plan.other_lists);
  return plan;
}

// A narrow filter leaves so few rows in all lists that ranking the lists would
// take longer than scanning them. Their order does not affect the result.
bool NeedsRanking(const Search& search, uint32_t probe_count) {
  return search.model != nullptr &&
         (search.options.compiled_filter.empty() ||
          probe_count < search.model->GetListCount());
}

Task<absl::StatusOr<std::vector<QueryPlan>>> RouteQueries(
    const Search& search, std::span<const size_t> query_indexes,
    uint32_t probe_count) {
  std::vector<QueryPlan> plans(query_indexes.size());
  if (search.model == nullptr) co_return plans;
  const SegmentLayout& layout = *search.scope.layout;
  if (!NeedsRanking(search, probe_count)) {
    std::vector<ListId> list_ids(probe_count);
    std::iota(list_ids.begin(), list_ids.end(), 0);
    std::ranges::fill(plans, PlanQuery(layout, list_ids, /*may_seed=*/false));
    co_return plans;
  }
  // With a second round, a query for all lists could outlast its snapshot.
  const bool may_seed = search.context.seeds_thresholds &&
                        layout.GetWorkerCount() >= kMinSeededWorkerCount &&
                        probe_count < layout.GetMaxListCount();
  const StageTimer timer(search.context.loop,
                         search.context.metrics.stages.routing);
  const bool is_finished = co_await RunQueryChunks(
      search.context.loop, search.context.executor, query_indexes.size(),
      search.scope.deadline, [&](size_t begin, size_t count) {
        RowBatch chunk{search.queries.dimension};
        for (const size_t index : query_indexes.subspan(begin, count)) {
          chunk.AppendRow(index, search.queries.GetRow(index));
        }
        const std::vector<ListId> list_ids =
            search.model->SelectLists(chunk.GetVectors(), probe_count);
        for (size_t i = 0; i < count; ++i) {
          plans[begin + i] = PlanQuery(
              layout, std::span(list_ids).subspan(i * probe_count, probe_count),
              may_seed);
        }
      });
  if (is_finished) co_return plans;
  co_return absl::DeadlineExceededError("the deadline passed during routing");
}

void DiscardCandidates(SegmentMatches& matches) {
  matches.candidate_arrays.clear();
  matches.attribute_records.clear();
  matches.probed_row_count = 0;
  matches.result.missing_segment_ids.clear();
}

// Replaces the matches of the given queries by those of `probe_count` lists.
//
// The nearest lists are scanned first. Their k-th key bounds that of the
// result, so the other workers rerank and return only rows that can still win.
Task<absl::Status> ProbeLists(Search& search,
                              std::span<const size_t> query_indexes,
                              uint32_t probe_count) {
  SIVF_CO_ASSIGN_OR_RETURN(
      std::vector<QueryPlan> plans,
      co_await RouteQueries(search, query_indexes, probe_count));
  const ReadScope& scope = search.scope;
  const MonotonicTime now = search.context.loop.GetTime();
  ScanRound seed_round{search.options, search.fingerprint, probe_count,
                       now + ((scope.deadline - now) / kSeedTimeDivisor)};
  ScanRound main_round{search.options, search.fingerprint, probe_count,
                       scope.deadline};
  for (size_t i = 0; i < plans.size(); ++i) {
    SegmentMatches& matches = search.matches[query_indexes[i]];
    DiscardCandidates(matches);
    matches.result.stats.probe_count = probe_count;
    if (NeedsRanking(search, probe_count)) ++matches.result.stats.routing_count;
    RoundQuery query{.vector = search.queries.GetRow(query_indexes[i]),
                     .lists = plans[i].seed_lists,
                     .matches = &matches};
    if (!query.lists.empty()) seed_round.queries.push_back(query);
    main_round.queries.push_back(query);
  }
  SearchStageMetrics& stages = search.context.metrics.stages;
  if (!seed_round.queries.empty()) {
    const StageTimer timer(search.context.loop, stages.seed_round);
    SIVF_CO_RETURN_IF_ERROR(
        co_await RunScanRound(search.context.fanout, scope, seed_round));
  }

  for (size_t i = 0; i < plans.size(); ++i) {
    RoundQuery& query = main_round.queries[i];
    auto& [seed_lists, other_lists] = plans[i];
    if (!query.matches->result.missing_segment_ids.empty()) {
      DiscardCandidates(*query.matches);
      other_lists.insert(other_lists.begin(), seed_lists.begin(),
                         seed_lists.end());
    }
    query.lists = other_lists;
    query.max_key =
        MergeCandidates(*query.matches, search.options.k).GetThreshold();
  }
  const StageTimer timer(search.context.loop, stages.main_round);
  co_return co_await RunScanRound(search.context.fanout, scope, main_round);
}

Task<absl::Status> ProbeListsInChunks(Search& search,
                                      std::span<const size_t> query_indexes,
                                      uint32_t probe_count) {
  const size_t record_bytes =
      search.options.includes_attributes
          ? GetMaxAttributeRecordBytes(
                search.scope.snapshot.manifest->settings().attributes())
          : 0;
  const size_t query_bytes =
      (search.options.k * (sizeof(Candidate) + record_bytes)) +
      (probe_count * sizeof(ListId)) +
      (search.queries.dimension * sizeof(float));
  std::vector<Task<absl::Status>> chunks;
  while (!query_indexes.empty()) {
    const size_t count = std::clamp<size_t>(kMaxFanoutBytes / query_bytes, 1,
                                            query_indexes.size());
    chunks.push_back(
        ProbeLists(search, query_indexes.first(count), probe_count));
    query_indexes = query_indexes.subspan(count);
  }
  for (const absl::Status& status :
       co_await WaitForAll(search.context.loop, std::move(chunks))) {
    SIVF_CO_RETURN_IF_ERROR(status);
  }
  co_return absl::OkStatus();
}

uint32_t GetInitialProbeCount(const Search& search) {
  const SegmentLayout& layout = *search.scope.layout;
  const SearchOptions& options = search.options;
  const uint32_t requested =
      options.probe_count != 0
          ? options.probe_count
          : layout.GetManifest()->calibration().probe_count();
  // With fewer than k stored rows, widening would reach all lists anyway.
  return requested == 0 || layout.GetRowCount() < search.required_count
             ? layout.GetMaxListCount()
             : std::min(requested, layout.GetMaxListCount());
}

bool NeedsWidening(const SegmentMatches& matches, size_t k) {
  size_t byte_count = 0;
  for (const std::string_view array : matches.candidate_arrays) {
    byte_count += array.size();
  }
  return byte_count < k * sizeof(Candidate);
}

// Probes more lists for each query until they suffice.
Task<absl::Status> ProbeUntilSufficient(Search& search) {
  const SegmentLayout& layout = *search.scope.layout;
  const SearchOptions& options = search.options;
  const uint32_t list_count = layout.GetMaxListCount();
  uint32_t initial_count = GetInitialProbeCount(search);
  std::optional<FilteredProbing> filtered;
  if (!options.compiled_filter.empty() && options.probe_count == 0) {
    filtered.emplace(*layout.GetManifest(), list_count);
    initial_count = std::max(initial_count, filtered->GetInitialProbeCount());
  }
  // Query indexes by their next probe count.
  std::map<uint32_t, std::vector<size_t>> pending;
  std::vector<size_t>& all_indexes = pending[initial_count];
  all_indexes.resize(search.matches.size());
  std::iota(all_indexes.begin(), all_indexes.end(), 0);
  while (!pending.empty()) {
    const auto round = pending.extract(pending.begin());
    const uint32_t probe_count = round.key();
    SIVF_CO_RETURN_IF_ERROR(
        co_await ProbeListsInChunks(search, round.mapped(), probe_count));
    for (const size_t index : round.mapped()) {
      const SegmentMatches& matches = search.matches[index];
      if (!matches.result.missing_segment_ids.empty()) continue;
      uint32_t next_count = filtered
                                ? filtered->GetNextProbeCount(
                                      probe_count, matches.probed_row_count)
                                : probe_count;
      if (NeedsWidening(matches, search.required_count)) {
        next_count = std::max(
            next_count, std::min(probe_count * kWideningFactor, list_count));
      }
      if (next_count <= probe_count) continue;
      pending[next_count].push_back(index);
      ++search.context.metrics.widening_count;
    }
  }
  co_return absl::OkStatus();
}

}  // namespace

TopK MergeCandidates(const SegmentMatches& matches, size_t k) {
  TopK top_k(k);
  for (std::string_view array : matches.candidate_arrays) {
    for (; !array.empty(); array.remove_prefix(sizeof(Candidate))) {
      Candidate candidate;
      std::memcpy(&candidate, array.data(), sizeof(candidate));
      if (candidate.key > top_k.GetThreshold()) break;
      top_k.Offer(candidate);
    }
  }
  return top_k;
}

Task<absl::StatusOr<std::vector<SegmentMatches>>> SearchSegments(
    const SearchContext& context, const ReadScope& scope, MatrixView queries,
    const SearchOptions& options) {
  const proto::Manifest& manifest = *scope.snapshot.manifest;
  const SegmentLayout& layout = *scope.layout;
  Search search{context, scope, queries, options, options.k};
  search.options.k += kSpareCandidateCount;
  SegmentMatches initial;
  initial.result.snapshot_version = scope.snapshot.index;
  initial.result.stats.segment_count = manifest.segments_size();
  initial.result.is_routing_shared =
      layout.HasOneFingerprint() && !options.force_per_segment_routing;
  search.matches.resize(queries.GetRowCount(), initial);
  if (manifest.segments().empty()) co_return std::move(search.matches);

  if (initial.result.is_routing_shared) {
    search.fingerprint = manifest.segments(0).fingerprint();
    SIVF_CO_ASSIGN_OR_RETURN(
        search.model,
        co_await context.models.GetModel(scope.collection_id,
                                         search.fingerprint, scope.deadline));
  }
  SIVF_CO_RETURN_IF_ERROR(co_await ProbeUntilSufficient(search));
  co_return std::move(search.matches);
}

}  // namespace sivf
