// The Coordinator's methods that write, read and search rows.

#include <set>
#include <utility>

#include "attributes/record_matcher.h"
#include "base/async.h"
#include "base/bytes.h"
#include "coordinator/admission/search_cost.h"
#include "coordinator/content_digest.h"
#include "coordinator/coordinator.h"
#include "coordinator/edit_compilation.h"
#include "coordinator/edit_reads.h"
#include "coordinator/fanout/scan_cost.h"
#include "coordinator/fresh_read.h"
#include "coordinator/request_checks.h"
#include "coordinator/snapshot_reads.h"
#include "metadata/snapshot_memory.h"
#include "metadata/state_limits.h"
#include "rpc/serialization.h"

namespace sivf {
namespace {

const proto::CollectionSettings& GetSettings(const Collection& collection) {
  return collection.GetLatestSnapshot().manifest->settings();
}

// Checking and encoding more components takes over about a millisecond.
constexpr size_t kMaxInlineValueCount = size_t{1} << 18;
constexpr size_t kMaxInlinePatchCount = 256;

// Sets `growth_bytes` to the EstimateTailGrowth of `edit`, if any.
absl::StatusOr<std::string> EncodeWrite(const Snapshot& snapshot,
                                        proto::Command command,
                                        const RequestVectors& vectors,
                                        const EditRequest* edit,
                                        uint64_t& growth_bytes) {
  const proto::CollectionSettings& settings = snapshot.manifest->settings();
  if (edit != nullptr) {
    SIVF_ASSIGN_OR_RETURN(*command.mutable_write_rows()->mutable_edit(),
                          CompileEdit(settings.attributes(), *edit));
    growth_bytes =
        EstimateTailGrowth(snapshot.tail, command.write_rows().edit());
    return SerializeMessage(command);
  }
  SIVF_RETURN_IF_ERROR(CheckVectors(settings, vectors));
  SIVF_RETURN_IF_ERROR(NormalizeAttributes(
      settings, vectors.attribute_records, "rows[#].attributes",
      kMaxAttributeRecordBytes,
      *command.mutable_write_rows()->mutable_upsert_attribute_records()));
  *command.mutable_write_rows()->mutable_upsert_vectors() =
      ViewAsBytes(vectors.values);
  return SerializeMessage(command);
}

// Yields the result of `task`, which validates a request against `collection`.
// This node may have missed a drop, and the request may be valid for, or
// already applied to, a new collection of that name. So InvalidArgument becomes
// Unavailable unless the log confirms whether `collection` still exists.
template <typename T>
Service::Result<T> ConfirmRefusal(Collection& collection,
                                  MonotonicTime deadline,
                                  Service::Result<T> task) {
  absl::StatusOr<T> result = co_await task;
  if (!absl::IsInvalidArgument(result.status())) co_return result;
  const absl::Status status =
      (co_await collection.GetFreshSnapshot(deadline)).status();
  if (status.ok() || collection.IsClosed() ||
      collection.GetLatestSnapshot().manifest->is_dropped()) {
    co_return result;
  }
  co_return absl::UnavailableError(absl::StrFormat(
      "this node cannot confirm that it knows the current collection '%s': %s",
      collection.GetName(), GetMessage(status)));
}

// Exempts a write that adds no rows because its session answers it, such as the
// retry of an applied write.
Task<absl::StatusOr<std::shared_ptr<const TailBudget::Growth>>> CheckTailBudget(
    TailBudget& tail_budget, Collection& collection,
    const proto::WriteRows& write, uint64_t request_bytes,
    uint64_t growth_bytes, MonotonicTime deadline) {
  auto growth = tail_budget.AdmitWrite(collection, request_bytes, growth_bytes);
  if (growth.ok() || write.session_id() == 0) co_return growth;
  const bool is_answered = co_await collection.IsAnsweredBySession(
      write.session_id(), write.sequence_number(), deadline);
  if (is_answered) co_return nullptr;
  co_return growth;
}

uint64_t CountUpsertBytes(const RequestVectors& vectors) {
  uint64_t byte_count = vectors.values.size() * sizeof(float);
  for (const std::string& record : vectors.attribute_records) {
    byte_count += record.size();
  }
  return byte_count;
}

// Appends the WriteRows of `command`, whose upserted vectors are `vectors`.
Task<absl::StatusOr<LogIndex>> ProposeWrite(
    const NodeContext& context, const SearchContext& search_context,
    TailPassQueue& tail_passes, TailBudget& tail_budget, Collection& collection,
    proto::Command& command, const RequestVectors& vectors,
    const EditRequest* edit, const std::optional<WriteIdentity>& identity,
    MonotonicTime deadline) {
  if (identity.has_value()) {
    const auto session = EntryHandle::Parse(identity->session_id);
    if (!session || session->collection_id != collection.GetId()) {
      co_return absl::InvalidArgumentError(absl::StrFormat(
          "session_id is not a session of collection '%s'; open a new session",
          collection.GetName()));
    }
    SetWriteIdentity(session->index, *identity, *command.mutable_write_rows());
  }
  const LogIndex start_index = collection.GetLatestSnapshot().index;
  if (edit != nullptr) {
    co_await PrepareEdit(search_context, tail_passes, collection, *edit,
                         *command.mutable_write_rows());
  }
  if (!vectors.values.empty()) {
    SIVF_CO_RETURN_IF_ERROR(
        (co_await CheckTailBudget(tail_budget, collection, command.write_rows(),
                                  CountUpsertBytes(vectors), /*growth_bytes=*/0,
                                  deadline))
            .status());
  }
  const auto manifest = collection.GetLatestSnapshot().manifest;
  const DiskPriority priority = GetDiskPriority(command);
  // The state has no limit until a controller first claims the collection.
  if (!manifest->has_limits()) {
    SIVF_CO_RETURN_IF_ERROR(CheckUnfoldedChangeCount(
        CountRetainedChanges(collection.GetLatestSnapshot()),
        GetMaxChangeCount(*manifest)));
  }
  uint64_t growth_bytes = 0;
  Snapshot snapshot = collection.GetLatestSnapshot();
  const LogIndex encoding_index = snapshot.index;
  SIVF_CO_RETURN_IF_ERROR(collection.CheckHistory(start_index));
  const auto encode = [&] {
    return EncodeWrite(std::exchange(snapshot, {}), command, vectors, edit,
                       growth_bytes);
  };
  const bool is_large =
      vectors.values.size() > kMaxInlineValueCount ||
      (edit != nullptr &&
       (edit->filter.has_value() || edit->ids.size() > kMaxInlinePatchCount));
  SIVF_CO_ASSIGN_OR_RETURN(
      std::string payload,
      is_large ? co_await RunOn(context.loop, context.disk_executor, encode)
               : encode());
  std::shared_ptr<const TailBudget::Growth> growth;
  if (edit != nullptr && !edit->patches.empty()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        growth,
        co_await CheckTailBudget(tail_budget, collection, command.write_rows(),
                                 payload.size(), growth_bytes, deadline));
  }
  SIVF_CO_RETURN_IF_ERROR(collection.CheckHistory(encoding_index));
  SIVF_CO_ASSIGN_OR_RETURN(const LogIndex index,
                           co_await collection.GetLog().AppendWithPriority(
                               std::move(payload), priority, deadline));
  co_return collection.GetEffectiveWriteIndex(index);
}

// Awaits `task` while it holds `byte_count` of `budget`, or yields its refusal.
template <typename T>
Service::Result<T> RunWithinBudget(const MemoryBudget& budget,
                                   uint64_t byte_count,
                                   Service::Result<T> task) {
  SIVF_CO_ASSIGN_OR_RETURN(const MemoryBudget::Reservation reservation,
                           budget.Reserve(byte_count));
  co_return co_await task;
}

uint64_t GetMaxRowBytes(const proto::CollectionSettings& settings,
                        bool includes_vectors = true) {
  return (includes_vectors ? settings.dimension() * sizeof(float) : 0) +
         GetMaxAttributeRecordBytes(settings.attributes());
}

// Compiling a filter with more values takes over about 0.3 ms.
constexpr size_t kMaxInlineFilterValueCount = 256;

size_t CountFilterValues(const FilterExpression& expression) {
  size_t count = 0;
  for (const auto& comparison : expression.comparisons) {
    count += comparison.values.size();
  }
  for (const FilterExpression& operand : expression.operands) {
    count += CountFilterValues(operand);
  }
  return count;
}

// Returns `options` with the compiled `expression`.
absl::StatusOr<SearchOptions> AddFilter(SearchOptions options,
                                        const AttributeSchema& schema,
                                        const TailSnapshot& tail,
                                        const FilterExpression& expression) {
  SIVF_ASSIGN_OR_RETURN(const proto::Filter filter,
                        CompileFilter(schema, expression));
  SIVF_ASSIGN_OR_RETURN(options.compiled_filter, SerializeMessage(filter));
  options.filter_clause_count = CountClauses(filter);
  const RecordMatcher matcher(filter);
  options.filter_element_count = tail.EstimateElementsPerRow(matcher);
  if (options.filter_clause_count + options.filter_element_count >
      kIncludedClauseCount) {
    options.tail_rows_per_match = tail.EstimateRowsPerMatch(matcher);
  }
  return options;
}

// The same by `deadline`. The compilation may outlast this task, so it shares
// the ownership of its inputs.
Service::Result<SearchOptions> AddFilterByDeadline(
    const NodeContext& context, SearchOptions options,
    std::shared_ptr<const proto::Manifest> manifest, TailSnapshot tail,
    std::shared_ptr<const FilterExpression> expression,
    MonotonicTime deadline) {
  if (CountFilterValues(*expression) <= kMaxInlineFilterValueCount) {
    co_return AddFilter(options, manifest->settings().attributes(), tail,
                        *expression);
  }
  const absl::Status timeout_error =
      absl::DeadlineExceededError("the filter was not compiled in timeout_ms");
  EventLoop& loop = context.loop;
  const auto compile = [=, &loop]() -> absl::StatusOr<SearchOptions> {
    if (loop.GetTime() >= deadline) return timeout_error;
    return AddFilter(options, manifest->settings().attributes(), tail,
                     *expression);
  };
  const auto result =
      StartTask(loop, RunOn(loop, context.query_executor, compile));
  co_return co_await result.WaitUntil(deadline, timeout_error);
}

std::shared_ptr<const FilterExpression> TakeFilter(
    std::optional<FilterExpression>& filter) {
  if (!filter.has_value()) return nullptr;
  return std::make_shared<FilterExpression>(
      *std::exchange(filter, std::nullopt));
}

// Describes a count or scan, which may evaluate its filter for every row.
LargeSearchScheduler::Search DescribeFilteredRead(const NodeContext& context,
                                                  const SegmentLayout& layout,
                                                  const Snapshot& snapshot,
                                                  const SearchOptions& options,
                                                  MonotonicTime deadline) {
  const size_t step_count =
      options.filter_clause_count + options.filter_element_count;
  const size_t worker_count = std::max<size_t>(layout.GetWorkerCount(), 1);
  const Picoseconds cpu_time =
      (kTailClauseTime * (step_count * snapshot.tail.GetStoredRowCount())) +
      (EstimateSegmentFilterTime(layout.GetRowCount(), step_count) /
       worker_count);
  return {.collection_id = snapshot.collection_id,
          .cost = {.work = std::max<Duration>(
                       1us,
                       std::chrono::ceil<Duration>(
                           cpu_time / context.query_executor.GetConcurrency())),
                   .byte_count = 1 + options.compiled_filter.size()},
          .timeout = deadline - context.loop.GetTime(),
          .deadline = deadline,
          .worker_count = worker_count};
}

// Yields `read(scope, compiled_filter)` on a fresh snapshot. The second
// argument is empty if `filter` is null. Otherwise `queue` admits the read.
template <typename Read>
std::invoke_result_t<Read, const ReadScope&, const std::string&>
ReadMatchingRows(const NodeContext& context, FanoutDriver& fanout,
                 LargeSearchQueue& queue, Collection& collection,
                 std::shared_ptr<const FilterExpression> filter,
                 MonotonicTime deadline, Read read) {
  SearchOptions options;
  std::optional<LargeSearchQueue::SearchId> read_id;
  if (filter != nullptr) {
    SIVF_CO_ASSIGN_OR_RETURN(
        options, co_await AddFilterByDeadline(
                     context, options, collection.GetLatestSnapshot().manifest,
                     collection.GetLatestSnapshot().tail, filter, deadline));
    const Snapshot& snapshot = collection.GetLatestSnapshot();
    const LargeSearchScheduler::Search search = DescribeFilteredRead(
        context, *fanout.GetLayout(snapshot), snapshot, options, deadline);
    read_id = co_await queue.AdmitSearch(search);
    if (!read_id.has_value()) {
      co_return absl::ResourceExhaustedError(
          "this node has too many filtered counts and scans in progress");
    }
  }
  auto result = co_await ReadFreshSnapshot(
      fanout, collection, deadline, [&](const ReadScope& scope) {
        return read(scope, options.compiled_filter);
      });
  if (read_id.has_value()) queue.RemoveSearch(*read_id, result.ok());
  co_return result;
}

// Returns a bound on the memory of a page and of the workers' lists of IDs.
uint64_t GetMaxScanBytes(const Collection& collection, const ClusterView& view,
                         const ScanRequest& request) {
  return request.limit *
         (GetMaxRowBytes(GetSettings(collection), request.includes_vectors) +
          (view.members.size() * sizeof(RowId)));
}

Task<SearchBatcher::Results> CheckAndSearch(
    const NodeContext& context, SearchBatcher& batcher, RecallSampler& sampler,
    SelectingSearcher& selecting_searcher,
    std::shared_ptr<Collection> collection, const SearchRequest& request,
    const std::shared_ptr<const FilterExpression>& filter,
    MonotonicTime deadline) {
  const proto::CollectionSettings& settings = GetSettings(*collection);
  SIVF_CO_RETURN_IF_ERROR(CheckVectors(settings, request.queries));
  const MatrixView queries{request.queries.values, settings.dimension()};
  SearchOptions options = request.options;
  if (options.includes_attributes) {
    SIVF_CO_RETURN_IF_ERROR(
        CheckResponseAttributeBytes(settings, options.k, kMaxK));
    SIVF_CO_RETURN_IF_ERROR(CheckResponseAttributeBytes(
        settings, request.queries.sizes.size() * options.k,
        kMaxHitsWithAttributes));
  }
  if (filter != nullptr) {
    SIVF_CO_ASSIGN_OR_RETURN(
        options, co_await AddFilterByDeadline(
                     context, options, collection->GetLatestSnapshot().manifest,
                     collection->GetLatestSnapshot().tail, filter, deadline));
  }
  if (request.hit_options != HitOptions()) {
    co_return co_await selecting_searcher.Search(collection, queries, options,
                                                 request.hit_options, deadline);
  }
  SearchBatcher::Results results = co_await batcher.Search(
      collection, queries, options, deadline, request.has_successor);
  if (results.ok())
    sampler.RecordSearch(collection, queries, options, *results);
  co_return results;
}

// Each yields the result of `read` with the ID of the collection that answered.
template <typename T>
Service::Result<T> AddCollectionId(CollectionId id, Service::Result<T> read) {
  absl::StatusOr<T> result = co_await read;
  if (result.ok()) result->collection_id = id;
  co_return result;
}

Service::Result<StoredRows> AddCollectionId(CollectionId id,
                                            Service::Result<RowBatch> read) {
  SIVF_CO_ASSIGN_OR_RETURN(RowBatch rows, co_await read);
  co_return StoredRows{std::move(rows), id};
}

Task<SearchBatcher::Results> AddCollectionId(
    CollectionId id, Task<SearchBatcher::Results> read) {
  SIVF_CO_ASSIGN_OR_RETURN(std::vector<SearchResult> results, co_await read);
  for (SearchResult& result : results) result.collection_id = id;
  co_return results;
}

}  // namespace

