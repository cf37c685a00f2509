#include "codec/code_scan.h"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <utility>

#include "base/thread_pool.h"
#include "codec/block_operations.h"
#include "codec/bound_widths.h"
#include "codec/code_factors.h"
#include "codec/code_kernels.h"
#include "codec/value_selection.h"
#include "kernels/prefetch.h"

namespace sivf {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();
// Arrays have this many elements after those in use.
constexpr size_t kSpareCount = 64;
constexpr size_t kPrefetchRecordCount = 16;
constexpr size_t kLineWordCount = kCacheLineByteCount / sizeof(uint32_t);
constexpr size_t kPrefetchCenterCount = 4;
// A wide scan refines several 100,000 rows at once. The prefetched records of
// this many stay in the L2 cache.
constexpr size_t kRefinementBatchSize = 1024;

// The first round of Advance expands this many local lists, and this many fine
// lists more than its rank. Each further round expands 4 times as many.
constexpr size_t kFirstLocalCount = 24;
constexpr size_t kFirstFineCount = 14;
constexpr size_t kRoundGrowth = 4;
// A round first refines the lowest rows of this many blocks per rank.
constexpr float kLowestBlockFactor = 1.25F;

// A bound rises by this times what its fine list's score exceeds the cutoff.
constexpr float kCutoffSlope = 8;
constexpr size_t kMaxRank = size_t{1} << 32;

// Element i has the low i bits set.
constexpr auto kLaneMasks = [] {
  std::array<uint16_t, kBlockCodeCount + 1> masks = {};
  for (size_t i = 0; i < masks.size(); ++i) masks[i] = (1 << i) - 1;
  return masks;
}();

template <typename Vector>
SIVF_INLINE void ReserveElements(Vector& vector, size_t count) {
  if (vector.size() < count + kSpareCount) [[unlikely]] {
    vector.resize(count + count / 2 + kSpareCount);
  }
}

// Returns the score of the cutoff for the fine lists of `list`. Under kCosine,
// the cutoff is a multiple of the distance from a centroid of length 1, while
// the centers are shorter.
float ComputeCutoffScore(double cutoff, const ScoreScale& scale,
                         const LocalList& list) {
  constexpr double kTypicalMultiple = 1.25;

  if (scale.slope == 0) return kInfinity;
  const double gap = 1 - list.center_length;
  return static_cast<float>(
      (cutoff * list.center_length + kTypicalMultiple * gap * gap / 2) /
      scale.slope);
}

// Returns the Parent::width of row blocks, for `row_width` times the margin.
SIVF_INLINE float ComputeProductMargin(float row_width, float parent_score,
                                       float table_error) {
  return row_width * std::sqrt(std::max(parent_score, 0.0F)) + 2 * table_error;
}

// Returns a bit for each of `count` FineListRows in `row_words` that may have a
// row in `row_mask`. Their rows count from `first_position`.
uint32_t FindMarkedFineLists(const uint64_t* row_mask, size_t first_position,
                             const uint32_t* row_words, size_t count) {
  constexpr size_t kMaxTestedRowCount = 63;
  uint32_t lane_mask = 0;
  for (size_t lane = 0; lane < count; ++lane) {
    const auto rows = FineListRows::Unpack(row_words[lane]);
    const bool may_have_row =
        rows.row_count == 0 || rows.row_count > kMaxTestedRowCount ||
        GetLaneMask(row_mask, first_position + rows.first_row,
                    rows.row_count) != 0;
    lane_mask |= static_cast<uint32_t>(may_have_row) << lane;
  }
  return lane_mask;
}

}  // namespace

void CodeScan::Start(const PreparedQuery& query, const ScanMargins& margins,
                     size_t k, std::span<const ScannedList> lists) {
  query_ = &query;
  margins_ = margins;
  margins_.list *= GetListWidthFactor(k);
  lists_ = lists;
  has_row_mask_ = std::ranges::any_of(
      lists, [](const ScannedList& list) { return list.row_mask != nullptr; });
  row_word_count_ = query.codec_->GetSizes().row_word_count;
  rank_ = k;
  refined_limit_ = -kInfinity;
  work_ = {};
  fine_.block_count = 0;
  queued_block_count_ = 0;
  rows_.block_count = 0;
  fine_cutoffs_.clear();
  refined_count_ = 0;
  ScoreCenters();
}

