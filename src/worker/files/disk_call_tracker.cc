#include "worker/files/disk_call_tracker.h"

#include <atomic>
#include <utility>

#include "base/forwarding_file.h"

namespace sivf {
namespace {

// A call may take this long, plus the time of its bytes at the least rate.
constexpr uint64_t kBaseSecondCount = 10;
constexpr uint64_t kMinBytesPerSecond = 2'000'000;

class TrackedFile final : public ForwardingFile {
 public:
  TrackedFile(std::unique_ptr<File> file, Path path,
              std::shared_ptr<DiskCallTracker> tracker)
      : ForwardingFile(std::move(file)),
        path_(std::move(path)),
        tracker_(std::move(tracker)) {}

  absl::Status ReadAt(uint64_t offset, std::span<char> buffer) const override {
    const DiskCallTracker::Call call(*tracker_, path_, buffer.size());
    return ForwardingFile::ReadAt(offset, buffer);
  }

  absl::Status WriteAt(uint64_t offset, std::string_view bytes) override {
    // The kernel may first write back what precedes these bytes.
    written_byte_count_ += bytes.size();
    const DiskCallTracker::Call call(*tracker_, path_, written_byte_count_);
    return ForwardingFile::WriteAt(offset, bytes);
  }

  absl::Status Sync() override {
    const DiskCallTracker::Call call(*tracker_, path_, written_byte_count_);
    return ForwardingFile::Sync();
  }

 private:
  const Path path_;
  const std::shared_ptr<DiskCallTracker> tracker_;
  std::atomic<uint64_t> written_byte_count_ = 0;
};

}  // namespace

DiskCallTracker::Call::Call(DiskCallTracker& tracker, Path path,
                            uint64_t byte_count)
    : tracker_(tracker) {
  const std::scoped_lock lock(tracker_.mutex_);
  entry_ = tracker_.entries_.insert(
      tracker_.entries_.end(),
      {std::move(path), kBaseSecondCount + (byte_count / kMinBytesPerSecond)});
}

DiskCallTracker::Call::~Call() {
  const std::scoped_lock lock(tracker_.mutex_);
  tracker_.entries_.erase(entry_);
}

std::optional<Path> DiskCallTracker::CountSecond() {
  const std::scoped_lock lock(mutex_);
  std::optional<Path> overdue_path;
  for (Entry& entry : entries_) {
    if (entry.remaining_second_count > 0) {
      --entry.remaining_second_count;
    } else if (!overdue_path.has_value()) {
      overdue_path = entry.path;
    }
  }
  return overdue_path;
}

absl::StatusOr<std::unique_ptr<File>> OpenTrackedFile(
    FileSystem& file_system, const Path& path, FileSystem::OpenMode mode,
    const std::shared_ptr<DiskCallTracker>& tracker) {
  const DiskCallTracker::Call call(*tracker, path);
  SIVF_ASSIGN_OR_RETURN(std::unique_ptr<File> file,
                        file_system.OpenFile(path, mode));
  return std::make_unique<TrackedFile>(std::move(file), path, tracker);
}

}  // namespace sivf
