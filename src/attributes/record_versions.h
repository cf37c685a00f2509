// The patches that updates have given to a tail row, by log index. One thread
// adds versions, while any number read those up to their snapshot.

#pragma once

#include <atomic>
#include <cstddef>
#include <string>
#include <string_view>
#include <utility>

#include "base/types.h"

namespace sivf {

class RecordVersions {
 public:
  // The memory of a version besides its patch.
  static constexpr size_t kOverheadBytes = 64;

  RecordVersions() = default;
  RecordVersions(const RecordVersions&) = delete;
  RecordVersions& operator=(const RecordVersions&) = delete;

  ~RecordVersions() {
    for (const Version* version = latest_.load(); version != nullptr;) {
      delete std::exchange(version, version->previous);
    }
  }

  // `patch` includes those of the earlier versions. Requires that `index` is at
  // least that of the previous version.
  void AddVersion(LogIndex index, std::string patch) {
    latest_.store(new Version{index, std::move(patch), latest_.load()},
                  std::memory_order_release);
  }

  // Returns the last patch up to `index`, or an empty one.
  std::string_view FindPatch(LogIndex index) const {
    const Version* version = latest_.load(std::memory_order_acquire);
    while (version != nullptr && version->index > index) {
      version = version->previous;
    }
    return version == nullptr ? std::string_view() : version->patch;
  }

  // Returns the memory of all versions, in time linear in their number.
  size_t CountBytes() const {
    size_t byte_count = 0;
    for (const Version* version = latest_.load(); version != nullptr;
         version = version->previous) {
      byte_count += kOverheadBytes + version->patch.size();
    }
    return byte_count;
  }

 private:
  struct Version {
    LogIndex index;
    std::string patch;
    const Version* previous;
  };

  std::atomic<const Version*> latest_ = nullptr;
};

}  // namespace sivf