Service::Result<std::string> Coordinator::CreateSession(std::string name) {
  proto::Command command;
  command.mutable_open_session();
  return CreateEntryHandle(std::move(name), std::move(command));
}

Service::Result<LogIndex> Coordinator::WriteRows(
    const std::string& name, proto::Command command,
    const RequestVectors& vectors, const std::optional<WriteIdentity>& identity,
    MonotonicTime deadline, const EditRequest* edit) {
  if (identity.has_value() && identity->nonce == 0) {
    command.mutable_write_rows()->set_content_digest(
        ComputeContentDigest(command.write_rows(), vectors, edit));
  }
  proto::AliasUse alias_use = proto::ALIAS_NONE;
  const auto propose = [&](const CollectionPointer& collection) {
    if (identity.has_value()) {
      if (const auto former_id =
              FindFormerCollectionId(*collection, alias_use, identity)) {
        // The rows suit the alias's collection, and are never applied.
        proto::Command empty_write;
        empty_write.mutable_write_rows()->set_content_digest(
            command.write_rows().content_digest());
        return AnswerFormerSession(*former_id, empty_write, *identity,
                                   deadline);
      }
      command.set_alias_use(alias_use);
    }
    if (edit != nullptr && edit->filter.has_value()) {
      command.mutable_write_rows()->set_reachable_edit_index(
          FindReachableEditIndex(collection->GetLatestSnapshot(),
                                 directory_.GetView().get()));
    }
    Result<LogIndex> write =
        ProposeWrite(context_, search_context_, tail_passes_, tail_budget_,
                     *collection, command, vectors, edit, identity, deadline);
    return ConfirmRefusal(
        *collection, deadline,
        vectors.values.empty()
            ? std::move(write)
            : RunWithinBudget(upsert_budget_, CountUpsertBytes(vectors),
                              std::move(write)));
  };
  co_return co_await CallWithCollection(name, deadline, propose,
                                        CallKind::kWrite, &alias_use);
}

