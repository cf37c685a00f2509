#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "segment/scan/prepared_query.h"
#include "segment/scan/refiner.h"
#include "segment/scan/reranker.h"
#include "segment/scan/scanned_segments.h"
#include "segment/scan/segment_scan.h"
#include "segment/scan/survivor_buffer.h"

namespace sivf {

// Takes one query through four stages: centroid codes select blocks, row codes
// select rows, refinement codes narrow their bounds, and the rest is reranked.
// Each stage handles the survivors of all lists together, so that its cache
// misses overlap, and the most promising ones first, so that the threshold is
// nearly final when it meets the others. See journal/scan-loop.md. Memory is
// reused.
class QuantizedScan {
 public:
  QuantizedScan(const ScannedSegments& segments, Reranker& reranker)
      : segments_(segments), reranker_(reranker) {}

  // Offers the rows of `runs` that can be among the results of `query`.
  // Reorders `runs`.
  void ScanRuns(std::span<ListRun> runs, const ScanQuery& query);

 private:
  // A run, or a part of a long one. The index of a survivor consists of the
  // index of its piece and that of the block or row within the piece.
  struct Piece {
    const uint32_t* codes = nullptr;
    const uint32_t* refinements = nullptr;
    uint32_t segment_index = 0;
    RowPosition begin = 0;
    uint32_t row_count = 0;
    RunTerms terms;
  };

  // Scans runs that share a layout and an origin.
  void ScanGroup(std::span<const ListRun> runs);
  // Adds the pieces of `run`, and their centroid codes or else their blocks.
  void AddRun(const ListRun& run);
  void AddCentroidCodes(const uint32_t* words);
  void AddUndividedBlocks();
  // Runs all stages, and removes the pieces.
  void ScanPieces();

  // These take about `count` survivors with the lowest estimates one stage on.
  void ScanLowestBlocks(size_t count);
  void RefineLowestRows(size_t count);
  void RerankLowestRows(size_t count);

  // Reranks the best unrefined rows, and applies the resulting threshold.
  // `unit` is about k.
  void LowerThreshold(size_t unit);

  // Applies the filter's row masks, and returns the blocks that keep a row.
  std::span<CodeBlock> MaskBlocks(std::span<CodeBlock> blocks) const;
  void ScanBlocks(const CodeQuery& query, std::span<const CodeBlock> blocks,
                  SurvivorBuffer& output) const;
  RowLocation LocateRow(uint32_t index) const;

  // Returns the query's threshold in the precision of lower bounds. Rounding is
  // monotonic, so a bound above it is also above the float64 threshold.
  float GetThreshold() const {
    return static_cast<float>(query_->result->GetThreshold());
  }

  const ScannedSegments& segments_;
  Reranker& reranker_;
  const ScanQuery* query_ = nullptr;
  const CodeLayout* layout_ = nullptr;
  PreparedQuery prepared_;
  Refiner refiner_;

  std::vector<ListRun> group_runs_;
  std::vector<ListId> list_ids_;  // Of `group_runs_`.
  std::vector<Piece> pieces_;     // Never reallocated, as blocks refer to it.
  size_t piece_row_count_ = 0;
  SurvivorBuffer unscanned_blocks_;
  SurvivorBuffer unrefined_rows_;
  SurvivorBuffer refined_rows_;

  // The input of the current stage. The vectors only grow, because resizing
  // them would initialize every element twice.
  SurvivorBuffer round_;
  std::vector<CodeBlock> centroid_blocks_;
  size_t centroid_block_count_ = 0;
  std::vector<CodeBlock> row_blocks_;
  std::vector<UnrefinedRow> refiner_rows_;
  std::vector<RowLocation> locations_;
};

}  // namespace sivf
