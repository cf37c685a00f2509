#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>
#include <vector>

#include "base/types.h"

namespace sivf {

// Keeps the `limit` lowest of distinct IDs. Requires a positive `limit`.
class LowestIds {
 public:
  explicit LowestIds(size_t limit) : limit_(limit) {}

  bool CanAccept(RowId id) const {
    return heap_.size() < limit_ || id < heap_.front();
  }

  void OfferId(RowId id) {
    if (!CanAccept(id)) return;
    if (heap_.size() == limit_) {
      std::ranges::pop_heap(heap_);
      heap_.pop_back();
    }
    heap_.push_back(id);
    std::ranges::push_heap(heap_);
  }

  std::vector<RowId> TakeSortedIds() {
    std::ranges::sort(heap_);
    return std::exchange(heap_, {});
  }

 private:
  size_t limit_;
  std::vector<RowId> heap_;
};

}  // namespace sivf
