#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>
#include <utility>
#include <vector>

#include "base/types.h"

namespace sivf {

struct ListedRow {
  RowId id = 0;
  SegmentId segment_id = 0;  // 0 for the tail.
};

// Keeps the `limit` lowest of distinct IDs up to `max_id`. Requires a positive
// `limit`.
class LowestIds {
 public:
  explicit LowestIds(size_t limit,
                     RowId max_id = std::numeric_limits<RowId>::max())
      : limit_(limit), max_id_(max_id) {}

  // Returns a bound on the IDs that will be kept.
  RowId GetMaxId() const {
    return heap_.size() < limit_ ? max_id_ : heap_.front().id;
  }

  bool CanAccept(RowId id) const { return id <= GetMaxId(); }

  void OfferRow(ListedRow row) {
    if (!CanAccept(row.id)) return;
    if (heap_.size() == limit_) {
      std::ranges::pop_heap(heap_, {}, &ListedRow::id);
      heap_.pop_back();
    }
    heap_.push_back(row);
    std::ranges::push_heap(heap_, {}, &ListedRow::id);
  }

  std::vector<ListedRow> TakeSortedRows() {
    std::ranges::sort(heap_, {}, &ListedRow::id);
    return std::exchange(heap_, {});
  }

 private:
  size_t limit_;
  RowId max_id_;
  std::vector<ListedRow> heap_;
};

}  // namespace sivf
