#include "worker/files/file_store.h"

#include <algorithm>
#include <string_view>
#include <vector>

#include "base/crc32c.h"
#include "cluster/record_file.h"
#include "quarantine/data_layout.h"
#include "quarantine/quarantine.h"

namespace sivf {
namespace {

constexpr std::string_view kTemporarySuffix = ".tmp";

// Stands for the history record among the locks. No file has the owner 0.
constexpr FileKey kHistoryRecordKey;

// The change history cannot be trimmed without bitmaps and import records.
DiskPriority ChoosePriority(FileKey key, DiskPriority requested) {
  return key.kind == proto::FileReference::DELETE_BITMAP ||
                 key.kind == proto::FileReference::IMPORT_RECORD
             ? DiskPriority::kDeletion
             : requested;
}

}  // namespace

absl::Status CheckFileChecksum(const proto::FileReference& file,
                               uint32_t checksum) {
  if (checksum == file.checksum()) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat(
      "file %s has checksum %08x, expected %08x",
      GetFileKey(file).GetFileName(), checksum, file.checksum()));
}

FileStore::FileStore(const NodeContext& node, Semaphore disk_slots,
                     CollectionId collection_id,
                     std::shared_ptr<DiskCallTracker> call_tracker)
    : node_(node),
      directory_(GetFileDirectory(node.data_directory, collection_id)),
      history_path_(GetHistoryRecordPath(node.data_directory, collection_id)),
      disk_slots_(std::move(disk_slots)),
      call_tracker_(std::move(call_tracker)),
      sync_mutex_(node.loop, 1) {}

FileKey FileStore::GenerateKey(proto::FileReference::Kind kind,
                               LogIndex owner_id) {
  return {node_.loop.GenerateRandomBits(), owner_id, kind};
}

Task<FileStore::FileLock> FileStore::LockFile(FileKey key) {
  co_return co_await GetMutex(key).Acquire();
}

std::optional<FileStore::FileLock> FileStore::TryLockFile(FileKey key) {
  return GetMutex(key).TryAcquire();
}

absl::StatusOr<std::unique_ptr<File>> FileStore::OpenFile(
    const proto::FileReference& file, FileSystem::OpenMode mode) const {
  const Path path = GetPath(GetFileKey(file));
  SIVF_ASSIGN_OR_RETURN(
      std::unique_ptr<File> opened,
      OpenTrackedFile(node_.file_system, path, mode, call_tracker_));
  SIVF_ASSIGN_OR_RETURN(const uint64_t byte_count, opened->GetByteCount());
  if (byte_count != file.byte_count()) {
    return absl::DataLossError(
        absl::StrFormat("file %s has %d bytes, expected %d", path.string(),
                        byte_count, file.byte_count()));
  }
  return opened;
}

absl::Status FileStore::CheckSpace(const proto::FileReference& file,
                                   DiskPriority priority) const {
  return CheckDiskSpace(node_.file_system, directory_,
                        ChoosePriority(GetFileKey(file), priority),
                        file.byte_count());
}

Task<absl::Status> FileStore::WriteFile(FileKey key, DiskPriority priority,
                                        ContentWriter write_contents) {
  if (is_removed_) co_return absl::NotFoundError("the collection was dropped");
  tracked_files_.erase(key);
  const auto version = co_await WriteAndRename(key, priority, write_contents);
  if (version.ok()) {
    unsynced_files_[key] = ++rename_count_;
    tracked_files_[key] = {*version, /*is_verified=*/true};
    if (!key.HasIntermediateRows()) {
      max_written_owner_id_ = std::max(max_written_owner_id_, key.owner_id);
    }
  } else {
    // Garbage collection repeats a failed removal.
    (co_await RemoveTemporaryFile(key)).IgnoreError();
  }
  if (absl::IsResourceExhausted(version.status())) {
    // A large file can fail long before the quarantine's monitor sees a full
    // disk. The caller repeats the write.
    co_await RunOnDisk([this] {
      Quarantine(node_.file_system, node_.data_directory)
          .RemoveExpiringEntries(/*is_disk_full=*/true)
          .IgnoreError();
    });
  }
  co_return version.status();
}