void CodeScan::ScoreCenters() {
  const PreparedQuery& query = *query_;
  const Codec& codec = *query.codec_;
  const size_t size = codec.GetPaddedDimension();
  for (const ScannedList& list : lists_) __builtin_prefetch(list.codes);
  sections_.resize(lists_.size());
  locals_.clear();
  centers_.clear();
  for (uint32_t index = 0; index < lists_.size(); ++index) {
    const char* const codes = lists_[index].codes;
    const auto& header = *reinterpret_cast<const ListHeader*>(codes);
    const ListLayout layout(codec, header);
    const auto get_words = [&](size_t offset) {
      return reinterpret_cast<const uint32_t*>(codes + offset);
    };
    sections_[index] = {get_words(layout.fine_codes),
                        get_words(layout.row_codes),
                        get_words(layout.refinements)};
    if (header.local_count == 0) {
      locals_.push_back({nullptr, index});
      centers_.push_back(codec.GetCenterValues(lists_[index].list_id));
    }
    const auto* const locals = reinterpret_cast<const LocalList*>(&header + 1);
    for (size_t i = 0; i < header.local_count; ++i) {
      locals_.push_back({locals + i, index});
      centers_.push_back(
          reinterpret_cast<const int8_t*>(codes + layout.centers) + i * size);
    }
  }
  const size_t count = locals_.size();
  work_.center_count = count;
  // A local list is cheap to expand, and its bound is the less informative.
  const float local_margin = std::max(margins_.list, (1 + margins_.list) / 2);
  local_bounds_.assign(RoundUpToMultiple(count, kFloatLaneCount), kInfinity);
  RunKernel([&]<typename Kernels>(Kernels) SIVF_INLINE_LAMBDA {
    for (size_t i = 0; i < std::min(count, kPrefetchCenterCount); ++i) {
      PrefetchBytes(centers_[i], size);
    }
    for (size_t i = 0; i < count; ++i) {
      PrefetchBytes(centers_[std::min(i + kPrefetchCenterCount, count - 1)],
                    size);
      ScoredLocalList& local = locals_[i];
      const CenterScale& scale =
          local.list != nullptr
              ? local.list->center
              : codec.GetCenterScale(lists_[local.list_index].list_id);
      const double product =
          Kernels::ComputeIntegerDot(query.point_.data(), centers_[i], size);
      const auto squared_distance = static_cast<float>(
          query.squared_norm_ +
          scale.step * (double{scale.step} * scale.squared_norm -
                        2 * product * query.step_));
      const float distance = std::sqrt(std::max(squared_distance, 0.0F));
      // The factor covers the rounding of the sums of which this is a term.
      local.score =
          squared_distance * (1 - 0x1p-19F) -
          query.rounding_error_ * (2 * distance + query.rounding_error_);
      if (local.list != nullptr) {
        local_bounds_[i] =
            local.score + local.list->bias -
            local_margin * local.list->radius *
                (distance + query.rounding_error_) -
            kReachSlope * std::max(0.0F, local.list->reach - local.score);
      }
    }
  });
  for (const auto& [list, list_index, score] : locals_) {
    if (list != nullptr) continue;
    const auto& header =
        *reinterpret_cast<const ListHeader*>(lists_[list_index].codes);
    ReserveElements(queued_blocks_,
                    queued_block_count_ + header.row_count / kBlockCodeCount);
    queued_block_count_ += WriteRowBlocks(
        {score, std::numeric_limits<float>::lowest(), list_index,
         ComputeProductMargin(margins_.row * header.row_width, score,
                              query.row_table_.error)},
        sections_[list_index].row_codes, row_word_count_, {0, header.row_count},
        &queued_blocks_[queued_block_count_]);
    work_.row_code_count += header.row_count;
  }
}

