#include <string>
#include <utility>
#include <vector>

#include "worker/files/part_file.h"
#include "worker/files/record_repair.h"
#include "worker/tasks/tasks.h"
#include "worker/tasks/wire_rows.h"

namespace sivf {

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
        (co_await context.cache.LoadModel(model, throttle)).status());
  }
  const auto manifest = context.GetLatestManifest();
  LiveSegment loaded;
  SIVF_CO_RETURN_IF_ERROR(co_await RunConcurrently(
      context.node.loop, request.segments_size(), kMaxConcurrentFileCount,
      [&](int index) {
        return StoreResult(context.cache.LoadSegment(request.segments(index),
                                                     *manifest, throttle),
                           loaded);
      }));
  for (const proto::ImportRecordFile& file : request.record_files()) {
    SIVF_CO_RETURN_IF_ERROR(
        co_await InstallRecordFile(context, file, throttle));
  }
  if (!request.models().empty() || !request.segments().empty() ||
      !request.record_files().empty()) {
    SIVF_CO_RETURN_IF_ERROR(co_await context.store.SyncDirectory());
  }
  co_return proto::InstallFilesResponse();
}

Task<absl::StatusOr<proto::StageImportPartResponse>> StageImportPart(
    const TaskContext& task, const proto::StageImportPartRequest& request) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string contents,
      co_await task.RunInBackground([&]() -> absl::StatusOr<std::string> {
        SIVF_ASSIGN_OR_RETURN(const MatrixView vectors,
                              ViewValidVectors(request.rows(), task.settings));
        return SerializePartFile(request.rows(), vectors);
      }));
  proto::StageImportPartResponse response;
  SIVF_CO_ASSIGN_OR_RETURN(
      *response.mutable_file(),
      co_await task.context.store.CreateFile(proto::FileReference::IMPORT_PART,
                                             task.scope.owner_id(), contents));
  co_return response;
}

Task<absl::StatusOr<proto::FindIntactFilesResponse>> FindIntactFiles(
    const TaskContext& task, const proto::FindIntactFilesRequest& request) {
  CollectionContext& context = task.context;
  Throttle throttle = context.MakeThrottle(/*bytes_per_second=*/0);
  proto::FindIntactFilesResponse response;
  for (const proto::FileReference& file : request.files()) {
    SIVF_CO_RETURN_IF_ERROR(task.CheckCancellation());
    const absl::Status status =
        context.cache.IsLoaded(file)
            ? absl::OkStatus()
            : co_await context.store.VerifyFile(file, throttle);
    if (status.ok()) {
      response.add_nonces(file.nonce());
    } else if (!absl::IsNotFound(status) && !absl::IsDataLoss(status)) {
      co_return status;  // The file may be intact.
    }
  }
  co_return response;
}

}  // namespace sivf