Task<absl::StatusOr<proto::FileReference>> FileStore::CreateFile(
    proto::FileReference::Kind kind, LogIndex owner_id,
    const std::string& contents, DiskPriority priority) {
  return CreateFile(GenerateKey(kind, owner_id), contents, priority);
}

Task<absl::StatusOr<proto::FileReference>> FileStore::CreateFile(
    FileKey key, const std::string& contents, DiskPriority priority) {
  const FileLock lock = co_await LockFile(key);
  uint32_t checksum = 0;
  SIVF_CO_RETURN_IF_ERROR(co_await WriteFile(key, priority, [&](File& file) {
    return RunOnDisk([&] {
      checksum = ComputeCrc32c(contents);
      return file.WriteAt(0, contents);
    });
  }));
  co_return key.MakeReference(contents.size(), checksum);
}

Task<absl::Status> FileStore::SyncDirectory() {
  const uint64_t required_count = rename_count_;
  const Semaphore::Permit lock = co_await sync_mutex_.Acquire();
  if (synced_rename_count_ >= required_count) co_return absl::OkStatus();
  const uint64_t covered_count = rename_count_;
  if (has_sync_failed_) {
    // A copy, because the table may change during a suspension.
    const std::map<FileKey, uint64_t> unsynced_files = unsynced_files_;
    for (const auto& [key, rename_count] : unsynced_files) {
      SIVF_CO_RETURN_IF_ERROR(co_await RewriteDirectoryEntry(key));
    }
  }
  // The process that created the directories may have crashed before it synced
  // their parents.
  std::vector<Path> directories = {directory_};
  if (synced_rename_count_ == 0) {
    directories.push_back(directory_.parent_path());
    directories.push_back(node_.data_directory);
  }
  has_sync_failed_ = true;
  for (const Path& directory : directories) {
    SIVF_CO_RETURN_IF_ERROR(co_await RunOnDisk([&] {
      const DiskCallTracker::Call call(*call_tracker_, directory);
      return node_.file_system.SyncDirectory(directory);
    }));
  }
  has_sync_failed_ = false;
  synced_rename_count_ = covered_count;
  std::erase_if(unsynced_files_, [&](const auto& entry) {
    return entry.second <= covered_count;
  });
  co_return absl::OkStatus();
}

Task<absl::Status> FileStore::VerifyFile(const proto::FileReference& file,
                                         Throttle& throttle) {
  std::unique_ptr<File> opened;
  SIVF_CO_ASSIGN_OR_RETURN(
      const FileVersion version,
      co_await RunOnDisk([&]() -> absl::StatusOr<FileVersion> {
        SIVF_ASSIGN_OR_RETURN(opened, OpenFile(file));
        return opened->GetVersion();
      }));
  TrackFile(GetFileKey(file), version);
  SIVF_CO_RETURN_IF_ERROR(co_await VerifyContents(*opened, file, throttle));
  // FindLostFiles reports a file of another version than the tracked one.
  const auto tracked = tracked_files_.find(GetFileKey(file));
  if (tracked != tracked_files_.end() && tracked->second.version == version) {
    tracked->second.is_verified = true;
  }
  co_return absl::OkStatus();
}

Task<absl::Status> FileStore::ScrubFile(const proto::FileReference& file,
                                        Throttle& throttle) {
  SIVF_CO_RETURN_IF_ERROR(co_await VerifyFile(file, throttle));
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::unique_ptr<File> opened, co_await RunOnDisk([&] {
        return OpenFile(file, FileSystem::OpenMode::kReadUncached);
      }));
  const absl::Status status = co_await VerifyContents(*opened, file, throttle);
  SIVF_CO_RETURN_IF_ERROR(throttle.CheckCancellation());
  if (status.ok() || IsProcessLimitError(status)) co_return status;
  co_return absl::NotFoundError(absl::StrFormat(
      "only the page cache has the file intact: %s", GetMessage(status)));
}

