#include "segment/refiner.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "kernels/instruction_set.h"
#include "kernels/prefetch.h"

namespace sivf {
namespace {

using AliasedWord [[gnu::may_alias]] = uint32_t;

// Of more rows, only the lowest may be refined.
constexpr size_t kMaxPrefetchedRowCount = 256;

}  // namespace

void Refiner::SetDimension(size_t dimension) {
  sign_word_count_ = GetSignWordCount(dimension);
  refinement_word_count_ = GetRefinementWordCount(dimension);
  codes_.resize(kBurstRowCount * GetCodeWordCount(dimension));
}

void Refiner::PrefetchRows(const SurvivorBuffer& rows,
                           std::span<const CodeBlock> blocks) const {
  if (rows.GetSize() <= kMaxPrefetchedRowCount) {
    PrefetchSlots(rows.GetRowIndexes(), blocks);
  }
}

void Refiner::PrefetchSlots(std::span<const uint32_t> slots,
                            std::span<const CodeBlock> blocks) const {
  for (const uint32_t slot : slots) {
    PrefetchBytes(GetRefinement(blocks, slot),
                  refinement_word_count_ * sizeof(uint64_t));
  }
}

void Refiner::RefineBounds(SurvivorBuffer& rows,
                           std::span<const CodeBlock> blocks,
                           const PreparedQuery& prepared, bool is_prefetched) {
  constexpr size_t kCommonWordCount = GetSignWordCount(128);
  for (size_t begin = 0; begin < rows.GetSize(); begin += kBurstRowCount) {
    const size_t count = std::min(kBurstRowCount, rows.GetSize() - begin);
    const std::span slots = rows.GetRowIndexes().subspan(begin, count);
    if (!is_prefetched || rows.GetSize() > kMaxPrefetchedRowCount) {
      PrefetchSlots(slots, blocks);
    }
    if (sign_word_count_ == kCommonWordCount) {
      GatherRows<kCommonWordCount>(slots, blocks);
    } else {
      GatherRows<0>(slots, blocks);
    }
    ScanExtraBits(count, prepared);
    CombineBounds(rows.GetLowerBounds().subspan(begin, count), prepared);
  }
}

// `kSignWordCount` is 0 for any.
template <size_t kSignWordCount>
void Refiner::GatherRows(std::span<uint32_t> slots,
                         std::span<const CodeBlock> blocks) {
  const size_t word_count =
      kSignWordCount != 0 ? kSignWordCount : sign_word_count_;
  for (size_t i = 0; i < slots.size(); ++i) {
    const CodeBlock& block = blocks[slots[i] / kCodeBlockRowCount];
    const uint64_t* const refinement = GetRefinement(blocks, slots[i]);
    const auto factors =
        std::bit_cast<RefinementFactors>(refinement[(word_count + 1) / 2]);
    const size_t lane = i % kCodeBlockRowCount;
    uint32_t* const words = &codes_[(i - lane) * (word_count + 1) + lane];
#pragma unroll 4
    for (size_t word = 0; word < word_count; ++word) {
      words[word * kCodeBlockRowCount] =
          reinterpret_cast<const AliasedWord*>(refinement)[word];
    }
    words[word_count * kCodeBlockRowCount] = factors.factor_word;
    columns_.constants[i] = block.terms.constant;
    columns_.scale_weights[i] = block.terms.refined_scale_weight;
    columns_.run_bounds[i] = block.terms.run_bound;
    columns_.sign_factor_words[i] = factors.sign_factor_word;
    columns_.factor_words[i] = factors.factor_word;
    slots[i] = block.first_row_index + slots[i] % kCodeBlockRowCount;
  }
}

void Refiner::ScanExtraBits(size_t row_count, const PreparedQuery& prepared) {
  std::array<CodeBlock, kBurstRowCount / kCodeBlockRowCount> blocks;
  for (size_t i = 0; i < blocks.size(); ++i) {
    blocks[i] = {
        .words = &codes_[i * kCodeBlockRowCount * (sign_word_count_ + 1)],
        .row_count = kCodeBlockRowCount};
  }
  ScanCodes(std::span(blocks).first(GetCodeBlockCount(row_count)), {},
            {.query = &prepared.refinement_query,
             .threshold = std::numeric_limits<float>::infinity(),
             .lower_bounds = columns_.partial_bounds,
             .slots = columns_.slots});
}

void Refiner::CombineBounds(std::span<float> bounds,
                            const PreparedQuery& prepared) const {
  RunVectorized([&input = columns_, query = prepared.code_query,
                 sign_term_weight = prepared.sign_term_weight,
                 output = bounds.data(), count = bounds.size()] {
    // Whole blocks need no scalar remainder loop.
    for (size_t first = 0; first < count; first += kCodeBlockRowCount) {
      float lanes[kCodeBlockRowCount];
      std::memcpy(lanes, output + first, sizeof(lanes));
#pragma clang loop vectorize_width(kCodeBlockRowCount) unroll(disable)
      for (size_t lane = 0; lane < kCodeBlockRowCount; ++lane) {
        const size_t i = first + lane;
        const float offset = GetOffsetFactor(input.sign_factor_words[i]);
        const float scale = GetScaleFactor(input.factor_words[i]);
        // Recovering the signs' term from the first bound saves reading them.
        const float sign_term =
            (lanes[lane] - (input.constants[i] + offset * query.offset_weight +
                            std::abs(offset) * query.offset_magnitude_weight)) *
            (scale / GetScaleFactor(input.sign_factor_words[i]));
        const float refined =
            input.constants[i] +
            (input.partial_bounds[i] +
             (sign_term * sign_term_weight + scale * input.scale_weights[i]));
        const float bound = refined > lanes[lane] ? refined : lanes[lane];
        lanes[lane] = bound > input.run_bounds[i] ? bound : input.run_bounds[i];
      }
      std::memcpy(output + first, lanes, sizeof(lanes));
    }
  });
}

}  // namespace sivf
