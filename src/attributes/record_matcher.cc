#include "attributes/record_matcher.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "attributes/filter.h"
#include "attributes/row_mask.h"

namespace sivf {
namespace {

// Holds the masks of an ordinary filter without an allocation.
constexpr size_t kInlineWordCount = 32;

// Calls `visit` with the key of a scalar, or with that of each array element.
template <typename Visit>
void VisitKeys(Attribute attribute, Visit visit) {
  if (!IsArrayType(attribute.type)) return visit(attribute.key);
  while (const auto key = TakeElementKey(attribute.key)) visit(*key);
}

}  // namespace

RecordMatcher::RecordMatcher(const proto::Filter& filter) {
  std::vector<std::vector<Bound>> field_bounds;
  AddOperand(filter, root_, field_bounds);
  for (size_t i = 0; i < fields_.size(); ++i) {
    fields_[i].BuildIntervals(std::move(field_bounds[i]));
    fields_[i].word_offset = word_count_;
    word_count_ += fields_[i].GetWordCount();
  }
}

void RecordMatcher::AddOperand(const proto::Filter& filter, Clause& parent,
                               std::vector<std::vector<Bound>>& field_bounds) {
  std::vector<Clause>& siblings = parent.operand_clauses;
  if (filter.kind() != proto::Filter::COMPARISON) {
    Clause& clause = siblings.emplace_back(Clause{filter.kind()});
    for (const proto::Filter& operand : filter.operands()) {
      AddOperand(operand, clause, field_bounds);
    }
    return;
  }
  const uint32_t field_index =
      std::ranges::find(fields_, filter.field(), &Field::name) -
      fields_.begin();
  if (field_index == fields_.size()) {
    fields_.push_back({.name = filter.field()});
    field_bounds.emplace_back();
  }
  // An OR or NOT asks only whether any comparison holds, so they share a bit.
  auto shared = std::ranges::find_if(siblings, [&](const Clause& sibling) {
    return parent.kind() != proto::Filter::AND &&
           sibling.kind() == proto::Filter::COMPARISON &&
           sibling.field_index == field_index;
  });
  if (shared == siblings.end()) {
    shared = siblings.insert(shared,
                             {.field_index = field_index,
                              .bit_index = fields_[field_index].bit_count++});
  }
  std::vector<Bound>& bounds = field_bounds[field_index];
  for (const proto::KeyRange& range : filter.ranges()) {
    if (range.has_end() && range.end() <= range.begin()) continue;
    bounds.push_back({range.begin(), shared->bit_index, /*is_end=*/false});
    if (!range.has_end()) continue;
    bounds.push_back({range.end(), shared->bit_index, /*is_end=*/true});
  }
}

size_t RecordMatcher::Field::GetWordCount() const {
  return GetMaskWordCount(bit_count);
}

void RecordMatcher::Field::BuildIntervals(std::vector<Bound> bounds) {
  // The ranges of a single comparison are already in order.
  if (!std::ranges::is_sorted(bounds, {}, &Bound::key)) {
    std::ranges::sort(bounds, {}, &Bound::key);
  }
  std::vector<uint32_t> open_range_counts(bit_count);
  std::vector<uint64_t> mask(GetWordCount());
  for (size_t i = 0; i < bounds.size(); ++i) {
    const auto& [key, bit_index, is_end] = bounds[i];
    uint32_t& count = open_range_counts[bit_index];
    if (is_end ? --count == 0 : count++ == 0) {
      mask[bit_index / kMaskWordRowCount] ^= uint64_t{1}
                                             << (bit_index % kMaskWordRowCount);
    }
    if (i + 1 < bounds.size() && bounds[i + 1].key == key) continue;
    interval_begins.push_back(key);
    interval_masks.insert(interval_masks.end(), mask.begin(), mask.end());
  }
}

void RecordMatcher::Field::MarkComparisons(const PatchedRecord& record,
                                           uint64_t* mask) const {
  mask[0] |= 1;
  const std::optional<Attribute> attribute = record.FindAttribute(name);
  if (!attribute.has_value()) return;
  const size_t word_count = GetWordCount();
  VisitKeys(*attribute, [&](std::string_view key) {
    const size_t next_index = std::ranges::upper_bound(interval_begins, key) -
                              interval_begins.begin();
    if (next_index == 0) return;
    const uint64_t* words = &interval_masks[(next_index - 1) * word_count];
    for (size_t i = 0; i < word_count; ++i) mask[i] |= words[i];
  });
}

bool RecordMatcher::Matches(const PatchedRecord& record) const {
  absl::InlinedVector<uint64_t, kInlineWordCount> masks(word_count_);
  const auto compare = [&](const Clause& clause, uint64_t rows) {
    const Field& field = fields_[clause.field_index];
    uint64_t* const mask = &masks[field.word_offset];
    if (!IsRowMarked(mask, 0)) field.MarkComparisons(record, mask);
    return IsRowMarked(mask, clause.bit_index) ? rows : 0;
  };
  return EvaluateFilter(root_.operands().front(), /*rows=*/uint64_t{1},
                        compare) != 0;
}

size_t RecordMatcher::CountElements(const PatchedRecord& record) const {
  size_t count = 0;
  for (const Field& field : fields_) {
    const std::optional<Attribute> attribute = record.FindAttribute(field.name);
    if (!attribute.has_value() || !IsArrayType(attribute->type)) continue;
    VisitKeys(*attribute, [&](std::string_view /*key*/) { ++count; });
  }
  return count;
}

}  // namespace sivf
