#include "metadata/collection_state.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "attributes/schema.h"
#include "base/bytes.h"
#include "log/replicated_log.h"
#include "metadata/import_edits.h"
#include "metadata/job_edits.h"
#include "metadata/manifest.h"
#include "metadata/repeated_field.h"
#include "metadata/restore_edits.h"
#include "metadata/transaction_edits.h"
#include "rpc/rpc.h"

namespace sivf {
namespace {

// Version 2 has limits or the record of an import, which release 0.1.0 would
// ignore.
constexpr uint32_t kMinCheckpointFormatVersion = 1;
constexpr uint32_t kCheckpointFormatVersion = 2;

// The memory of a tail row besides its components.
constexpr size_t kTailRowOverheadBytes = 64;

// The tail is compacted when it has more than this many removed rows per live
// row, or half its limit, plus a constant that spares small tails.
constexpr size_t kMaxRemovedRowsPerLiveRow = 3;
constexpr size_t kMinCompactedRowCount = 16'384;

// It is also compacted once its record versions exceed its rows by this size.
constexpr size_t kMinCompactedVersionBytes = size_t{4} << 20;

// Hashing more IDs, or editing more segments, is slow.
constexpr size_t kMaxFastIdCount = 16'384;
constexpr int kMaxFastSegmentCount = 128;
constexpr size_t kMaxFastEditedRowCount = 4096;

int CountEditedSegments(const proto::Command& command,
                        const proto::Manifest& manifest) {
  const proto::CommitTransactions& commit = command.commit_transactions();
  if (command.begin_transaction().lock_all_segments() ||
      command.has_discard_segments()) {
    return manifest.segments_size();
  }
  int count = command.begin_transaction().segment_ids_size() +
              commit.added_segments_size();
  for (const LogIndex id : commit.transaction_ids()) {
    const proto::Transaction* transaction = FindTransaction(manifest, id);
    if (transaction != nullptr) count += transaction->segment_ids_size();
  }
  return count;
}

absl::Status UpdateSettings(const proto::UpdateSettings& update,
                            proto::CollectionSettings& settings) {
  if (update.has_auto_compaction()) {
    settings.set_auto_compaction(update.auto_compaction());
  }
  SIVF_RETURN_IF_ERROR(
      ExtendSchema(update.added_attributes(), *settings.mutable_attributes()));
  if (update.has_alias_target()) {
    if (settings.alias_target().empty() || update.alias_target().empty()) {
      return absl::InvalidArgumentError(
          "alias_target cannot turn a collection into an alias or back");
    }
    settings.set_alias_target(update.alias_target());
    settings.set_alias_target_id(update.alias_target_id());
  }
  if (update.has_layout()) settings.set_layout(update.layout());
  if (update.has_target_recall()) {
    SIVF_RETURN_IF_ERROR(
        AddContext(CheckTargetRecall(update.target_recall()), "target_recall"));
    SetTargetRecall(update.target_recall(), settings);
  }
  if (!update.has_replication_factor()) return absl::OkStatus();
  if (update.replication_factor() < kMinReplicationFactor) {
    return absl::InvalidArgumentError(
        absl::StrFormat("replication_factor is %d, expected at least %d",
                        update.replication_factor(), kMinReplicationFactor));
  }
  settings.set_replication_factor(update.replication_factor());
  return absl::OkStatus();
}

}  // namespace

CollectionState::CollectionState(const proto::CollectionSettings& settings) {
  ManifestContents contents;
  *contents.header.mutable_settings() = settings;
  SetManifest(AssembleManifest(std::move(contents)));
  tail_ = CreateTail();
}

std::unique_ptr<CollectionState> CollectionState::CreateInitialState(
    const proto::CatalogEntry& entry) {
  auto state = std::make_unique<CollectionState>(entry.initial_settings());
  ManifestContents contents = GetManifestContents(state->manifest_);
  InitializeRestoring(entry, contents.header);
  state->SetManifest(AssembleManifest(std::move(contents)));
  return state;
}

absl::Status CollectionState::ApplyCommand(LogIndex index,
                                           const proto::Command& command) {
  index_ = index;
  original_write_index_.reset();
  if (command.action_case() == proto::Command::ACTION_NOT_SET) {
    return absl::OkStatus();
  }
  if (manifest_->is_dropped()) {
    return absl::NotFoundError("the collection was deleted");
  }
  if (command.controller_token() != 0 &&
      command.controller_token() != manifest_->controller_token()) {
    return absl::PermissionDeniedError(absl::StrFormat(
        "controller_token is %d, expected %d", command.controller_token(),
        manifest_->controller_token()));
  }
  if (command.has_write_rows()) return WriteRows(command);
  if (command.has_open_session()) {
    sessions_.OpenSession(index, GetStateLimits(*manifest_));
    return absl::OkStatus();
  }
  const uint64_t nonce = sessions_.SelectNonce(
      command.session_id(), command.nonce(), command.content_digest());
  if (command.session_id() != 0) {
    SIVF_ASSIGN_OR_RETURN(
        const bool is_applied,
        sessions_.IsApplied(command.session_id(), command.sequence_number(),
                            nonce));
    if (is_applied) return absl::OkStatus();
    SIVF_RETURN_IF_ERROR(sessions_.CheckAliasUse(
        command.session_id(), command.sequence_number(), command.alias_use()));
  }
  const std::shared_ptr<const proto::Manifest> original = manifest_;
  if (command.has_commit_transactions()) {
    SIVF_RETURN_IF_ERROR(CommitEdit(command));
  } else {
    ManifestContents contents = GetManifestContents(original);
    SIVF_RETURN_IF_ERROR(EditManifest(command, contents));
    SIVF_RETURN_IF_ERROR(ReplaceManifest(command, std::move(contents)));
  }
  if (command.session_id() != 0) {
    sessions_.MarkApplied(command.session_id(), command.sequence_number(),
                          index, GetStateLimits(*original), nonce);
  }
  return absl::OkStatus();
}

bool CollectionState::IsSlowCommand(const proto::Command& command) const {
  if (command.has_write_rows()) {
    const proto::WriteRows& write = command.write_rows();
    const size_t change_count = write.upsert_ids_size() +
                                write.delete_ids_size() +
                                write.stored_matches().ids_size();
    // The client chooses the size of a filter, and of the records it reads.
    return write.edit().has_filter() ||
           std::cmp_greater(write.edit().ids_size(), kMaxFastEditedRowCount) ||
           changes_.CountCopiedChanges(change_count) > kMaxFastIdCount ||
           NeedsTailCompaction(change_count);
  }
  if (command.has_open_session() ||
      command.action_case() == proto::Command::ACTION_NOT_SET) {
    return false;
  }
  const Snapshot snapshot = GetSnapshot();
  return CountEditedSegments(command, *manifest_) > kMaxFastSegmentCount ||
         snapshot.tail.GetStoredRowCount() + snapshot.changes.CountChanges(0) >
             kMaxFastIdCount;
}

Snapshot CollectionState::GetSnapshot() const {
  return {index_,
          manifest_,
          tail_->GetSnapshot(index_),
          changes_.GetSnapshot(),
          /*collection_id=*/0,
          first_write_index_,
          edits_.GetSnapshot()};
}

absl::Status CollectionState::WriteRows(const proto::Command& command) {
  const proto::WriteRows& write = command.write_rows();
  const uint64_t nonce = sessions_.SelectNonce(
      write.session_id(), write.nonce(), write.content_digest());
  if (write.session_id() != 0) {
    SIVF_ASSIGN_OR_RETURN(const bool is_applied,
                          sessions_.IsApplied(write.session_id(),
                                              write.sequence_number(), nonce));
    if (is_applied) {
      original_write_index_ = sessions_.FindWriteIndex(
          write.session_id(), write.sequence_number(), nonce);
      return absl::OkStatus();
    }
    SIVF_RETURN_IF_ERROR(sessions_.CheckAliasUse(
        write.session_id(), write.sequence_number(), command.alias_use()));
  }
  SIVF_RETURN_IF_ERROR(write.has_edit() ? EditRows(write)
                                        : UpsertAndDeleteRows(write));
  if (write.session_id() != 0) {
    sessions_.MarkApplied(write.session_id(), write.sequence_number(), index_,
                          GetStateLimits(*manifest_), nonce);
  }
  return absl::OkStatus();
}

absl::Status CollectionState::UpsertAndDeleteRows(
    const proto::WriteRows& write) {
  const MatrixView vectors{ViewBytesAs<float>(write.upsert_vectors()),
                           manifest_->settings().dimension()};
  SIVF_RETURN_IF_ERROR(ValidateRows(write, vectors));
  SIVF_RETURN_IF_ERROR(
      ReserveHistory(write.upsert_ids_size() + write.delete_ids_size()));

  first_write_index_ = std::min(first_write_index_, index_);
  // A future segment or import depends on no change so far.
  const bool is_history_needed =
      retention_.GetMinIndex() != HistoryRetention::kUnneeded;
  for (size_t row = 0; const RowId id : write.upsert_ids()) {
    tail_->UpsertRow(id, vectors.GetRow(row), index_,
                     GetAttributeRecord(write.upsert_attribute_records(), row));
    ++row;
    if (is_history_needed) changes_.RecordChange(id, index_);
  }
  for (const RowId id : write.delete_ids()) {
    tail_->RemoveRow(id, index_, index_);
    if (is_history_needed) changes_.RecordChange(id, index_);
  }
  CompactTail();
  return absl::OkStatus();
}

absl::Status CollectionState::ValidateRows(const proto::WriteRows& write,
                                           MatrixView vectors) const {
  const size_t row_count = write.upsert_ids_size();
  if (vectors.values.size() != row_count * vectors.dimension) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "upsert_vectors has %d components, expected %d rows of dimension %d",
        vectors.values.size(), row_count, vectors.dimension));
  }
  if (row_count == 0) return absl::OkStatus();
  for (size_t row = 0; row < row_count; ++row) {
    SIVF_RETURN_IF_ERROR(
        ValidateVector(GetMetric(manifest_->settings()), vectors.GetRow(row)));
  }
  // Applied entries precede `index_`, so this snapshot restricts no change.
  const size_t tail_row_count = tail_->GetSnapshot(index_ - 1).GetRowCount();
  size_t attribute_bytes = tail_->GetAttributeByteCount();
  for (const std::string& record : write.upsert_attribute_records()) {
    attribute_bytes += record.size();
  }
  const size_t max_row_count = GetMaxTailRowCount(attribute_bytes);
  if (tail_row_count + row_count > max_row_count) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "the tail has %d rows and its limit is %d; retry after compaction",
        tail_row_count, max_row_count));
  }
  return absl::OkStatus();
}

