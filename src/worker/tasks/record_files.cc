#include "worker/tasks/record_files.h"

#include <algorithm>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/crc32c.h"
#include "metadata/import_edits.h"
#include "metadata/import_replay.h"
#include "metadata/manifest.h"
#include "worker/tasks/row_stream.h"
#include "worker/tasks/tasks.h"

namespace sivf {
namespace {

constexpr uint32_t kIdFormatVersion = 1;
constexpr uint32_t kEditFormatVersion = 2;

absl::StatusOr<std::string> ReadLocalCopy(const FileStore& store,
                                          const proto::FileReference& file) {
  SIVF_ASSIGN_OR_RETURN(const auto opened, store.OpenFile(file));
  std::string bytes(file.byte_count(), '\0');
  SIVF_RETURN_IF_ERROR(opened->ReadAt(0, bytes));
  SIVF_RETURN_IF_ERROR(CheckFileChecksum(file, ComputeCrc32c(bytes)));
  return bytes;
}

absl::StatusOr<std::string> SerializeIds(std::span<RowId> ids) {
  std::ranges::sort(ids);
  proto::ImportRecordContents contents;
  contents.set_format_version(kIdFormatVersion);
  contents.mutable_superseded_ids()->Add(ids.begin(),
                                         std::unique(ids.begin(), ids.end()));
  return SerializeMessage(contents);
}

absl::StatusOr<std::string> SerializeEdits(std::span<const LoggedEdit> edits) {
  proto::ImportRecordContents contents;
  contents.set_format_version(kEditFormatVersion);
  for (const LoggedEdit& logged : edits) {
    SIVF_ASSIGN_OR_RETURN(*contents.add_edits(),
                          SerializeMessage(*logged.edit));
    contents.add_edit_indexes(logged.index);
  }
  return SerializeMessage(contents);
}

absl::StatusOr<EditSnapshot> ParseEdits(
    const proto::ImportRecordContents& contents) {
  if (contents.edits_size() != contents.edit_indexes_size()) {
    return absl::DataLossError("the arrays of a record file differ in length");
  }
  EditHistory history;
  for (int i = 0; i < contents.edits_size(); ++i) {
    SIVF_ASSIGN_OR_RETURN(const proto::RowEdit edit,
                          ParseMessage<proto::RowEdit>(contents.edits(i)));
    history.RecordEdit(edit, contents.edit_indexes(i));
  }
  return history.GetSnapshot();
}

Task<absl::Status> CreateRecordFile(const TaskContext& task,
                                    const std::string& bytes,
                                    proto::ImportRecordFile& info) {
  info.add_node_ids(task.context.node.node_id);
  SIVF_CO_ASSIGN_OR_RETURN(
      *info.mutable_file(),
      co_await task.context.store.CreateFile(
          proto::FileReference::IMPORT_RECORD, task.scope.owner_id(), bytes));
  co_return absl::OkStatus();
}

Task<absl::Status> WriteEdits(const TaskContext& task, LogIndex job_id,
                              proto::ImportRecordFile& info) {
  const Snapshot snapshot = task.context.collection->GetLatestSnapshot();
  SIVF_CO_ASSIGN_OR_RETURN(const proto::ImportRecord* record,
                           GetImportRecord(*snapshot.manifest, job_id));
  info.set_previous_edit_index(
      GetSpilledEditIndex(*FindJob(*snapshot.manifest, job_id)));
  info.set_last_edit_index(snapshot.index);
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string bytes, co_await task.RunInBackground([&] {
        const auto edits =
            snapshot.edits.GetEditsAfter(info.previous_edit_index());
        *info.mutable_edit_summary() =
            ExtendEditSummary(record->edit_summary(), edits);
        return SerializeEdits(edits);
      }));
  co_return co_await CreateRecordFile(task, bytes, info);
}

// Moves `ids` to new files, apart from fewer than `min_id_count` of them.
Task<absl::Status> WriteIds(const TaskContext& task, std::vector<RowId>& ids,
                            size_t min_id_count,
                            proto::BuildRecordFilesResponse& response) {
  while (ids.size() >= min_id_count) {
    SIVF_CO_RETURN_IF_ERROR(task.CheckCancellation());
    const size_t id_count = std::min(ids.size(), kMaxIdsPerRecordFile);
    SIVF_CO_ASSIGN_OR_RETURN(
        const std::string bytes, co_await task.RunInBackground([&] {
          return SerializeIds(std::span(ids).last(id_count));
        }));
    ids.resize(ids.size() - id_count);
    SIVF_CO_RETURN_IF_ERROR(
        co_await CreateRecordFile(task, bytes, *response.add_files()));
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<proto::BuildRecordFilesResponse>> BuildRecordFiles(
    const TaskContext& task, const proto::BuildRecordFilesRequest& request) {
  proto::BuildRecordFilesResponse response;
  std::vector<RowId> ids;
  if (request.spills_edits()) {
    SIVF_CO_RETURN_IF_ERROR(co_await WriteEdits(task, request.import_job_id(),
                                                *response.add_files()));
  } else if (request.segments().empty()) {
    const Snapshot snapshot = task.context.collection->GetLatestSnapshot();
    SIVF_CO_ASSIGN_OR_RETURN(
        const proto::ImportRecord* record,
        GetImportRecord(*snapshot.manifest, request.import_job_id()));
    response.set_previous_index(record->spilled_index());
    response.set_last_index(snapshot.index);
    co_await task.RunInBackground([&] {
      snapshot.changes.VisitChanges(
          record->spilled_index(),
          [&](RowId id, LogIndex /*index*/) { ids.push_back(id); });
    });
  }
  RowStream stream(task);
  stream.SelectOnlyIds();
  for (const proto::SegmentInfo& segment : request.segments()) {
    stream.AddUnpublishedSegment(segment);
  }
  while (!stream.IsAtEnd()) {
    SIVF_CO_ASSIGN_OR_RETURN(const auto chunks, co_await stream.ReadChunks());
    for (const RowStream::SourceChunk& chunk : chunks) {
      ids.insert(ids.end(), chunk.rows.ids.begin(), chunk.rows.ids.end());
    }
    SIVF_CO_RETURN_IF_ERROR(
        co_await WriteIds(task, ids, kMaxIdsPerRecordFile, response));
  }
  SIVF_CO_RETURN_IF_ERROR(
      co_await WriteIds(task, ids, /*min_id_count=*/1, response));
  SIVF_CO_RETURN_IF_ERROR(co_await task.context.store.SyncDirectory());
  SIVF_CO_RETURN_IF_ERROR(task.CheckNodeActive());
  co_return response;
}

Task<absl::StatusOr<proto::ImportRecordContents>> ReadRecordFile(
    const TaskContext& task, const proto::ImportRecordFile& info,
    Throttle& throttle) {
  FileStore& store = task.context.store;
  absl::StatusOr<std::string> bytes = co_await store.RunOnDisk(
      [&] { return ReadLocalCopy(store, info.file()); });
  if (!bytes.ok()) {
    bytes = co_await task.context.transfer.FetchContents(
        info.file(), {info.node_ids().begin(), info.node_ids().end()},
        throttle);
  }
  SIVF_CO_RETURN_IF_ERROR(bytes.status());
  SIVF_CO_ASSIGN_OR_RETURN(
      proto::ImportRecordContents contents, co_await task.RunInBackground([&] {
        return ParseMessage<proto::ImportRecordContents>(*bytes);
      }));
  const uint32_t expected_version =
      info.last_edit_index() != 0 ? kEditFormatVersion : kIdFormatVersion;
  if (contents.format_version() != expected_version) {
    co_return absl::DataLossError(
        absl::StrFormat("file %s has format version %d, expected %d",
                        GetFileKey(info.file()).GetFileName(),
                        contents.format_version(), expected_version));
  }
  co_return contents;
}

Task<absl::StatusOr<EditSnapshot>> ReadRecordEdits(
    const TaskContext& task, const proto::ImportRecordFile& info,
    Throttle& throttle) {
  SIVF_CO_ASSIGN_OR_RETURN(const proto::ImportRecordContents contents,
                           co_await ReadRecordFile(task, info, throttle));
  co_return co_await task.RunInBackground([&] { return ParseEdits(contents); });
}

}  // namespace sivf