Task<absl::Status> FileStore::VerifyContents(const File& opened,
                                             const proto::FileReference& file,
                                             Throttle& throttle) {
  uint32_t checksum = 0;
  std::string chunk;
  for (uint64_t offset = 0; offset < file.byte_count();
       offset += kFileChunkBytes) {
    const uint64_t byte_count =
        std::min(kFileChunkBytes, file.byte_count() - offset);
    SIVF_CO_RETURN_IF_ERROR(co_await throttle.AdmitBytes(byte_count));
    SIVF_CO_RETURN_IF_ERROR(co_await RunOnDisk([&] {
      chunk.resize(byte_count);
      SIVF_RETURN_IF_ERROR(opened.ReadAt(offset, chunk));
      checksum = ComputeCrc32c(chunk, checksum);
      return absl::OkStatus();
    }));
  }
  co_return CheckFileChecksum(file, checksum);
}

bool FileStore::IsVerified(FileKey key) const {
  const auto tracked = tracked_files_.find(key);
  return tracked != tracked_files_.end() && tracked->second.is_verified;
}

void FileStore::TrackFile(FileKey key, FileVersion version) {
  tracked_files_.try_emplace(key, TrackedFile{version});
}

std::vector<FileKey> FileStore::GetTrackedKeys(
    std::optional<FileKey> previous_key, size_t max_count) const {
  std::vector<FileKey> keys;
  for (auto tracked = previous_key ? tracked_files_.upper_bound(*previous_key)
                                   : tracked_files_.begin();
       tracked != tracked_files_.end() && keys.size() < max_count; ++tracked) {
    keys.push_back(tracked->first);
  }
  return keys;
}

Task<std::vector<FileStore::LostFile>> FileStore::FindLostFiles(
    std::vector<FileKey> keys) {
  std::map<FileKey, FileVersion> versions;
  for (const FileKey& key : keys) {
    const auto tracked = tracked_files_.find(key);
    if (tracked != tracked_files_.end())
      versions[key] = tracked->second.version;
  }
  std::vector<LostFile> lost_files;
  if (versions.empty()) co_return lost_files;
  co_await RunOnDisk([&] {
    for (const auto& [key, version] : versions) {
      absl::Status status = CheckVersion(key, version);
      if (!status.ok()) lost_files.push_back({key, std::move(status)});
    }
  });
  // This process may have removed or rewritten a file meanwhile.
  std::erase_if(lost_files, [&](const LostFile& file) {
    const auto tracked = tracked_files_.find(file.key);
    return is_removed_ || tracked == tracked_files_.end() ||
           tracked->second.version != versions[file.key];
  });
  for (const LostFile& file : lost_files) tracked_files_.erase(file.key);
  co_return lost_files;
}

Task<absl::StatusOr<FileStore::Listing>> FileStore::ListFiles() {
  DropIdleMutexes();
  return RunOnDisk([this]() -> absl::StatusOr<Listing> {
    Listing listing;
    const auto names = node_.file_system.ListDirectory(directory_);
    if (absl::IsNotFound(names.status())) return listing;
    SIVF_RETURN_IF_ERROR(names.status());
    for (std::string_view name : *names) {
      const bool is_temporary = name.ends_with(kTemporarySuffix);
      if (is_temporary) name.remove_suffix(kTemporarySuffix.size());
      if (const std::optional<FileKey> key = FileKey::ParseFileName(name)) {
        (is_temporary ? listing.temporary_files : listing.files).insert(*key);
      }
    }
    return listing;
  });
}

Task<absl::Status> FileStore::RemoveFile(FileKey key) {
  unsynced_files_.erase(key);
  tracked_files_.erase(key);
  return RunOnDisk(
      [this, key] { return node_.file_system.RemovePath(GetPath(key)); });
}

Task<absl::Status> FileStore::RemoveTemporaryFile(FileKey key) {
  return RunOnDisk([this, key] {
    return node_.file_system.RemovePath(GetTemporaryPath(key));
  });
}

Task<absl::Status> FileStore::ReadHistoryRecord(proto::HistoryRecord& record) {
  return RunOnDisk([this, &record] {
    return ReadRecordFile(node_.file_system, history_path_, record);
  });
}

