// The methods of CollectionState for updates and for deletes by filter.

#include <algorithm>

#include "attributes/patch.h"
#include "attributes/record_matcher.h"
#include "log/replicated_log.h"
#include "metadata/collection_state.h"
#include "metadata/import_edits.h"
#include "metadata/restore_edits.h"

namespace sivf {
namespace {

absl::Status ValidateEdit(const proto::RowEdit& edit) {
  if (edit.has_filter() ? edit.ids().empty() && edit.patches_size() <= 1
                        : edit.ids_size() == edit.patches_size()) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "the edit has %d IDs and %d patches, expected one patch per ID, or a "
      "filter and at most one patch",
      edit.ids_size(), edit.patches_size()));
}

bool NamesFilterField(std::string_view patch, const proto::Filter& filter) {
  if (filter.kind() == proto::Filter::COMPARISON) {
    return FindAttribute(patch, filter.field()).has_value();
  }
  return std::ranges::any_of(filter.operands(), [&](const auto& operand) {
    return NamesFilterField(patch, operand);
  });
}

bool MayChangeMatches(std::span<const LoggedEdit> edits,
                      const proto::Filter& filter) {
  for (const LoggedEdit& logged : edits) {
    for (const std::string& patch : logged.edit->patches()) {
      if (NamesFilterField(patch, filter)) return true;
    }
  }
  return false;
}

// Returns the greatest load that leaves room for `edit`. An edit without a
// filter is admitted at any weight, which the publication of an import may have
// raised.
EditLoad GetRemainingLoad(const EditLoad& limit, const proto::RowEdit& edit) {
  const EditLoad added = MeasureEdit(edit);
  return {limit.byte_count - std::min(limit.byte_count, added.byte_count),
          edit.has_filter() ? limit.filter_weight - added.filter_weight
                            : UINT64_MAX};
}

absl::Status CheckEditLoad(const EditLoad& load, const EditLoad& limit,
                           const proto::RowEdit& edit) {
  if (!load.Exceeds(GetRemainingLoad(limit, edit))) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the edit history has %d of %d bytes, and writes by filter of weight %d "
      "of %d; retry after they are folded into the segments, which needs "
      "two live workers and a live holder of each segment",
      load.byte_count, limit.byte_count, load.filter_weight,
      limit.filter_weight));
}

// Returns the greatest unspilled load of an import that leaves room for `edit`.
EditLoad GetMaxImportLoad(const proto::Manifest& manifest,
                          const proto::RowEdit& edit) {
  return GetRemainingLoad(GetMaxUnspilledLoad(manifest), edit);
}

// Returns the tail rows that `edit` may change, each with its patch.
std::vector<std::pair<RowId, std::string_view>> SelectRows(
    const TailSnapshot& tail, const proto::RowEdit& edit) {
  std::vector<std::pair<RowId, std::string_view>> rows;
  rows.reserve(edit.ids_size());
  for (int i = 0; i < edit.ids_size(); ++i) {
    rows.emplace_back(edit.ids(i), edit.patches(i));
  }
  if (!edit.has_filter()) return rows;
  const RecordMatcher matcher(edit.filter());
  tail.VisitRowsWithAttributes([&](RowId id, LogIndex /*index*/,
                                   std::span<const float> /*vector*/,
                                   const PatchedRecord& record) {
    if (!matcher.Matches(record)) return;
    rows.emplace_back(id, GetAttributeRecord(edit.patches(), 0));
  });
  return rows;
}

// Adds one version per row, however often `edit` repeats its ID.
void PatchRowsByIds(const proto::RowEdit& edit, LogIndex index, Tail& tail) {
  std::vector<std::pair<RowId, int>> rows;
  for (int i = 0; i < edit.ids_size(); ++i) rows.emplace_back(edit.ids(i), i);
  std::ranges::sort(rows);
  std::vector<std::string_view> patches;
  for (size_t i = 0; i < rows.size(); ++i) {
    patches.push_back(edit.patches(rows[i].second));
    if (i + 1 < rows.size() && rows[i + 1].first == rows[i].first) continue;
    tail.PatchRow(rows[i].first, CombinePatches(patches), index);
    patches.clear();
  }
}

}  // namespace

