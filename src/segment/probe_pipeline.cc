#include "segment/probe_pipeline.h"

#include <algorithm>

#include "attributes/row_mask.h"
#include "kernels/prefetch.h"

namespace sivf {
namespace {

// Codes are prefetched one tile ahead.
constexpr size_t kMaxTileByteCount = 20480;
// The hardware prefetches the rest of a longer table.
constexpr size_t kMaxPrefetchedTableByteCount = 16384;
// Bounds the scratch memory of a long list.
constexpr size_t kMaxUnrefinedRowCount = 8192;

// Keeps those of the `row_count` rows of `scan` that `block_masks` mark, and
// returns their count.
size_t KeepMarkedRows(const CodeScan& scan, size_t row_count,
                      std::span<const uint16_t> block_masks) {
  size_t kept_count = 0;
  for (size_t i = 0; i < row_count; ++i) {
    const uint32_t slot = scan.slots[i];
    scan.lower_bounds[kept_count] = scan.lower_bounds[i];
    scan.slots[kept_count] = slot;
    kept_count += (block_masks[slot / kCodeBlockRowCount] >>
                   (slot % kCodeBlockRowCount)) &
                  1;
  }
  return kept_count;
}

}  // namespace

void ProbePipeline::ScanProbes(std::span<const Probe> probes,
                               std::span<ScanQuery> queries,
                               std::span<SurvivorBuffer> survivors) {
  metric_ = segments_.GetModel().GetMetric();
  is_masked_ = reranker_.GetFilter().GetRowMask(0) != nullptr;
  centroids_ = segments_.GetModel().GetCentroids();
  code_word_count_ = GetCodeWordCount(centroids_.dimension);
  refinement_word_count_ = GetRefinementWordCount(centroids_.dimension);
  tile_block_count_ = std::clamp<size_t>(
      kMaxTileByteCount /
          (kCodeBlockRowCount * code_word_count_ * sizeof(uint32_t)),
      1, kMaxScanBlockCount);
  for (size_t i = 0; i < probes.size(); ++i) {
    if (i + 1 < probes.size()) {
      segments_.PrefetchRuns(probes[i + 1].list_id);
      PrefetchBytes(&queries[probes[i + 1].query_index], sizeof(ScanQuery));
    }
    const uint32_t index = probes[i].query_index;
    StartVisits(probes[i].list_id, queries[index], survivors[index]);
  }
  for (size_t i = 1; i < kStageCount; ++i) AdvanceVisits();
}

void ProbePipeline::StartVisits(ListId list_id, ScanQuery& query,
                                SurvivorBuffer& survivors) {
  query.scanned_row_count += segments_.FindRuns(list_id, runs_);
  while (!runs_.empty()) {
    Visit& visit = GetVisit(0);
    visit.query = &query;
    visit.survivors = &survivors;
    visit.centroid = centroids_.GetRow(list_id);
    PrefetchVector(visit.centroid);
    PrefetchVector(query.vector);
    PrefetchBytes(query.result, sizeof(TopK));
    PrefetchBytes(&survivors, sizeof(survivors));
    visit.divided_runs.clear();
    std::erase_if(runs_, [&](const ListRun& run) {
      if (run.row_count < kMinDividedRowCount) return false;
      const SubListTable* const table =
          segments_.GetSegment(run.begin.segment_index).FindSubLists(list_id);
      if (table == nullptr) return false;
      visit.divided_runs.push_back({run.begin, table});
      PrefetchBytes(table->GetWords().data(),
                    std::min(table->GetWords().size_bytes(),
                             kMaxPrefetchedTableByteCount));
      return true;
    });
    // Only under kL2 do both kinds of runs have the same residuals.
    visit.undivided_runs.clear();
    if (metric_ == Metric::kL2 || visit.divided_runs.empty()) {
      visit.undivided_runs.swap(runs_);
    }
    AdvanceVisits();
  }
}

void ProbePipeline::AdvanceVisits() {
  PlanBlocks(GetVisit(1));
  ScanBlocks(GetVisit(2), GetVisit(1).GetBlocks());
  RefineRows(GetVisit(3));
  GetVisit(3).query = nullptr;
  GetVisit(3).block_count = 0;
  ++step_;
}

inline CodeBlock ProbePipeline::LocateCodes(RowLocation begin) const {
  const Segment& segment = segments_.GetSegment(begin.segment_index);
  return {.words = segment.GetCodes(begin.position),
          .first_row_index = segments_.GetRowIndex(begin),
          .refinements = segment.GetRefinement(begin.position)};
}

inline CodeBlock* ProbePipeline::SplitRun(const CodeBlock& list, uint32_t begin,
                                          uint32_t end, RunTerms terms,
                                          CodeBlock* output) const {
  return SplitIntoBlocks(
      {list.words + begin * code_word_count_, end - begin,
       list.first_row_index + begin,
       list.refinements + begin * refinement_word_count_, terms},
      code_word_count_, refinement_word_count_, output);
}

void ProbePipeline::PlanBlocks(Visit& visit) {
  if (visit.query == nullptr) return;
  const bool is_divided = !visit.divided_runs.empty();
  quantizer_.SetCentroid(metric_, visit.centroid, is_divided);
  quantizer_.PrepareQuery(visit.query->vector, is_divided, visit.prepared);
  size_t capacity = kSplitBlockCount;
  for (const ListRun& run : visit.undivided_runs) {
    capacity += GetCodeBlockCount(run.row_count);
  }
  for (const DividedRun& run : visit.divided_runs) {
    capacity +=
        GetCodeBlockCount(run.table->GetEnds().back()) + run.table->GetSize();
  }
  if (visit.blocks.size() < capacity) visit.blocks.resize(capacity);
  CodeBlock* output = visit.blocks.data();
  for (const auto& [begin, row_count] : visit.undivided_runs) {
    output = SplitRun(LocateCodes(begin), 0, row_count,
                      visit.prepared.undivided_terms, output);
  }
  for (const DividedRun& run : visit.divided_runs) {
    output = PlanSubLists(run, visit, output);
  }
  visit.block_count = output - visit.blocks.data();
  if (is_masked_) MaskBlocks(visit);
}

void ProbePipeline::MaskBlocks(Visit& visit) const {
  visit.block_masks.resize(visit.blocks.size());
  size_t kept_count = 0;
  for (const CodeBlock& block : visit.GetBlocks()) {
    const auto [segment_index, position] =
        segments_.LocateRow(block.first_row_index);
    const uint64_t bits =
        GetRowBits(reranker_.GetFilter().GetRowMask(segment_index), position,
                   block.row_count);
    visit.blocks[kept_count] = block;
    visit.block_masks[kept_count] = bits;
    kept_count += bits != 0 ? 1 : 0;
  }
  visit.block_count = kept_count;
}

CodeBlock* ProbePipeline::PlanSubLists(const DividedRun& run,
                                       const Visit& visit, CodeBlock* output) {
  const std::span<const uint32_t> selected = run.table->SelectSubLists(
      visit.prepared.centroid_query, visit.query->result->GetK(),
      GetBoundThreshold(*visit.query), scratch_);
  const CodeBlock list = LocateCodes(run.begin);
  const std::span<const uint32_t> ends = run.table->GetEnds();
  for (const uint32_t index : selected) {
    const uint32_t begin = index == 0 ? 0 : ends[index - 1];
    output =
        SplitRun(list, begin, ends[index],
                 visit.prepared.MakeSubListTerms(
                     scratch_.squared_distances[index], scratch_.bounds[index]),
                 output);
  }
  return output;
}

void ProbePipeline::ScanBlocks(Visit& visit,
                               std::span<const CodeBlock> next_blocks) {
  const std::span<const CodeBlock> blocks = visit.GetBlocks();
  const auto get_tile = [this](std::span<const CodeBlock> rest) {
    return rest.first(std::min(rest.size(), tile_block_count_));
  };
  if (blocks.empty()) {
    PrefetchBlocks(get_tile(next_blocks), code_word_count_);
    return;
  }
  for (size_t begin = 0; begin < blocks.size();) {
    if (visit.unrefined.GetSize() > kMaxUnrefinedRowCount) RefineRows(visit);
    const std::span<const CodeBlock> tile = get_tile(blocks.subspan(begin));
    const CodeScan scan = visit.unrefined.BeginScan(
        visit.prepared.code_query, GetBoundThreshold(*visit.query),
        begin * kCodeBlockRowCount, tile.size());
    begin += tile.size();
    const size_t row_count = ScanCodes(
        tile,
        get_tile(begin < blocks.size() ? blocks.subspan(begin) : next_blocks),
        scan);
    visit.unrefined.FinishScan(
        is_masked_ ? KeepMarkedRows(scan, row_count, visit.block_masks)
                   : row_count);
  }
  visit.survivors->PrefetchEnd();
  reranker_.GetRefiner().PrefetchRows(visit.unrefined, blocks);
}

void ProbePipeline::RefineRows(Visit& visit) {
  if (visit.unrefined.GetSize() == 0) return;
  reranker_.RefineRows(visit.unrefined, visit.GetBlocks(), visit.prepared,
                       *visit.survivors, *visit.query);
}

}  // namespace sivf
