#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <utility>
#include <vector>

#include "absl/cleanup/cleanup.h"
#include "base/file_system.h"
#include "base/mapping_guard.h"
#include "base/page_cache_loader.h"

namespace sivf {
namespace {

constexpr size_t kDirectBlockByteCount = 4096;
constexpr size_t kMaxDirectReadByteCount = size_t{1} << 20;

absl::Status MakeErrnoError(std::string_view operation, const Path& path) {
  return MakeFileError(operation, path, {errno, std::generic_category()});
}

FileVersion MakeFileVersion(const struct stat& attributes) {
  const std::chrono::nanoseconds modification_time =
      std::chrono::seconds(attributes.st_mtim.tv_sec) +
      std::chrono::nanoseconds(attributes.st_mtim.tv_nsec);
  return {attributes.st_ino, static_cast<uint64_t>(attributes.st_size),
          static_cast<uint64_t>(modification_time.count())};
}

class PosixMappedFile final : public MappedFile {
 public:
  PosixMappedFile(Path path, uint64_t inode_number, std::string_view bytes)
      : mapping_(new FileMapping{std::move(path), inode_number, bytes},
                 DeleteMapping) {
    if (!bytes.empty()) AddGuardedMapping(bytes);
  }

  std::string_view GetBytes() const override { return mapping_->bytes; }

  void Prefetch(std::string_view bytes) const override {
    // Linux limits each call to the readahead window, which defaults to this.
    constexpr size_t kWindowBytes = size_t{128} << 10;
    const size_t begin = bytes.data() - GetBytes().data();
    const size_t end = begin + bytes.size();
    for (size_t offset = begin - (begin % getpagesize()); offset < end;
         offset += kWindowBytes) {
      AdviseBytes(
          GetBytes().substr(offset, std::min(kWindowBytes, end - offset)),
          MADV_WILLNEED);
    }
  }

  bool IsCached(std::string_view bytes) const override {
    return IsInPageCache(bytes);
  }

  void KeepCached(std::string_view bytes) const override {
    if (mapping_->is_used || bytes.size() < PageCacheLoader::kExtentByteCount) {
      return;
    }
    mapping_->is_used = true;
    if (is_added_to_loader_.exchange(true)) return;
    PageCacheLoader::GetInstance().AddRange(mapping_, bytes);
  }

  absl::Status Lock(std::string_view bytes) const override {
    // Where the file system supports them, uncached parts become huge pages.
    AdviseBytes(GetBytes(), MADV_HUGEPAGE);
    if (mlock(bytes.data(), bytes.size()) == 0) return absl::OkStatus();
    absl::Status error = MakeErrnoError("lock", "a mapped file");
    // Otherwise reading one evicted row would read a whole huge page.
    AdviseBytes(GetBytes(), MADV_NOHUGEPAGE);
    return error;
  }

 private:
  static void AdviseBytes(std::string_view bytes, int advice) {
    madvise(const_cast<char*>(bytes.data()), bytes.size(), advice);
  }

  static void DeleteMapping(FileMapping* mapping) {
    if (const std::string_view bytes = mapping->bytes; !bytes.empty()) {
      RemoveGuardedMapping(bytes);
      munmap(const_cast<char*>(bytes.data()), bytes.size());
    }
    delete mapping;
  }

  const std::shared_ptr<FileMapping> mapping_;
  mutable std::atomic<bool> is_added_to_loader_ = false;
};

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, Path path, bool is_direct)
      : descriptor_(descriptor),
        path_(std::move(path)),
        is_direct_(is_direct) {}
  ~PosixFile() override { close(descriptor_); }

  absl::Status ReadAt(uint64_t offset, std::span<char> buffer) const override {
    if (is_direct_) return ReadDirectly(offset, buffer);
    while (!buffer.empty()) {
      const ssize_t byte_count =
          TEMP_FAILURE_RETRY(pread(descriptor_, buffer.data(), buffer.size(),
                                   static_cast<off_t>(offset)));
      if (byte_count < 0) return MakeErrnoError("read", path_);
      if (byte_count == 0) {
        return MakeShortReadError(path_, offset + buffer.size());
      }
      buffer = buffer.subspan(byte_count);
      offset += byte_count;
    }
    return absl::OkStatus();
  }

