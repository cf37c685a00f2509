// Keeps mapped files that are read at random in the page cache, as far as free
// memory allows. See journal/page-cache-loader.md.

#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "base/file_system.h"
#include "base/types.h"

namespace sivf {

// Returns whether the page cache holds all of `bytes`, a part of a mapping.
bool IsInPageCache(std::string_view bytes);

// A read-only mapping of a whole file.
struct FileMapping {
  Path path;
  uint64_t inode_number = 0;
  std::string_view bytes;
  // Set by readers, and cleared by each pass of the PageCacheLoader.
  std::atomic<bool> is_used = false;
};

// A row that is read alone occupies a small page, which stays idle until the
// kernel evicts it, and each miss costs as much as 50 cached rows. This class
// instead reads huge pages, which any of their rows keeps active. It displaces
// no other page, and loads nothing if the files in use exceed the memory.
// Thread-safe.
class PageCacheLoader {
 public:
  static constexpr size_t kExtentByteCount = size_t{2} << 20;
  // A file counts as in use for this long after its last use.
  static constexpr Duration kRetentionPeriod = 10min;

  // Returns the process's loader, whose thread runs a pass every few seconds.
  static PageCacheLoader& GetInstance();

  // `memory_bytes` is the memory of the machine or cgroup.
  PageCacheLoader(uint64_t memory_bytes,
                  std::function<uint64_t()> get_free_memory_bytes);

  // `bytes` are a part of `mapping`, which is retained only during a pass.
  void AddRange(std::weak_ptr<FileMapping> mapping, std::string_view bytes);

  // Loads the uncached extents of the ranges in use, and marks the others as
  // accessed. Returns the number of loaded extents. Blocks. Calls must not
  // overlap.
  size_t RunPass(MonotonicTime now);

 private:
  struct Range {
    std::weak_ptr<FileMapping> mapping;
    std::string_view bytes;
    MonotonicTime expiration_time;
    size_t mapped_end = 0;  // The file offset up to which a pass has mapped it.
  };

  bool HasFreeMemory() const;
  size_t LoadRange(Range& range) const;

  const uint64_t memory_bytes_;
  const std::function<uint64_t()> get_free_memory_bytes_;
  std::vector<Range> ranges_;
  std::mutex mutex_;
  std::vector<Range> added_ranges_;  // Guarded by `mutex_`.
};

}  // namespace sivf
