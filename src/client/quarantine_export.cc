#include "client/quarantine_export.h"

#include <algorithm>
#include <boost/json/value_from.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_join.h"
#include "api/http/response_encoding.h"
#include "attributes/record.h"
#include "attributes/schema.h"
#include "base/crc32c.h"
#include "client/backup_writer.h"
#include "client/json_fields.h"
#include "cluster/record_file.h"
#include "log/applier.h"
#include "metadata/collection_state.h"
#include "metadata/manifest.h"
#include "quarantine/data_layout.h"
#include "quarantine/quarantine.h"
#include "worker/files/file_store.h"
#include "worker/segment_overlay.h"
#include "worker/tasks/row_selection.h"

namespace sivf {
namespace {

constexpr size_t kPartBytes = size_t{6} << 20;

// Divides rows or centroids into the files of a backup.
class PartWriter {
 public:
  PartWriter(BackupWriter& writer, const BackupSequence& sequence,
             size_t dimension)
      : writer_(writer), sequence_(sequence), rows_{.dimension = dimension} {}

  void AppendRow(RowId id, std::span<const float> vector,
                 std::string_view attribute_record) {
    rows_.AppendRow(id, vector, attribute_record);
    ++row_count_;
    byte_count_ += sizeof(id) + vector.size_bytes() + attribute_record.size();
    if (byte_count_ >= kPartBytes) WritePart();
  }

  // Returns the row count, or the first error of any write.
  absl::StatusOr<uint64_t> Finish() {
    if (byte_count_ > 0) WritePart();
    SIVF_RETURN_IF_ERROR(status_);
    return row_count_;
  }

 private:
  void WritePart() {
    if (status_.ok()) {
      status_ =
          writer_.WritePart(sequence_, part_count_++,
                            EncodePartWithAttributes(rows_, sequence_.has_ids));
    }
    rows_ = {.dimension = rows_.dimension};
    byte_count_ = 0;
  }

  BackupWriter& writer_;
  const BackupSequence sequence_;
  RowBatch rows_;
  size_t byte_count_ = 0;  // Of `rows_`.
  size_t part_count_ = 0;
  uint64_t row_count_ = 0;
  absl::Status status_;
};

using RowVisitor =
    std::function<void(RowId, std::span<const float>, std::string_view)>;

absl::Status VisitLiveRows(const LiveSegment& live,
                           const ChangeSnapshot& changes,
                           const RowVisitor& visit) {
  const uint64_t row_count = live.segment->GetRowCount();
  const uint64_t chunk_rows = GetMaxStratumCount(proto::RowSelection::ALL,
                                                 live.segment->GetDimension());
  for (uint64_t begin = 0; begin < row_count; begin += chunk_rows) {
    proto::RowSelection selection;
    selection.set_begin(begin);
    selection.set_end(std::min(row_count, begin + chunk_rows));
    selection.set_stratum_count(selection.end() - begin);
    SIVF_ASSIGN_OR_RETURN(const RowChunk chunk,
                          SelectSegmentRows(live, changes, selection));
    for (size_t i = 0; i < chunk.rows.ids.size(); ++i) {
      visit(chunk.rows.ids[i], chunk.rows.GetVectors().GetRow(i),
            GetAttributeRecord(chunk.rows.attribute_records, i));
    }
  }
  return absl::OkStatus();
}

absl::Status DeclareMissingAttributes(std::string_view record,
                                      AttributeSchema& schema) {
  while (const std::optional<Attribute> attribute = TakeAttribute(record)) {
    if (FindAttributeField(schema, attribute->name).ok()) continue;
    SIVF_RETURN_IF_ERROR(DeclareAttribute(
        attribute->name, kAttributeTypeNames[attribute->type], schema));
  }
  return absl::OkStatus();
}

class Exporter {
 public:
  Exporter(FileSystem& file_system, const ExportSettings& settings)
      : file_system_(file_system), settings_(settings) {}

