#include "base/page_cache_loader.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <system_error>
#include <thread>
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "absl/container/inlined_vector.h"
#include "base/resource_limits.h"

namespace sivf {
namespace {

constexpr Duration kPassInterval = 2s;
// The memory divided by this stays free for allocations and other files.
constexpr uint64_t kReserveDivisor = 16;

// Unlike an access, MADV_POPULATE_READ raises no SIGBUS at an unreadable page.
// Here and below, a failure costs only speed.
bool MapPages(const char* address, size_t byte_count) {
  return madvise(const_cast<char*>(address), byte_count, MADV_POPULATE_READ) ==
         0;
}

// Reads an extent of `mapping` as one huge page, if the file system can.
// Returns false if the file is unreadable, or no longer has its path.
bool LoadExtent(const FileMapping& mapping, std::string_view extent) {
  const int descriptor =
      open(mapping.path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) return false;
  const absl::Cleanup closer = [descriptor] { close(descriptor); };
  struct stat attributes{};
  if (fstat(descriptor, &attributes) != 0 ||
      attributes.st_ino != mapping.inode_number) {
    return false;
  }
  // In `mapping` itself, MADV_HUGEPAGE would also enlarge the queries' reads.
  const off_t offset = extent.data() - mapping.bytes.data();
  void* const address =
      mmap(nullptr, extent.size(), PROT_READ, MAP_SHARED, descriptor, offset);
  if (address == MAP_FAILED) return false;
  const absl::Cleanup unmapper = [&] { munmap(address, extent.size()); };
  madvise(address, extent.size(), MADV_RANDOM);
  madvise(address, extent.size(), MADV_HUGEPAGE);
  // A huge page cannot replace cached small ones.
  madvise(const_cast<char*>(extent.data()), extent.size(), MADV_DONTNEED);
  posix_fadvise(descriptor, offset, extent.size(), POSIX_FADV_DONTNEED);
  return MapPages(static_cast<char*>(address), extent.size());
}

}  // namespace

bool IsInPageCache(std::string_view bytes) {
  const size_t page_size = getpagesize();
  const size_t offset = reinterpret_cast<uintptr_t>(bytes.data()) % page_size;
  const size_t byte_count = offset + bytes.size();
  absl::InlinedVector<unsigned char, 8> states((byte_count + page_size - 1) /
                                               page_size);
  return mincore(const_cast<char*>(bytes.data()) - offset, byte_count,
                 states.data()) == 0 &&
         std::ranges::all_of(
             states, [](unsigned char state) { return (state & 1) != 0; });
}

PageCacheLoader& PageCacheLoader::GetInstance() {
  static PageCacheLoader* const instance = [] {
    auto* const loader = new PageCacheLoader(
        GetAvailableMemoryBytes(), [] { return GetFreeMemoryBytes(); });
    try {
      std::thread([loader] {
        pthread_setname_np(pthread_self(), "page-cache");
        while (true) {
          std::this_thread::sleep_for(kPassInterval);
          loader->RunPass(std::chrono::steady_clock::now());
        }
      }).detach();
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
      // At the limit of processes, only speed is lost.
    }
    return loader;
  }();
  return *instance;
}

PageCacheLoader::PageCacheLoader(
    uint64_t memory_bytes, std::function<uint64_t()> get_free_memory_bytes)
    : memory_bytes_(memory_bytes),
      get_free_memory_bytes_(std::move(get_free_memory_bytes)) {}

void PageCacheLoader::AddRange(std::weak_ptr<FileMapping> mapping,
                               std::string_view bytes) {
  const std::scoped_lock lock(mutex_);
  added_ranges_.push_back({std::move(mapping), bytes});
}

size_t PageCacheLoader::RunPass(MonotonicTime now) {
  {
    const std::scoped_lock lock(mutex_);
    std::ranges::move(std::exchange(added_ranges_, {}),
                      std::back_inserter(ranges_));
  }
  std::erase_if(ranges_,
                [](const Range& range) { return range.mapping.expired(); });
  uint64_t used_bytes = 0;
  for (Range& range : ranges_) {
    const std::shared_ptr<FileMapping> mapping = range.mapping.lock();
    if (mapping == nullptr) continue;
    if (mapping->is_used.exchange(false)) {
      range.expiration_time = now + kRetentionPeriod;
    }
    if (now < range.expiration_time) used_bytes += range.bytes.size();
  }
  // Huge pages of rarely read rows would then crowd out frequently read ones.
  if (used_bytes > memory_bytes_ - (memory_bytes_ / kReserveDivisor)) return 0;
  if (used_bytes == 0 || !HasFreeMemory()) return 0;
  size_t loaded_count = 0;
  for (Range& range : ranges_) {
    if (now < range.expiration_time) loaded_count += LoadRange(range);
  }
  return loaded_count;
}

bool PageCacheLoader::HasFreeMemory() const {
  return get_free_memory_bytes_() >=
         (memory_bytes_ / kReserveDivisor) + kExtentByteCount;
}

size_t PageCacheLoader::LoadRange(Range& range) const {
  const std::shared_ptr<FileMapping> mapping = range.mapping.lock();
  if (mapping == nullptr) return 0;
  const size_t begin = range.bytes.data() - mapping->bytes.data();
  size_t loaded_count = 0;
  for (size_t offset = begin - (begin % kExtentByteCount);
       offset < begin + range.bytes.size(); offset += kExtentByteCount) {
    const std::string_view extent =
        mapping->bytes.substr(offset, kExtentByteCount);
    const bool is_cached = IsInPageCache(extent);
    if (!is_cached) {
      if (!HasFreeMemory() || !LoadExtent(*mapping, extent)) break;
      ++loaded_count;
    }
    // One page marks a huge page as accessed. Mapping all small ones saves the
    // queries' page faults, but is too slow for each pass.
    MapPages(extent.data(),
             is_cached && offset < range.mapped_end ? 1 : extent.size());
    range.mapped_end = std::max(range.mapped_end, offset + extent.size());
  }
  return loaded_count;
}

}  // namespace sivf