SIVF_INLINE size_t CodeScan::WriteRowBlocks(Parent parent,
                                            const uint32_t* row_codes,
                                            size_t word_count,
                                            FineListRows rows, Block* blocks) {
  // A block is one vector, and adding `step` gives the next one.
  using BlockLanes = Lanes<uint64_t, 4>;
  static_assert(offsetof(Block, words) == 2 * sizeof(uint64_t) &&
                offsetof(Block, first_row) == 3 * sizeof(uint64_t));
  const BlockLanes step = {
      0, 0, kBlockCodeCount * word_count * sizeof(*row_codes), kBlockCodeCount};
  auto block = __builtin_bit_cast(
      BlockLanes,
      Block{parent, row_codes + rows.first_row * word_count, rows.first_row,
            kBlockCodeCount, kLaneMasks[kBlockCodeCount]});
  const size_t last = (rows.row_count - 1) / kBlockCodeCount;
  // Writing the first blocks unconditionally avoids a mispredicted branch.
  constexpr size_t kUnconditionalCount = 4;
#pragma unroll
  for (size_t i = 0; i < kUnconditionalCount; ++i, block += step)
    StoreLanes(blocks + i, block);
#pragma nounroll
  for (size_t i = kUnconditionalCount; i <= last; ++i, block += step)
    StoreLanes(blocks + i, block);
  const size_t last_size = rows.row_count - last * kBlockCodeCount;
  blocks[last].size = last_size;
  blocks[last].lane_mask = kLaneMasks[last_size];
  return last + 1;
}

std::span<const CodeCandidate> CodeScan::TakeCandidates(double threshold) {
  const ScoreScale& scale = query_->score_scale_;
  const float limit = scale.ToScore(threshold);
  max_bound_ = limit;
  size_t count = 0;
  for (float reached = -kInfinity; count == 0 && reached < limit;) {
    reached = Advance(limit);
    count = SelectSlots(bounds_.data(), refined_count_, reached);
    // If the threshold stays above the estimate, the rows read were not live.
    rank_ = std::min(2 * rank_ + kBlockCodeCount, kMaxRank);
  }
  candidates_.resize(count);
  for (size_t i = 0; i < count; ++i) {
    const uint32_t slot = refined_slots_[slots_[i]];
    const Block& block = rows_.blocks[slot / kBlockCodeCount];
    candidates_[i] = {
        block.parent.list_index,
        static_cast<uint32_t>(lists_[block.parent.list_index].first_position +
                              block.first_row + slot % kBlockCodeCount),
        scale.ToDistance(std::exchange(bounds_[slots_[i]], kInfinity))};
  }
  return candidates_;
}

float CodeScan::Advance(float limit) {
  limit = EstimateLimit(rank_, limit);
  if (limit <= refined_limit_) return limit;
  size_t local_count = kFirstLocalCount;
  size_t fine_count = kFirstFineCount + rank_;
  for (bool is_complete = false; !is_complete;) {
    const size_t first_block = rows_.block_count;
    const bool has_all_locals = ExpandLocalLists(limit, local_count);
    is_complete = ExpandFineLists(limit, fine_count) && has_all_locals;
    local_count = std::min(local_count * kRoundGrowth, kMaxRank);
    fine_count = std::min(fine_count * kRoundGrowth, kMaxRank);
    const size_t new_count = rows_.block_count - first_block;
    if (new_count > 0 && (!is_complete || new_count >= first_block)) {
      // The best of the new rows lower the limit for all others.
      RefineRows(
          first_block,
          FindLimitAtRank({&row_minima_[first_block],
                           RoundUpToMultiple(new_count, kFloatLaneCount)},
                          kLowestBlockFactor * rank_, limit));
      limit = EstimateLimit(rank_, limit);
    }
    // If the best lists have few rows within the limit, the others will hardly
    // lower it. One round then reads their codes in the order of the addresses.
    if (!is_complete && !has_row_mask_ && limit == max_bound_ &&
        EstimateLimit(rank_ / kRoundGrowth + 1, limit) == limit) {
      local_count = fine_count = kMaxRank;
    }
  }
  RefineRows(0, limit);
  refined_limit_ = std::max(refined_limit_, limit);
  return EstimateLimit(rank_, limit);
}

