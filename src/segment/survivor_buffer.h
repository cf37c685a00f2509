#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "kernels/code_scan.h"
#include "kernels/prefetch.h"

namespace sivf {

// The rows that passed a stage of a query's scan and await the next, with
// their lower bounds. A NaN bound passes every threshold. Memory is reused.
class SurvivorBuffer {
 public:
  size_t GetSize() const { return size_; }

  // A block of elements past the end of either column may be overwritten.
  std::span<float> GetLowerBounds() { return {lower_bounds_.data(), size_}; }
  // These are slots of a CodeScan until the rows are refined, and then their
  // indexes in the ScannedSegments.
  std::span<uint32_t> GetRowIndexes() { return {row_indexes_.data(), size_}; }
  std::span<const uint32_t> GetRowIndexes() const {
    return {row_indexes_.data(), size_};
  }

  // Starts loading the memory to which rows are added.
  void PrefetchEnd() const {
    if (lower_bounds_.empty()) return;
    PrefetchBytes(lower_bounds_.data() + size_, kCacheLineByteCount);
    PrefetchBytes(row_indexes_.data() + size_, kCacheLineByteCount);
  }

  void Clear() { size_ = 0; }

  // Returns a scan of `block_count` blocks that writes to the end of the
  // buffer. FinishScan adds its rows.
  CodeScan BeginScan(const CodeQuery& query, float threshold,
                     uint32_t first_slot, size_t block_count) {
    Reserve(size_ + block_count * kCodeBlockRowCount);
    return {&query, threshold, first_slot, &lower_bounds_[size_],
            &row_indexes_[size_]};
  }
  void FinishScan(size_t row_count) { size_ += row_count; }

  // Adds the rows of `source` whose bound is at most `threshold`.
  void AddPassingRows(const SurvivorBuffer& source, float threshold);

  // Removes the rows whose bound exceeds `threshold`.
  void KeepPassingRows(float threshold);

  // Replaces the contents of `output` by about `count` rows with the lowest
  // bounds, and removes them. Moves at least one row unless the buffer is
  // empty.
  void MoveLowestRows(size_t count, SurvivorBuffer& output);

 private:
  void Reserve(size_t size) {
    if (size + kCodeBlockRowCount <= lower_bounds_.size()) return;
    lower_bounds_.resize(size + size / 2 + kCodeBlockRowCount);
    row_indexes_.resize(lower_bounds_.size());
  }

  // Returns a bound that about `count` rows do not exceed.
  float EstimateCutoff(size_t count) const;

  size_t size_ = 0;
  std::vector<float> lower_bounds_;
  std::vector<uint32_t> row_indexes_;
};

}  // namespace sivf
