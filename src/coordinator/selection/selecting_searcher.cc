#include "coordinator/selection/selecting_searcher.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "attributes/hit_records.h"
#include "base/quoted_text.h"
#include "coordinator/fresh_read.h"
#include "coordinator/request_checks.h"
#include "coordinator/search/fresh_search.h"
#include "coordinator/search/search_executor.h"
#include "coordinator/snapshot_reads.h"

namespace sivf {
namespace {

// With `allow_partial`, a round may wait for a missing segment until its
// deadline. Unless further rounds may follow, it leaves this part of the
// remaining time to the tail.
constexpr int kTailTimeDivisor = 4;

// The keys of the excluded groups exist in the selection, in the filter and in
// a request.
constexpr size_t kFilterCopyCount = 3;

absl::StatusOr<proto::AttributeType> FindNamedType(
    const AttributeSchema& schema, std::string_view parameter,
    const std::string& name) {
  const auto field = FindAttributeField(schema, name);
  if (field.ok()) return (*field)->type();
  return absl::InvalidArgumentError(absl::StrFormat(
      "%s %s %s", parameter, QuoteText(name), GetMessage(field.status())));
}

absl::Status CheckHitOptions(const AttributeSchema& schema,
                             const HitOptions& options) {
  if (options.attribute_names.has_value()) {
    for (const std::string& name : *options.attribute_names) {
      SIVF_RETURN_IF_ERROR(
          FindNamedType(schema, "include_attributes", name).status());
    }
  }
  if (!options.group_by.has_value()) return absl::OkStatus();
  SIVF_ASSIGN_OR_RETURN(const proto::AttributeType type,
                        FindNamedType(schema, "group_by", *options.group_by));
  if (!IsArrayType(type)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("group_by %s has the type %s, expected no array",
                      QuoteText(*options.group_by), kAttributeTypeNames[type]));
}

}  // namespace

Task<SelectingSearcher::Results> SelectingSearcher::Search(
    std::shared_ptr<Collection> collection, MatrixView queries,
    const SearchOptions& options, const HitOptions& hit_options,
    MonotonicTime deadline) {
  const proto::CollectionSettings& settings =
      collection->GetLatestSnapshot().manifest->settings();
  SIVF_CO_RETURN_IF_ERROR(CheckHitOptions(settings.attributes(), hit_options));
  Request request{std::move(collection), options, hit_options, deadline};
  // Updates can enlarge rows until the records of a round exceed the limits.
  if (options.includes_attributes && SkipsHits(hit_options) &&
      !CheckResponseAttributeBytes(settings, kMaxK, kMaxK).ok()) {
    request.options.includes_attributes = false;
    request.defers_attributes = true;
  }
  if (hit_options.row_id.has_value()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const SearchOptions first_round,
        HitSelection(request.options, hit_options).PlanRound());
    co_return co_await batcher_.RunUnbatchedSearch(
        *request.collection, first_round, deadline,
        [&] { return PinAndSearchById(request, *hit_options.row_id); });
  }
  while (true) {
    Results results = co_await SearchByVectors(request, queries);
    if (!absl::IsOutOfRange(results.status())) co_return results;
  }
}

void SelectingSearcher::Request::RecordRound(const SearchResult& result) {
  if (result.unanswered_segment_ids.empty()) return;
  unanswered_segment_ids = UniteSegmentIds(std::move(unanswered_segment_ids),
                                           result.unanswered_segment_ids);
}

