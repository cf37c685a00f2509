#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "metadata/manifest.h"
#include "worker/files/part_file.h"
#include "worker/files/record_repair.h"
#include "worker/tasks/tasks.h"
#include "worker/tasks/wire_rows.h"

namespace sivf {
namespace {

// Loading a segment that an earlier process wrote verifies only a part of it.
Task<absl::Status> InstallSegment(const TaskContext& task,
                                  const proto::SegmentInfo& segment,
                                  const proto::Manifest& manifest,
                                  Throttle& copy_throttle) {
  CollectionContext& context = task.context;
  SIVF_CO_RETURN_IF_ERROR(
      (co_await context.cache.LoadSegment(segment, manifest, copy_throttle))
          .status());
  if (context.store.IsVerified(GetFileKey(segment.file()))) {
    co_return absl::OkStatus();
  }
  Throttle throttle = task.MakeThrottle();
  const absl::Status status =
      co_await context.store.VerifyFile(segment.file(), throttle);
  SIVF_CO_RETURN_IF_ERROR(task.CheckCancellation());
  if (status.ok() || IsProcessLimitError(status)) co_return status;
  context.cache.ReportCorruption(segment.file(), status);
  co_return (
      co_await context.cache.LoadSegment(segment, manifest, copy_throttle))
      .status();
}

// Returns whether the file can be restored from this process's memory, whatever
// the disk has. Models and bitmaps are verified copies. A segment is a mapping,
// which outlives only the removal or replacement of its file.
bool IsIntactInMemory(const CollectionContext& context,
                      const proto::FileReference& file) {
  return context.cache.IsLoaded(file) &&
         (file.kind() != proto::FileReference::SEGMENT ||
          absl::IsNotFound(context.cache.GetFileError(GetFileKey(file))));
}

// Removes a new part from a draining node, whose drain would otherwise wait for
// the import.
Task<absl::Status> RefusePartIfDraining(const TaskContext& task, FileKey key) {
  const absl::Status status = task.CheckNodeActive();
  if (status.ok()) co_return status;
  const FileStore::FileLock lock = co_await task.context.store.LockFile(key);
  SIVF_CO_RETURN_IF_ERROR(co_await task.context.store.RemoveFile(key));
  co_return status;
}

Task<absl::Status> InstallPart(const TaskContext& task,
                               const proto::ImportPartInfo& part,
                               Throttle& throttle) {
  if (part.file().kind() != proto::FileReference::IMPORT_PART) {
    co_return absl::InvalidArgumentError(absl::StrFormat(
        "a part's file has kind %d, expected IMPORT_PART", part.file().kind()));
  }
  const FileKey key = GetFileKey(part.file());
  {
    const FileStore::FileLock lock = co_await task.context.store.LockFile(key);
    SIVF_CO_RETURN_IF_ERROR(co_await task.context.transfer.FetchFile(
        part.file(), std::vector(1, part.node_id()), throttle));
  }
  co_return co_await RefusePartIfDraining(task, key);
}

bool IsUnpublished(const Snapshot& snapshot, FileKey key) {
  if (key.kind == proto::FileReference::MODEL) return false;
  const proto::Job* job = FindOwnerJob(*snapshot.manifest, key.owner_id);
  return job != nullptr
             ? HasUnpublishedFiles(*job)
             : FindTransaction(*snapshot.manifest, key.owner_id) != nullptr;
}

}  // namespace

Task<absl::StatusOr<proto::InstallFilesResponse>> InstallFiles(
    const TaskContext& task, const proto::InstallFilesRequest& request) {
  CollectionContext& context = task.context;
  Throttle throttle = task.MakeThrottle(request.max_bytes_per_second());
  // A commit counts on the response, and a loaded file may have left the disk.
  std::vector<FileKey> keys;
  for (const proto::ModelInfo& model : request.models()) {
    keys.push_back(GetFileKey(model.file()));
  }
  for (const proto::SegmentInfo& segment : request.segments()) {
    keys.push_back(GetFileKey(segment.file()));
    keys.push_back(GetFileKey(segment.delete_bitmap()));
  }
  co_await context.cache.CheckFiles(std::move(keys));
  for (const proto::ModelInfo& model : request.models()) {
    SIVF_CO_RETURN_IF_ERROR(
        (co_await context.cache.LoadModel(model, throttle,
                                          request.model_source_node_id()))
            .status());
  }
  const auto manifest = context.GetLatestManifest();
  Throttle paced_throttle = task.MakePacedThrottle();
  Throttle& segment_throttle =
      request.max_bytes_per_second() == 0 ? paced_throttle : throttle;
  SIVF_CO_RETURN_IF_ERROR(co_await RunConcurrently(
      context.node.loop, request.segments_size(), kMaxConcurrentFileCount,
      [&](int index) {
        return InstallSegment(task, request.segments(index), *manifest,
                              segment_throttle);
      }));
  for (const proto::ImportRecordFile& file : request.record_files()) {
    SIVF_CO_RETURN_IF_ERROR(
        co_await InstallRecordFile(context, file, throttle));
    SIVF_CO_RETURN_IF_ERROR(task.CheckNodeActive());
  }
  for (const proto::ImportPartInfo& part : request.parts()) {
    SIVF_CO_RETURN_IF_ERROR(co_await InstallPart(task, part, throttle));
  }
  if (!request.models().empty() || !request.segments().empty() ||
      !request.record_files().empty()) {
    SIVF_CO_RETURN_IF_ERROR(co_await context.store.SyncDirectory());
  }
  co_return proto::InstallFilesResponse();
}

Task<absl::StatusOr<proto::StageImportPartResponse>> StageImportPart(
    const TaskContext& task, const proto::StageImportPartRequest& request) {
  FileStore& store = task.context.store;
  const FileKey key = store.GenerateKey(proto::FileReference::IMPORT_PART,
                                        task.scope.owner_id());
  const uint32_t checksum_seed = key.GetChecksumSeed();
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string contents,
      co_await task.RunInBackground([&]() -> absl::StatusOr<std::string> {
        SIVF_ASSIGN_OR_RETURN(const MatrixView vectors,
                              ViewValidVectors(request.rows(), task.settings));
        return SerializePartFile(request.rows(), vectors, checksum_seed);
      }));
  proto::StageImportPartResponse response;
  SIVF_CO_ASSIGN_OR_RETURN(
      *response.mutable_file(),
      co_await store.CreateFile(key, contents, task.GetDiskPriority()));
  SIVF_CO_RETURN_IF_ERROR(co_await RefusePartIfDraining(task, key));
  co_return response;
}

