#include "worker/files/file_cache.h"

#include <string>
#include <string_view>
#include <tuple>

#include "base/crc32c.h"
#include "base/logging.h"
#include "kernels/resident_buffer.h"
#include "metadata/manifest.h"
#include "metadata/unloaded_segment.h"

namespace sivf {
namespace {

template <typename T>
std::shared_ptr<const T> FindOrNull(
    const std::map<FileKey, std::shared_ptr<const T>>& files, FileKey key) {
  const auto entry = files.find(key);
  return entry == files.end() ? nullptr : entry->second;
}

absl::StatusOr<std::string> ReadVerifiedContents(
    const File& file, const proto::FileReference& reference) {
  std::string contents(reference.byte_count(), '\0');
  SIVF_RETURN_IF_ERROR(file.ReadAt(0, contents));
  SIVF_RETURN_IF_ERROR(CheckFileChecksum(reference, ComputeCrc32c(contents)));
  return contents;
}

absl::StatusOr<std::shared_ptr<const RoutingModel>> ParseModel(
    const File& file, const proto::ModelInfo& info) {
  SIVF_ASSIGN_OR_RETURN(const std::string contents,
                        ReadVerifiedContents(file, info.file()));
  return RoutingModel::Parse(contents, info.fingerprint());
}

absl::StatusOr<std::shared_ptr<const DeleteBitmap>> ParseBitmap(
    const File& file, const proto::SegmentInfo& info) {
  SIVF_ASSIGN_OR_RETURN(const std::string contents,
                        ReadVerifiedContents(file, info.delete_bitmap()));
  SIVF_ASSIGN_OR_RETURN(DeleteBitmap bitmap,
                        DeleteBitmap::Parse(contents, info.row_count()));
  if (bitmap.GetDeletedCount() != info.deleted_row_count()) {
    return absl::DataLossError(
        absl::StrFormat("the bitmap marks %d rows, expected %d",
                        bitmap.GetDeletedCount(), info.deleted_row_count()));
  }
  return std::make_shared<const DeleteBitmap>(std::move(bitmap));
}

absl::StatusOr<std::shared_ptr<const Segment>> OpenSegment(
    const File& file, const proto::SegmentInfo& info,
    std::shared_ptr<const RoutingModel> model) {
  SIVF_ASSIGN_OR_RETURN(
      std::shared_ptr<const Segment> segment,
      Segment::Open(file, std::move(model), GetChecksumSeed(info.file())));
  SIVF_ASSIGN_OR_RETURN(const auto first, segment->FindRow(info.min_row_id()));
  SIVF_ASSIGN_OR_RETURN(const auto last, segment->FindRow(info.max_row_id()));
  if (!first.has_value() || !last.has_value()) {
    return absl::DataLossError(
        absl::StrFormat("the segment lacks min_row_id %d or max_row_id %d",
                        info.min_row_id(), info.max_row_id()));
  }
  return segment;
}

absl::Status MakeUnstoredError() {
  return absl::NotFoundError("the disk has refused the file");
}

// Without a seed, only the checksum of the whole file reveals another segment's
// file under this name.
bool IsIdentifiedByLoading(const Segment& segment) {
  return segment.HasChecksumSeed();
}

bool IsIdentifiedByLoading(const auto& /*model_or_bitmap*/) { return true; }

std::string_view GetFileContents(const Segment& segment) {
  return segment.GetFileBytes();
}

std::string GetFileContents(const auto& model_or_bitmap) {
  return model_or_bitmap.Serialize();
}

// Writes the file of `loaded` to `output`. Yields DataLoss unless it matches
// `file`.
template <typename T>
Task<absl::Status> CopyLoadedFile(FileStore& store, const T& loaded,
                                  const proto::FileReference& file,
                                  Throttle& throttle, File& output) {
  const auto contents =
      co_await store.RunOnDisk([&] { return GetFileContents(loaded); });
  uint32_t checksum = 0;
  std::string chunk;
  for (size_t offset = 0; offset < contents.size(); offset += chunk.size()) {
    SIVF_CO_RETURN_IF_ERROR(throttle.CheckCancellation());
    SIVF_CO_RETURN_IF_ERROR(co_await store.RunOnDisk([&] {
      // The copy makes the checksum cover exactly the written bytes.
      chunk = std::string_view(contents).substr(offset, kHugePageByteCount);
      checksum = ComputeCrc32c(chunk, checksum);
      return output.WriteAt(offset, chunk);
    }));
  }
  co_return CheckFileChecksum(file, checksum);
}

}  // namespace

std::shared_ptr<const RoutingModel> FileCache::FindLoadedModel(
    const Fingerprint& fingerprint) const {
  for (const auto& [key, model] : models_) {
    if (model->GetFingerprint() == fingerprint) return model;
  }
  return nullptr;
}

absl::StatusOr<LiveSegment> FileCache::GetLoadedSegment(
    const proto::SegmentInfo& info) const {
  LiveSegment live{&info, FindOrNull(segments_, GetFileKey(info.file()))};
  if (info.has_delete_bitmap()) {
    live.bitmap = FindOrNull(bitmaps_, GetFileKey(info.delete_bitmap()));
  }
  if (!live.segment || (info.has_delete_bitmap() && !live.bitmap)) {
    return MakeUnloadedSegmentError(
        info.segment_id(),
        GetFileKey(live.segment ? info.delete_bitmap() : info.file())
            .GetFileName());
  }
  const size_t row_count = live.segment->GetRowCount();
  if (row_count != info.row_count() ||
      (live.bitmap && live.bitmap->GetRowCount() != row_count)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "segment %d: row_count %d does not match its file of %d rows or its "
        "bitmap",
        info.segment_id(), info.row_count(), row_count));
  }
  return live;
}