absl::Status CollectionState::ReserveHistory(size_t change_count) {
  const proto::StateLimits& limits = GetStateLimits(*manifest_);
  if (change_count > limits.max_changes_per_write()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the write has %d IDs, expected at most %d",
                        change_count, limits.max_changes_per_write()));
  }
  const ChangeSnapshot changes = changes_.GetSnapshot();
  SIVF_RETURN_IF_ERROR(
      CheckUnfoldedChangeCount(changes.CountChanges(retention_.segment_index),
                               limits.max_change_count()));
  SIVF_RETURN_IF_ERROR(CheckRestoreRecordChanges(*manifest_, changes));
  if (changes.CountChanges(retention_.import_index) >=
      limits.max_change_count()) {
    ManifestContents contents = GetManifestContents(manifest_);
    FailUnspilledImports(changes, index_, contents.header);
    SetManifest(AssembleManifest(std::move(contents)));
  }
  return absl::OkStatus();
}

absl::Status CollectionState::EditManifest(const proto::Command& command,
                                           ManifestContents& contents) {
  proto::Manifest& manifest = contents.header;
  switch (command.action_case()) {
    case proto::Command::kUpdateSettings:
      if (command.update_settings().has_restart_index() &&
          command.update_settings().restart_index() !=
              manifest.restart_index()) {
        return absl::AbortedError(
            "a node was drained or restarted during this request");
      }
      if (command.update_settings().abandons_restore()) {
        EndRestoring(index_, manifest);
      }
      return UpdateSettings(command.update_settings(),
                            *manifest.mutable_settings());
    case proto::Command::kSetMissFactor:
      break;
    case proto::Command::kSetAuditedLevels:
      *manifest.mutable_audited_levels() = command.set_audited_levels();
      break;
    case proto::Command::kDropCollection:
      manifest.set_is_dropped(true);
      break;
    case proto::Command::kClaimCollection:
      manifest.set_controller_token(index_);
      manifest.clear_transactions();
      if (command.claim_collection().has_limits()) {
        *manifest.mutable_limits() = command.claim_collection().limits();
      }
      if (command.claim_collection().adopts_restore_record()) {
        AdoptRestoreRecord(index_, manifest);
      }
      break;
    case proto::Command::kReportRestart:
      manifest.set_restart_index(index_);
      break;
    case proto::Command::kRequestFold:
      manifest.set_fold_request_index(index_);
      break;
    case proto::Command::kRequestFlush:
      manifest.set_flush_request_index(index_);
      break;
    case proto::Command::kBeginTransaction:
      return BeginTransaction(command.begin_transaction(), index_, contents);
    case proto::Command::kAbortTransaction:
      EndTransaction(command.abort_transaction().transaction_id(), manifest);
      break;
    case proto::Command::kDiscardSegments:
      manifest.set_commit_index(index_);
      return DiscardSegments(command.discard_segments(), index_, contents);
    case proto::Command::kSubmitJob:
      return SubmitJobWithRecord(command.submit_job(),
                                 tail_->GetSnapshot(index_).GetRowCount(),
                                 index_, manifest);
    case proto::Command::kAddImportPart:
      return AddImportPart(command.add_import_part(), index_, contents);
    case proto::Command::kCommitImport:
      return CommitImport(command.commit_import(), index_, contents);
    case proto::Command::kExtendImportRecord:
      return ExtendImportRecord(command.extend_import_record(), index_,
                                manifest);
    case proto::Command::kReportJobProgress:
      return ReportJobProgress(command.report_job_progress(), index_, manifest);
    case proto::Command::kFinishJob:
      if (FindRestoreRecord(manifest) != nullptr) {
        return FinishJobWhileRestoring(command.finish_job(), index_, manifest);
      }
      return FinishJobKeepingRecord(command.finish_job(), index_, manifest);
    case proto::Command::kCommitTransactions:
    case proto::Command::kWriteRows:
    case proto::Command::kOpenSession:
    case proto::Command::ACTION_NOT_SET:
      break;
  }
  return absl::OkStatus();
}

