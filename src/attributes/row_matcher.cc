#include "attributes/row_matcher.h"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>

#include "attributes/filter.h"

namespace sivf {
namespace {

// Marking candidates costs time for the whole segment, so it is worthwhile only
// for a filter so selective that a search probes a large part of the segment.
constexpr size_t kMinRowsPerCandidate = 32;

// With more ranges, one binary search per row is faster than a pass per range.
constexpr size_t kMaxVectorizedRangeCount = 16;

using WordCodes = std::span<const uint32_t, kMaskWordRowCount>;

// Returns a mask of the `codes` in [begin, end).
uint64_t FindCodesInRange(WordCodes codes, uint32_t begin, uint32_t end) {
  alignas(__m128i) std::array<int8_t, kMaskWordRowCount> flags;
  for (size_t i = 0; i < flags.size(); ++i) {
    flags[i] = codes[i] - begin < end - begin ? -1 : 0;
  }
  uint64_t mask = 0;
  for (size_t i = 0; i < flags.size(); i += sizeof(__m128i)) {
    const auto* const vector = reinterpret_cast<const __m128i*>(&flags[i]);
    mask |= static_cast<uint64_t>(_mm_movemask_epi8(*vector)) << i;
  }
  return mask;
}

}  // namespace

RowMatcher::RowMatcher(const proto::Filter& filter,
                       const AttributeColumns& columns, size_t row_count)
    : root_(BindClause(filter, columns, row_count)) {
  if (root_.max_match_count * kMinRowsPerCandidate > row_count) return;
  candidates_.resize(GetMaskWordCount(row_count));
  do_candidates_match_ = MarkCandidates(root_);
}

RowMatcher::Clause RowMatcher::BindClause(const proto::Filter& filter,
                                          const AttributeColumns& columns,
                                          size_t row_count) {
  Clause clause = {.clause_kind = filter.kind()};
  if (filter.kind() == proto::Filter::COMPARISON) {
    clause.column = columns.FindColumn(filter.field());
    if (clause.column != nullptr) BindComparison(filter, clause);
    return clause;
  }
  std::vector<Clause>& operands = clause.operand_clauses;
  size_t total_count = 0;
  for (const proto::Filter& operand : filter.operands()) {
    operands.push_back(BindClause(operand, columns, row_count));
    total_count += operands.back().max_match_count;
  }
  // The most selective operand of an AND supplies its candidates.
  std::ranges::sort(operands, {}, &Clause::max_match_count);
  clause.max_match_count = row_count;
  if (filter.kind() == proto::Filter::OR) {
    clause.max_match_count = std::min(total_count, row_count);
  } else if (filter.kind() == proto::Filter::AND && !operands.empty()) {
    clause.max_match_count = operands.front().max_match_count;
  }
  return clause;
}

void RowMatcher::BindComparison(const proto::Filter& filter, Clause& clause) {
  const AttributeColumn& column = *clause.column;
  for (const proto::KeyRange& keys : filter.ranges()) {
    const CodeRange codes = {
        column.FindCode(keys.begin()),
        keys.has_end() ? column.FindCode(keys.end()) : column.GetCodeEnd()};
    if (codes.begin >= codes.end) continue;
    clause.max_match_count += column.GetRows(codes.begin, codes.end).size();
    if (!clause.ranges.empty() && clause.ranges.back().end == codes.begin) {
      clause.ranges.back().end = codes.end;
    } else {
      clause.ranges.push_back(codes);
    }
  }
}

// The bound on the root's matches excludes a NOT and an empty AND.
bool RowMatcher::MarkCandidates(const Clause& clause) {
  if (clause.kind() == proto::Filter::AND) {
    return MarkCandidates(clause.operands().front()) &&
           clause.operands().size() == 1;
  }
  for (const CodeRange& range : clause.ranges) {
    for (const uint32_t row : clause.column->GetRows(range.begin, range.end)) {
      candidates_[row / kMaskWordRowCount] |= uint64_t{1}
                                              << (row % kMaskWordRowCount);
    }
  }
  bool do_all_match = true;
  for (const Clause& operand : clause.operands()) {
    do_all_match = MarkCandidates(operand) && do_all_match;
  }
  return do_all_match;
}

uint64_t RowMatcher::CompareCodes(const Clause& clause, size_t word_index,
                                  uint64_t rows) {
  if (clause.ranges.empty()) return 0;
  const WordCodes codes(&clause.column->codes[word_index * kMaskWordRowCount],
                        kMaskWordRowCount);
  uint64_t matches = 0;
  if (clause.ranges.size() <= kMaxVectorizedRangeCount) {
    for (const CodeRange& range : clause.ranges) {
      matches |= FindCodesInRange(codes, range.begin, range.end);
    }
    return matches & rows;
  }
  for (; rows != 0; rows &= rows - 1) {
    const int bit = std::countr_zero(rows);
    const auto range = std::ranges::upper_bound(clause.ranges, codes[bit], {},
                                                &CodeRange::end);
    if (range != clause.ranges.end() && range->begin <= codes[bit]) {
      matches |= uint64_t{1} << bit;
    }
  }
  return matches;
}

inline uint64_t RowMatcher::MatchWord(size_t word_index) const {
  const uint64_t rows =
      candidates_.empty() ? ~uint64_t{0} : candidates_[word_index];
  if (do_candidates_match_ || rows == 0) return rows;
  return EvaluateFilter(root_, rows, [&](const Clause& clause, uint64_t bits) {
    return CompareCodes(clause, word_index, bits);
  });
}

size_t RowMatcher::MarkRows(size_t begin, size_t end, uint64_t* mask) const {
  for (size_t index = begin / kMaskWordRowCount; index < GetMaskWordCount(end);
       ++index) {
    mask[index] = MatchWord(index);
  }
  return CountMarkedRows(mask, begin, end);
}

}  // namespace sivf
