#include "attributes/row_matcher.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "attributes/filter.h"
#include "kernels/instruction_set.h"

namespace sivf {
namespace {

// Marking candidates costs time for the whole segment, so it is worthwhile only
// for a filter so selective that a search probes a large part of the segment.
constexpr size_t kMinRowsPerCandidate = 32;

// With more ranges, one binary search per row is faster than a pass per range.
constexpr size_t kMaxVectorizedRangeCount = 16;

// Rough CPU times in nanoseconds; see journal/filter-cost.md.
constexpr double kRangePassTime = 0.1;     // Per row and range.
constexpr double kCodeSearchTime = 1;      // Per code and step of the search.
constexpr double kPostingLookupTime = 40;  // Per code and block.
constexpr double kPostingTime = 1;
constexpr double kUpdatedValueTime = 30;  // Per value or element.

// Returns 1 for a scalar column.
double GetMeanCodeCount(const AttributeColumn* column) {
  if (column == nullptr) return 1;
  return 1 + (static_cast<double>(column->element_codes.size()) /
              static_cast<double>(column->codes.size()));
}

// Returns a mask of those of the 64 `codes` that are in [begin, end).
[[gnu::always_inline]] inline uint64_t FindCodesInRange(const uint32_t* codes,
                                                        uint32_t begin,
                                                        uint32_t end) {
  constexpr size_t kLaneCount = 16;
  using Codes = uint32_t __attribute__((ext_vector_type(kLaneCount)));
  using Flags = bool __attribute__((ext_vector_type(kLaneCount)));
  uint64_t mask = 0;
  for (size_t i = 0; i < kMaskWordRowCount; i += kLaneCount) {
    Codes lanes;
    std::memcpy(&lanes, codes + i, sizeof(lanes));
    const Flags flags =
        __builtin_convertvector(lanes - begin < end - begin, Flags);
    mask |= uint64_t{std::bit_cast<uint16_t>(flags)} << i;
  }
  return mask;
}

}  // namespace

// Consecutive mask words, which share one traversal of the filter.
struct RowMatcher::MaskBlock {
  static constexpr size_t kWordCount = 16;

  friend bool operator==(const MaskBlock&, const MaskBlock&) = default;

  friend MaskBlock operator&(MaskBlock left, const MaskBlock& right) {
    for (size_t i = 0; i < kWordCount; ++i) left.words[i] &= right.words[i];
    return left;
  }

  friend MaskBlock operator~(MaskBlock block) {
    for (uint64_t& word : block.words) word = ~word;
    return block;
  }