float CodeScan::EstimateLimit(size_t rank, float limit) const {
  if (refined_count_ < rank) return limit;
  return FindLimitAtRank(
      {estimates_.data(), RoundUpToMultiple(refined_count_, kFloatLaneCount)},
      rank, limit);
}

size_t CodeScan::SelectSlots(const float* bounds, size_t count, float limit) {
  ReserveElements(slots_, count);
  return SelectValues({bounds, RoundUpToMultiple(count, kFloatLaneCount)},
                      limit, slots_.data());
}

size_t CodeScan::SelectLowestSlots(const float* bounds, size_t count,
                                   float limit, size_t max_count,
                                   bool& is_complete) {
  const size_t selected_count = SelectSlots(bounds, count, limit);
  if (selected_count <= max_count + max_count / 2) return selected_count;
  const size_t lowest_count = SelectSlots(
      bounds, count,
      FindLimitAtRank({bounds, RoundUpToMultiple(count, kFloatLaneCount)},
                      max_count, limit));
  is_complete = lowest_count == selected_count;
  return lowest_count;
}

bool CodeScan::ExpandLocalLists(float limit, size_t max_count) {
  bool is_complete = true;
  const size_t count = SelectLowestSlots(local_bounds_.data(), locals_.size(),
                                         limit, max_count, is_complete);
  const size_t first_block = fine_.block_count;
  const size_t word_count = query_->codec_->GetSizes().fine_word_count;
  for (const uint32_t slot : std::span(slots_).first(count)) {
    const auto [list, list_index, score] = locals_[slot];
    const float bound = std::exchange(local_bounds_[slot], kInfinity);
    const uint32_t* const words =
        sections_[list_index].fine_codes + list->first_fine_list * word_count;
    ReserveElements(fine_.blocks,
                    fine_.block_count + list->fine_count / kBlockCodeCount);
    const float cutoff =
        ComputeCutoffScore(margins_.cutoff, query_->score_scale_, *list);
    for (uint32_t i = 0; i < list->fine_count; i += kBlockCodeCount) {
      const auto size =
          std::min<uint32_t>(kBlockCodeCount, list->fine_count - i);
      uint32_t lane_mask = kLaneMasks[size];
      if (const ScannedList& parent = lists_[list_index];
          parent.has_sparse_mask) {
        lane_mask = FindMarkedFineLists(
            parent.row_mask, parent.first_position + list->first_row,
            words + i * word_count + kFineRowsWordIndex * size, size);
        if (lane_mask == 0) continue;
      }
      fine_cutoffs_.push_back(cutoff);
      fine_.blocks[fine_.block_count++] = {
          {score, bound, list_index, list->row_width},
          words + i * word_count,
          list->first_row,
          static_cast<uint16_t>(size),
          static_cast<uint16_t>(lane_mask)};
    }
    work_.fine_code_count += list->fine_count;
  }
  if (first_block < fine_.block_count) ScanFineBlocks(first_block);
  return is_complete;
}

