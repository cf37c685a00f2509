#include "worker/tasks/record_files.h"

#include <algorithm>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/crc32c.h"
#include "metadata/import_edits.h"
#include "worker/tasks/row_stream.h"
#include "worker/tasks/tasks.h"

namespace sivf {
namespace {

constexpr uint32_t kRecordFormatVersion = 1;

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
  contents.set_format_version(kRecordFormatVersion);
  contents.mutable_superseded_ids()->Add(ids.begin(),
                                         std::unique(ids.begin(), ids.end()));
  return SerializeMessage(contents);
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
    proto::ImportRecordFile& info = *response.add_files();
    info.add_node_ids(task.context.node.node_id);
    SIVF_CO_ASSIGN_OR_RETURN(
        *info.mutable_file(),
        co_await task.context.store.CreateFile(
            proto::FileReference::IMPORT_RECORD, task.scope.owner_id(), bytes));
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<proto::BuildRecordFilesResponse>> BuildRecordFiles(
    const TaskContext& task, const proto::BuildRecordFilesRequest& request) {
  proto::BuildRecordFilesResponse response;
  std::vector<RowId> ids;
  if (request.segments().empty()) {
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
  if (contents.format_version() != kRecordFormatVersion) {
    co_return absl::DataLossError(
        absl::StrFormat("file %s has format version %d, expected %d",
                        GetFileKey(info.file()).GetFileName(),
                        contents.format_version(), kRecordFormatVersion));
  }
  co_return contents;
}

}  // namespace sivf