Task<absl::StatusOr<proto::FindIntactFilesResponse>> FindIntactFiles(
    const TaskContext& task, const proto::FindIntactFilesRequest& request) {
  CollectionContext& context = task.context;
  Throttle throttle = context.MakeThrottle(/*bytes_per_second=*/0);
  proto::FindIntactFilesResponse response;
  for (const proto::FileReference& file : request.files()) {
    SIVF_CO_RETURN_IF_ERROR(task.CheckCancellation());
    co_await context.cache.CheckFiles(std::vector(1, GetFileKey(file)));
    const bool is_known_intact = IsIntactInMemory(context, file) ||
                                 (context.cache.IsIntact(file) &&
                                  context.store.IsVerified(GetFileKey(file)));
    absl::Status status;
    if (!is_known_intact) {
      status = co_await context.store.VerifyFile(file, throttle);
    }
    if (status.ok()) {
      response.add_nonces(file.nonce());
    } else if (!IsFileDamaged(status)) {
      co_return status;  // The file may be intact.
    }
  }
  co_return response;
}

Task<absl::StatusOr<proto::CountUnpublishedFilesResponse>>
CountUnpublishedFiles(const TaskContext& task,
                      const proto::CountUnpublishedFilesRequest& /*request*/) {
  SIVF_CO_ASSIGN_OR_RETURN(FileStore::Listing listing,
                           co_await task.context.store.ListFiles());
  listing.files.merge(listing.temporary_files);
  const Snapshot& snapshot = task.context.collection->GetLatestSnapshot();
  proto::CountUnpublishedFilesResponse response;
  response.set_file_count(std::ranges::count_if(
      listing.files,
      [&](FileKey key) { return IsUnpublished(snapshot, key); }));
  for (const auto& [job_id, pin] : task.context.collection->GetPins()) {
    for (const proto::SegmentInfo& segment : pin.manifest->segments()) {
      if (!IsHolder(segment, task.context.node.node_id) ||
          !listing.files.contains(GetFileKey(segment.file()))) {
        continue;
      }
      auto& pinned = *response.add_pinned_segments();
      pinned.set_job_id(job_id);
      pinned.set_segment_id(segment.segment_id());
    }
  }
  co_return response;
}

}  // namespace sivf
