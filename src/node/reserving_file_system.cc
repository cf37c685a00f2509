#include "node/reserving_file_system.h"

#include <algorithm>
#include <random>
#include <utility>

#include "base/bytes.h"
#include "base/disk_budget.h"
#include "base/forwarding_file.h"
#include "log/log_disk.h"

namespace sivf {
namespace {

constexpr const char* kReserveFileName = "disk_reserve";

// Holds about 10,000 log records without rows.
constexpr uint64_t kMaxReserveFileBytes = uint64_t{4} << 20;

// A write allocates whole blocks, and possibly one for metadata.
constexpr uint64_t kAllocationOverheadBytes = uint64_t{8} << 10;

// A write above the first size leaves the second in the reserve, so that a log
// can elect a leader without its large entries, and then record a drop.
constexpr uint64_t kMaxSmallWriteBytes = uint64_t{96} << 10;
constexpr uint64_t kSmallWriteReserveBytes = uint64_t{512} << 10;

bool IsInDirectory(const Path& path, const Path& directory) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

}  // namespace

class ReservingFileSystem::ReservingFile final : public ForwardingFile {
 public:
  ReservingFile(std::unique_ptr<File> file, ReservingFileSystem& owner,
                Path path)
      : ForwardingFile(std::move(file)),
        owner_(owner),
        path_(std::move(path)) {}

  absl::Status WriteAt(uint64_t offset, std::string_view bytes) override {
    return owner_.WriteWithReserve(path_, bytes.size(), [&] {
      return ForwardingFile::WriteAt(offset, bytes);
    });
  }

 private:
  ReservingFileSystem& owner_;
  const Path path_;
};

ReservingFileSystem::ReservingFileSystem(FileSystem& base, Path data_directory)
    : base_(base),
      data_directory_(std::move(data_directory)),
      log_directory_(data_directory_ / "logs") {}

void ReservingFileSystem::RefillReserves() {
  // The next call repeats a failed attempt.
  RefillReserve(data_directory_).IgnoreError();
  if (HasSeparateLogDisk(base_, data_directory_))
    RefillReserve(log_directory_).IgnoreError();
}

absl::StatusOr<std::unique_ptr<File>> ReservingFileSystem::OpenFile(
    const Path& path, OpenMode mode) {
  if (IsReadOnly(mode) || IsInDirectory(path, data_directory_ / "files")) {
    return base_.OpenFile(path, mode);
  }
  absl::StatusOr<std::unique_ptr<File>> file;
  SIVF_RETURN_IF_ERROR(WriteWithReserve(path, 0, [&] {
    file = base_.OpenFile(path, mode);
    return file.status();
  }));
  return std::make_unique<ReservingFile>(*std::move(file), *this, path);
}

absl::Status ReservingFileSystem::LinkFile(const Path& source,
                                           const Path& target) {
  return WriteWithReserve(target, 0,
                          [&] { return base_.LinkFile(source, target); });
}

absl::Status ReservingFileSystem::CreateDirectories(const Path& directory) {
  const auto create = [&] { return base_.CreateDirectories(directory); };
  return IsInDirectory(directory, log_directory_) ||
                 IsInDirectory(directory, data_directory_ / "quarantine")
             ? WriteWithReserve(directory, 0, create)
             : create();
}

absl::Status ReservingFileSystem::RefillReserve(const Path& directory) {
  SIVF_ASSIGN_OR_RETURN(const DiskSpace space, base_.GetDiskSpace(directory));
  const uint64_t byte_count =
      std::min(kMaxReserveFileBytes,
               GetReservedBytes(space, DiskPriority::kReclamation));
  const uint64_t word_count = byte_count / sizeof(uint64_t);
  const Path path = directory / kReserveFileName;
  const absl::StatusOr<FileVersion> version = base_.GetFileVersion(path);
  if ((version.ok() && version->byte_count >= word_count * sizeof(uint64_t)) ||
      !HasDiskSpace(space, DiskPriority::kReclamation, byte_count)) {
    return absl::OkStatus();
  }
  // A compressing file system would allocate nothing for zeros.
  std::vector<uint64_t> words(word_count);
  std::ranges::generate(words, std::mt19937_64(space.available_bytes));
  const std::scoped_lock lock(mutex_);
  SIVF_ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                        base_.OpenFile(path, version.ok() ? OpenMode::kReadWrite
                                                          : OpenMode::kCreate));
  return file->WriteAt(0, ViewAsBytes(words));
}

absl::Status ReservingFileSystem::WriteWithReserve(
    const Path& path, uint64_t byte_count,
    absl::FunctionRef<absl::Status()> write) {
  absl::Status status = write();
  if (!absl::IsResourceExhausted(status)) return status;
  const Path& directory = IsInDirectory(path, log_directory_) &&
                                  HasSeparateLogDisk(base_, data_directory_)
                              ? log_directory_
                              : data_directory_;
  const std::scoped_lock lock(mutex_);
  return ReleaseBytes(directory, byte_count + kAllocationOverheadBytes).ok()
             ? write()
             : status;
}

absl::Status ReservingFileSystem::ReleaseBytes(const Path& directory,
                                               uint64_t byte_count) {
  SIVF_ASSIGN_OR_RETURN(
      const std::unique_ptr<File> file,
      base_.OpenFile(directory / kReserveFileName, OpenMode::kReadWrite));
  SIVF_ASSIGN_OR_RETURN(const uint64_t reserved_bytes, file->GetByteCount());
  const uint64_t min_byte_count =
      byte_count +
      (byte_count > kMaxSmallWriteBytes ? kSmallWriteReserveBytes : 0);
  if (reserved_bytes >= min_byte_count)
    return file->Truncate(reserved_bytes - byte_count);
  return absl::ResourceExhaustedError(
      absl::StrFormat("the reserve has %d bytes, expected at least %d",
                      reserved_bytes, min_byte_count));
}

}  // namespace sivf