void CodeScan::ScanFineBlocks(size_t first_block) {
  ReserveElements(fine_.bounds, fine_.GetSlotCount());
  ReserveElements(fine_scores_, fine_.GetSlotCount());
  ReserveElements(fine_row_words_, fine_.GetSlotCount());
  RunKernel([&]<typename Kernels>(Kernels) SIVF_INLINE_LAMBDA {
    const CodeTable& table = query_->fine_table_;
    const size_t word_count = query_->codec_->GetSizes().fine_word_count;
    const Block* const blocks = fine_.blocks.data();
    float* const bounds = fine_.bounds.data();
    float* const scores = fine_scores_.data();
    const float margin = margins_.list;
    const float basis_error =
        2 * query_->codec_->GetParts().basis.GetProductError();
    VisitBlocks<Kernels>(
        blocks, first_block, fine_.block_count, word_count,
        CodeSizes::kFineFactorCount, table,
        [&](size_t index, const Int32x16& sums) SIVF_INLINE_LAMBDA {
          const Block block = blocks[index];
          const auto factors = LoadLanes<Int32x16>(block.words);
          const auto extents = LoadLanes<Int32x16>(block.words + block.size);
          const auto row_words = LoadLanes<Int32x16>(
              block.words + kFineRowsWordIndex * block.size);
          StoreLanes(&fine_row_words_[index * kBlockCodeCount], row_words);
          const Float32x16 reaches = UnpackLengths(row_words);
          const Float32x16 scales = UnpackLengths(factors);
          const Float32x16 estimate =
              (UnpackTerms(factors) + block.parent.score) -
              scales * (ConvertToFloats(sums) * (2 * table.step));
          const Float32x16 distance =
              ComputeRoots(estimate + scales * (2 * table.error));
          const Float32x16 score =
              estimate - scales * (2 * table.error + basis_error * distance);
          const Float32x16 bound =
              score + UnpackTerms(extents) -
              UnpackLengths(extents) * margin * distance -
              kReachSlope * SelectMaxima(reaches - score, Float32x16{}) +
              kCutoffSlope *
                  SelectMaxima(
                      score - SelectMaxima(reaches, BroadcastFloat(
                                                        fine_cutoffs_[index])),
                      Float32x16{});
          GetLanes(scores + index * kBlockCodeCount) = score;
          GetLanes(bounds + index * kBlockCodeCount) =
              MaskBounds(bound, block.parent.bound, block.lane_mask);
        });
  });
}

bool CodeScan::ExpandFineLists(float limit, size_t max_count) {
  bool is_complete = true;
  const size_t count = SelectLowestSlots(
      fine_.bounds.data(), fine_.GetSlotCount(), limit, max_count, is_complete);
  constexpr size_t kBatchSize = 32;
  for (size_t first = 0; first < count; first += kBatchSize) {
    QueueRowBlocks({&slots_[first], std::min(kBatchSize, count - first)});
  }
  if (has_row_mask_) ApplyRowMasks();
  if (queued_block_count_ > 0) ScanRowBlocks();
  return is_complete;
}

void CodeScan::QueueRowBlocks(std::span<const uint32_t> fine_slots) {
  // FineListRows has 8 bits for the row count.
  constexpr size_t kMaxBlockCount = (UINT8_MAX + 1) / kBlockCodeCount;
  ReserveElements(queued_blocks_,
                  queued_block_count_ + fine_slots.size() * kMaxBlockCount);
  RunVectorized([&] {
    // The members would be loaded again after each store.
    const Block* const blocks = fine_.blocks.data();
    const uint32_t* const row_words = fine_row_words_.data();
    const float* const scores = fine_scores_.data();
    float* const bounds = fine_.bounds.data();
    const Sections* const sections = sections_.data();
    const size_t word_count = row_word_count_;
    const float margin = margins_.row;
    const float table_error = query_->row_table_.error;
    Block* output = &queued_blocks_[queued_block_count_];
    size_t row_count = 0;
    for (const uint32_t slot : fine_slots) {
      const Block& block = blocks[slot / kBlockCodeCount];
      const uint32_t list_index = block.parent.list_index;
      auto rows = FineListRows::Unpack(row_words[slot]);
      rows.first_row += block.first_row;
      output += WriteRowBlocks(
          {scores[slot], std::exchange(bounds[slot], kInfinity), list_index,
           ComputeProductMargin(margin * block.parent.width, scores[slot],
                                table_error)},
          sections[list_index].row_codes, word_count, rows, output);
      row_count += rows.row_count;
    }
    queued_block_count_ = output - queued_blocks_.data();
    work_.row_code_count += row_count;
  });
}

void CodeScan::ApplyRowMasks() {
  size_t marked_count = 0;
  for (Block block : std::span(queued_blocks_).first(queued_block_count_)) {
    if (const ScannedList& list = lists_[block.parent.list_index];
        list.row_mask != nullptr) {
      block.lane_mask = GetLaneMask(
          list.row_mask, list.first_position + block.first_row, block.size);
      work_.row_code_count -= block.size - std::popcount(block.lane_mask);
    }
    queued_blocks_[marked_count] = block;
    marked_count += block.lane_mask != 0 ? 1 : 0;
  }
  queued_block_count_ = marked_count;
}

