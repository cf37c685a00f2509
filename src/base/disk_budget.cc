#include "base/disk_budget.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/forwarding_file.h"

namespace sivf {
namespace {

// The log's needs do not grow with the disk, so neither does the reserve beyond
// this maximum.
constexpr uint64_t kMaxReservedBytes = uint64_t{1} << 30;
constexpr uint64_t kCapacityDivisor = 10;

constexpr uint64_t kUpsertDivisor = 2;
constexpr uint64_t kReclamationDivisor = 8;
constexpr uint64_t kDeletionDivisor = 16;

class GrowthLimitedFile final : public ForwardingFile {
 public:
  GrowthLimitedFile(std::unique_ptr<File> file, FileSystem& file_system,
                    Path directory, DiskPriority priority)
      : ForwardingFile(std::move(file)),
        file_system_(file_system),
        directory_(std::move(directory)),
        priority_(priority) {}

  absl::Status WriteAt(uint64_t offset, std::string_view bytes) override {
    static std::atomic<uint64_t> pending_byte_count = 0;
    absl::Status status = CheckDiskSpace(file_system_, directory_, priority_,
                                         pending_byte_count += bytes.size());
    if (status.ok()) status = ForwardingFile::WriteAt(offset, bytes);
    pending_byte_count -= bytes.size();
    return status;
  }

 private:
  FileSystem& file_system_;
  const Path directory_;
  const DiskPriority priority_;
};

}  // namespace

uint64_t GetReservedBytes(DiskSpace space, DiskPriority priority) {
  const uint64_t reserved_bytes =
      std::min(space.capacity_bytes / kCapacityDivisor, kMaxReservedBytes);
  switch (priority) {
    case DiskPriority::kControl:
      return 0;
    case DiskPriority::kDeletion:
      return reserved_bytes / kDeletionDivisor;
    case DiskPriority::kReclamation:
      return reserved_bytes / kReclamationDivisor;
    case DiskPriority::kUpsert:
      return reserved_bytes / kUpsertDivisor;
    case DiskPriority::kGrowth:
      break;
  }
  return reserved_bytes;
}

bool HasDiskSpace(DiskSpace space, DiskPriority priority, uint64_t byte_count) {
  return space.capacity_bytes == 0 || (space.available_bytes >= byte_count &&
                                       space.available_bytes - byte_count >=
                                           GetReservedBytes(space, priority));
}

absl::Status CheckDiskSpace(FileSystem& file_system, const Path& directory,
                            DiskPriority priority, uint64_t byte_count) {
  const DiskSpace space =
      file_system.GetDiskSpace(directory).value_or(DiskSpace());
  if (HasDiskSpace(space, priority, byte_count)) return absl::OkStatus();
  // The message is constant, since callers log each error that differs.
  return absl::ResourceExhaustedError(
      absl::StrFormat("no disk space in %s: the write would leave less than "
                      "the reserved %d bytes",
                      directory.string(), GetReservedBytes(space, priority)));
}

std::unique_ptr<File> LimitFileGrowth(std::unique_ptr<File> file,
                                      FileSystem& file_system, Path directory,
                                      DiskPriority priority) {
  return std::make_unique<GrowthLimitedFile>(std::move(file), file_system,
                                             std::move(directory), priority);
}

}  // namespace sivf
