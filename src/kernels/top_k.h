#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>
#include <tuple>
#include <vector>

#include "base/types.h"

namespace sivf {

// A row that competes for a position in a result.
struct Candidate {
  friend bool operator==(const Candidate&, const Candidate&) = default;

  // The selection key: max(distance, the lower bound that a quantized scan
  // estimated for the row), or `distance` if the row was scanned exactly. The
  // key depends only on the query and the stored row, so pruning by any
  // threshold, learned in any order, selects the same rows.
  double key = 0;
  // The canonical distance.
  double distance = 0;
  RowId id = 0;
};

// Orders candidates for selection, by (key, ID).
inline bool HasLowerKey(const Candidate& left, const Candidate& right) {
  return std::tie(left.key, left.id) < std::tie(right.key, right.id);
}

// Keeps the k lowest of the offered candidates by (key, ID), in any order of
// arrival. Not thread-safe.
class TopK {
 public:
  // Ignores candidates whose key exceeds `max_key`. Requires k >= 1.
  explicit TopK(size_t k,
                double max_key = std::numeric_limits<double>::infinity())
      : k_(k), max_key_(max_key) {}

  size_t GetK() const { return k_; }

  // Returns a bound such that no candidate with a greater key can be kept. One
  // with an equal key can still win by its ID.
  double GetThreshold() const {
    return heap_.size() < k_ ? max_key_ : heap_.front().key;
  }

  // Requires that `candidate.id` was not offered before.
  void Offer(const Candidate& candidate) {
    if (heap_.size() < k_) {
      if (candidate.key > max_key_) return;
      if (heap_.empty()) heap_.reserve(std::min(k_, kMaxReservedCount));
      heap_.push_back(candidate);
      if (heap_.size() == k_) std::ranges::make_heap(heap_, kByKey);
    } else if (HasLowerKey(candidate, heap_.front())) {
      std::ranges::pop_heap(heap_, kByKey);
      heap_.back() = candidate;
      std::ranges::push_heap(heap_, kByKey);
    }
  }

  // Returns the kept candidates ordered by (key, ID).
  std::vector<Candidate> TakeSorted() && {
    std::ranges::sort(heap_, kByKey);
    return std::move(heap_);
  }

 private:
  static constexpr size_t kMaxReservedCount = 128;
  // Unlike a function pointer, a lambda is inlined into the algorithms.
  static constexpr auto kByKey = [](const Candidate& left,
                                    const Candidate& right) {
    return HasLowerKey(left, right);
  };

  size_t k_;
  double max_key_;
  std::vector<Candidate> heap_;  // A max-heap once it holds k candidates.
};

}  // namespace sivf