void CodeScan::ScanRowBlocks() {
  ThreadPool::YieldCore();
  const size_t count = std::exchange(queued_block_count_, 0);
  const size_t max_block_count = rows_.block_count + count;
  ReserveElements(rows_.blocks, max_block_count);
  ReserveElements(rows_.bounds, max_block_count * kBlockCodeCount);
  ReserveElements(row_sums_, max_block_count * kBlockCodeCount);
  ReserveElements(row_minima_, max_block_count);
  RunKernel([&]<typename Kernels>(Kernels) SIVF_INLINE_LAMBDA {
    const CodeTable& table = query_->row_table_;
    const Block* const blocks = queued_blocks_.data();
    Block* const kept_blocks = rows_.blocks.data();
    float* const bounds = rows_.bounds.data();
    float* const minima = row_minima_.data();
    int16_t* const halved_sums = row_sums_.data();
    const float step = 2 * table.step;
    const float max_bound = max_bound_;
    size_t kept_count = rows_.block_count;

    const auto bound_rows = [&](size_t index,
                                const Int32x16& sums) SIVF_INLINE_LAMBDA {
      const Block& block = blocks[index];
      const auto factors = LoadLanes<Int32x16>(block.words);
      const Float32x16 products =
          ConvertToFloats(sums) * step + block.parent.width;
      const Float32x16 bound =
          SelectMaxima((UnpackTerms(factors) + block.parent.score) -
                           UnpackLengths(factors) * products,
                       BroadcastFloat(block.parent.bound));
      const uint32_t lane_mask =
          block.lane_mask &
          Kernels::CompareValues(reinterpret_cast<const float*>(&bound),
                                 max_bound);
      if (lane_mask == 0) return;
      const Float32x16 masked_bound =
          MaskBounds(bound, block.parent.bound, block.lane_mask);
      kept_blocks[kept_count] = block;
      GetLanes(bounds + kept_count * kBlockCodeCount) = masked_bound;
      minima[kept_count] = FindMinimum(masked_bound);
      StoreLanes(halved_sums + kept_count * kBlockCodeCount,
                 __builtin_convertvector(sums >> 1, Lanes<int16_t>));
      ++kept_count;
    };
    SpecializeWordCount<6, 8>(
        row_word_count_, [&](auto word_count) SIVF_INLINE_LAMBDA {
          VisitBlocks<Kernels>(blocks, 0, count, word_count,
                               CodeSizes::kRowFactorCount, table, bound_rows);
        });
    rows_.block_count = kept_count;
  });
  std::fill_n(&row_minima_[rows_.block_count], kFloatLaneCount, kInfinity);
}

size_t CodeScan::SelectRowSlots(size_t first_block, float limit) {
  const size_t block_count = SelectSlots(
      row_minima_.data() + first_block, rows_.block_count - first_block, limit);
  ReserveElements(row_slots_, block_count * kBlockCodeCount);
  return RunKernel([&]<typename Kernels>(Kernels) SIVF_INLINE_LAMBDA {
    const float* const bounds = rows_.bounds.data();
    uint32_t* const slots = row_slots_.data();
    size_t count = 0;
    for (const uint32_t block : std::span(slots_).first(block_count)) {
      const uint32_t first = (first_block + block) * kBlockCodeCount;
      const uint32_t mask = Kernels::CompareValues(bounds + first, limit);
      Kernels::StoreIndexes(mask, first, slots + count);
      count += std::popcount(mask);
    }
    return count;
  });
}

void CodeScan::RefineRows(size_t first_block, float limit) {
  const size_t count = SelectRowSlots(first_block, limit);
  work_.refinement_count += count;
  for (size_t i = 0; i < count; i += kRefinementBatchSize) {
    ThreadPool::YieldCore();
    RefineBatch({&row_slots_[i], std::min(kRefinementBatchSize, count - i)});
  }
}