  absl::StatusOr<ExportSummary> Run() {
    SIVF_RETURN_IF_ERROR(FindEntry());
    SIVF_RETURN_IF_ERROR(FindRelatedFiles());
    SIVF_ASSIGN_OR_RETURN(const Snapshot snapshot, ReplayLog());
    if (snapshot.manifest->is_restoring()) {
      missing_.emplace_back(
          "the rows of an unfinished restore, and their updates and deletes");
    }
    SIVF_ASSIGN_OR_RETURN(
        const std::unique_ptr<BackupWriter> writer,
        BackupWriter::Create(file_system_, settings_.output_directory));
    BackupDescription backup{.snapshot_version = snapshot.index,
                             .settings = snapshot.manifest->settings()};
    SIVF_ASSIGN_OR_RETURN(
        backup.row_count,
        WriteRows(snapshot, *writer, *backup.settings.mutable_attributes()));
    SIVF_ASSIGN_OR_RETURN(backup.trained_row_count,
                          WriteCentroids(*snapshot.manifest, *writer));
    if (!missing_.empty() && !settings_.allows_partial) {
      return absl::DataLossError(absl::StrFormat(
          "the export would lack %s. Add the --data-dir of other nodes, or "
          "pass --allow-partial",
          absl::StrJoin(missing_, "; ")));
    }
    SIVF_ASSIGN_OR_RETURN(const boost::json::value description,
                          ParseResponseBody(EncodeBackup(backup)));
    boost::json::object manifest = MakeBackupManifest(
        record_.collection().name(),
        absl::FromUnixSeconds(record_.creation_time_s()), description);
    manifest["missing"] = boost::json::value_from(missing_);
    SIVF_RETURN_IF_ERROR(writer->Complete(std::move(manifest)));
    return ExportSummary{{record_.collection().name(),
                          std::to_string(snapshot.index), backup.row_count},
                         missing_};
  }

 private:
  absl::Status FindEntry() {
    absl::Status status;
    for (const Path& data_directory : settings_.data_directories) {
      const Quarantine quarantine(file_system_, data_directory);
      for (const QuarantineEntry& entry : quarantine.ListStoredCollections()) {
        if (entry.name != settings_.entry_name) continue;
        // Each node's own files of the collection have this name.
        const CollectionId id = entry.record.collection_id();
        if (directories_.empty()) {
          record_ = entry.record;
          directories_ = {GetFileDirectory(data_directory, id)};
        }
        log_directories_.push_back(GetLogDirectory(data_directory, id));
      }
      const auto entry = quarantine.GetEntry(settings_.entry_name);
      status.Update(entry.status());
      if (!entry.ok()) continue;
      record_ = entry->record;
      log_directories_ = {quarantine.GetLogDirectory(entry->name)};
      directories_ = {quarantine.GetFileDirectory(entry->name)};
      break;
    }
    return directories_.empty() ? status : absl::OkStatus();
  }

  // The name of a file is unique, so any directory may supply it.
  absl::Status FindRelatedFiles() {
    const CollectionId id = record_.collection_id();
    for (const Path& data_directory : settings_.data_directories) {
      SIVF_RETURN_IF_ERROR(file_system_.ListDirectory(data_directory).status());
      const Quarantine quarantine(file_system_, data_directory);
      SIVF_ASSIGN_OR_RETURN(const auto entries, quarantine.ListEntries());
      for (const QuarantineEntry& entry : entries) {
        if (entry.record.collection_id() != id) continue;
        directories_.push_back(quarantine.GetFileDirectory(entry.name));
        AdoptDescription(entry.record);
      }
      directories_.push_back(GetFileDirectory(data_directory, id));
      proto::HistoryRecord history;
      ReadRecordFile(file_system_, GetHistoryRecordPath(data_directory, id),
                     history)
          .IgnoreError();
      AdoptDescription(history);
    }
    return absl::OkStatus();
  }

  void AdoptDescription(const auto& other) {
    if (GetDimension() == 0) *record_.mutable_collection() = other.collection();
  }