absl::Status CollectionState::CommitEdit(const proto::Command& command) {
  ManifestContents contents = GetManifestContents(manifest_);
  proto::Manifest& manifest = contents.header;
  const proto::CommitTransactions& commit = command.commit_transactions();
  // A returning node may know other segments under the IDs that follow those of
  // the history that survived a forced recovery.
  manifest.set_last_segment_id(std::max(
      manifest.last_segment_id(), index_ - (index_ % kForcedRecoveryIndexGap)));
  if (commit.job_id() != 0) {
    SIVF_RETURN_IF_ERROR(PublishJob(commit, index_, manifest));
    SIVF_RETURN_IF_ERROR(RecordPublishedImport(commit, index_, manifest));
  }
  SIVF_ASSIGN_OR_RETURN(const LogIndex tail_transaction_id,
                        CommitTransactions(commit, contents));
  manifest.set_commit_index(index_);
  SIVF_RETURN_IF_ERROR(ReplaceManifest(command, std::move(contents)));
  // Nothing below can fail, so the tail changes together with the manifest.
  for (const RowId id : commit.hidden_tail_ids()) {
    tail_->RemoveRow(id, tail_transaction_id, index_);
  }
  if (commit.flush_tail()) {
    tail_->DropRows(tail_transaction_id);
    compacted_version_bytes_ = 0;
  }
  return absl::OkStatus();
}