void CodeScan::RefineBatch(std::span<const uint32_t> slots) {
  const size_t count = slots.size();
  const size_t first = refined_count_;
  refined_count_ += count;
  ReserveElements(refined_slots_, refined_count_);
  ReserveElements(records_, refined_count_);
  for (auto* values : {&parent_scores_, &estimates_, &bounds_}) {
    ReserveElements(*values, refined_count_);
  }
  const size_t word_count = query_->codec_->GetSizes().refinement_word_count;
  for (size_t i = 0; i < count; ++i) {
    const uint32_t slot = slots[i];
    const Block& block = rows_.blocks[slot / kBlockCodeCount];
    const uint32_t* const record =
        sections_[block.parent.list_index].refinements +
        (block.first_row + slot % kBlockCodeCount) * word_count;
    // The size of a record divides that of a line, or is a multiple of it.
    for (size_t w = 0; w < word_count; w += kLineWordCount) {
      PrefetchToL2(record + w);
    }
    refined_slots_[first + i] = slot;
    records_[first + i] = record;
    parent_scores_[first + i] = block.parent.score;
    estimates_[first + i] = row_sums_[slot];  // ApplyRefinements replaces it.
    bounds_[first + i] = std::exchange(rows_.bounds[slot], kInfinity);
  }
  std::fill_n(&records_[refined_count_], kSpareCount,
              records_[refined_count_ - 1]);
  ApplyRefinements(first);
  std::fill_n(&estimates_[refined_count_], kFloatLaneCount, kInfinity);
  std::fill_n(&bounds_[refined_count_], kFloatLaneCount, kInfinity);
}

void CodeScan::ApplyRefinements(size_t first) {
  RunKernel([&]<typename Kernels>(Kernels) SIVF_INLINE_LAMBDA {
    const CodeTable& row_table = query_->row_table_;
    const CodeTable& table = query_->refinement_table_;
    constexpr size_t kFactorCount = CodeSizes::kRefinementFactorCount;
    const auto refine_rows = [&](auto word_count) SIVF_INLINE_LAMBDA {
      for (size_t i = first; i < refined_count_; i += kBlockCodeCount) {
        for (size_t j = 0; j < kBlockCodeCount; ++j) {
          for (size_t w = 0; w < word_count; w += kLineWordCount) {
            __builtin_prefetch(records_[i + j + kPrefetchRecordCount] + w);
          }
        }
        alignas(kCacheLineByteCount) uint32_t
            block[(kMaxCodeWordCount + kFactorCount) * kBlockCodeCount];
        TransposeRecords(&records_[i], word_count, block);
        Int32x16 sums;
        Kernels::template SumTableEntries<ByteOrder::kByCode>(
            block + kFactorCount * kBlockCodeCount, kBlockCodeCount,
            word_count - kFactorCount, table, sums, [] {});
        const auto factors = LoadLanes<Int32x16>(block);
        const auto scales = LoadLanes<Int32x16>(block + kBlockCodeCount);
        const Float32x16 first_scales = UnpackHighScales(scales);
        const Float32x16 second_scales = UnpackLowScales(scales);
        const Float32x16 parent_scores = GetLanes(&parent_scores_[i]);
        const Float32x16 estimate =
            (parent_scores + UnpackTerms(factors)) -
            first_scales * (GetLanes(&estimates_[i]) * (4 * row_table.step) +
                            2 * row_table.error) -
            second_scales *
                (ConvertToFloats(sums) * (2 * table.step) + 2 * table.error);
        const Float32x16 bound = estimate - UnpackLengths(factors) *
                                                margins_.refinement *
                                                ComputeRoots(parent_scores);
        const Float32x16 first_bound = GetLanes(&bounds_[i]);
        GetLanes(&estimates_[i]) = SelectMaxima(estimate, first_bound);
        GetLanes(&bounds_[i]) = SelectMaxima(bound, first_bound);
      }
    };
    SpecializeWordCount<8, 32>(query_->codec_->GetSizes().refinement_word_count,
                               refine_rows);
  });
}

}  // namespace sivf