absl::StatusOr<LiveSegment> FileCache::GetSnapshotSegment(
    const Snapshot& snapshot, SegmentId segment_id) {
  if (resolved_manifest_.lock() != snapshot.manifest) {
    resolved_segments_.clear();
    resolved_manifest_ = snapshot.manifest;
  }
  const auto resolved = resolved_segments_.find(segment_id);
  if (resolved != resolved_segments_.end()) return resolved->second;
  const proto::SegmentInfo* info = FindSegment(*snapshot.manifest, segment_id);
  if (info == nullptr) {
    return absl::InvalidArgumentError(
        absl::StrFormat("segment %d is not in the snapshot at index %d",
                        segment_id, snapshot.index));
  }
  SIVF_ASSIGN_OR_RETURN(LiveSegment live, GetLoadedSegment(*info));
  resolved_segments_.emplace(segment_id, live);
  return live;
}

bool FileCache::IsLoaded(const proto::FileReference& file) const {
  const FileKey key = GetFileKey(file);
  return segments_.contains(key) || bitmaps_.contains(key) ||
         models_.contains(key);
}

bool FileCache::IsOnlyInMemory(const proto::FileReference& file) const {
  return GetFileError(GetFileKey(file)) == MakeUnstoredError();
}

bool FileCache::IsIntact(const proto::FileReference& file) const {
  return IsLoaded(file) && !corrupt_files_.contains(GetFileKey(file));
}

std::set<FileKey> FileCache::GetKeys() const {
  std::set<FileKey> keys;
  const auto insert_keys = [&](const auto& loaded_files) {
    for (const auto& [key, contents] : loaded_files) keys.insert(key);
  };
  insert_keys(corrupt_files_);
  insert_keys(models_);
  insert_keys(segments_);
  insert_keys(bitmaps_);
  return keys;
}

Task<absl::StatusOr<std::shared_ptr<const RoutingModel>>> FileCache::LoadModel(
    const proto::ModelInfo& info, Throttle& throttle, NodeId source_id) {
  const auto load_from = [&](std::vector<NodeId> holder_ids) {
    return LoadFile<RoutingModel>(
        models_, info.file(), std::move(holder_ids), throttle,
        [&info](const File& file) { return ParseModel(file, info); });
  };
  if (!source_id.empty()) {
    const LoadResult<RoutingModel> model = co_await load_from({source_id});
    if (!absl::IsUnavailable(model.status())) co_return model;
  }
  co_return co_await load_from(transfer_.GetMemberIds());
}