Service::Result<LogIndex> Coordinator::UpsertRows(
    std::string name, std::vector<RowId> ids, RequestVectors vectors,
    std::optional<WriteIdentity> identity) {
  const MonotonicTime start_time = context_.loop.GetTime();
  const MonotonicTime deadline = start_time + kRequestTimeout;
  proto::Command command;
  command.mutable_write_rows()->mutable_upsert_ids()->Add(ids.begin(),
                                                          ids.end());
  auto result =
      co_await WriteRows(name, std::move(command), vectors, identity, deadline);
  const Duration elapsed = context_.loop.GetTime() - start_time;
  metrics_.upserts.Record(result.status(), ids.size(), elapsed);
  metrics_.collection_latencies.Record(name, "upsert", result.status(),
                                       elapsed);
  co_return result;
}

Service::Result<LogIndex> Coordinator::DeleteRows(
    std::string name, std::vector<RowId> ids,
    std::optional<WriteIdentity> identity) {
  const MonotonicTime start_time = context_.loop.GetTime();
  const MonotonicTime deadline = start_time + kRequestTimeout;
  proto::Command command;
  command.mutable_write_rows()->mutable_delete_ids()->Add(ids.begin(),
                                                          ids.end());
  const RequestVectors no_vectors;
  auto result = co_await WriteRows(name, std::move(command), no_vectors,
                                   identity, deadline);
  const Duration elapsed = context_.loop.GetTime() - start_time;
  metrics_.deletes.Record(result.status(), ids.size(), elapsed);
  metrics_.collection_latencies.Record(name, "delete", result.status(),
                                       elapsed);
  co_return result;
}