  // Returns 0 if no directory describes the collection.
  size_t GetDimension() const {
    return record_.collection().initial_settings().dimension();
  }

  // Returns whether a file of the log is missing, or shorter than it was.
  bool IsLogTruncated(const Path& log_directory) const {
    return std::ranges::any_of(
        record_.log_byte_counts(), [&](const auto& file) {
          const auto version =
              file_system_.GetFileVersion(log_directory / file.first);
          return !version.ok() || version->byte_count < file.second;
        });
  }

  // Returns why `stored` may lack entries that it once had, or nullopt.
  std::optional<std::string> DescribeLogDamage(
      const Path& directory, const replication::StoredLog& stored) const {
    if (!stored.state.is_complete()) {
      return "was corrupt or still being recovered";
    }
    if (stored.has_invalid_end || IsLogTruncated(directory)) {
      return "is truncated, or ends in a corrupt or partly written record";
    }
    return std::nullopt;
  }

  // Returns the most recent log of the earliest history. A later history has
  // replaced that one, and is not what was given up.
  absl::StatusOr<replication::StoredLog> LoadMostRecentLog() {
    replication::StoredLog selected{.log = replication::EntryLog({}, {})};
    std::vector<std::string> causes;  // Of missing writes in its history.
    for (const Path& directory : log_directories_) {
      absl::StatusOr<replication::StoredLog> stored =
          replication::LogFiles(file_system_, directory,
                                record_.collection_id(), /*file_bytes=*/0)
              .Load({}, /*is_read_only=*/true);
      if (!stored.ok()) {
        if (log_directories_.size() == 1) return stored;
        missing_.push_back(absl::StrFormat("the writes that only %s has (%s)",
                                           directory.string(),
                                           GetMessage(stored.status())));
        continue;
      }
      const replication::Position last = stored->log.GetLast();
      const replication::Position selected_last = selected.log.GetLast();
      const uint64_t history = GetHistoryNumber(last.index);
      const uint64_t selected_history =
          selected_last.index == 0 ? UINT64_MAX
                                   : GetHistoryNumber(selected_last.index);
      if (last.index == 0 || history > selected_history) continue;
      if (history < selected_history) causes.clear();
      // A damaged log may have been the most recent one.
      if (const auto damage = DescribeLogDamage(directory, *stored)) {
        causes.push_back(
            absl::StrFormat("the log %s (%s)", *damage, directory.string()));
      }
      if (history < selected_history || last > selected_last) {
        selected = *std::move(stored);
      }
    }
    if (selected.log.GetLastIndex() == 0) {
      missing_.emplace_back(
          "the log, so deleted rows may reappear, a row may have an earlier "
          "version, and only the segments of this entry are included");
    }
    for (const std::string& cause : causes) {
      missing_.push_back(
          absl::StrFormat("any writes after snapshot_version %d, because %s",
                          selected.log.GetLastIndex(), cause));
    }
    return selected;
  }

  // Returns a snapshot at index 0 if the entry has no log entries.
  absl::StatusOr<Snapshot> ReplayLog() {
    SIVF_ASSIGN_OR_RETURN(const replication::StoredLog stored,
                          LoadMostRecentLog());
    const replication::EntryLog& log = stored.log;
    std::unique_ptr<CollectionState> state;
    if (stored.checkpoint) {
      SIVF_ASSIGN_OR_RETURN(
          state, CollectionState::RestoreCheckpoint(log.GetBase().index,
                                                    stored.checkpoint->data));
    } else if (GetDimension() != 0) {
      state = CollectionState::CreateInitialState(record_.collection());
    } else {
      return absl::DataLossError(
          "the entry lacks the collection's settings; add the --data-dir of "
          "another node");
    }
    std::string fragments;
    for (LogIndex index = log.GetBase().index + 1; index <= log.GetLastIndex();
         ++index) {
      std::string buffer;
      const auto command =
          ParseMessage<proto::Command>(replication::AssemblePayload(
              *log.GetEntry(index), fragments, buffer));
      // The nodes have rejected the same commands.
      state->ApplyCommand(index, command.value_or(proto::Command()))
          .IgnoreError();
    }
    return state->GetSnapshot();
  }

