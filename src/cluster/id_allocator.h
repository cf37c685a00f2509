#pragma once

#include <cstdint>
#include <set>
#include <utility>

namespace sivf {

// Assigns consecutive IDs, and reuses those of refused writes. Left unused,
// each would separate two ranges of DroppedIds.
class IdAllocator {
 public:
  // `step` is 1 or -1.
  IdAllocator(uint64_t first_id, int step) : next_id_(first_id), step_(step) {}

  uint64_t AllocateId() {
    if (!released_ids_.empty()) {
      return released_ids_.extract(released_ids_.begin()).value();
    }
    return std::exchange(next_id_, next_id_ + step_);
  }

  void ReleaseId(uint64_t id) { released_ids_.insert(id); }

 private:
  uint64_t next_id_;
  const int step_;
  std::set<uint64_t> released_ids_;
};

}  // namespace sivf