  std::array<uint64_t, kWordCount> words = {};
};

RowMatcher::RowMatcher(const proto::Filter& filter,
                       const AttributeColumns& columns, size_t row_count,
                       const UpdatedColumns& updates)
    : root_(BindClause(filter, columns, row_count, updates)) {
  const size_t word_count = GetMaskWordCount(row_count);
  if (root_.max_match_count * kMinRowsPerCandidate <= row_count) {
    candidates_.resize(word_count);
    do_candidates_match_ = MarkCandidates(root_);
  }
  if (do_candidates_match_) return;
  matches_ = std::make_unique_for_overwrite<uint64_t[]>(word_count);
  evaluated_words_ = std::vector<std::atomic<uint16_t>>(
      (word_count / MaskBlock::kWordCount) + 1);
}

RowMatcher::Clause RowMatcher::BindClause(const proto::Filter& filter,
                                          const AttributeColumns& columns,
                                          size_t row_count,
                                          const UpdatedColumns& updates) {
  Clause clause = {.clause_kind = filter.kind()};
  if (filter.kind() == proto::Filter::COMPARISON) {
    clause.column = columns.FindColumn(filter.field());
    if (clause.column != nullptr) BindComparison(filter, clause);
    if (updates.FindColumn(filter.field()) != nullptr) {
      clause.updates = std::make_shared<UpdatedComparison>(filter, updates);
      clause.max_match_count += updates.GetMaxRowCount();
      clause.row_nanoseconds +=
          kUpdatedValueTime * GetMeanCodeCount(clause.column) *
          std::min(1.0, static_cast<double>(updates.GetMaxRowCount()) /
                            static_cast<double>(row_count));
    }
    // Several elements of one array may match.
    clause.max_match_count = std::min(clause.max_match_count, row_count);
    return clause;
  }
  std::vector<Clause>& operands = clause.operand_clauses;
  size_t total_count = 0;
  for (const proto::Filter& operand : filter.operands()) {
    operands.push_back(BindClause(operand, columns, row_count, updates));
    total_count += operands.back().max_match_count;
    clause.row_nanoseconds += operands.back().row_nanoseconds;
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
    if (codes.begin < codes.end) AddCodeRange(codes, clause);
  }
  clause.max_match_count = clause.posting_count;
  clause.row_nanoseconds = EstimateComparisonNanoseconds(clause);
  if (column.shared_arrays == nullptr) return;
  const Clause& shared =
      clause.operand_clauses.emplace_back(BindSharedArrays(clause));
  clause.max_match_count += shared.posting_count;
  clause.row_nanoseconds += EstimateComparisonNanoseconds(shared);
}

RowMatcher::Clause RowMatcher::BindSharedArrays(const Clause& comparison) {
  Clause clause = {.column = comparison.column->shared_arrays.get()};
  uint32_t code = 0;
  for (const std::vector<uint32_t>& elements :
       comparison.column->shared_element_codes) {
    const auto has_element = [&elements](const CodeRange& range) {
      const auto element = std::ranges::lower_bound(elements, range.begin);
      return element != elements.end() && *element < range.end;
    };
    ++code;
    if (std::ranges::any_of(comparison.ranges, has_element)) {
      AddCodeRange({code, code + 1}, clause);
    }
  }
  return clause;
}

void RowMatcher::AddCodeRange(CodeRange codes, Clause& clause) {
  clause.code_count += codes.end - codes.begin;
  clause.posting_count += clause.column->GetRows(codes.begin, codes.end).size();
  if (!clause.ranges.empty() && clause.ranges.back().end == codes.begin) {
    clause.ranges.back().end = codes.end;
  } else {
    clause.ranges.push_back(codes);
  }
}

double RowMatcher::EstimatePostingNanoseconds(const Clause& clause,
                                              size_t row_count) {
  return (kPostingLookupTime * static_cast<double>(clause.code_count)) +
         (kPostingTime * static_cast<double>(clause.posting_count * row_count) /
          static_cast<double>(clause.column->codes.size()));
}

double RowMatcher::EstimateSearchNanoseconds(const Clause& clause) {
  return kCodeSearchTime * GetMeanCodeCount(clause.column) *
         static_cast<double>(1 + std::bit_width(clause.ranges.size()));
}

double RowMatcher::EstimateComparisonNanoseconds(const Clause& clause) {
  if (clause.ranges.empty()) return 0;
  if (IsArrayType(clause.column->type)) {
    // A search evaluates lists, which may fill only a part of a block.
    constexpr size_t kRowCount = 4 * kMaskWordRowCount;
    return std::min(EstimatePostingNanoseconds(clause, kRowCount) / kRowCount,
                    EstimateSearchNanoseconds(clause));
  }
  return clause.ranges.size() > kMaxVectorizedRangeCount
             ? EstimateSearchNanoseconds(clause)
             : kRangePassTime * static_cast<double>(clause.ranges.size());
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
  if (clause.updates != nullptr) {
    for (size_t i = 0; i < candidates_.size(); ++i) {
      candidates_[i] |= clause.updates->GetColumn().GetMaskWord(i);
    }
  }
  bool do_all_match = clause.updates == nullptr;
  for (const Clause& operand : clause.operands()) {
    do_all_match = MarkCandidates(operand) && do_all_match;
  }
  return do_all_match;
}

RowMatcher::MaskBlock RowMatcher::CompareValues(const Clause& clause,
                                                size_t first_word_index,
                                                const MaskBlock& rows) {
  MaskBlock matches = CompareCodes(clause, first_word_index, rows);
  for (const Clause& shared : clause.operands()) {
    matches = ~(~matches & ~CompareCodes(shared, first_word_index, rows));
  }
  if (clause.updates == nullptr) return matches;
  for (size_t i = 0; i < MaskBlock::kWordCount; ++i) {
    matches.words[i] = clause.updates->CorrectMatches(
        first_word_index + i, rows.words[i], matches.words[i]);
  }
  return matches;
}

RowMatcher::MaskBlock RowMatcher::CompareCodes(const Clause& clause,
                                               size_t first_word_index,
                                               const MaskBlock& rows) {
  MaskBlock matches;
  if (clause.ranges.empty()) return matches;
  const bool is_array = IsArrayType(clause.column->type);
  if (is_array) {
    const size_t row_count = CountMarkedRows(
        rows.words.data(), 0, MaskBlock::kWordCount * kMaskWordRowCount);
    const size_t word_count =
        MaskBlock::kWordCount - std::ranges::count(rows.words, 0);
    if (EstimatePostingNanoseconds(clause, word_count * kMaskWordRowCount) <
        EstimateSearchNanoseconds(clause) * static_cast<double>(row_count)) {
      return ReadPostings(clause, first_word_index, rows);
    }
  }
  if (is_array || clause.ranges.size() > kMaxVectorizedRangeCount) {
    for (size_t i = 0; i < MaskBlock::kWordCount; ++i) {
      if (rows.words[i] == 0) continue;
      matches.words[i] =
          SearchCodes(clause, first_word_index + i, rows.words[i]);
    }
    return matches;
  }
  RunVectorized([&] {
    for (const auto [begin, end] : clause.ranges) {
      for (size_t i = 0; i < MaskBlock::kWordCount; ++i) {
        if (rows.words[i] == 0) continue;  // As beyond the end of the column.
        matches.words[i] |=
            rows.words[i] &
            FindCodesInRange(
                &clause.column
                     ->codes[(first_word_index + i) * kMaskWordRowCount],
                begin, end);
      }
    }
  });
  return matches;
}

RowMatcher::MaskBlock RowMatcher::ReadPostings(const Clause& clause,
                                               size_t first_word_index,
                                               const MaskBlock& rows) {
  size_t begin_word = first_word_index + MaskBlock::kWordCount;
  size_t end_word = 0;
  for (size_t i = 0; i < MaskBlock::kWordCount; ++i) {
    if (rows.words[i] == 0) continue;
    begin_word = std::min(begin_word, first_word_index + i);
    end_word = first_word_index + i + 1;
  }
  MaskBlock matches;
  for (const auto [begin, end] : clause.ranges) {
    for (uint32_t code = begin; code < end; ++code) {
      const auto postings = clause.column->GetRows(code, code + 1);
      for (auto row = std::lower_bound(postings.begin(), postings.end(),
                                       begin_word * kMaskWordRowCount);
           row != postings.end() && *row < end_word * kMaskWordRowCount;
           ++row) {
        matches.words[(*row / kMaskWordRowCount) - first_word_index] |=
            uint64_t{1} << (*row % kMaskWordRowCount);
      }
    }
  }
  return matches & rows;
}

uint64_t RowMatcher::SearchCodes(const Clause& clause, size_t word_index,
                                 uint64_t rows) {
  const uint32_t* const codes =
      &clause.column->codes[word_index * kMaskWordRowCount];
  const auto is_in_ranges = [&](uint32_t code) {
    const auto range =
        std::ranges::upper_bound(clause.ranges, code, {}, &CodeRange::end);
    return range != clause.ranges.end() && range->begin <= code;
  };
  const bool is_array = IsArrayType(clause.column->type);
  uint64_t matches = 0;
  for (; rows != 0; rows &= rows - 1) {
    const int bit = std::countr_zero(rows);
    if (is_array
            ? std::ranges::any_of(clause.column->GetElementCodes(
                                      (word_index * kMaskWordRowCount) + bit),
                                  is_in_ranges)
            : is_in_ranges(codes[bit])) {
      matches |= uint64_t{1} << bit;
    }
  }
  return matches;
}

void RowMatcher::EvaluateWords(size_t begin, size_t end) const {
  const size_t first = begin - (begin % MaskBlock::kWordCount);
  std::atomic<uint16_t>& evaluated =
      evaluated_words_[first / MaskBlock::kWordCount];
  const uint16_t required = (1U << (end - first)) - (1U << (begin - first));
  if ((evaluated & required) == required) return;
  MaskBlock rows;
  for (size_t i = begin; i < end; ++i) {
    rows.words[i - first] = candidates_.empty() ? ~uint64_t{0} : candidates_[i];
  }
  const auto compare = [first](const Clause& clause, const MaskBlock& bits) {
    return CompareValues(clause, first, bits);
  };
  const MaskBlock matches = EvaluateFilter(root_, rows, compare);
  for (size_t i = begin; i < end; ++i) {
    std::atomic_ref(matches_[i])
        .store(matches.words[i - first], std::memory_order_relaxed);
  }
  evaluated |= required;
}

size_t RowMatcher::MarkRows(size_t begin, size_t end, uint64_t* mask) const {
  size_t index = begin / kMaskWordRowCount;
  const size_t end_index = GetMaskWordCount(end);
  if (do_candidates_match_) {
    std::copy_n(&candidates_[index], end_index - index, &mask[index]);
    return CountMarkedRows(mask, begin, end);
  }
  while (index < end_index) {
    const size_t block_end =
        std::min(end_index, index - (index % MaskBlock::kWordCount) +
                                MaskBlock::kWordCount);
    EvaluateWords(index, block_end);
    for (; index < block_end; ++index) {
      mask[index] =
          std::atomic_ref(matches_[index]).load(std::memory_order_relaxed);
    }
  }
  return CountMarkedRows(mask, begin, end);
}

}  // namespace sivf