  // Returns the first intact copy of `reference`.
  absl::StatusOr<std::unique_ptr<File>> OpenIntactFile(
      const proto::FileReference& reference) const {
    const std::string name = GetFileKey(reference).GetFileName();
    absl::Status status =
        absl::NotFoundError(absl::StrFormat("no directory has %s", name));
    for (const Path& directory : directories_) {
      auto file =
          file_system_.OpenFile(directory / name, FileSystem::OpenMode::kRead);
      if (absl::IsNotFound(file.status())) continue;
      const auto mapping = file.ok() ? (*file)->Map() : file.status();
      if (mapping.ok()) (*mapping)->Prefetch((*mapping)->GetBytes());
      status = mapping.ok()
                   ? CheckFileChecksum(reference,
                                       ComputeCrc32c((*mapping)->GetBytes()))
                   : mapping.status();
      if (status.ok()) return file;
    }
    return status;
  }

  absl::StatusOr<std::string> ReadIntactFile(
      const proto::FileReference& reference) const {
    SIVF_ASSIGN_OR_RETURN(const auto file, OpenIntactFile(reference));
    std::string contents(reference.byte_count(), '\0');
    SIVF_RETURN_IF_ERROR(file->ReadAt(0, contents));
    return contents;
  }

  absl::StatusOr<LiveSegment> OpenSegment(const proto::SegmentInfo& info,
                                          size_t dimension) const {
    LiveSegment live{.info = &info};
    SIVF_ASSIGN_OR_RETURN(const auto file, OpenIntactFile(info.file()));
    SIVF_ASSIGN_OR_RETURN(
        live.segment, Segment::OpenWithoutModel(*file, dimension,
                                                GetChecksumSeed(info.file())));
    if (!info.has_delete_bitmap()) return live;
    SIVF_ASSIGN_OR_RETURN(const std::string bytes,
                          ReadIntactFile(info.delete_bitmap()));
    SIVF_ASSIGN_OR_RETURN(DeleteBitmap bitmap,
                          DeleteBitmap::Parse(bytes, info.row_count()));
    live.bitmap = std::make_shared<const DeleteBitmap>(std::move(bitmap));
    return live;
  }

  absl::Status VisitSnapshotRows(const Snapshot& snapshot,
                                 const RowVisitor& visit) {
    snapshot.tail.VisitRowsWithAttributes([&](RowId id, LogIndex /*index*/,
                                              std::span<const float> vector,
                                              const PatchedRecord& record) {
      visit(id, vector, record.CopyRecord());
    });
    for (const proto::SegmentInfo& info : snapshot.manifest->segments()) {
      absl::StatusOr<LiveSegment> live =
          OpenSegment(info, snapshot.manifest->settings().dimension());
      if (live.ok()) {
        SIVF_RETURN_IF_ERROR(
            SegmentOverlay().ApplyEdits(snapshot.edits, snapshot.index, *live));
        SIVF_RETURN_IF_ERROR(VisitLiveRows(*live, snapshot.changes, visit));
        continue;
      }
      missing_.push_back(absl::StrFormat(
          "segment %d with up to %d rows and IDs from %d to %d, which %s held "
          "(%s)",
          info.segment_id(), info.row_count() - info.deleted_row_count(),
          info.min_row_id(), info.max_row_id(),
          absl::StrJoin(info.node_ids(), " and "), GetMessage(live.status())));
    }
    return absl::OkStatus();
  }

