#include "segment/scan/quantized_scan.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <utility>

#include "attributes/row_mask.h"
#include "kernels/prefetch.h"

namespace sivf {
namespace {

constexpr int kPieceShift = 16;
constexpr uint32_t kMaxPieceRowCount = 1U << kPieceShift;
// These two bound the scratch memory of a thread.
constexpr size_t kMaxPieceCount = 4096;
constexpr size_t kMaxPendingRowCount = size_t{1} << 18;

// journal/scan-loop.md has the measurements behind the sizes of the rounds,
// which are in units of k, or of this if it is greater.
constexpr size_t kMinRoundUnit = 8;
// The first round of blocks. Each further round is kRoundGrowth times as large.
constexpr size_t kSeedBlockCount = 5;
constexpr size_t kRoundGrowth = 16;
constexpr size_t kRefinedRoundRowCount = 3;
// With more unrefined rows, a round of them first lowers the threshold.
constexpr size_t kMaxWaitingRowCount = 24;
// The first round takes its blocks from the nearest lists: this share of all.
constexpr size_t kSeedShareDivisor = 3;
// A round passes over all survivors, so it takes at least this share of them.
constexpr size_t kMaxRoundCount = 16;

// Of centroids, ahead of their use.
constexpr size_t kPrefetchByteCount = 4096;
// A prefetch waits for its address translation. So that these waits overlap,
// a tight loop first touches this many runs.
constexpr size_t kPrefetchRunCount = 256;

// Runs with equal keys share a prepared query.
std::pair<std::optional<ListId>, size_t> GetGroupKey(
    const ScannedSegments& segments, const ListRun& run) {
  return {run.entry->encoding.has_own_origin != 0 ? std::optional(run.list_id)
                                                  : std::nullopt,
          segments.GetSegment(run.segment_index).GetCodeLayout().axis_count};
}

template <typename T>
T* GrowToSize(std::vector<T>& values, size_t size) {
  if (values.size() < size) values.resize(size + size / 2);
  return values.data();
}

}  // namespace

void QuantizedScan::ScanRuns(std::span<ListRun> runs, const ScanQuery& query) {
  query_ = &query;
  pieces_.reserve(kMaxPieceCount);
  while (!runs.empty()) {
    const auto key = GetGroupKey(segments_, runs.front());
    const auto is_in_group = [&](const ListRun& run) {
      return GetGroupKey(segments_, run) == key;
    };
    // The runs of a list are adjacent.
    const auto end = std::ranges::find_if(runs, [&](const ListRun& run) {
      return key.first.value_or(run.list_id) != run.list_id;
    });
    group_runs_.clear();
    std::copy_if(runs.begin(), end, std::back_inserter(group_runs_),
                 is_in_group);
    runs = {std::remove_if(std::reverse_iterator(end), runs.rend(), is_in_group)
                .base(),
            runs.end()};
    ScanGroup(group_runs_);
  }
}

void QuantizedScan::ScanGroup(std::span<const ListRun> runs) {
  layout_ = &segments_.GetSegment(runs.front().segment_index).GetCodeLayout();
  prepared_.Reset(segments_.GetModel(), *layout_, query_->vector,
                  query_->result->GetK(),
                  GetGroupKey(segments_, runs.front()).first);
  list_ids_.clear();
  for (const ListRun& run : runs) {
    if (list_ids_.empty() || list_ids_.back() != run.list_id)
      list_ids_.push_back(run.list_id);
  }
  const size_t lookahead = std::min(
      list_ids_.size(), kPrefetchByteCount / query_->vector.size_bytes() + 1);
  for (size_t i = 0; i < lookahead; ++i) prepared_.PrefetchList(list_ids_[i]);
  for (const ListRun& run :
       runs.first(std::min(runs.size(), kPrefetchRunCount))) {
    __builtin_prefetch(segments_.GetSegment(run.segment_index).GetCodes() +
                       run.entry->code_offset);
  }
  prepared_.BuildTables();
  auto run = runs.begin();
  for (size_t i = 0; i < list_ids_.size(); ++i) {
    prepared_.MeasureList(
        list_ids_[i], list_ids_[std::min(i + lookahead, list_ids_.size() - 1)]);
    while (run != runs.end() && run->list_id == list_ids_[i]) AddRun(*run++);
  }
  ScanPieces();
}

void QuantizedScan::AddRun(const ListRun& run) {
  const Segment& segment = segments_.GetSegment(run.segment_index);
  const auto& [code_offset, begin, encoding] = *run.entry;
  const uint32_t row_count = run.GetRowCount();
  const uint32_t* const centroid_codes = segment.GetCodes() + code_offset;
  const uint32_t* const row_codes =
      centroid_codes +
      layout_->GetRowCodeOffset(row_count, encoding.IsDivided());
  for (uint32_t first = 0; first < row_count; first += kMaxPieceRowCount) {
    if (pieces_.size() == kMaxPieceCount ||
        piece_row_count_ >= kMaxPendingRowCount) {
      ScanPieces();
    }
    Piece& piece = pieces_.emplace_back();
    piece.codes = row_codes + first * layout_->row_word_count;
    piece.refinements = segment.GetRefinement(begin + first);
    piece.segment_index = run.segment_index;
    piece.begin = begin + first;
    piece.row_count = std::min(kMaxPieceRowCount, row_count - first);
    prepared_.ComputeRunTerms(encoding, piece.terms);
    piece_row_count_ += piece.row_count;
    if (encoding.IsDivided()) {
      AddCentroidCodes(centroid_codes + first / kCodeBlockRowCount *
                                            layout_->centroid_word_count);
    } else {
      AddUndividedBlocks();
    }
  }
}

void QuantizedScan::AddCentroidCodes(const uint32_t* words) {
  const Piece& piece = pieces_.back();
  const size_t word_count = kCodeBlockRowCount * layout_->centroid_word_count;
  const size_t centroid_count = GetCodeBlockCount(piece.row_count);
  const size_t count = GetCodeBlockCount(centroid_count);
  // These loads overlap with computing the terms of the remaining runs.
  PrefetchBytes(words,
                centroid_count * layout_->centroid_word_count * sizeof(*words));
  CodeBlock block = {.words = words,
                     .terms = &piece.terms.centroids,
                     .constant = piece.terms.constant,
                     .min_bound = -std::numeric_limits<float>::infinity(),
                     .first_index = static_cast<uint32_t>(pieces_.size() - 1)
                                    << kPieceShift,
                     .row_count = kCodeBlockRowCount,
                     .row_mask = GetFullRowMask(kCodeBlockRowCount)};
  CodeBlock* const output =
      GrowToSize(centroid_blocks_, centroid_block_count_ + count) +
      centroid_block_count_;
  for (size_t i = 0; i < count; ++i) {
    output[i] = block;
    block.words += word_count;
    block.first_index += kCodeBlockRowCount;
  }
  CodeBlock& last = output[count - 1];
  last.row_count = centroid_count - (count - 1) * kCodeBlockRowCount;
  last.row_mask = GetFullRowMask(last.row_count);
  centroid_block_count_ += count;
}

void QuantizedScan::AddUndividedBlocks() {
  const Piece& piece = pieces_.back();
  const size_t count = GetCodeBlockCount(piece.row_count);
  const uint32_t first_index = (pieces_.size() - 1) << kPieceShift;
  const SurvivorColumns output = unscanned_blocks_.BeginAppend(count);
  for (size_t i = 0; i < count; ++i) {
    output.lower_bounds[i] = -std::numeric_limits<float>::infinity();
    output.estimates[i] = piece.terms.constant;
    output.indexes[i] = first_index + i;
  }
  unscanned_blocks_.FinishAppend(count);
}

void QuantizedScan::ScanPieces() {
  const size_t unit = std::max(kMinRoundUnit, query_->result->GetK());
  const CodeQuery centroid_query = prepared_.GetCentroidQuery();
  std::span centroid_blocks(centroid_blocks_.data(),
                            std::exchange(centroid_block_count_, 0));
  size_t block_count = kSeedBlockCount * unit;
  if (std::isinf(GetThreshold())) {
    const size_t count = std::min(
        centroid_blocks.size(),
        std::max(block_count / 2, centroid_blocks.size() / kSeedShareDivisor));
    ScanBlocks(centroid_query, centroid_blocks.first(count), unscanned_blocks_);
    centroid_blocks = centroid_blocks.subspan(count);
    ScanLowestBlocks(block_count);
    LowerThreshold(unit);
  }
  ScanBlocks(centroid_query, centroid_blocks, unscanned_blocks_);
  while (unscanned_blocks_.GetSize() > 0) {
    block_count *= kRoundGrowth;
    ScanLowestBlocks(block_count);
    if (unscanned_blocks_.GetSize() > 0) LowerThreshold(unit);
  }
  while (unrefined_rows_.GetSize() > kMaxWaitingRowCount * unit) {
    LowerThreshold(unit);
    if (!std::isinf(GetThreshold())) break;
  }
  RefineLowestRows(unrefined_rows_.GetSize());
  while (refined_rows_.GetSize() > 0) RerankLowestRows(unit);
  pieces_.clear();
  piece_row_count_ = 0;
}

void QuantizedScan::LowerThreshold(size_t unit) {
  RefineLowestRows(kRefinedRoundRowCount * unit);
  // Somewhat more than k rows yield a much tighter threshold than k.
  RerankLowestRows(unit + unit / 5);
  unrefined_rows_.KeepPassing(GetThreshold());
  unscanned_blocks_.KeepPassing(GetThreshold());
}

void QuantizedScan::ScanLowestBlocks(size_t count) {
  unscanned_blocks_.MoveLowest(count, round_);
  const SurvivorColumns input = round_.GetColumns();
  const size_t word_count = layout_->row_word_count;
  const Piece* const pieces = pieces_.data();
  const std::span blocks(GrowToSize(row_blocks_, round_.GetSize()),
                         round_.GetSize());
  for (size_t i = 0; i < blocks.size(); ++i) {
    const uint32_t piece_index = input.indexes[i] >> kPieceShift;
    const Piece& piece = pieces[piece_index];
    const uint32_t first =
        input.indexes[i] % kMaxPieceRowCount * kCodeBlockRowCount;
    blocks[i] = {piece.codes + first * word_count,
                 &piece.terms.rows,
                 input.estimates[i],
                 input.lower_bounds[i],
                 (piece_index << kPieceShift) + first,
                 kCodeBlockRowCount,
                 GetFullRowMask(kCodeBlockRowCount)};
    if (const uint32_t rest = piece.row_count - first;
        rest < kCodeBlockRowCount) {
      blocks[i].row_count = rest;
      blocks[i].row_mask = GetFullRowMask(rest);
    }
  }
  const bool is_masked = reranker_.GetFilter().GetRowMask(0) != nullptr;
  ScanBlocks(prepared_.GetRowQuery(), is_masked ? MaskBlocks(blocks) : blocks,
             unrefined_rows_);
}

std::span<CodeBlock> QuantizedScan::MaskBlocks(
    std::span<CodeBlock> blocks) const {
  for (CodeBlock& block : blocks) {
    const auto [segment_index, position] = LocateRow(block.first_index);
    block.row_mask = GetRowBits(reranker_.GetFilter().GetRowMask(segment_index),
                                position, block.row_count);
  }
  size_t count = 0;
  for (const CodeBlock& block : blocks) {
    blocks[count] = block;
    count += block.row_mask != 0 ? 1 : 0;
  }
  return blocks.first(count);
}

RowLocation QuantizedScan::LocateRow(uint32_t index) const {
  const Piece& piece = pieces_[index >> kPieceShift];
  return {piece.segment_index, piece.begin + index % kMaxPieceRowCount};
}

void QuantizedScan::RefineLowestRows(size_t count) {
  unrefined_rows_.MoveLowest(
      std::max(count, unrefined_rows_.GetSize() / kMaxRoundCount), round_);
  const SurvivorColumns input = round_.GetColumns();
  const std::span rows(GrowToSize(refiner_rows_, round_.GetSize()),
                       round_.GetSize());
  for (size_t i = 0; i < rows.size(); ++i) {
    const Piece& piece = pieces_[input.indexes[i] >> kPieceShift];
    rows[i] = {piece.refinements + input.indexes[i] % kMaxPieceRowCount *
                                       layout_->refinement_word_count,
               &piece.terms.refinements};
  }
  refiner_.RefineRows(prepared_.GetRefinementQuery(), rows, input);
  refined_rows_.AddPassing(round_, GetThreshold());
}

void QuantizedScan::RerankLowestRows(size_t count) {
  refined_rows_.MoveLowest(
      std::max(count, refined_rows_.GetSize() / kMaxRoundCount), round_);
  const SurvivorColumns input = round_.GetColumns();
  const std::span locations(GrowToSize(locations_, round_.GetSize()),
                            round_.GetSize());
  for (size_t i = 0; i < locations.size(); ++i) {
    locations[i] = LocateRow(input.indexes[i]);
  }
  reranker_.RerankRows(locations, input.lower_bounds, *query_);
  refined_rows_.KeepPassing(GetThreshold());
}

void QuantizedScan::ScanBlocks(const CodeQuery& query,
                               std::span<const CodeBlock> blocks,
                               SurvivorBuffer& output) const {
  output.FinishAppend(
      ScanCodes(query, blocks, GetThreshold(),
                output.BeginAppend(blocks.size() * kCodeBlockRowCount)));
}

}  // namespace sivf
