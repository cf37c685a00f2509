#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/types.h"
#include "codec/aligned_vector.h"
#include "codec/list_codes.h"
#include "codec/prepared_query.h"
#include "codec/scan_margins.h"

namespace sivf {

// The rows of one shared list in one segment.
struct ScannedList {
  // A result of ArrangeListCodes. Aligned to 4 bytes, and best to
  // kListCodesAlignment.
  const char* codes = nullptr;
  ListId list_id = 0;
  uint32_t first_position = 0;
  // If not null, the row at position p is skipped unless bit p % 64 of word
  // p / 64 is set.
  const uint64_t* row_mask = nullptr;
  // Whether most fine lists have no row in `row_mask`. No result depends on it.
  bool has_sparse_mask = false;
};

struct CodeCandidate {
  // Returns the row's selection key, which is at least `bound`. Rows that share
  // a bound above their distances, such as near duplicates in one list, keep
  // the order of their distances.
  double ComputeKey(double distance) const {
    if (distance >= bound) return distance;
    const double magnitude = std::abs(bound);
    return bound +
           0x1p-20 * magnitude * (magnitude / (magnitude + (bound - distance)));
  }

  uint32_t list_index;  // In the argument of Start.
  uint32_t position;
  // An estimated lower bound of the distance. It depends only on the query, k,
  // the margins and the list's codes.
  double bound;
};

struct CodeScanWork {
  uint64_t center_count = 0;
  uint64_t fine_code_count = 0;
  uint64_t row_code_count = 0;
  uint64_t refinement_count = 0;
};

// Finds the rows whose bounds reach a threshold. A row's bound is the greatest
// of those of its local list, its fine list, its code and its refinement. Each
// stage handles the entries of all lists together, so that its cache misses
// overlap, and the lowest bounds first, so that an estimate of the final
// threshold prunes the others. Memory is reused; it is at most 40 bytes per row
// of the lists. Not thread-safe.
class CodeScan {
 public:
  // The arguments must outlive the following calls. Requires `k` >= 1.
  void Start(const PreparedQuery& query, const ScanMargins& margins, size_t k,
             std::span<const ScannedList> lists);

  // Returns the next rows to read, which are valid until the next call. The
  // result is empty only once all rows whose bound is at most `threshold` have
  // been returned. No row is returned twice. `threshold` must not exceed that
  // of an earlier call since Start.
  std::span<const CodeCandidate> TakeCandidates(double threshold);

  // Returns the work since Start.
  const CodeScanWork& GetWork() const { return work_; }

 private:
  struct Sections {
    const uint32_t* fine_codes;
    const uint32_t* row_codes;
    const uint32_t* refinements;
  };

  struct ScoredLocalList {
    const LocalList* list;
    uint32_t list_index;
    float score;
  };

  // What the entries of a list at any level share.
  struct Parent {
    float score;
    float bound;
    uint32_t list_index;
    // In a fine block, the row width of its local list. In a row block, what
    // the bound adds to the inner product with a row's codewords.
    float width;
  };

  struct Block {
    Parent parent;
    const uint32_t* words;
    uint32_t first_row;  // Of the block, or of a fine block's local list.
    uint16_t size;
    uint16_t lane_mask;
  };

  // The scanned entries of one level. An entry's slot is 16 times the index of
  // its block, plus its lane. Its bound is infinite once the next stage has it.
  // The vectors only grow, since resizing would initialize their elements.
  struct Level {
    size_t GetSlotCount() const { return block_count * kBlockCodeCount; }

    std::vector<Block> blocks;
    size_t block_count = 0;
    AlignedVector<float> bounds;
  };

  void ScoreCenters();
  // Writes the blocks of at least one row of a list, and returns their count.
  // May overwrite 3 further `blocks`.
  static size_t WriteRowBlocks(Parent parent, const uint32_t* row_codes,
                               size_t word_count, FineListRows rows,
                               Block* blocks);

  // Refines all rows whose bound is at most the result, which is the lower of
  // `limit` and an estimate of the score at `rank_`.
  float Advance(float limit);
  float EstimateLimit(size_t rank, float limit) const;

  // These scan the children of the lowest `max_count` lists whose bound is at
  // most `limit`, and return whether that left none.
  bool ExpandLocalLists(float limit, size_t max_count);
  bool ExpandFineLists(float limit, size_t max_count);
  void ScanFineBlocks(size_t first_block);
  void QueueRowBlocks(std::span<const uint32_t> fine_slots);
  // Masks the lanes of the queued blocks, and removes those without any.
  void ApplyRowMasks();
  // Moves the queued blocks with a bound up to `max_bound_` to `rows_`, and
  // discards the others.
  void ScanRowBlocks();
  // Refines the rows from `first_block` on whose bound is at most `limit`.
  void RefineRows(size_t first_block, float limit);
  // Writes those rows to `row_slots_`, and returns their count.
  size_t SelectRowSlots(size_t first_block, float limit);
  void RefineBatch(std::span<const uint32_t> slots);
  void ApplyRefinements(size_t first);

  // Writes to `slots_` the indexes of the `bounds` up to `limit`, and returns
  // their count.
  size_t SelectSlots(const float* bounds, size_t count, float limit);
  // The same for about the lowest `max_count`. Clears `is_complete` if it left
  // any.
  size_t SelectLowestSlots(const float* bounds, size_t count, float limit,
                           size_t max_count, bool& is_complete);

  const PreparedQuery* query_ = nullptr;
  ScanMargins margins_;
  std::span<const ScannedList> lists_;
  bool has_row_mask_ = false;       // In any list.
  std::vector<Sections> sections_;  // By list.
  size_t row_word_count_ = 0;
  size_t rank_ = 0;
  float refined_limit_ = 0;  // All rows up to it are refined.
  float max_bound_ = 0;      // The latest threshold, as a score.
  CodeScanWork work_;

  std::vector<ScoredLocalList> locals_;
  std::vector<const int8_t*> centers_;
  AlignedVector<float> local_bounds_;
  Level fine_;
  AlignedVector<float> fine_scores_;
  AlignedVector<uint32_t> fine_row_words_;  // Packed FineListRows.
  std::vector<float> fine_cutoffs_;         // By block.
  std::vector<Block> queued_blocks_;        // Of rows that are not scanned yet.
  size_t queued_block_count_ = 0;
  Level rows_;
  AlignedVector<int16_t> row_sums_;  // Of the table entries, halved.
  AlignedVector<float> row_minima_;  // By block: at most its lowest bound.
  std::vector<uint32_t> row_slots_;

  // By refined row.
  size_t refined_count_ = 0;
  std::vector<uint32_t> refined_slots_;
  std::vector<const uint32_t*> records_;
  AlignedVector<float> parent_scores_;
  AlignedVector<float> estimates_;
  AlignedVector<float> bounds_;

  std::vector<uint32_t> slots_;
  std::vector<CodeCandidate> candidates_;
};

}  // namespace sivf