Task<absl::Status> FileCache::LoadModelWithoutStoring(
    const proto::ModelInfo& info, Throttle& throttle) {
  const FileKey key = GetFileKey(info.file());
  const FileStore::FileLock lock = co_await store_.LockFile(key);
  if (models_.contains(key)) co_return absl::OkStatus();
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string contents,
      co_await transfer_.FetchContents(info.file(), transfer_.GetMemberIds(),
                                       throttle));
  SIVF_CO_ASSIGN_OR_RETURN(auto model, co_await store_.RunOnDisk([&] {
    return RoutingModel::Parse(contents, info.fingerprint());
  }));
  models_[key] = std::move(model);
  corrupt_files_.emplace(key, MakeUnstoredError());
  co_return absl::OkStatus();
}

Task<absl::StatusOr<LiveSegment>> FileCache::LoadSegment(
    const proto::SegmentInfo& info, const proto::Manifest& manifest,
    Throttle& throttle) {
  std::shared_ptr<const RoutingModel> model =
      FindLoadedModel(info.fingerprint());
  if (!model) {
    const proto::ModelInfo* model_info =
        FindModel(manifest, info.fingerprint());
    if (model_info == nullptr) {
      co_return absl::UnavailableError(absl::StrFormat(
          "segment %d: model %s is neither loaded nor in the manifest",
          info.segment_id(), info.fingerprint()));
    }
    SIVF_CO_ASSIGN_OR_RETURN(model, co_await LoadModel(*model_info, throttle));
  }
  const std::vector<NodeId> holder_ids(info.node_ids().begin(),
                                       info.node_ids().end());
  const auto segment = co_await LoadFile<Segment>(
      segments_, info.file(), holder_ids, throttle,
      [&](const File& file) { return OpenSegment(file, info, model); });
  SIVF_CO_RETURN_IF_ERROR(segment.status());
  SIVF_CO_RETURN_IF_ERROR((co_await LoadBitmap(info, throttle)).status());
  co_return GetLoadedSegment(info);
}

Task<absl::StatusOr<LiveSegment>> FileCache::LoadSegmentWithoutModel(
    const proto::SegmentInfo& info, size_t dimension, Throttle& throttle) {
  const std::vector<NodeId> holder_ids(info.node_ids().begin(),
                                       info.node_ids().end());
  const auto open_segment = [&](const File& file) {
    return Segment::OpenWithoutModel(file, dimension,
                                     GetChecksumSeed(info.file()));
  };
  LiveSegment live{.info = &info};
  SIVF_CO_ASSIGN_OR_RETURN(
      live.segment,
      co_await LoadFile<Segment>(segments_without_model_, info.file(),
                                 holder_ids, throttle, open_segment));
  SIVF_CO_ASSIGN_OR_RETURN(live.bitmap, co_await LoadBitmap(info, throttle));
  co_return live;
}

Task<FileCache::LoadResult<DeleteBitmap>> FileCache::LoadBitmap(
    const proto::SegmentInfo& info, Throttle& throttle) {
  if (!info.has_delete_bitmap()) co_return nullptr;
  const std::vector<NodeId> holder_ids(info.node_ids().begin(),
                                       info.node_ids().end());
  co_return co_await LoadFile<DeleteBitmap>(
      bitmaps_, info.delete_bitmap(), holder_ids, throttle,
      [&](const File& file) { return ParseBitmap(file, info); });
}

void FileCache::ReportCorruption(const proto::FileReference& file,
                                 const absl::Status& error) {
  if (IsLoaded(file) && !IsProcessLimitError(error)) {
    MarkCorrupt(GetFileKey(file), error);
  }
}

Task<> FileCache::CheckFiles(std::vector<FileKey> keys) {
  const auto lost_files = co_await store_.FindLostFiles(std::move(keys));
  for (const auto& [key, cause] : lost_files) MarkCorrupt(key, cause);
}

