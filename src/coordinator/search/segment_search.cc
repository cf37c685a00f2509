#include "coordinator/search/segment_search.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <span>
#include <utility>

#include "attributes/schema.h"
#include "base/async.h"
#include "coordinator/fanout/scan_round.h"
#include "coordinator/search/predicted_thresholds.h"
#include "coordinator/search/query_planning.h"
#include "coordinator/search/query_routing.h"
#include "coordinator/search/segment_search_state.h"

namespace sivf {
namespace {

constexpr uint32_t kWideningFactor = 4;

// Queries are divided among fan-outs so that no message is larger than this.
constexpr size_t kMaxFanoutBytes = size_t{16} << 20;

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

// Returns more than the query's probe count if its lists did not suffice.
uint32_t GetNextProbeCount(const SegmentSearch& search,
                           const ActiveQuery& query) {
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

Task<absl::Status> ProbeListsInChunks(const SegmentSearch& search,
                                      ActiveQueries queries,
                                      uint32_t probe_count);

Task<absl::Status> RunMainRound(const SegmentSearch& search,
                                ActiveQueries queries);

void RecordMatchCount(const SegmentSearch& search, const ActiveQuery& query) {
  if (search.filtered_probing && query.matches.missing_segment_ids.empty() &&
      query.result.stats.probe_count ==
          search.scope.layout->GetMaxListCount()) {
    search.context.match_counts.RecordMatchCount(
        search.scope.snapshot, search.options.compiled_filter,
        query.matches.probed_row_count);
  }
}

// Passes on the queries whose lists sufficed, and searches the others again.
Task<absl::Status> WidenOrFinish(const SegmentSearch& search,
                                 ActiveQueries queries) {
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

Task<absl::Status> RunMainRound(const SegmentSearch& search,
                                ActiveQueries queries) {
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
Task<absl::Status> RunSeedRound(const SegmentSearch& search,
                                ActiveQueries queries) {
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
void ResetMatches(const SegmentSearch& search, ActiveQuery& query) {
  SegmentMatches previous = std::exchange(query.matches, {});
  if (search.options.compiled_filter.empty()) return;
  query.result.stats.scanned_row_count -= previous.probed_row_count;
  // The k-th key cannot grow, unless the round misses a segment.
  if (!search.options.allow_partial) {
    query.matches.predicted_max_key = previous.KeepLowest(search.options.k);
  }
}

// Replaces the matches of `queries` by those of `probe_count` lists.
Task<absl::Status> ProbeLists(const SegmentSearch& search,
                              ActiveQueries queries, uint32_t probe_count) {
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
Task<absl::Status> ProbeListsWithinLimit(const SegmentSearch& search,
                                         ActiveQueries queries,
                                         uint32_t probe_count) {
  if (auto permit =
          search.context.extra_lists.TryAcquire(queries.size() * probe_count)) {
    search.list_permits.push_back(*std::move(permit));
    co_return co_await ProbeLists(search, std::move(queries), probe_count);
  }
  for (ActiveQuery& query : queries) query.result.is_routing_shared = false;
  const SegmentSearch unrouted{.context = search.context,
                               .scope = search.scope,
                               .options = search.options,
                               .required_count = search.required_count,
                               .next_stage = search.next_stage,
                               .filtered_probing = search.filtered_probing};
  co_return co_await ProbeLists(unrouted, std::move(queries), probe_count);
}

Task<absl::Status> ProbeListsInChunks(const SegmentSearch& search,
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

  SegmentSearch search{context, scope, options, options.k,
                       std::move(next_stage)};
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
  search.predictor = SelectPredictor(search);
  co_return co_await ProbeListsInChunks(search, std::move(queries),
                                        probe_count);
}

}  // namespace sivf