absl::Status CollectionState::EditRows(const proto::WriteRows& write) {
  const proto::RowEdit& edit = write.edit();
  SIVF_RETURN_IF_ERROR(ValidateEdit(edit));
  const bool is_delete = IsDeleteByFilter(edit);
  SIVF_ASSIGN_OR_RETURN(const std::vector<RowId> superseded_ids,
                        FindSupersededIds(write));
  const TailSnapshot tail = tail_->GetSnapshot(index_ - 1);
  const auto rows = SelectRows(tail, edit);
  if (edit.has_filter()) filtered_row_count_ += tail.GetStoredRowCount();
  size_t attribute_bytes = tail_->GetAttributeByteCount();
  for (const auto& [id, patch] : rows) attribute_bytes += patch.size();
  if (!is_delete && tail.GetRowCount() > GetMaxTailRowCount(attribute_bytes)) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "the tail has %d rows and no room for their attributes; retry after "
        "compaction",
        tail.GetRowCount()));
  }
  SIVF_RETURN_IF_ERROR(CheckRestoreRecordEdits(
      *manifest_, edits_.GetSnapshot(), GetMaxImportLoad(*manifest_, edit)));
  SIVF_RETURN_IF_ERROR(CheckEditLoad(
      edits_.GetSnapshot().GetLoadAfter(std::max(retention_.segment_edit_index,
                                                 write.reachable_edit_index())),
      {GetMaxEditBytes(*manifest_), kMaxFilterWeight}, edit));
  SIVF_RETURN_IF_ERROR(CheckEditHistory(edit));
  if (!superseded_ids.empty()) {
    SIVF_RETURN_IF_ERROR(ReserveHistory(superseded_ids.size()));
  }

  FailImportsAtEditLimit(edit);
  RaiseRecordBound(edit);
  for (const RowId id : superseded_ids) changes_.RecordChange(id, index_);
  first_write_index_ = std::min(first_write_index_, index_);
  if (is_delete) {
    // The upsert of a tail row has superseded all other rows with its ID, so
    // the change history needs no entry.
    for (const auto& [id, patch] : rows) tail_->RemoveRow(id, index_, index_);
  } else if (edit.has_filter()) {
    for (const auto& [id, patch] : rows) tail_->PatchRow(id, patch, index_);
  } else if (tail.GetRowCount() > 0) {
    PatchRowsByIds(edit, index_, *tail_);
  }
  if (retention_.GetMinEditIndex() != HistoryRetention::kUnneeded) {
    edits_.RecordEdit(edit, index_);
  }
  CompactTail();
  return absl::OkStatus();
}

absl::StatusOr<std::vector<RowId>> CollectionState::FindSupersededIds(
    const proto::WriteRows& write) const {
  // The histories are complete after this index, and no import has added rows.
  LogIndex min_index = 0;
  for (const proto::Job& job : manifest_->jobs()) {
    if (!MayImportReplaceStoredRows(job)) continue;
    min_index = std::max({min_index, job.job_id(), retention_.GetMinIndex(),
                          retention_.GetMinEditIndex(),
                          job.import_record().publication_index(),
                          index_ - (index_ % kForcedRecoveryIndexGap)});
  }
  std::vector<RowId> ids;
  if (min_index == 0 || !IsDeleteByFilter(write.edit())) return ids;
  const LogIndex listed_index = write.stored_matches().snapshot_index();
  if (listed_index < min_index ||
      MayChangeMatches(edits_.GetSnapshot().GetEditsAfter(listed_index),
                       write.edit().filter())) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "while an import is open, a delete by filter needs all segments, at "
        "most %d matches and no concurrent update of the filter's attributes; "
        "retry, or delete by ids",
        kMaxStoredMatchCount));
  }
  // The rows that were written since have superseded the imported ones. The
  // others still match.
  const ChangeSnapshot changes = changes_.GetSnapshot();
  for (const RowId id : write.stored_matches().ids()) {
    if (!changes.HasChanged(id, listed_index)) ids.push_back(id);
  }
  return ids;
}