Task<absl::Status> FileStore::WriteHistoryRecord(
    const proto::HistoryRecord& record) {
  if (is_removed_) co_return absl::NotFoundError("the collection was dropped");
  const FileLock lock = co_await LockFile(kHistoryRecordKey);
  co_return co_await RunOnDisk([&] {
    return WriteRecordFile(node_.file_system, history_path_, record);
  });
}

Task<absl::Status> FileStore::RemoveDirectory() {
  is_removed_ = true;
  for (DropIdleMutexes(); !file_mutexes_.empty(); DropIdleMutexes()) {
    co_await LockFile(file_mutexes_.begin()->first);
  }
  co_return co_await RunOnDisk([this] {
    SIVF_RETURN_IF_ERROR(node_.file_system.RemovePath(directory_));
    return node_.file_system.RemovePath(history_path_);
  });
}

Path FileStore::GetPath(FileKey key) const {
  return directory_ / key.GetFileName();
}

Path FileStore::GetTemporaryPath(FileKey key) const {
  return GetPath(key) += kTemporarySuffix;
}

Semaphore& FileStore::GetMutex(FileKey key) {
  return file_mutexes_.try_emplace(key, node_.loop, 1).first->second;
}

void FileStore::DropIdleMutexes() {
  std::erase_if(file_mutexes_,
                [](const auto& entry) { return entry.second.IsIdle(); });
}

absl::StatusOr<std::unique_ptr<File>> FileStore::CreateTemporaryFile(
    FileKey key) const {
  const Path path = GetTemporaryPath(key);
  const auto open_file = [&] {
    return OpenTrackedFile(node_.file_system, path,
                           FileSystem::OpenMode::kCreate, call_tracker_);
  };
  auto file = open_file();
  if (!absl::IsNotFound(file.status())) return file;
  SIVF_RETURN_IF_ERROR(node_.file_system.CreateDirectories(directory_));
  return open_file();
}

absl::Status FileStore::CheckVersion(FileKey key, FileVersion expected) const {
  const Path path = GetPath(key);
  const absl::StatusOr<FileVersion> version =
      node_.file_system.GetFileVersion(path);
  if (!version.ok()) return absl::NotFoundError(version.status().message());
  if (version->inode_number != expected.inode_number) {
    return absl::NotFoundError(path.string() + " was replaced by another file");
  }
  if (*version == expected) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrFormat("%s was modified and has %d bytes, expected %d",
                      path.string(), version->byte_count, expected.byte_count));
}

Task<absl::StatusOr<FileVersion>> FileStore::WriteAndRename(
    FileKey key, DiskPriority priority, const ContentWriter& write_contents) {
  SIVF_CO_ASSIGN_OR_RETURN(std::unique_ptr<File> file, co_await RunOnDisk([&] {
                             return CreateTemporaryFile(key);
                           }));
  file = LimitFileGrowth(std::move(file), node_.file_system, directory_,
                         ChoosePriority(key, priority));
  SIVF_CO_RETURN_IF_ERROR(co_await write_contents(*file));
  co_return co_await RunOnDisk([&]() -> absl::StatusOr<FileVersion> {
    if (!key.HasIntermediateRows()) {
      SIVF_RETURN_IF_ERROR(file->Sync());
    }
    const DiskCallTracker::Call call(*call_tracker_, GetPath(key));
    SIVF_RETURN_IF_ERROR(
        node_.file_system.RenameFile(GetTemporaryPath(key), GetPath(key)));
    return file->GetVersion();
  });
}

Task<absl::Status> FileStore::RewriteDirectoryEntry(FileKey key) {
  const FileLock lock = co_await LockFile(key);
  const absl::Status status = co_await RunOnDisk([&] {
    SIVF_RETURN_IF_ERROR(
        node_.file_system.RenameFile(GetPath(key), GetTemporaryPath(key)));
    return node_.file_system.RenameFile(GetTemporaryPath(key), GetPath(key));
  });
  // FindLostFiles reports a file that another process has removed.
  co_return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

}  // namespace sivf
