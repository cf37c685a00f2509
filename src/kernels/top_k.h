#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "base/types.h"

namespace sivf {

// A row that competes for a position in a result.
struct Candidate {
  static constexpr uint32_t kUnknownList = std::numeric_limits<uint32_t>::max();

  friend bool operator==(const Candidate&, const Candidate&) = default;

  // The selection key: max(distance, the lower bound that a quantized scan
  // estimated for the row), or `distance` if the row was scanned exactly. The
  // key depends only on the query, k and the row's segment, so pruning by any
  // threshold, learned in any order, selects the same rows.
  double key = 0;
  // The canonical distance.
  double distance = 0;
  RowId id = 0;
  // The list of a segment's row, numbered across the models of a manifest.
  uint32_t list_index = kUnknownList;
};

// Orders candidates for selection, by (key, ID).
inline bool HasLowerKey(const Candidate& left, const Candidate& right) {
  // Equal keys are rare, so only this branch is needed, and it is predictable.
  if (left.key == right.key) [[unlikely]]
    return left.id < right.id;
  return left.key < right.key;
}

// Sorts by HasLowerKey.
void SortByKey(std::span<Candidate> candidates);

// Keeps the k lowest of the offered candidates by (key, ID), in any order of
// arrival. Not thread-safe.
class TopK {
 public:
  // Ignores candidates whose key exceeds `max_key`. Requires k >= 1.
  explicit TopK(size_t k,
                double max_key = std::numeric_limits<double>::infinity())
      : k_(k), threshold_(max_key) {}

  size_t GetK() const { return k_; }

  // Returns a bound such that no candidate with a greater key can be kept. One
  // with an equal key can still win by its ID.
  double GetThreshold() const { return threshold_; }

  // Requires that `candidate.id` was not offered before.
  void Offer(const Candidate& candidate) {
    if (candidate.key > threshold_) return;
    if (heap_.size() < k_) {
      if (heap_.empty()) heap_.reserve(std::min(k_, kMaxReservedCount));
      heap_.push_back(candidate);
      if (heap_.size() < k_) return;
      SortByKey(heap_);
      std::ranges::reverse(heap_);  // A descending array is a heap.
    } else if (HasLowerKey(candidate, heap_.front())) {
      ReplaceTop(candidate);
    }
    threshold_ = heap_.front().key;
  }

  // In any order. The caller must change neither keys nor IDs.
  std::span<Candidate> GetCandidates() { return heap_; }

  // Returns the kept candidates ordered by (key, ID).
  std::vector<Candidate> TakeSorted() && {
    SortByKey(heap_);
    return std::move(heap_);
  }

 private:
  static constexpr size_t kMaxReservedCount = 128;

  // Takes one pass, where pop_heap and push_heap take two.
  void ReplaceTop(const Candidate& candidate) {
    size_t parent = 0;
    for (size_t child = 1; child < k_; child = 2 * parent + 1) {
      const size_t sibling = std::min(child + 1, k_ - 1);
      child = HasLowerKey(heap_[child], heap_[sibling]) ? sibling : child;
      if (!HasLowerKey(candidate, heap_[child])) break;
      heap_[parent] = heap_[child];
      parent = child;
    }
    heap_[parent] = candidate;
  }

  size_t k_;
  double threshold_;
  std::vector<Candidate> heap_;  // A max-heap once it holds k candidates.
};

}  // namespace sivf
