#include "coordinator/selection/selecting_searcher.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "base/quoted_text.h"
#include "coordinator/fresh_read.h"
#include "coordinator/search/search_executor.h"
#include "coordinator/snapshot_reads.h"

namespace sivf {
namespace {

// With `allow_partial`, the segments get this fraction of the remaining time.
constexpr double kPartialSegmentTimeFraction = 0.75;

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
  SIVF_CO_RETURN_IF_ERROR(CheckHitOptions(
      collection->GetLatestSnapshot().manifest->settings().attributes(),
      hit_options));
  if (hit_options.row_id.has_value()) {
    SIVF_CO_ASSIGN_OR_RETURN(const Semaphore::Permit permit,
                             AdmitPinnedSearch());
    const RowId id = *hit_options.row_id;
    co_return co_await ReadFreshSnapshot(
        context_.fanout, *collection, deadline, [&](const ReadScope& scope) {
          return SearchById(scope, id, options, hit_options);
        });
  }
  while (true) {
    Results results = co_await SearchByVectors(collection, queries, options,
                                               hit_options, deadline);
    if (!absl::IsOutOfRange(results.status())) co_return results;
  }
}

Task<SelectingSearcher::Results> SelectingSearcher::SearchByVectors(
    const std::shared_ptr<Collection>& collection, MatrixView queries,
    const SearchOptions& options, const HitOptions& hit_options,
    MonotonicTime deadline) {
  SIVF_CO_ASSIGN_OR_RETURN(const SearchOptions first_options,
                           HitSelection(options, hit_options).PlanRound());
  SIVF_CO_ASSIGN_OR_RETURN(
      std::vector<SearchResult> results,
      co_await batcher_.Search(collection, queries, first_options, deadline));
  sampler_.RecordSearch(collection, queries, first_options, results);
  std::vector<std::pair<size_t, HitSelection>> incomplete;
  LogIndex snapshot_index = 0;
  for (size_t i = 0; i < results.size(); ++i) {
    snapshot_index = results[i].snapshot_version;
    HitSelection selection(options, hit_options);
    SIVF_CO_RETURN_IF_ERROR(selection.AddRound(std::move(results[i])));
    if (selection.IsComplete()) {
      results[i] = selection.TakeResult();
    } else {
      incomplete.emplace_back(i, std::move(selection));
    }
  }
  if (incomplete.empty()) co_return results;

  SIVF_CO_ASSIGN_OR_RETURN(const Semaphore::Permit permit, AdmitPinnedSearch());
  SIVF_CO_ASSIGN_OR_RETURN(
      const Snapshot snapshot,
      co_await collection->GetSnapshotAt(snapshot_index, deadline));
  const ReadScope scope = context_.fanout.CreateScope(snapshot, deadline);
  for (auto& [index, selection] : incomplete) {
    const std::vector<QueryInput> inputs =
        CreateQueryInputs(queries.GetRows(index, 1));
    SIVF_CO_RETURN_IF_ERROR(
        co_await CompleteSelection(scope, inputs.front(), selection));
    results[index] = selection.TakeResult();
  }
  co_return results;
}

Task<SelectingSearcher::Results> SelectingSearcher::SearchById(
    const ReadScope& scope, RowId id, const SearchOptions& options,
    const HitOptions& hit_options) {
  const std::vector<RowId> ids = {id};
  SIVF_CO_ASSIGN_OR_RETURN(
      const RowBatch rows,
      co_await LookUpRows(context_, tail_passes_, scope, ids));
  if (rows.ids.empty()) {
    co_return absl::NotFoundError(
        absl::StrFormat("id is %d, but no row has that ID", id));
  }
  std::vector<QueryInput> inputs = CreateQueryInputs(rows.GetVectors());
  inputs.front().held_out_ids = ids;
  HitSelection selection(options, hit_options);
  selection.ExcludeGroup(GetAttributeRecord(rows.attribute_records, 0));
  SIVF_CO_RETURN_IF_ERROR(
      co_await CompleteSelection(scope, inputs.front(), selection));
  std::vector<SearchResult> results;
  results.push_back(selection.TakeResult());
  co_return results;
}

Task<absl::Status> SelectingSearcher::CompleteSelection(
    const ReadScope& scope, const QueryInput& query, HitSelection& selection) {
  while (!selection.IsComplete()) {
    SIVF_CO_ASSIGN_OR_RETURN(SearchOptions options, selection.PlanRound());
    SIVF_CO_ASSIGN_OR_RETURN(
        SearchResult result,
        co_await RunPinnedRound(scope, query, std::move(options)));
    SIVF_CO_RETURN_IF_ERROR(selection.AddRound(std::move(result)));
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<SearchResult>> SelectingSearcher::RunPinnedRound(
    const ReadScope& scope, QueryInput query, SearchOptions options) {
  const MonotonicTime now = context_.loop.GetTime();
  if (now >= scope.deadline) {
    co_return absl::DeadlineExceededError(
        "the hits were not selected in timeout_ms");
  }
  const size_t record_bytes =
      options.includes_attributes
          ? GetMaxAttributeRecordBytes(
                scope.snapshot.manifest->settings().attributes())
          : 0;
  SIVF_CO_ASSIGN_OR_RETURN(
      const MemoryBudget::Reservation reservation,
      budget_.Reserve(options.k * (sizeof(Candidate) + record_bytes)));
  options.max_held_out_count = query.held_out_ids.size();
  const ReadScope segment_scope = context_.fanout.CreateScope(
      scope.snapshot,
      options.allow_partial
          ? now + std::chrono::duration_cast<Duration>(
                      (scope.deadline - now) * kPartialSegmentTimeFraction)
          : scope.deadline);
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
  co_return outcome;
}

absl::StatusOr<Semaphore::Permit> SelectingSearcher::AdmitPinnedSearch() {
  if (auto permit = pinned_searches_.TryAcquire()) return *std::move(permit);
  return absl::ResourceExhaustedError(absl::StrFormat(
      "this node runs %d searches with id, group_by or search_after, which is "
      "its limit",
      kMaxPinnedSearchCount));
}

}  // namespace sivf
