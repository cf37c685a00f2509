#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/async.h"
#include "cluster/node_context.h"
#include "worker/concurrency.h"
#include "worker/files/disk_call_tracker.h"
#include "worker/files/file_key.h"

namespace sivf {
namespace proto {
class HistoryRecord;
}  // namespace proto

// The unit in which files are copied and verified. The loop serializes a chunk
// in well under a millisecond.
inline constexpr uint64_t kFileChunkBytes = uint64_t{1} << 20;

// Returns DataLoss unless `checksum` is that of `file`.
absl::Status CheckFileChecksum(const proto::FileReference& file,
                               uint32_t checksum);

// Returns whether `error` of a read proves that the file is missing or corrupt.
inline bool IsFileDamaged(const absl::Status& error) {
  return absl::IsNotFound(error) || absl::IsDataLoss(error);
}

// One collection's directory of immutable files. A file has its final name only
// when it is complete. Whoever writes or removes a file holds its lock. Use it
// on the event loop.
class FileStore {
 public:
  using FileLock = Semaphore::Permit;
  using ContentWriter = std::function<Task<absl::Status>(File&)>;

  struct Listing {
    std::set<FileKey> files;
    std::set<FileKey> temporary_files;
  };

  struct LostFile {
    FileKey key;
    // NotFound if the name is gone or names another file, so that mappings of
    // the earlier one are unaffected. Otherwise that file itself has changed.
    absl::Status cause;
  };

  // Each call on the disk executor holds a unit of `disk_slots`.
  FileStore(const NodeContext& node, Semaphore disk_slots,
            CollectionId collection_id,
            std::shared_ptr<DiskCallTracker> call_tracker =
                std::make_shared<DiskCallTracker>());

  // Calls the blocking `function` on the disk executor.
  template <typename Function>
  Task<std::invoke_result_t<Function>> RunOnDisk(Function function) {
    const Semaphore::Permit slot = co_await disk_slots_.Acquire();
    co_return co_await RunOn(node_.loop, node_.disk_executor,
                             std::move(function));
  }

  FileKey GenerateKey(proto::FileReference::Kind kind, LogIndex owner_id);

  Task<FileLock> LockFile(FileKey key);
  std::optional<FileLock> TryLockFile(FileKey key);

  // Returns DataLoss if the file has another size. Blocks; thread-safe.
  absl::StatusOr<std::unique_ptr<File>> OpenFile(
      const proto::FileReference& file,
      FileSystem::OpenMode mode = FileSystem::OpenMode::kRead) const;

  // Passes an empty temporary file to `write_contents`, syncs it unless it has
  // intermediate rows, and renames it, replacing any earlier copy. After an
  // error the earlier copy remains. Requires the lock. Yields ResourceExhausted
  // if the disk has no space for `priority`, or for kDeletion if the file is a
  // bitmap or an import record. That empties the quarantine of expiring
  // entries.
  Task<absl::Status> WriteFile(FileKey key, DiskPriority priority,
                               ContentWriter write_contents);

  // Returns ResourceExhausted if WriteFile has no space for all of `file`.
  // Blocks; thread-safe.
  absl::Status CheckSpace(const proto::FileReference& file,
                          DiskPriority priority) const;

  // Write `contents` under a new key, as WriteFile does.
  Task<absl::StatusOr<proto::FileReference>> CreateFile(
      FileKey key, const std::string& contents,
      DiskPriority priority = DiskPriority::kReclamation);
  Task<absl::StatusOr<proto::FileReference>> CreateFile(
      proto::FileReference::Kind kind, LogIndex owner_id,
      const std::string& contents,
      DiskPriority priority = DiskPriority::kReclamation);

  // Makes the names of all files written so far durable. Concurrent calls share
  // the work. A failed sync may discard directory entries for good, so the next
  // call first writes them again. Requires that the caller holds no file lock.
  Task<absl::Status> SyncDirectory();

  // Yields DataLoss unless the whole file matches its reference.
  Task<absl::Status> VerifyFile(const proto::FileReference& file,
                                Throttle& throttle);

  // Does the same, and then reads the file again without the page cache. Yields
  // NotFound if only that fails, since mappings of the file are then intact.
  Task<absl::Status> ScrubFile(const proto::FileReference& file,
                               Throttle& throttle);

  // Returns whether this process has written the file or verified all of it,
  // and has found no change since.
  bool IsVerified(FileKey key) const;

  // Of the files without intermediate rows that this process has written.
  LogIndex GetMaxWrittenOwnerId() const { return max_written_owner_id_; }

  // Makes FindLostFiles expect `version`, unless it already expects one.
  // WriteFile and VerifyFile track their files themselves.
  void TrackFile(FileKey key, FileVersion version);

  // Returns up to `max_count` tracked keys that follow `previous_key`, or the
  // first ones without it.
  std::vector<FileKey> GetTrackedKeys(std::optional<FileKey> previous_key,
                                      size_t max_count) const;

  // Yields the tracked files among `keys` that were removed, replaced or
  // modified by another process, and stops tracking them. Reads no contents.
  Task<std::vector<LostFile>> FindLostFiles(std::vector<FileKey> keys);

  // Ignores the entries that this class cannot have created.
  Task<absl::StatusOr<Listing>> ListFiles();

  // Both require the lock.
  Task<absl::Status> RemoveFile(FileKey key);
  Task<absl::Status> RemoveTemporaryFile(FileKey key);

  // Have the contracts of ReadRecordFile and WriteRecordFile.
  Task<absl::Status> ReadHistoryRecord(proto::HistoryRecord& record);
  Task<absl::Status> WriteHistoryRecord(const proto::HistoryRecord& record);

  // Refuses further writes, waits for the running ones, and removes all files
  // and the history record.
  Task<absl::Status> RemoveDirectory();

 private:
  struct TrackedFile {
    FileVersion version;
    bool is_verified = false;
  };

  Path GetPath(FileKey key) const;
  Path GetTemporaryPath(FileKey key) const;
  Semaphore& GetMutex(FileKey key);
  void DropIdleMutexes();
  absl::StatusOr<std::unique_ptr<File>> CreateTemporaryFile(FileKey key) const;
  absl::Status CheckVersion(FileKey key, FileVersion expected) const;
  Task<absl::StatusOr<FileVersion>> WriteAndRename(
      FileKey key, DiskPriority priority, const ContentWriter& write_contents);
  Task<absl::Status> VerifyContents(const File& opened,
                                    const proto::FileReference& file,
                                    Throttle& throttle);
  Task<absl::Status> RewriteDirectoryEntry(FileKey key);

  const NodeContext& node_;
  const Path directory_;
  const Path history_path_;
  Semaphore disk_slots_;
  const std::shared_ptr<DiskCallTracker> call_tracker_;
  std::map<FileKey, Semaphore> file_mutexes_;
  std::map<FileKey, TrackedFile> tracked_files_;
  Semaphore sync_mutex_;
  // Starts at 1, because an earlier process may have left unsynced renames.
  uint64_t rename_count_ = 1;
  uint64_t synced_rename_count_ = 0;
  // The files that were renamed since the last successful sync, each with its
  // `rename_count_`.
  std::map<FileKey, uint64_t> unsynced_files_;
  LogIndex max_written_owner_id_ = 0;
  bool has_sync_failed_ = false;
  bool is_removed_ = false;
};

}  // namespace sivf