absl::Status CollectionState::ReplaceManifest(const proto::Command& command,
                                              ManifestContents contents) {
  auto edited = AssembleManifest(std::move(contents));
  SIVF_RETURN_IF_ERROR(CheckManifestSize(
      command, GetManifestContents(manifest_), GetManifestContents(edited)));
  SetManifest(std::move(edited));
  return absl::OkStatus();
}

void CollectionState::SetManifest(
    std::shared_ptr<const proto::Manifest> manifest) {
  manifest_ = std::move(manifest);
  retention_ = HistoryRetention(manifest_);
  changes_.DropChanges(retention_.GetMinIndex());
  edits_.DropEdits(retention_.GetMinEditIndex());
}

size_t CollectionState::GetMaxTailRowCount(size_t attribute_bytes) const {
  const size_t row_bytes = (manifest_->settings().dimension() * sizeof(float)) +
                           kTailRowOverheadBytes;
  const size_t max_bytes = GetStateLimits(*manifest_).max_tail_bytes();
  return (max_bytes - std::min(attribute_bytes, max_bytes)) / row_bytes;
}

bool CollectionState::NeedsTailCompaction(size_t change_count) const {
  const TailSnapshot rows = tail_->GetSnapshot(index_);
  const size_t row_bytes =
      rows.GetStoredByteCount() - rows.GetVersionByteCount();
  if (rows.GetVersionByteCount() >
      compacted_version_bytes_ +
          std::min(row_bytes + kMinCompactedVersionBytes,
                   std::max(row_bytes / 2, max_removed_tail_bytes_))) {
    return true;
  }
  const size_t live_count =
      rows.GetRowCount() - std::min(change_count, rows.GetRowCount());
  const size_t removed_count = rows.GetStoredRowCount() - live_count;
  if (removed_count > live_count / 2 &&
      rows.GetStoredByteCount() / rows.GetStoredRowCount() * removed_count >
          max_removed_tail_bytes_) {
    return true;
  }
  return removed_count >
         kMinCompactedRowCount +
             std::min(kMaxRemovedRowsPerLiveRow * live_count,
                      GetMaxTailRowCount(tail_->GetAttributeByteCount()) / 2);
}