absl::Status CollectionState::CheckEditHistory(
    const proto::RowEdit& edit) const {
  return CheckEditLoad(
      edits_.GetSnapshot().GetLoadAfter(retention_.segment_edit_index),
      GetMaxUnspilledLoad(*manifest_), edit);
}

void CollectionState::FailImportsAtEditLimit(const proto::RowEdit& edit) {
  const EditSnapshot edits = edits_.GetSnapshot();
  const EditLoad max_load = GetMaxImportLoad(*manifest_, edit);
  if (!edits.GetLoadAfter(retention_.import_edit_index).Exceeds(max_load)) {
    return;
  }
  ManifestContents contents = GetManifestContents(manifest_);
  FailImportsBeforeEdits(edits, max_load, index_, contents.header);
  SetManifest(AssembleManifest(std::move(contents)));
}

void CollectionState::RaiseRecordBound(const proto::RowEdit& edit) {
  AttributeSchema schema = manifest_->settings().attributes();
  bool is_raised = false;
  for (const std::string& patch : edit.patches()) {
    is_raised |= RaiseMaxAddedBytes(patch, schema);
  }
  if (!is_raised) return;
  ManifestContents contents = GetManifestContents(manifest_);
  *contents.header.mutable_settings()->mutable_attributes() = std::move(schema);
  SetManifest(AssembleManifest(std::move(contents)));
}

std::vector<std::pair<RowId, PatchedRecord>> CollectionState::VisitTailVersions(
    const Snapshot& snapshot,
    absl::FunctionRef<void(RowId, LogIndex, std::span<const float>,
                           const PatchedRecord&)>
        visit) {
  const auto& transactions = snapshot.manifest->transactions();
  const auto lock =
      std::ranges::find_if(transactions, &proto::Transaction::locks_tail);
  std::vector<std::pair<RowId, PatchedRecord>> updated_rows;
  if (lock == transactions.end() ||
      snapshot.edits.GetEditsAfter(lock->transaction_id()).empty()) {
    snapshot.tail.VisitRowsWithAttributes(visit);
    return updated_rows;
  }
  std::vector<PatchedRecord> latest_records;
  snapshot.tail.VisitRowsWithAttributes(
      [&](RowId /*id*/, LogIndex /*index*/, std::span<const float> /*vector*/,
          const PatchedRecord& record) { latest_records.push_back(record); });
  auto latest = latest_records.begin();
  snapshot.tail.VisitRowsWithAttributesAt(
      lock->transaction_id(),
      [&](RowId id, LogIndex index, std::span<const float> vector,
          const PatchedRecord& record) {
        // No flush reads a row that follows the lock.
        const bool is_locked = index <= lock->transaction_id();
        visit(id, index, vector, is_locked ? record : *latest);
        if (is_locked && record.patch != latest->patch) {
          updated_rows.emplace_back(id, *latest);
        }
        ++latest;
      });
  return updated_rows;
}

absl::Status CollectionState::RestoreEdits(
    const proto::Checkpoint& checkpoint) {
  if (checkpoint.edits_size() != checkpoint.edit_indexes_size() ||
      checkpoint.updated_tail_ids_size() !=
          checkpoint.updated_tail_records_size()) {
    return absl::DataLossError("the checkpoint's arrays differ in length");
  }
  for (int i = 0; i < checkpoint.edits_size(); ++i) {
    if (!ValidateEdit(checkpoint.edits(i)).ok()) {
      return absl::DataLossError(
          absl::StrFormat("edit %d of the checkpoint is malformed", i));
    }
    edits_.RecordEdit(checkpoint.edits(i), checkpoint.edit_indexes(i));
  }
  for (int i = 0; i < checkpoint.updated_tail_ids_size(); ++i) {
    tail_->SetAttributeRecord(checkpoint.updated_tail_ids(i),
                              checkpoint.updated_tail_records(i), index_);
  }
  return absl::OkStatus();
}

}  // namespace sivf