  absl::Status WriteAt(uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      const ssize_t byte_count = TEMP_FAILURE_RETRY(pwrite(
          descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)));
      if (byte_count < 0) return MakeErrnoError("write", path_);
      bytes.remove_prefix(byte_count);
      offset += byte_count;
    }
    return absl::OkStatus();
  }

  absl::Status Truncate(uint64_t byte_count) override {
    if (ftruncate(descriptor_, static_cast<off_t>(byte_count)) != 0) {
      return MakeErrnoError("truncate", path_);
    }
    return absl::OkStatus();
  }

  absl::Status Sync() override {
    if (fdatasync(descriptor_) != 0) return MakeErrnoError("sync", path_);
    return absl::OkStatus();
  }

  absl::StatusOr<uint64_t> GetByteCount() const override {
    SIVF_ASSIGN_OR_RETURN(const FileVersion version, GetVersion());
    return version.byte_count;
  }

  absl::StatusOr<FileVersion> GetVersion() const override {
    struct stat attributes{};
    if (fstat(descriptor_, &attributes) != 0) {
      return MakeErrnoError("stat", path_);
    }
    return MakeFileVersion(attributes);
  }

  absl::StatusOr<std::unique_ptr<MappedFile>> Map() const override {
    SIVF_ASSIGN_OR_RETURN(const FileVersion version, GetVersion());
    const size_t byte_count = version.byte_count;
    void* address = nullptr;
    if (byte_count > 0) {
      address =
          mmap(nullptr, byte_count, PROT_READ, MAP_SHARED, descriptor_, 0);
      if (address == MAP_FAILED) return MakeErrnoError("map", path_);
      madvise(address, byte_count, MADV_RANDOM);
    }
    return std::make_unique<PosixMappedFile>(
        path_, version.inode_number,
        std::string_view(static_cast<char*>(address), byte_count));
  }

 private:
  // O_DIRECT requires that the offset, the size and the address are aligned.
  absl::Status ReadDirectly(uint64_t offset, std::span<char> buffer) const {
    struct alignas(kDirectBlockByteCount) Block {
      std::array<char, kDirectBlockByteCount> bytes;
    };
    std::vector<Block> blocks(
        (std::min(buffer.size(), kMaxDirectReadByteCount) / sizeof(Block)) + 2);
    char* const bytes = reinterpret_cast<char*>(blocks.data());
    while (!buffer.empty()) {
      const size_t skipped_count = offset % sizeof(Block);
      const ssize_t byte_count = TEMP_FAILURE_RETRY(
          pread(descriptor_, bytes, blocks.size() * sizeof(Block),
                static_cast<off_t>(offset - skipped_count)));
      if (byte_count < 0) return MakeErrnoError("read", path_);
      if (std::cmp_less_equal(byte_count, skipped_count)) {
        return MakeShortReadError(path_, offset + buffer.size());
      }
      const size_t copied_count =
          std::min<size_t>(buffer.size(), byte_count - skipped_count);
      std::copy_n(bytes + skipped_count, copied_count, buffer.data());
      buffer = buffer.subspan(copied_count);
      offset += copied_count;
    }
    return absl::OkStatus();
  }

  const int descriptor_;
  const Path path_;
  const bool is_direct_;
};

class PosixFileSystem final : public FileSystem {
 public:
  absl::StatusOr<std::unique_ptr<File>> OpenFile(const Path& path,
                                                 OpenMode mode) override {
    int flags = O_CLOEXEC | (IsReadOnly(mode) ? O_RDONLY : O_RDWR);
    if (mode == OpenMode::kCreate) flags |= O_CREAT | O_TRUNC;
    const int descriptor = open(path.c_str(), flags, DEFFILEMODE);
    if (descriptor < 0) return MakeErrnoError("open", path);
    // A file system without O_DIRECT, such as tmpfs, refuses the flag.
    const bool is_direct = mode == OpenMode::kReadUncached &&
                           fcntl(descriptor, F_SETFL, O_DIRECT) == 0;
    return std::make_unique<PosixFile>(descriptor, path, is_direct);
  }

  absl::StatusOr<FileVersion> GetFileVersion(const Path& path) override {
    struct stat attributes{};
    if (stat(path.c_str(), &attributes) != 0)
      return MakeErrnoError("stat", path);
    return MakeFileVersion(attributes);
  }

  absl::Status RenameFile(const Path& source, const Path& target) override {
    std::error_code error;
    std::filesystem::rename(source, target, error);
    return error ? MakeFileError("rename", source, error) : absl::OkStatus();
  }

  absl::Status LinkFile(const Path& source, const Path& target) override {
    std::error_code error;
    std::filesystem::create_hard_link(source, target, error);
    return error ? MakeFileError("link", source, error) : absl::OkStatus();
  }

  absl::Status RemovePath(const Path& path) override {
    std::error_code error;
    std::filesystem::remove_all(path, error);
    return error ? MakeFileError("remove", path, error) : absl::OkStatus();
  }

  absl::Status CreateDirectories(const Path& directory) override {
    const Path parent = GetParentDirectory(directory);
    std::error_code error;
    const bool has_parent = std::filesystem::exists(parent, error);
    if (!has_parent && !error) SIVF_RETURN_IF_ERROR(CreateDirectories(parent));
    const bool is_created = std::filesystem::create_directory(directory, error);
    if (error) return MakeFileError("create", directory, error);
    // An existing directory may stem from a process that crashed before
    // syncing it, but its parent need not be readable.
    const absl::Status status = SyncDirectory(parent);
    return is_created ? status : absl::OkStatus();
  }

  absl::StatusOr<std::vector<std::string>> ListDirectory(
      const Path& directory) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end;
         !error && entry != end; entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return MakeFileError("list", directory, error);
    std::ranges::sort(names);
    return names;
  }

  absl::StatusOr<DiskSpace> GetDiskSpace(const Path& directory) override {
    std::error_code error;
    const auto space = std::filesystem::space(directory, error);
    if (error) return MakeFileError("examine", directory, error);
    struct stat attributes{};
    if (stat(directory.c_str(), &attributes) != 0) {
      return MakeErrnoError("stat", directory);
    }
    return DiskSpace{space.available, space.capacity, attributes.st_dev};
  }

  uint64_t GetUnreadablePageCount() const override {
    return GetReplacedPageCount();
  }

  absl::Status SyncDirectory(const Path& directory) override {
    const int descriptor =
        open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor < 0) return MakeErrnoError("open", directory);
    const absl::Cleanup closer = [descriptor] { close(descriptor); };
    if (fsync(descriptor) != 0) return MakeErrnoError("sync", directory);
    return absl::OkStatus();
  }
};

}  // namespace

FileSystem& GetPosixFileSystem() {
  static auto* const file_system = new PosixFileSystem;
  return *file_system;
}

}  // namespace sivf
