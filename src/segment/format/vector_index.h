#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"
#include "segment/format/segment_format.h"

namespace sivf {

// Returns a hash of the bits of `vector`. It is part of the segment format.
uint64_t HashVector(std::span<const float> vector);

// A hash table from the distinct vectors of a segment to their positions, by
// which a stored vector finds itself whatever its codes estimate. It has linear
// probing and 5.3 bytes per row. A slot is 0, or the position plus 1 in as few
// low bits as the row count needs, below more bits of the hash.
class VectorIndex {
 public:
  VectorIndex() = default;

  // Creates an empty index for up to `distinct_count` of `row_count` rows.
  VectorIndex(size_t distinct_count, size_t row_count);

  // The inverse of GetSlots. Returns DataLoss if `slots` are malformed.
  static absl::StatusOr<VectorIndex> Parse(std::vector<uint32_t> slots,
                                           size_t row_count);

  std::span<const uint32_t> GetSlots() const { return slots_; }

  void InsertRow(uint64_t hash, RowPosition position);

  void PrefetchSlot(uint64_t hash) const {
    __builtin_prefetch(&slots_[GetFirstSlot(hash)]);
  }

  // Calls `visit(position)` for the rows with this hash, and rarely for others.
  template <typename Visit>
  void VisitRows(uint64_t hash, const Visit& visit) const {
    for (size_t i = GetFirstSlot(hash); slots_[i] != 0; i = GetNextSlot(i)) {
      if ((slots_[i] & ~position_mask_) == GetTag(hash)) {
        visit((slots_[i] & position_mask_) - 1);
      }
    }
  }

 private:
  static constexpr int kHalfBitCount = 32;

  size_t GetFirstSlot(uint64_t hash) const {
    return (hash >> kHalfBitCount) * slots_.size() >> kHalfBitCount;
  }
  size_t GetNextSlot(size_t index) const {
    return index + 1 == slots_.size() ? 0 : index + 1;
  }
  uint32_t GetTag(uint64_t hash) const {
    return static_cast<uint32_t>(hash) & ~position_mask_;
  }

  std::vector<uint32_t> slots_;  // At least one is 0.
  uint32_t position_mask_ = 0;
};

}  // namespace sivf
