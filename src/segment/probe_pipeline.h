#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "segment/quantizer.h"
#include "segment/reranker.h"
#include "segment/scanned_segments.h"
#include "segment/segment_scan.h"
#include "segment/survivor_buffer.h"

namespace sivf {

// A list that a query of a batch has yet to scan.
struct Probe {
  ListId list_id = 0;
  uint32_t query_index = 0;
};

// Takes probes through four stages: finding the list's runs, selecting its
// sub-lists, scanning their codes, and refining the passing rows. Each stage
// prefetches what the next reads, which runs after the stages of other probes.
// Memory is reused.
class ProbePipeline {
 public:
  ProbePipeline(const ScannedSegments& segments, Reranker& reranker)
      : segments_(segments), reranker_(reranker) {}

  // Adds the rows that pass to the `survivors` of their query, or offers them.
  void ScanProbes(std::span<const Probe> probes, std::span<ScanQuery> queries,
                  std::span<SurvivorBuffer> survivors);

 private:
  static constexpr size_t kStageCount = 4;

  struct DividedRun {
    RowLocation begin;
    const SubListTable* table = nullptr;
  };

  // The runs of one probe that share a prepared query.
  struct Visit {
    std::span<const CodeBlock> GetBlocks() const {
      return {blocks.data(), block_count};
    }

    const ScanQuery* query = nullptr;  // Null if the visit is absent.
    SurvivorBuffer* survivors = nullptr;
    std::span<const float> centroid;
    std::vector<ListRun> undivided_runs;
    std::vector<DividedRun> divided_runs;
    PreparedQuery prepared;
    // Only grows, because resizing it would initialize every element twice.
    std::vector<CodeBlock> blocks;
    size_t block_count = 0;
    std::vector<uint16_t> block_masks;  // Parallel to `blocks`, if masked.
    SurvivorBuffer unrefined;           // Its indexes are slots in `blocks`.
  };

  // Returns the visit that entered the pipeline `age` steps ago.
  Visit& GetVisit(size_t age) { return visits_[(step_ - age) % kStageCount]; }

  void StartVisits(ListId list_id, ScanQuery& query, SurvivorBuffer& survivors);
  // Runs the three later stages once.
  void AdvanceVisits();
  // Returns the start of a list's rows in one segment, as an empty block.
  CodeBlock LocateCodes(RowLocation begin) const;
  // Writes the blocks of the rows [`begin`, `end`) of `list`.
  CodeBlock* SplitRun(const CodeBlock& list, uint32_t begin, uint32_t end,
                      RunTerms terms, CodeBlock* output) const;
  void PlanBlocks(Visit& visit);
  CodeBlock* PlanSubLists(const DividedRun& run, const Visit& visit,
                          CodeBlock* output);
  // Sets the block masks, and removes the blocks whose mask is empty.
  void MaskBlocks(Visit& visit) const;
  void ScanBlocks(Visit& visit, std::span<const CodeBlock> next_blocks);
  void RefineRows(Visit& visit);

  const ScannedSegments& segments_;
  Reranker& reranker_;
  Metric metric_ = Metric::kL2;
  MatrixView centroids_;
  size_t code_word_count_ = 0;
  size_t refinement_word_count_ = 0;
  size_t tile_block_count_ = 0;
  bool is_masked_ = false;  // See RowFilter::GetRowMask.

  size_t step_ = 0;
  std::array<Visit, kStageCount> visits_;
  Quantizer quantizer_;
  SubListTable::Scratch scratch_;
  std::vector<ListRun> runs_;
};

}  // namespace sivf
