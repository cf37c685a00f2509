#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "simulation/random.h"

namespace sivf {

// A file system in memory that tracks which changes are durable and injects
// faults. Relative paths start at "/". Must outlive its open files; close them
// before LosePower, RestoreImage or Wipe. Thread-safe.
class MemoryFileSystem final : public FileSystem {
 public:
  // The contents by path; nullopt for a directory.
  using Image = std::map<std::string, std::optional<std::string>>;

  // What a power loss does with the changes that are not durable.
  enum class UnsyncedChanges : uint8_t {
    kDropAll,
    // Keeps a random subset of the writes and directory operations, and may
    // keep only a prefix of a write.
    kKeepRandomSubset,
  };

  explicit MemoryFileSystem(uint64_t seed = 0);

  absl::StatusOr<std::unique_ptr<File>> OpenFile(const Path& path,
                                                 OpenMode mode) override;
  absl::StatusOr<FileVersion> GetFileVersion(const Path& path) override;
  // Requires that `source` is not a directory.
  absl::Status RenameFile(const Path& source, const Path& target) override;
  absl::Status LinkFile(const Path& source, const Path& target) override;
  absl::Status RemovePath(const Path& path) override;
  absl::Status CreateDirectories(const Path& directory) override;
  absl::StatusOr<std::vector<std::string>> ListDirectory(
      const Path& directory) override;
  absl::Status SyncDirectory(const Path& directory) override;
  absl::StatusOr<DiskSpace> GetDiskSpace(const Path& directory) override;
  uint64_t GetUnreadablePageCount() const override { return 0; }

  // Counts the opens of existing files with `extension`, such as ".run".
  size_t GetOpenCount(const std::string& extension) const;

  void LosePower(UnsyncedChanges changes = UnsyncedChanges::kKeepRandomSubset);

  // Returns the current contents, including those that are not durable.
  Image SaveImage() const;

  // Durably replaces all contents.
  void RestoreImage(const Image& image);
  void Wipe() { RestoreImage({}); }

  // Durably inverts one byte of a file, and of its mappings.
  absl::Status CorruptByte(const Path& path, uint64_t offset);

  // Inverts one synced byte for uncached reads, and for all after a power loss.
  absl::Status CorruptByteOnMedium(const Path& path, uint64_t offset);

  // While a file is unreadable, ReadAt fails as for a bad sector.
  absl::Status SetFileUnreadable(const Path& path, bool is_unreadable);

  // While file descriptors are exhausted, OpenFile fails.
  void SetDescriptorsExhausted(bool are_exhausted);

  // While removals fail, RemovePath changes nothing.
  void SetRemovalFailing(bool is_failing);

  // While the disk is full, a write that extends a file stores a random prefix
  // and fails with ResourceExhausted.
  void SetDiskFull(bool is_full);

  // Limits the total size of the files; 0 means no limit. Unlike SetDiskFull,
  // this makes GetDiskSpace report a capacity.
  void SetCapacity(uint64_t capacity_bytes);

  // While syncs fail, File::Sync also forgets the file's unsynced writes: as on
  // Linux, they stay readable but never become durable.
  void SetSyncFailing(bool is_failing);

  // Does the same to the unsynced creations, renames and removals, as a failed
  // SyncDirectory may.
  void ForgetDirectoryOperations();

 private:
  struct Inode;
  class MemoryFile;

  // The inodes by normalized path; nullptr for a directory.
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;

  // Atomically removes the tree at `removed_path` and links `inode` at
  // `added_path`. Either path may be empty.
  struct DirectoryOperation {
    void ApplyTo(Entries& entries) const;
    // Returns the directory whose sync makes the operation durable.
    std::string GetDirectory() const;

    std::string removed_path;
    std::string added_path;
    std::shared_ptr<Inode> inode;
  };

  // These require `mutex_`.
  uint64_t ComputeAvailableBytes() const;
  absl::StatusOr<std::shared_ptr<Inode>> FindFile(const Path& path) const;
  absl::Status CheckDirectory(const Path& directory) const;
  void ApplyOperation(DirectoryOperation operation);
  void PersistOperations(const std::string& directory);

  mutable std::mutex mutex_;
  Random random_;
  Entries entries_;
  Entries durable_entries_;
  std::vector<DirectoryOperation> unsynced_operations_;
  std::map<std::string, size_t> open_counts_;  // By extension.
  uint64_t last_inode_number_ = 0;
  uint64_t capacity_bytes_ = 0;
  bool are_descriptors_exhausted_ = false;
  bool is_disk_full_ = false;
  bool is_sync_failing_ = false;
  bool is_removal_failing_ = false;
};

}  // namespace sivf