Task<SelectingSearcher::Results> SelectingSearcher::SearchByVectors(
    Request& request, MatrixView queries) {
  SIVF_CO_ASSIGN_OR_RETURN(std::vector<SearchResult> results,
                           co_await RunBatchedRound(request, queries));
  std::optional<Semaphore::Permit> permit;
  std::optional<ReadScope> scope;  // Pinned for the first further read.
  for (size_t i = 0; i < results.size(); ++i) {
    const LogIndex snapshot_index = results[i].snapshot_version;
    // Only one query at a time has the keys of its groups in memory.
    HitSelection selection(request.options, request.hit_options);
    SIVF_CO_RETURN_IF_ERROR(selection.AddRound(std::move(results[i])));
    if ((!selection.IsComplete() || request.defers_attributes) &&
        !scope.has_value()) {
      SIVF_CO_ASSIGN_OR_RETURN(Semaphore::Permit admitted, AdmitPinnedSearch());
      permit.emplace(std::move(admitted));
      SIVF_CO_ASSIGN_OR_RETURN(const Snapshot snapshot,
                               co_await request.collection->GetSnapshotAt(
                                   snapshot_index, request.deadline));
      scope = context_.fanout.CreateScope(snapshot, request.deadline);
    }
    SIVF_CO_ASSIGN_OR_RETURN(
        results[i], co_await selection.RunRounds([&](SearchOptions options) {
          return RunPinnedRound(
              request, *scope, CreateQueryInputs(queries.GetRows(i, 1)).front(),
              std::move(options));
        }));
    if (request.defers_attributes) {
      SIVF_CO_RETURN_IF_ERROR(
          co_await AddDeferredAttributes(request, *scope, results[i]));
    }
  }
  sampler_.RecordSearch(request.collection, queries, request.options, results,
                        request.hit_options);
  co_return results;
}

Task<SelectingSearcher::Results> SelectingSearcher::PinAndSearchById(
    Request& request, RowId id) {
  SIVF_CO_ASSIGN_OR_RETURN(const Semaphore::Permit permit, AdmitPinnedSearch());
  co_return co_await ReadFreshSnapshot(
      context_.fanout, *request.collection, request.deadline,
      [&](const ReadScope& scope) { return SearchById(request, scope, id); });
}

Task<SelectingSearcher::Results> SelectingSearcher::SearchById(
    Request& request, const ReadScope& scope, RowId id) {
  const std::vector<RowId> ids = {id};
  SIVF_CO_ASSIGN_OR_RETURN(
      const RowBatch rows,
      co_await LookUpRows(context_, tail_passes_, scope, ids));
  if (rows.ids.empty()) {
    co_return absl::NotFoundError(
        absl::StrFormat("id is %d, but no row has that ID", id));
  }
  HitOptions hit_options = request.hit_options;
  if (hit_options.group_by.has_value()) {
    if (const auto group =
            FindAttribute(GetAttributeRecord(rows.attribute_records, 0),
                          *hit_options.group_by)) {
      hit_options.excluded_group_key.emplace(group->key);
    }
  }
  std::vector<QueryInput> inputs = CreateQueryInputs(rows.GetVectors());
  inputs.front().held_out_ids = ids;
  HitSelection selection(request.options, hit_options);
  std::vector<SearchResult> results(1);
  SIVF_CO_ASSIGN_OR_RETURN(
      results.front(), co_await selection.RunRounds([&](SearchOptions options) {
        return RunPinnedRound(request, scope, inputs.front(),
                              std::move(options));
      }));
  if (request.defers_attributes) {
    SIVF_CO_RETURN_IF_ERROR(
        co_await AddDeferredAttributes(request, scope, results.front()));
  }
  sampler_.RecordSearch(request.collection, rows.GetVectors(), request.options,
                        results, hit_options);
  co_return results;
}

Task<SelectingSearcher::Results> SelectingSearcher::RunBatchedRound(
    Request& request, MatrixView queries) {
  SIVF_CO_ASSIGN_OR_RETURN(
      SearchOptions options,
      HitSelection(request.options, request.hit_options).PlanRound());
  options.excluded_segment_ids = request.unanswered_segment_ids;
  options.may_have_later_rounds =
      options.allow_partial && SkipsHits(request.hit_options);
  SIVF_CO_ASSIGN_OR_RETURN(std::vector<SearchResult> results,
                           co_await batcher_.Search(request.collection, queries,
                                                    options, request.deadline));
  for (const SearchResult& result : results) request.RecordRound(result);
  co_return results;
}