absl::Status FileCache::GetFileError(FileKey key) const {
  const auto entry = corrupt_files_.find(key);
  return entry == corrupt_files_.end() ? absl::OkStatus() : entry->second;
}

void FileCache::MarkCorrupt(FileKey key, const absl::Status& error) {
  if (corrupt_files_.emplace(key, error).second) {
    ++loss_count_;
    LogError("file %s is corrupt or missing: %s", key.GetFileName(),
             GetMessage(error));
  }
  resolved_segments_.clear();
  if (!absl::IsNotFound(error)) segments_.erase(key);
}

Task<absl::Status> FileCache::RemoveFile(FileKey key) {
  corrupt_files_.erase(key);
  resolved_segments_.clear();
  auto contents =
      std::tuple(models_.extract(key), segments_.extract(key),
                 segments_without_model_.extract(key), bitmaps_.extract(key));
  // Unmapping a segment takes milliseconds.
  co_await store_.RunOnDisk([&] { contents = {}; });
  co_return co_await store_.RemoveFile(key);
}

template <typename T>
Task<absl::Status> FileCache::RestoreFile(LoadedFiles<T>& loaded_files,
                                          const proto::FileReference& file,
                                          std::vector<NodeId> holder_ids,
                                          Throttle& throttle) {
  const FileKey key = GetFileKey(file);
  if (const std::shared_ptr<const T> loaded = FindOrNull(loaded_files, key)) {
    const absl::Status status = co_await store_.WriteFile(
        key, throttle.GetDiskPriority(), [&](File& output) {
          return CopyLoadedFile(store_, *loaded, file, throttle, output);
        });
    if (!absl::IsDataLoss(status)) co_return status;
    MarkCorrupt(key, status);
  }
  co_return co_await transfer_.FetchFile(file, std::move(holder_ids), throttle);
}

template <typename T>
Task<FileCache::LoadResult<T>> FileCache::LoadFile(
    LoadedFiles<T>& loaded_files, const proto::FileReference& file,
    std::vector<NodeId> holder_ids, Throttle& throttle,
    std::function<LoadResult<T>(const File&)> parse) {
  const FileKey key = GetFileKey(file);
  const FileStore::FileLock lock = co_await store_.LockFile(key);
  const bool is_corrupt = corrupt_files_.contains(key);
  if (!is_corrupt && loaded_files.contains(key)) co_return loaded_files[key];

  FileVersion version;
  const auto open_local_copy = [&]() -> LoadResult<T> {
    SIVF_ASSIGN_OR_RETURN(const std::unique_ptr<File> opened,
                          store_.OpenFile(file));
    SIVF_ASSIGN_OR_RETURN(version, opened->GetVersion());
    return parse(*opened);
  };
  LoadResult<T> contents = absl::DataLossError("a read failed its checksum");
  if (!is_corrupt) contents = co_await store_.RunOnDisk(open_local_copy);
  if (!contents.ok() ||
      (!IsIdentifiedByLoading(**contents) && !store_.IsVerified(key))) {
    // A copy that matches its reference would only be replaced by equal bytes.
    const absl::Status local_status =
        co_await (is_corrupt ? store_.ScrubFile(file, throttle)
                             : store_.VerifyFile(file, throttle));
    if (IsProcessLimitError(local_status)) co_return local_status;
    if (!local_status.ok()) {
      SIVF_CO_RETURN_IF_ERROR(throttle.CheckCancellation());
      SIVF_CO_RETURN_IF_ERROR(
          AddContext(co_await RestoreFile(loaded_files, file,
                                          std::move(holder_ids), throttle),
                     GetMessage(local_status)));
    }
    // The verification proves the bytes that the earlier opening has read.
    if (!local_status.ok() || !contents.ok()) {
      contents = co_await store_.RunOnDisk(open_local_copy);
    }
  }
  SIVF_CO_RETURN_IF_ERROR(
      AddContext(contents.status(), "loading file " + key.GetFileName()));
  store_.TrackFile(key, version);
  corrupt_files_.erase(key);
  resolved_segments_.clear();
  co_return loaded_files[key] = *std::move(contents);
}

}  // namespace sivf