  // The segment with the later owner has the newer row of an ID, unless it was
  // written during an import of that ID. Only the log could tell.
  absl::Status VisitUnlistedRows(const RowVisitor& visit) {
    const Path& directory = directories_.front();
    SIVF_ASSIGN_OR_RETURN(const auto names,
                          file_system_.ListDirectory(directory));
    std::vector<FileKey> keys;
    for (const std::string& name : names) {
      const std::optional<FileKey> key = FileKey::ParseFileName(name);
      if (key && key->kind == proto::FileReference::SEGMENT) {
        keys.push_back(*key);
      }
    }
    std::ranges::sort(keys, std::greater(), &FileKey::owner_id);
    absl::flat_hash_set<RowId> visited_ids;
    const auto visit_new_row = [&](RowId id, std::span<const float> vector,
                                   std::string_view attributes) {
      if (visited_ids.insert(id).second) visit(id, vector, attributes);
    };
    const auto visit_file = [&](FileKey key) -> absl::Status {
      SIVF_ASSIGN_OR_RETURN(const auto file,
                            file_system_.OpenFile(directory / key.GetFileName(),
                                                  FileSystem::OpenMode::kRead));
      LiveSegment live{.info = &proto::SegmentInfo::default_instance()};
      SIVF_ASSIGN_OR_RETURN(live.segment,
                            Segment::OpenWithoutModel(*file, GetDimension(),
                                                      key.GetChecksumSeed()));
      return VisitLiveRows(live, {}, visit_new_row);
    };
    for (const FileKey& key : keys) {
      if (const absl::Status status = visit_file(key); !status.ok()) {
        missing_.push_back(absl::StrFormat("rows of %s (%s)", key.GetFileName(),
                                           GetMessage(status)));
      }
    }
    return absl::OkStatus();
  }

  // Also declares the rows' attributes in `schema`, which without the log lacks
  // those that were added after the collection's creation.
  absl::StatusOr<uint64_t> WriteRows(const Snapshot& snapshot,
                                     BackupWriter& writer,
                                     AttributeSchema& schema) {
    PartWriter rows(writer, kBackupRows,
                    snapshot.manifest->settings().dimension());
    absl::Status schema_status;
    const RowVisitor append = [&](RowId id, std::span<const float> vector,
                                  std::string_view record) {
      schema_status.Update(DeclareMissingAttributes(record, schema));
      rows.AppendRow(id, vector, record);
    };
    SIVF_RETURN_IF_ERROR(snapshot.index == 0
                             ? VisitUnlistedRows(append)
                             : VisitSnapshotRows(snapshot, append));
    SIVF_RETURN_IF_ERROR(schema_status);
    return rows.Finish();
  }

  // Returns the trained_row_count of the model, or 0 without one.
  absl::StatusOr<uint64_t> WriteCentroids(const proto::Manifest& manifest,
                                          BackupWriter& writer) {
    const proto::ModelInfo* info =
        FindModel(manifest, manifest.current_fingerprint());
    if (info == nullptr) return 0;
    const absl::StatusOr<std::string> bytes = ReadIntactFile(info->file());
    const auto model = bytes.ok()
                           ? RoutingModel::Parse(*bytes, info->fingerprint())
                           : bytes.status();
    if (!model.ok()) {
      missing_.push_back(absl::StrFormat("the routing model (%s)",
                                         GetMessage(model.status())));
      return 0;
    }
    PartWriter centroids(writer, kBackupCentroids, (*model)->GetDimension());
    for (size_t list = 0; list < (*model)->GetListCount(); ++list) {
      centroids.AppendRow(0, (*model)->GetCentroids().GetRow(list), "");
    }
    SIVF_RETURN_IF_ERROR(centroids.Finish().status());
    return info->trained_row_count();
  }

  FileSystem& file_system_;
  const ExportSettings& settings_;
  proto::QuarantineRecord record_;
  std::vector<Path> log_directories_;
  std::vector<Path> directories_;  // Of files; the first is the entry's.
  std::vector<std::string> missing_;
};

}  // namespace

absl::StatusOr<ExportSummary> ExportQuarantineEntry(
    FileSystem& file_system, const ExportSettings& settings) {
  return Exporter(file_system, settings).Run();
}

}  // namespace sivf
