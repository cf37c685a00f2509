#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "attributes/patch.h"
#include "sivf/attributes.pb.h"

namespace sivf {

// Evaluates one filter for records. Each value or array element is looked up
// once for all comparisons of its field, so a record takes time in proportion
// to its elements plus the clauses, and not to their product. Thread-safe.
class RecordMatcher {
 public:
  // Retains `filter`.
  explicit RecordMatcher(const proto::Filter& filter);

  bool Matches(const PatchedRecord& record) const;

  // Returns the number of array elements that Matches reads at most.
  size_t CountElements(const PatchedRecord& record) const;

 private:
  // A bound of a range of the comparisons that share a bit.
  struct Bound {
    std::string_view key;
    uint32_t bit_index = 0;
    bool is_end = false;
  };

  // The bounds of all comparisons of one field divide its keys into intervals.
  // Each has a mask of the comparisons that its keys satisfy.
  struct Field {
    size_t GetWordCount() const;
    void BuildIntervals(std::vector<Bound> bounds);
    // Sets the bits of the comparisons that `record` satisfies, and bit 0.
    void MarkComparisons(const PatchedRecord& record, uint64_t* mask) const;

    std::string_view name;
    uint32_t bit_count = 1;
    size_t word_offset = 0;  // Of its mask among those of all fields.
    std::vector<std::string_view> interval_begins;
    std::vector<uint64_t> interval_masks;
  };

  struct Clause {
    // EvaluateFilter fixes these two names.
    // NOLINTBEGIN(readability-identifier-naming)
    proto::Filter::Kind kind() const { return clause_kind; }
    const std::vector<Clause>& operands() const { return operand_clauses; }
    // NOLINTEND(readability-identifier-naming)

    proto::Filter::Kind clause_kind = proto::Filter::COMPARISON;
    uint32_t field_index = 0;
    uint32_t bit_index = 0;
    std::vector<Clause> operand_clauses;
  };

  // Adds the clause for `filter` to `parent`, and its bounds to those of the
  // same field.
  void AddOperand(const proto::Filter& filter, Clause& parent,
                  std::vector<std::vector<Bound>>& field_bounds);

  Clause root_ = {.clause_kind = proto::Filter::AND};
  std::vector<Field> fields_;
  size_t word_count_ = 0;  // Of all fields.
};

}  // namespace sivf
