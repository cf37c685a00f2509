#include "coordinator/segment_search.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <map>
#include <numeric>
#include <optional>
#include <span>
#include <utility>

#include "attributes/schema.h"
#include "base/async.h"
#include "coordinator/filtered_probing.h"
#include "coordinator/query_routing.h"
#include "coordinator/scan_round.h"

namespace sivf {
namespace {

constexpr uint32_t kWideningFactor = 4;

// Queries are divided among fan-outs so that no message is larger than this.
constexpr size_t kMaxFanoutBytes = size_t{16} << 20;

// Planning more lists would occupy the event loop for over half a millisecond.
constexpr size_t kMaxInlineListCount = 50'000;

// The groups of the nearest 1/128 of the lists form the seed round, which is
// worthwhile only if the threshold spares several workers their own top k. See
// journal/threshold-seeding.md.
constexpr size_t kListsPerSeedList = 128;
constexpr size_t kMinSeededWorkerCount = 4;

// A seed round on a large share of the lists yields a tighter threshold than a
// prediction: on four workers, it saves a sixth of the scan time. See
// journal/one-machine-throughput.md.
constexpr size_t kMinPredictedWorkerCount = 6;

// The seed round may use this fraction of the remaining time, so that the other
// workers are asked even if a group does not answer.
constexpr int kSeedTimeDivisor = 4;

// Queries that leave a seed round early cost another fan-out, and those that
// leave the main round only another pass over the tail. See
// journal/straggler-splitting.md.
constexpr double kSeedStragglerDelayFactor = 0.5;
constexpr double kMainStragglerDelayFactor = 0.15;
// A filtered search tends to widen, and each part of a divided batch then reads
// the same rows. See journal/filters.md.
constexpr double kFilteredStragglerDelayFactor = 2;

// The arguments of SearchSegments and the state that its stages share.
struct Search {
  const SearchContext& context;
  const ReadScope& scope;
  SearchOptions options;    // Its `k` includes the spare candidates.
  uint32_t required_count;  // The request's `k`.
  SearchStage next_stage;
  // Both are empty if workers route.
  std::string fingerprint;
  std::shared_ptr<const RoutingModel> model;
  std::optional<FilteredProbing> filtered_probing;
  // Null, or for the queries that have `initial_probe_count`.
  std::shared_ptr<ThresholdPredictor> predictor;
  uint32_t initial_probe_count = 0;
  // Held to the end, because a query's ranking outlasts its rounds.
  mutable std::vector<Semaphore::Permit> list_permits;
};

// With `may_seed`, defers the lists outside the groups of the nearest ones.
void PlanQuery(const SegmentLayout& layout, std::span<const ListId> list_ids,
               bool may_seed, ActiveQuery& query) {
  query.lists.clear();
  query.deferred_lists.clear();
  query.lists.reserve(list_ids.size());
  if (may_seed) query.deferred_lists.reserve(list_ids.size());
  const size_t nearest_count =
      may_seed ? (list_ids.size() / kListsPerSeedList) + 1 : 0;
  std::vector<uint32_t> seed_groups;
  for (size_t rank = 0; rank < list_ids.size(); ++rank) {
    const ProbedList list{list_ids[rank], layout.FindInterval(list_ids[rank])};
    const auto group = layout.GetMajorityGroup(list.interval_index);
    if (group.has_value() && rank < nearest_count) {
      seed_groups.push_back(*group);
    }
    const bool is_deferred =
        !seed_groups.empty() && std::ranges::count(seed_groups, group) == 0;
    (is_deferred ? query.deferred_lists : query.lists).push_back(list);
  }
}

// A narrow filter leaves so few rows in all lists that ranking the lists would
// take longer than scanning them. Their order does not affect the result.
bool NeedsRanking(const Search& search, uint32_t probe_count) {
  return search.model != nullptr &&
         (search.options.compiled_filter.empty() ||
          probe_count < search.model->GetListCount());
}

bool MayUseThreshold(const Search& search, uint32_t probe_count) {
  const SegmentLayout& layout = *search.scope.layout;
  // With a second round, a query for all lists could outlast its snapshot.
  return layout.GetWorkerCount() >= kMinSeededWorkerCount &&
         probe_count < layout.GetMaxListCount();
}

// A partial result has no time left for a repetition, and each filter would
// need its own model.
bool MayPredictThresholds(const Search& search) {
  return search.context.predicts_thresholds && search.model != nullptr &&
         !search.options.allow_partial &&
         search.scope.layout->GetWorkerCount() >= kMinPredictedWorkerCount &&
         search.options.compiled_filter.empty() &&
         MayUseThreshold(search, search.initial_probe_count);
}

ThresholdPredictor* FindPredictor(const Search& search, uint32_t probe_count) {
  return probe_count == search.initial_probe_count ? search.predictor.get()
                                                   : nullptr;
}

// Returns whether a round skips the lists of the earlier ones, and adds to
// their matches. Only a filtered search widens regularly.
bool ExtendsMatches(const Search& search, uint32_t probe_count) {
  return !search.options.compiled_filter.empty() &&
         probe_count > search.initial_probe_count &&
         NeedsRanking(search, probe_count);
}

// Returns `list_ids` without `scanned_ids`. Rankings are only roughly ordered,
// so a shorter one is a subset of a longer one, but not its prefix.
std::vector<ListId> SelectUnscannedLists(std::vector<ListId> list_ids,
                                         std::vector<ListId> scanned_ids) {
  std::ranges::sort(scanned_ids);
  std::erase_if(list_ids, [&](ListId list_id) {
    return std::ranges::binary_search(scanned_ids, list_id);
  });
  return list_ids;
}

// `queries` still have the ranking of their previous round.
Task<absl::Status> RouteQueries(const Search& search,
                                std::span<ActiveQuery> queries,
                                uint32_t probe_count) {
  if (search.model == nullptr) co_return absl::OkStatus();
  const SegmentLayout& layout = *search.scope.layout;
  if (!NeedsRanking(search, probe_count)) {
    std::vector<ListId> list_ids(probe_count);
    std::iota(list_ids.begin(), list_ids.end(), 0);
    PlanQuery(layout, list_ids, /*may_seed=*/false, queries.front());
    for (ActiveQuery& query : queries.subspan(1)) {
      query.lists = queries.front().lists;
    }
    co_return absl::OkStatus();
  }
  const bool extends_matches = ExtendsMatches(search, probe_count);
  std::vector<std::vector<ListId>> scanned_ids(extends_matches ? queries.size()
                                                               : 0);
  for (size_t i = 0; i < scanned_ids.size(); ++i) {
    scanned_ids[i] = std::exchange(queries[i].input->list_ids, {});
  }
  SIVF_CO_RETURN_IF_ERROR(co_await RankLists(search.context, search.model,
                                             probe_count, search.scope.deadline,
                                             GetInputs(queries)));
  const ThresholdPredictor* predictor = FindPredictor(search, probe_count);
  bool may_seed = !extends_matches && search.context.seeds_thresholds &&
                  MayUseThreshold(search, probe_count);
  if (predictor != nullptr && predictor->IsAccurate()) {
    may_seed = false;
    for (ActiveQuery& query : queries) {
      query.matches.predicted_max_key =
          predictor->PredictMaxKey(query.input->position);
    }
  }
  const auto plan_queries = [&] {
    for (size_t i = 0; ActiveQuery & query : queries) {
      const std::vector<ListId>& list_ids = query.input->list_ids;
      if (extends_matches) {
        PlanQuery(layout,
                  SelectUnscannedLists(list_ids, std::move(scanned_ids[i++])),
                  may_seed, query);
      } else {
        PlanQuery(layout, list_ids, may_seed, query);
      }
      ++query.result.stats.routing_count;
    }
  };
  if (queries.size() * probe_count <= kMaxInlineListCount) {
    plan_queries();
  } else {
    co_await RunOn(search.context.loop, search.context.executor, plan_queries);
  }
  co_return absl::OkStatus();
}

// Returns more than the query's probe count if its lists did not suffice.
uint32_t GetNextProbeCount(const Search& search, const ActiveQuery& query) {
  const SegmentMatches& matches = query.matches;
  const uint32_t probe_count = query.result.stats.probe_count;
  if (!matches.missing_segment_ids.empty()) return probe_count;
  const uint32_t filtered_count =
      search.filtered_probing ? search.filtered_probing->GetNextProbeCount(
                                    probe_count, matches.probed_row_count)
                              : probe_count;
  if (matches.candidates.size() >= search.required_count) return filtered_count;
  return std::max(filtered_count,
                  std::min(probe_count * kWideningFactor,
                           search.scope.layout->GetMaxListCount()));
}

Task<absl::Status> ProbeListsInChunks(const Search& search,
                                      ActiveQueries queries,
                                      uint32_t probe_count);

Task<absl::Status> RunMainRound(const Search& search, ActiveQueries queries);

// Discards the matches and returns true if a predicted threshold left too few.
bool DiscardMisprediction(const Search& search, ActiveQuery& query) {
  SegmentMatches& matches = query.matches;
  if (search.predictor == nullptr || std::isinf(matches.predicted_max_key) ||
      !matches.missing_segment_ids.empty()) {
    return false;
  }
  if (matches.candidates.size() >= search.required_count) {
    ++search.context.metrics.sufficient_prediction_count;
    return false;
  }
  ++search.context.metrics.repeated_prediction_count;
  query.result.stats.scanned_row_count -= matches.probed_row_count;
  matches = {};
  return true;
}

void TrainPredictor(const Search& search, ActiveQuery& query) {
  ThresholdPredictor* predictor =
      FindPredictor(search, query.result.stats.probe_count);
  SegmentMatches& matches = query.matches;
  if (predictor == nullptr || !matches.missing_segment_ids.empty() ||
      matches.candidates.size() < search.required_count) {
    return;
  }
  matches.KeepLowest(search.options.k);
  SortByKey(matches.candidates);
  predictor->RecordResult(
      query.input->position,
      matches.candidates[(matches.candidates.size() - 1) / 2].key,
      matches.candidates.back().key);
}

void RecordMatchCount(const Search& search, const ActiveQuery& query) {
  if (search.filtered_probing && query.matches.missing_segment_ids.empty() &&
      query.result.stats.probe_count ==
          search.scope.layout->GetMaxListCount()) {
    search.context.match_counts.RecordMatchCount(
        search.scope.snapshot, search.options.compiled_filter,
        query.matches.probed_row_count);
  }
}

// Passes on the queries whose lists sufficed, and searches the others again.
Task<absl::Status> WidenOrFinish(const Search& search, ActiveQueries queries) {
  RecordMatchCount(search, queries.front());
  ActiveQueries finished;
  finished.reserve(queries.size());
  std::map<uint32_t, ActiveQueries> queries_by_probe_count;
  ActiveQueries mispredicted;
  for (ActiveQuery& query : queries) {
    if (DiscardMisprediction(search, query)) {
      mispredicted.push_back(std::move(query));
      continue;
    }
    TrainPredictor(search, query);
    const uint32_t next_count = GetNextProbeCount(search, query);
    const bool is_widened = next_count > query.result.stats.probe_count;
    if (is_widened) ++search.context.metrics.widening_count;
    (is_widened ? queries_by_probe_count[next_count] : finished)
        .push_back(std::move(query));
  }
  TaskGroup stages(search.context.loop);
  if (!mispredicted.empty()) {
    stages.Start(RunMainRound(search, std::move(mispredicted)));
  }
  if (!finished.empty()) stages.Start(search.next_stage(std::move(finished)));
  for (auto& [probe_count, widened] : queries_by_probe_count) {
    stages.Start(ProbeListsInChunks(search, std::move(widened), probe_count));
  }
  co_return co_await stages.Join();
}

Task<absl::Status> RunMainRound(const Search& search, ActiveQueries queries) {
  return RunScanRound({search.context, search.scope, search.options,
                       search.fingerprint, search.scope.deadline,
                       search.filtered_probing ? kFilteredStragglerDelayFactor
                                               : kMainStragglerDelayFactor,
                       search.context.metrics.stages.main_round},
                      std::move(queries), [&search](ActiveQueries scanned) {
                        return WidenOrFinish(search, std::move(scanned));
                      });
}

// The k-th key of the nearest lists bounds that of the result, so the workers
// of the main round rerank and return only rows that can still win.
Task<absl::Status> RunSeedRound(const Search& search, ActiveQueries queries) {
  for (ActiveQuery& query : queries) {
    // A query that needs only one round takes the one with the full timeout.
    if (query.deferred_lists.empty()) query.lists.swap(query.deferred_lists);
  }
  const MonotonicTime now = search.context.loop.GetTime();
  return RunScanRound(
      {search.context, search.scope, search.options, search.fingerprint,
       now + ((search.scope.deadline - now) / kSeedTimeDivisor),
       kSeedStragglerDelayFactor, search.context.metrics.stages.seed_round},
      std::move(queries), [&search](ActiveQueries seeded) {
        for (ActiveQuery& query : seeded) {
          if (query.matches.missing_segment_ids.empty()) {
            query.lists.clear();
          } else {
            query.matches = {};
          }
          std::ranges::copy(std::exchange(query.deferred_lists, {}),
                            std::back_inserter(query.lists));
        }
        return RunMainRound(search, std::move(seeded));
      });
}

// Prepares a round that also scans the lists of the earlier ones.
void ResetMatches(const Search& search, ActiveQuery& query) {
  SegmentMatches previous = std::exchange(query.matches, {});
  if (search.options.compiled_filter.empty()) return;
  query.result.stats.scanned_row_count -= previous.probed_row_count;
  // The k-th key cannot grow, unless the round misses a segment.
  if (!search.options.allow_partial) {
    query.matches.predicted_max_key = previous.KeepLowest(search.options.k);
  }
}

// Replaces the matches of `queries` by those of `probe_count` lists.
Task<absl::Status> ProbeLists(const Search& search, ActiveQueries queries,
                              uint32_t probe_count) {
  if (!ExtendsMatches(search, probe_count)) {
    for (ActiveQuery& query : queries) ResetMatches(search, query);
  }
  SIVF_CO_RETURN_IF_ERROR(co_await RouteQueries(search, queries, probe_count));
  for (ActiveQuery& query : queries) {
    query.result.stats.probe_count = probe_count;
  }
  const bool needs_one_round = std::ranges::all_of(
      queries, std::ranges::empty, &ActiveQuery::deferred_lists);
  co_return co_await (needs_one_round ? RunMainRound : RunSeedRound)(
      search, std::move(queries));
}

// Calls ProbeLists. If the lists exceed this node's memory limit, the workers
// route instead, which gives the same hits. See journal/admission-control.md.
Task<absl::Status> ProbeListsWithinLimit(const Search& search,
                                         ActiveQueries queries,
                                         uint32_t probe_count) {
  if (auto permit =
          search.context.extra_lists.TryAcquire(queries.size() * probe_count)) {
    search.list_permits.push_back(*std::move(permit));
    co_return co_await ProbeLists(search, std::move(queries), probe_count);
  }
  for (ActiveQuery& query : queries) query.result.is_routing_shared = false;
  const Search unrouted{.context = search.context,
                        .scope = search.scope,
                        .options = search.options,
                        .required_count = search.required_count,
                        .next_stage = search.next_stage,
                        .filtered_probing = search.filtered_probing};
  co_return co_await ProbeLists(unrouted, std::move(queries), probe_count);
}

Task<absl::Status> ProbeListsInChunks(const Search& search,
                                      ActiveQueries queries,
                                      uint32_t probe_count) {
  const uint32_t admitted_probe_count =
      std::min(GetInitialProbeCount(*search.scope.layout, search.options),
               kMaxAdmittedProbeCount);
  const bool has_extra_lists =
      search.model != nullptr && probe_count > admitted_probe_count;
  const proto::CollectionSettings& settings =
      search.scope.snapshot.manifest->settings();
  const size_t record_bytes =
      search.options.includes_attributes
          ? GetMaxAttributeRecordBytes(settings.attributes())
          : 0;
  const size_t query_bytes =
      (search.options.k * (sizeof(Candidate) + record_bytes)) +
      (probe_count * sizeof(ListId)) + (settings.dimension() * sizeof(float));
  TaskGroup chunks(search.context.loop);
  for (std::span remaining(queries); !remaining.empty();) {
    const std::span chunk = remaining.first(
        std::clamp<size_t>(kMaxFanoutBytes / query_bytes, 1, remaining.size()));
    remaining = remaining.subspan(chunk.size());
    chunks.Start((has_extra_lists ? ProbeListsWithinLimit : ProbeLists)(
        search,
        {std::move_iterator(chunk.begin()), std::move_iterator(chunk.end())},
        probe_count));
  }
  co_return co_await chunks.Join();
}

}  // namespace

Task<absl::Status> SearchSegments(const SearchContext& context,
                                  const ReadScope& scope, ActiveQueries queries,
                                  const SearchOptions& options,
                                  SearchStage next_stage) {
  const proto::Manifest& manifest = *scope.snapshot.manifest;
  for (ActiveQuery& query : queries) {
    query.result.snapshot_version = scope.snapshot.index;
    query.result.stats.segment_count = manifest.segments_size();
    query.result.is_routing_shared = IsRoutingShared(*scope.layout, options);
  }
  if (manifest.segments().empty()) {
    co_return co_await next_stage(std::move(queries));
  }

  Search search{context, scope, options, options.k, std::move(next_stage)};
  search.options.k += kSpareCandidateCount;
  SIVF_CO_ASSIGN_OR_RETURN(search.model,
                           co_await GetSharedModel(context, scope, options));
  if (search.model != nullptr) {
    search.fingerprint = manifest.segments(0).fingerprint();
  }
  uint32_t probe_count = GetInitialProbeCount(*scope.layout, options);
  if (!options.compiled_filter.empty() && options.probe_count == 0) {
    search.filtered_probing.emplace(manifest, scope.layout->GetMaxListCount());
    probe_count = std::max(probe_count,
                           search.filtered_probing->GetInitialProbeCount(
                               context.match_counts.FindMatchCount(
                                   scope.snapshot, options.compiled_filter)));
  }
  search.initial_probe_count = probe_count;
  if (MayPredictThresholds(search)) {
    search.predictor = context.predictors.GetPredictor(
        scope.snapshot.collection_id, search.model->GetMetric(), options.k,
        probe_count);
  }
  co_return co_await ProbeListsInChunks(search, std::move(queries),
                                        probe_count);
}

}  // namespace sivf
