#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/status.h"
#include "kernels/code_scan.h"

namespace sivf {

// The blocks or rows that passed a stage of a query's scan and await the next.
// Memory is reused.
class SurvivorBuffer {
 public:
  static constexpr size_t kPaddingCount = 64;

  size_t GetSize() const { return size_; }

  // kPaddingCount elements past the end may be overwritten.
  SurvivorColumns GetColumns() {
    return {lower_bounds_.data(), estimates_.data(), indexes_.data()};
  }

  void Clear() { size_ = 0; }

  // Returns the memory for up to `count` more survivors. FinishAppend adds
  // those that were written.
  SurvivorColumns BeginAppend(size_t count) {
    SIVF_CHECK(!max_taken_estimate_.has_value());
    if (size_ + count + kPaddingCount > indexes_.size()) Grow(count);
    return {&lower_bounds_[size_], &estimates_[size_], &indexes_[size_]};
  }
  void FinishAppend(size_t count) { size_ += count; }

  // Adds the survivors of `source` whose bound is at most `threshold`.
  void AddPassing(SurvivorBuffer& source, float threshold);

  // Removes the survivors whose bound exceeds `threshold`.
  void KeepPassing(float threshold);

  // Replaces the contents of `output` by about `count` survivors with the
  // lowest estimates. Moves at least one unless the buffer is empty, and all of
  // equal ones. Unless GetSize() is then 0, KeepPassing must be called next: it
  // removes them in the same pass as the others.
  void MoveLowest(size_t count, SurvivorBuffer& output);

 private:
  void Grow(size_t count);

  // Returns a value that about `count` estimates do not exceed.
  float EstimateCutoff(size_t count) const;

  size_t size_ = 0;
  std::optional<float> max_taken_estimate_;  // From MoveLowest to KeepPassing.
  std::vector<float> lower_bounds_;
  std::vector<float> estimates_;
  std::vector<uint32_t> indexes_;
};

}  // namespace sivf