Service::Result<LogIndex> Coordinator::EditRows(
    std::string name, EditRequest edit, std::optional<WriteIdentity> identity) {
  const MonotonicTime start_time = context_.loop.GetTime();
  const bool is_delete = edit.filter.has_value() && edit.patches.empty();
  // Until the edit is compiled, its shape determines the disk priority.
  proto::Command command;
  proto::RowEdit& shape = *command.mutable_write_rows()->mutable_edit();
  if (!is_delete) shape.add_patches();
  const RequestVectors no_vectors;
  auto result =
      co_await WriteRows(name, std::move(command), no_vectors, identity,
                         start_time + kRequestTimeout, &edit);
  const Duration elapsed = context_.loop.GetTime() - start_time;
  (is_delete ? metrics_.deletes : metrics_.updates)
      .Record(result.status(), edit.ids.size(), elapsed);
  metrics_.collection_latencies.Record(name, is_delete ? "delete" : "update",
                                       result.status(), elapsed);
  co_return result;
}

Service::Result<StoredRows> Coordinator::GetRows(std::string name,
                                                 std::vector<RowId> ids) {
  const MonotonicTime start_time = context_.loop.GetTime();
  const MonotonicTime deadline = start_time + kRequestTimeout;
  auto result = co_await CallWithCollection(
      name, deadline, [&](const CollectionPointer& collection) {
        return AddCollectionId(
            collection->GetId(),
            RunWithinBudget(
                get_budget_,
                ids.size() * GetMaxRowBytes(GetSettings(*collection)),
                ReadFreshSnapshot(fanout_, *collection, deadline,
                                  [&](const ReadScope& scope) {
                                    return LookUpRows(search_context_,
                                                      tail_passes_, scope, ids);
                                  })));
      });
  const Duration elapsed = context_.loop.GetTime() - start_time;
  metrics_.gets.Record(result.status(), ids.size(), elapsed);
  metrics_.collection_latencies.Record(name, "get", result.status(), elapsed);
  co_return result;
}

