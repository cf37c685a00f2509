// The second stage of a quantized scan: one more bit per dimension, read only
// for the rows that pass the first stage, halves the width of their bounds.
//
// A row's refinement consists of 64-bit words: its extra bits, then its
// RefinementFactors. With the sign bit s and the extra bit m of a component as
// +-1, the component is quantized to 2 * s + m.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/code_scan.h"
#include "segment/quantizer.h"
#include "segment/survivor_buffer.h"

namespace sivf {

// Memory is reused. The indexes of unrefined `rows` are slots in `blocks`.
class Refiner {
 public:
  void SetDimension(size_t dimension);

  // Starts loading the refinements of `rows`, unless they are many.
  void PrefetchRows(const SurvivorBuffer& rows,
                    std::span<const CodeBlock> blocks) const;

  // Raises the bound of each row to the greatest of its first, its refined and
  // its run's bound, which is never NaN. Replaces its slot by its row index.
  void RefineBounds(SurvivorBuffer& rows, std::span<const CodeBlock> blocks,
                    const PreparedQuery& prepared, bool is_prefetched);

 private:
  // A prefetch waits for its address translation, so only prefetches that are
  // close together in the instruction stream overlap their TLB misses.
  static constexpr size_t kBurstRowCount = 64;

  // The values of a burst's rows.
  struct alignas(64) Columns {
    float constants[kBurstRowCount];
    float scale_weights[kBurstRowCount];
    float run_bounds[kBurstRowCount];
    uint32_t sign_factor_words[kBurstRowCount];
    uint32_t factor_words[kBurstRowCount];
    float partial_bounds[kBurstRowCount];  // From the extra bits alone.
    uint32_t slots[kBurstRowCount];
  };

  const uint64_t* GetRefinement(std::span<const CodeBlock> blocks,
                                uint32_t slot) const {
    return blocks[slot / kCodeBlockRowCount].refinements +
           slot % kCodeBlockRowCount * refinement_word_count_;
  }

  void PrefetchSlots(std::span<const uint32_t> slots,
                     std::span<const CodeBlock> blocks) const;
  // Fills `codes_` and the first five columns, and replaces the slots.
  template <size_t kSignWordCount>
  void GatherRows(std::span<uint32_t> slots, std::span<const CodeBlock> blocks);
  void ScanExtraBits(size_t row_count, const PreparedQuery& prepared);
  void CombineBounds(std::span<float> bounds,
                     const PreparedQuery& prepared) const;

  size_t sign_word_count_ = 0;
  size_t refinement_word_count_ = 0;
  // The extra bits and factor words of a burst, as full blocks of codes.
  std::vector<uint32_t> codes_;
  Columns columns_ = {};
};

}  // namespace sivf
