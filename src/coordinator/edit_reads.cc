#include "coordinator/edit_reads.h"

#include <algorithm>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "attributes/patch.h"
#include "base/async.h"
#include "coordinator/edit_compilation.h"
#include "coordinator/fresh_read.h"
#include "coordinator/snapshot_reads.h"
#include "metadata/import_edits.h"
#include "metadata/state_limits.h"
#include "rpc/serialization.h"

namespace sivf {
namespace {

// Both leave most of a request's time for the write.
constexpr Duration kListingTimeout = 4s;
constexpr Duration kSizeCheckTimeout = 1s;

// The patches of a price feed have none, and so cost no read.
bool HasVariableSizeValue(std::string_view patch) {
  while (const std::optional<Attribute> attribute = TakeAttribute(patch)) {
    if (attribute->type == proto::ATTRIBUTE_KEYWORD ||
        IsArrayType(attribute->type)) {
      return true;
    }
  }
  return false;
}

Task<absl::StatusOr<proto::RowEdit>> CompileOffLoop(
    const SearchContext& context, const Snapshot& snapshot,
    const EditRequest& request) {
  co_return co_await RunOn(context.loop, context.executor, [&] {
    return CompileEdit(snapshot.manifest->settings().attributes(), request);
  });
}

Task<absl::Status> ListStoredMatches(const SearchContext& context,
                                     TailPassQueue& tail_passes,
                                     const ReadScope& scope,
                                     const EditRequest& request,
                                     proto::WriteRows& write) {
  if (std::ranges::none_of(scope.snapshot.manifest->jobs(),
                           MayImportReplaceStoredRows)) {
    co_return absl::OkStatus();
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const proto::RowEdit edit,
      co_await CompileOffLoop(context, scope.snapshot, request));
  SIVF_CO_ASSIGN_OR_RETURN(const std::string filter,
                           SerializeMessage(edit.filter()));
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::vector<RowId> ids,
      co_await ListRowIds(context, tail_passes, scope, filter, /*min_id=*/0,
                          kMaxStoredMatchCount + 1));
  if (ids.size() <= kMaxStoredMatchCount) {
    write.mutable_stored_matches()->set_snapshot_index(scope.snapshot.index);
    write.mutable_stored_matches()->mutable_ids()->Add(ids.begin(), ids.end());
  }
  co_return absl::OkStatus();
}

absl::Status CheckPatchedSizes(const proto::RowEdit& edit,
                               const RowBatch& rows) {
  absl::flat_hash_map<RowId, std::string> records;
  for (size_t row = 0; row < rows.ids.size(); ++row) {
    records.emplace(rows.ids[row],
                    GetAttributeRecord(rows.attribute_records, row));
  }
  for (int i = 0; i < edit.ids_size(); ++i) {
    const auto entry = records.find(edit.ids(i));
    if (entry == records.end()) continue;
    std::string& record = entry->second;
    const size_t byte_count = GetPatchedSize(record, edit.patches(i));
    if (byte_count > kMaxAttributeRecordBytes) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "rows[%d].attributes would give the row %d bytes of attributes, "
          "expected at most %d",
          i, byte_count, kMaxAttributeRecordBytes));
    }
    record = ApplyPatch(record, edit.patches(i)).value_or(record);
  }
  return absl::OkStatus();
}

Task<absl::Status> CheckRowSizes(const SearchContext& context,
                                 TailPassQueue& tail_passes,
                                 const ReadScope& scope,
                                 const EditRequest& request) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const proto::RowEdit edit,
      co_await CompileOffLoop(context, scope.snapshot, request));
  SIVF_CO_ASSIGN_OR_RETURN(
      const RowBatch rows,
      co_await LookUpRows(context, tail_passes, scope, request.ids,
                          /*includes_vectors=*/false));
  co_return co_await RunOn(context.loop, context.executor,
                           [&] { return CheckPatchedSizes(edit, rows); });
}

}  // namespace

Task<absl::Status> PrepareEdit(const SearchContext& context,
                               TailPassQueue& tail_passes,
                               Collection& collection,
                               const EditRequest& request,
                               proto::WriteRows& write) {
  write.clear_stored_matches();
  const bool is_delete = request.filter.has_value() && request.patches.empty();
  const AttributeSchema& schema =
      collection.GetLatestSnapshot().manifest->settings().attributes();
  const bool may_exceed_limit =
      !request.filter.has_value() &&
      GetMaxAttributeRecordBytes(schema) >= kMaxAttributeRecordBytes &&
      std::ranges::any_of(request.patches, HasVariableSizeValue);
  if (!is_delete && !may_exceed_limit) co_return absl::OkStatus();
  const MonotonicTime deadline =
      context.loop.GetTime() +
      (is_delete ? kListingTimeout : kSizeCheckTimeout);
  const absl::StatusOr<Snapshot> snapshot = co_await PinFreshSnapshot(
      context.fanout, collection, deadline, ReadKind::kMetadata);
  if (!snapshot.ok()) co_return absl::OkStatus();
  const ReadScope scope = context.fanout.CreateScope(*snapshot, deadline);
  if (is_delete) {
    (co_await ListStoredMatches(context, tail_passes, scope, request, write))
        .IgnoreError();
    co_return absl::OkStatus();
  }
  const absl::Status status =
      co_await CheckRowSizes(context, tail_passes, scope, request);
  if (!absl::IsInvalidArgument(status)) co_return absl::OkStatus();
  // The retry of an applied write must succeed, whatever followed it.
  const bool is_answered = write.session_id() != 0 &&
                           co_await collection.IsAnsweredBySession(
                               write.session_id(), write.sequence_number(),
                               context.loop.GetTime() + kSizeCheckTimeout);
  co_return is_answered ? absl::OkStatus() : status;
}

}  // namespace sivf