Service::Result<RowCount> Coordinator::CountRows(
    std::string name, std::optional<FilterExpression> filter) {
  const MonotonicTime start_time = context_.loop.GetTime();
  const MonotonicTime deadline = start_time + kRequestTimeout;
  const auto shared_filter = TakeFilter(filter);
  const auto count = [&](const ReadScope& scope, const std::string& compiled) {
    return CountSnapshotRows(search_context_, tail_passes_, scope, compiled);
  };
  auto result = co_await CallWithCollection(
      name, deadline, [&](const CollectionPointer& collection) {
        return AddCollectionId(
            collection->GetId(),
            ConfirmRefusal(
                *collection, deadline,
                ReadMatchingRows(context_, fanout_, filtered_reads_,
                                 *collection, shared_filter, deadline, count)));
      });
  metrics_.collection_latencies.Record(name, "count", result.status(),
                                       context_.loop.GetTime() - start_time);
  co_return result;
}

Service::Result<ScanPage> Coordinator::ScanRows(std::string name,
                                                ScanRequest request) {
  const MonotonicTime start_time = context_.loop.GetTime();
  const MonotonicTime deadline = start_time + kRequestTimeout;
  const auto filter = TakeFilter(request.filter);
  const auto scan = [&](const ReadScope& scope, const std::string& compiled) {
    return ScanSnapshotRows(search_context_, tail_passes_, scope, compiled,
                            request);
  };
  auto result = co_await CallWithCollection(
      name, deadline, [&](const CollectionPointer& collection) {
        return AddCollectionId(
            collection->GetId(),
            ConfirmRefusal(
                *collection, deadline,
                RunWithinBudget(
                    get_budget_,
                    GetMaxScanBytes(*collection, *directory_.GetView(),
                                    request),
                    ReadMatchingRows(context_, fanout_, filtered_reads_,
                                     *collection, filter, deadline, scan))));
      });
  metrics_.collection_latencies.Record(name, "scan", result.status(),
                                       context_.loop.GetTime() - start_time);
  co_return result;
}