Task<absl::StatusOr<SearchResult>> SelectingSearcher::RunPinnedRound(
    Request& request, const ReadScope& scope, QueryInput query,
    SearchOptions options) {
  const MonotonicTime now = context_.loop.GetTime();
  if (now >= scope.deadline) {
    co_return absl::DeadlineExceededError(
        "the hits were not selected in timeout_ms");
  }
  const size_t record_bytes = GetMaxHitRecordBytes(
      scope.snapshot.manifest->settings().attributes(),
      options.includes_attributes, options.only_attribute_name.has_value());
  SIVF_CO_ASSIGN_OR_RETURN(
      const MemoryBudget::Reservation reservation,
      budget_.Reserve((options.k * (sizeof(Candidate) + record_bytes)) +
                      (kFilterCopyCount * options.compiled_filter.size())));
  options.max_held_out_count = query.held_out_ids.size();
  options.excluded_segment_ids = request.unanswered_segment_ids;
  const Duration reserved_time =
      (scope.deadline - now) / (SkipsHits(request.hit_options)
                                    ? kLaterRoundTimeDivisor
                                    : kTailTimeDivisor);
  const ReadScope segment_scope = context_.fanout.CreateScope(
      scope.snapshot,
      options.allow_partial ? scope.deadline - reserved_time : scope.deadline);
  QueryOutcome outcome;
  const SearchJob job{.context = context_,
                      .scope = segment_scope,
                      .options = options,
                      .tail_deadline = scope.deadline,
                      .deliver = [&](size_t /*index*/, QueryOutcome delivered) {
                        outcome = std::move(delivered);
                      }};
  std::vector<QueryInput*> inputs = {&query};
  SIVF_CO_RETURN_IF_ERROR(co_await RunSearch(job, std::move(inputs)));
  if (outcome.ok()) request.RecordRound(*outcome);
  co_return outcome;
}

Task<absl::Status> SelectingSearcher::AddDeferredAttributes(
    Request& request, const ReadScope& scope, SearchResult& result) {
  std::vector<RowId> ids(result.hits.size());
  std::ranges::transform(result.hits, ids.begin(), &Hit::id);
  SIVF_CO_ASSIGN_OR_RETURN(
      MemoryBudget::Reservation reservation,
      budget_.Reserve(ids.size() *
                      GetMaxAttributeRecordBytes(
                          scope.snapshot.manifest->settings().attributes())));
  SIVF_CO_ASSIGN_OR_RETURN(
      const RowBatch rows,
      co_await LookUpRows(context_, tail_passes_, scope, ids,
                          /*includes_vectors=*/false));
  if (rows.ids != ids) {
    co_return absl::InternalError(
        absl::StrFormat("snapshot %d has %d of its %d hits",
                        scope.snapshot.index, rows.ids.size(), ids.size()));
  }
  size_t byte_count = 0;
  for (size_t i = 0; i < ids.size(); ++i) {
    result.attribute_records.push_back(SelectRequestedAttributes(
        request.hit_options,
        std::string(GetAttributeRecord(rows.attribute_records, i))));
    byte_count += result.attribute_records.back().size();
  }
  reservation.Resize(byte_count);
  request.record_reservations.push_back(std::move(reservation));
  co_return absl::OkStatus();
}

absl::StatusOr<Semaphore::Permit> SelectingSearcher::AdmitPinnedSearch() {
  if (auto permit = pinned_searches_.TryAcquire()) return *std::move(permit);
  return absl::ResourceExhaustedError(absl::StrFormat(
      "this node runs %d searches with id, group_by or search_after, which is "
      "its limit",
      kMaxPinnedSearchCount));
}

}  // namespace sivf