void CollectionState::CompactTail() {
  if (!NeedsTailCompaction(0)) return;
  const Snapshot snapshot = GetSnapshot();
  tail_ = CreateTail();
  const auto updated_rows = VisitTailVersions(
      snapshot, [this](RowId id, LogIndex index, std::span<const float> row,
                       const PatchedRecord& record) {
        tail_->UpsertRow(id, row, index, record.CopyRecord());
      });
  for (const auto& [id, record] : updated_rows) {
    tail_->SetAttributeRecord(id, record.CopyRecord(), index_);
  }
  compacted_version_bytes_ = tail_->GetSnapshot(index_).GetVersionByteCount();
}

std::unique_ptr<Tail> CollectionState::CreateTail() const {
  return std::make_unique<Tail>(GetMetric(manifest_->settings()),
                                manifest_->settings().dimension());
}

CollectionState::CheckpointSerializer CollectionState::CaptureCheckpoint()
    const {
  proto::Checkpoint checkpoint;
  const bool has_new_fields =
      manifest_->has_limits() ||
      retention_.import_index != HistoryRetention::kUnneeded;
  checkpoint.set_format_version(has_new_fields ? kCheckpointFormatVersion
                                               : kMinCheckpointFormatVersion);
  checkpoint.set_first_write_index(first_write_index_);
  sessions_.SaveSessions(checkpoint);
  return [checkpoint = std::move(checkpoint), snapshot = GetSnapshot(),
          retained_index = retention_.GetMinIndex()]() mutable {
    *checkpoint.mutable_manifest() = *snapshot.manifest;
    snapshot.changes.VisitChanges(retained_index,
                                  [&](RowId id, LogIndex index) {
                                    checkpoint.add_changed_ids(id);
                                    checkpoint.add_change_indexes(index);
                                  });
    checkpoint.mutable_tail_vectors()->reserve(
        snapshot.tail.GetRowCount() *
        snapshot.manifest->settings().dimension() * sizeof(float));
    const auto updated_rows = VisitTailVersions(
        snapshot, [&](RowId id, LogIndex index, std::span<const float> row,
                      const PatchedRecord& record) {
          SetAttributeRecord(*checkpoint.mutable_tail_attribute_records(),
                             checkpoint.tail_ids_size(), record.CopyRecord());
          checkpoint.add_tail_ids(id);
          checkpoint.add_tail_indexes(index);
          checkpoint.mutable_tail_vectors()->append(ViewAsBytes(row));
        });
    for (const auto& [id, record] : updated_rows) {
      checkpoint.add_updated_tail_ids(id);
      checkpoint.add_updated_tail_records(record.CopyRecord());
    }
    for (const LoggedEdit& logged : snapshot.edits.GetEditsAfter(0)) {
      *checkpoint.add_edits() = *logged.edit;
      checkpoint.add_edit_indexes(logged.index);
    }
    return SerializeMessage(std::exchange(checkpoint, {}));
  };
}

