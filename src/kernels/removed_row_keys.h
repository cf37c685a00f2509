#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <limits>
#include <span>

namespace sivf {

// Keeps the lowest keys of a query's stored rows that are no longer live. They
// show whether deletes have thinned the query's neighbors. See
// journal/removed-neighbors.md. Not thread-safe.
class RemovedRowKeys {
 public:
  static constexpr size_t kMaxCount = 4;

  // Returns the greatest of kMaxCount keys, or infinity while there are fewer.
  double GetThreshold() const {
    return count_ == kMaxCount ? keys_.back()
                               : std::numeric_limits<double>::infinity();
  }

  // Ascending.
  std::span<const double> GetKeys() const {
    return std::span(keys_).first(count_);
  }

  // Call it once per row, in any order.
  void Offer(double key) {
    if (key >= GetThreshold()) return;
    count_ = std::min(count_ + 1, kMaxCount);
    size_t index = count_ - 1;
    for (; index > 0 && keys_[index - 1] > key; --index) {
      keys_[index] = keys_[index - 1];
    }
    keys_[index] = key;
  }

  void Merge(const RemovedRowKeys& other) {
    for (const double key : other.GetKeys()) Offer(key);
  }

 private:
  std::array<double, kMaxCount> keys_{};
  size_t count_ = 0;
};

}  // namespace sivf
