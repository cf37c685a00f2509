#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "attributes/columns.h"
#include "attributes/updated_columns.h"

namespace sivf {

// Finds the rows of one segment that match one filter. A selective filter marks
// its candidates from the inverted indexes at construction. Any other is
// evaluated on demand, so it costs time only for the rows that a scan probes,
// once for all queries. Thread-safe.
class RowMatcher {
 public:
  // Retains `columns`, which have `row_count` rows. `updates` replace theirs.
  RowMatcher(const proto::Filter& filter, const AttributeColumns& columns,
             size_t row_count, const UpdatedColumns& updates = {});

  // Returns an upper bound on the number of matching rows.
  size_t GetMaxMatchCount() const { return root_.max_match_count; }

  // Returns the rough CPU time in nanoseconds for which MarkRows evaluates one
  // row. No result depends on it.
  double GetRowNanoseconds() const {
    return do_candidates_match_ ? 0 : root_.row_nanoseconds;
  }

  // Writes those words of the row `mask` that cover the non-empty range [begin,
  // end), and returns the number of matches in the range.
  size_t MarkRows(size_t begin, size_t end, uint64_t* mask) const;

 private:
  struct MaskBlock;

  struct CodeRange {
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  // A clause of the filter in terms of the segment's codes.
  struct Clause {
    // EvaluateFilter fixes these two names.
    // NOLINTBEGIN(readability-identifier-naming)
    proto::Filter::Kind kind() const { return clause_kind; }
    const std::vector<Clause>& operands() const { return operand_clauses; }
    // NOLINTEND(readability-identifier-naming)

    proto::Filter::Kind clause_kind = proto::Filter::COMPARISON;
    // A comparison has one operand if its column has shared arrays.
    std::vector<Clause> operand_clauses;
    const AttributeColumn* column = nullptr;
    std::vector<CodeRange> ranges;  // Ascending, disjoint and non-empty.
    size_t code_count = 0;          // In `ranges`.
    size_t posting_count = 0;       // Of those codes.
    size_t max_match_count = 0;
    double row_nanoseconds = 0;  // With the operands.
    // Null unless an update names the field of a comparison.
    std::shared_ptr<const UpdatedComparison> updates;
  };

  static Clause BindClause(const proto::Filter& filter,
                           const AttributeColumns& columns, size_t row_count,
                           const UpdatedColumns& updates);
  static void BindComparison(const proto::Filter& filter, Clause& clause);
  // Returns the clause for the shared arrays of the column of `comparison`.
  static Clause BindSharedArrays(const Clause& comparison);
  // Requires that `codes` follow the ranges of `clause`.
  static void AddCodeRange(CodeRange codes, Clause& clause);
  // Return the rough times of ReadPostings for a range of `row_count` rows, and
  // of SearchCodes for one row.
  static double EstimatePostingNanoseconds(const Clause& clause,
                                           size_t row_count);
  static double EstimateSearchNanoseconds(const Clause& clause);
  static double EstimateComparisonNanoseconds(const Clause& clause);
  // Returns the bits of `rows` whose value satisfies `clause`.
  static MaskBlock CompareValues(const Clause& clause, size_t first_word_index,
                                 const MaskBlock& rows);
  // The same for the stored values.
  static MaskBlock CompareCodes(const Clause& clause, size_t first_word_index,
                                const MaskBlock& rows);
  // The same for an array column, from its inverted index.
  static MaskBlock ReadPostings(const Clause& clause, size_t first_word_index,
                                const MaskBlock& rows);
  static uint64_t SearchCodes(const Clause& clause, size_t word_index,
                              uint64_t rows);
  // Returns whether all rows that it marked match `clause`.
  bool MarkCandidates(const Clause& clause);
  // Fills the words [begin, end) of `matches_`, which are in one MaskBlock.
  void EvaluateWords(size_t begin, size_t end) const;

  Clause root_;
  std::vector<uint64_t> candidates_;  // Empty if every row is one.
  bool do_candidates_match_ = false;
  // Unless the candidates match: a row mask, and for each of its blocks a mask
  // of the initialized words. Threads that race to fill a word store one value.
  std::unique_ptr<uint64_t[]> matches_;
  mutable std::vector<std::atomic<uint16_t>> evaluated_words_;
};

}  // namespace sivf