absl::StatusOr<std::unique_ptr<CollectionState>>
CollectionState::RestoreCheckpoint(LogIndex index, const std::string& bytes) {
  SIVF_ASSIGN_OR_RETURN(const proto::Checkpoint checkpoint,
                        ParseMessage<proto::Checkpoint>(bytes));
  if (checkpoint.format_version() < kMinCheckpointFormatVersion ||
      checkpoint.format_version() > kCheckpointFormatVersion) {
    return absl::DataLossError(absl::StrFormat(
        "the checkpoint has format version %d, expected %d to %d",
        checkpoint.format_version(), kMinCheckpointFormatVersion,
        kCheckpointFormatVersion));
  }
  const size_t dimension = checkpoint.manifest().settings().dimension();
  const size_t row_bytes = dimension * sizeof(float);
  const std::string_view vectors = checkpoint.tail_vectors();
  if (dimension == 0 ||
      checkpoint.changed_ids_size() != checkpoint.change_indexes_size() ||
      checkpoint.tail_ids_size() != checkpoint.tail_indexes_size() ||
      vectors.size() != checkpoint.tail_ids_size() * row_bytes) {
    return absl::DataLossError("the checkpoint's arrays differ in length");
  }
  for (const auto& field : checkpoint.manifest().settings().attributes()) {
    if (proto::AttributeType_IsValid(field.type())) continue;
    return absl::DataLossError(absl::StrFormat(
        "the checkpoint has an attribute of type %d, expected 0 to %d",
        field.type(), proto::AttributeType_MAX));
  }

  auto state =
      std::make_unique<CollectionState>(checkpoint.manifest().settings());
  state->index_ = index;
  state->first_write_index_ = checkpoint.first_write_index();
  state->SetManifest(AssembleManifest({.header = checkpoint.manifest()}));
  state->sessions_ = SessionTable::RestoreSessions(checkpoint);
  for (int i = 0; i < checkpoint.changed_ids_size(); ++i) {
    state->changes_.RecordChange(checkpoint.changed_ids(i),
                                 checkpoint.change_indexes(i));
  }
  for (int i = 0; i < checkpoint.tail_ids_size(); ++i) {
    state->tail_->UpsertRow(
        checkpoint.tail_ids(i),
        CopyFromBytes<float>(vectors.substr(i * row_bytes, row_bytes)),
        checkpoint.tail_indexes(i),
        GetAttributeRecord(checkpoint.tail_attribute_records(), i));
  }
  SIVF_RETURN_IF_ERROR(state->RestoreEdits(checkpoint));
  return state;
}

}  // namespace sivf
