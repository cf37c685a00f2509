#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "base/file_system.h"

namespace sivf {

// Knows the blocking calls on a worker's files that have not returned. One file
// or one device of a volume can hang while the others respond. Thread-safe.
class DiskCallTracker {
  struct Entry {
    Path path;
    uint64_t remaining_second_count = 0;
  };

 public:
  // Marks a call that transfers up to `byte_count` bytes, while it exists.
  class Call {
   public:
    Call(DiskCallTracker& tracker, Path path, uint64_t byte_count = 0);
    ~Call();
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;

   private:
    DiskCallTracker& tracker_;
    std::list<Entry>::iterator entry_;
  };

  // Counts a second, and returns the path of a call that has taken longer than
  // any working disk needs. Unlike a clock, the count ignores a pause.
  std::optional<Path> CountSecond();

 private:
  std::mutex mutex_;
  std::list<Entry> entries_;
};

// Opens a file as a call of `tracker`, which also gets the file's later calls.
absl::StatusOr<std::unique_ptr<File>> OpenTrackedFile(
    FileSystem& file_system, const Path& path, FileSystem::OpenMode mode,
    const std::shared_ptr<DiskCallTracker>& tracker);

}  // namespace sivf