Service::Result<std::vector<SearchResult>> Coordinator::Search(
    std::string name, SearchRequest request) {
  const MonotonicTime deadline = request.GetDeadline();
  const auto filter = TakeFilter(request.filter);
  auto result = co_await CallWithCollection(
      name, deadline, [&](const CollectionPointer& collection) {
        return AddCollectionId(
            collection->GetId(),
            ConfirmRefusal(*collection, deadline,
                           CheckAndSearch(context_, batcher_, recall_sampler_,
                                          selecting_searcher_, collection,
                                          request, filter, deadline)));
      });
  const Duration elapsed = context_.loop.GetTime() - request.arrival_time;
  metrics_.searches.Record(
      result.status(),
      request.hit_options.row_id.has_value() ? 1 : request.queries.sizes.size(),
      elapsed);
  metrics_.collection_latencies.Record(name, "search", result.status(),
                                       elapsed);
  co_return result;
}

CoordinatorMetrics Coordinator::GetMetrics() {
  std::set<std::string> names;
  for (const auto& [id, collection] : registry_.GetCollections()) {
    names.insert(collection->GetName());
  }
  metrics_.collection_latencies.RemoveDropped(
      [&](const std::string& name) { return names.contains(name); });
  return metrics_;
}

}  // namespace sivf
