// Filters: their form in a request, their compilation, and their meaning.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "attributes/schema.h"
#include "base/status.h"

namespace sivf {

inline constexpr size_t kMaxFilterDepth = 32;
inline constexpr size_t kMaxFilterClauseCount = 1024;
inline constexpr size_t kMaxFilterValueCount = 10'000;

enum class FilterOperator : uint8_t { kEq, kIn, kGt, kGte, kLt, kLte, kPrefix };

// By FilterOperator.
inline constexpr std::array<std::string_view, 7> kFilterOperatorNames = {
    "eq", "in", "gt", "gte", "lt", "lte", "prefix"};

// By proto::Filter::Kind: the member of a request that marks the kind.
inline constexpr std::array<std::string_view, 4> kFilterKindNames = {
    "field", "and", "or", "not"};

// A filter as the client sent it, within the limits above.
struct FilterExpression {
  struct Comparison {
    FilterOperator filter_operator = FilterOperator::kEq;
    std::vector<AttributeValue> values;  // Exactly one, except for kIn.
  };

  proto::Filter::Kind kind = proto::Filter::COMPARISON;
  std::vector<FilterExpression> operands;
  std::string field;
  std::vector<Comparison> comparisons;  // All must hold for one element.
};

// Returns InvalidArgument, naming the clause's path from "filter", if a field
// is undeclared or a value has another type.
absl::StatusOr<proto::Filter> CompileFilter(const AttributeSchema& schema,
                                            const FilterExpression& expression);

// Returns those bits of `rows` that match, given that `compare(clause, rows)`
// does so for a COMPARISON. `Clause` has `kind()` and `operands()` like
// proto::Filter, and `Mask` has the operators &, ~ and ==.
template <typename Clause, typename Mask, typename Compare>
Mask EvaluateFilter(const Clause& clause, const Mask& rows,
                    const Compare& compare) {
  if (clause.kind() == proto::Filter::COMPARISON) return compare(clause, rows);
  // The rows that all operands of an AND match, or none of an OR or NOT.
  Mask remaining = rows;
  for (const Clause& operand : clause.operands()) {
    if (remaining == Mask{}) break;
    const Mask matches = EvaluateFilter(operand, remaining, compare);
    remaining =
        remaining & (clause.kind() == proto::Filter::AND ? matches : ~matches);
  }
  return clause.kind() == proto::Filter::OR ? rows & ~remaining : remaining;
}

// Returns a filter for the rows whose `field` is absent or has none of `keys`.
proto::Filter MakeExclusionFilter(const std::string& field,
                                  const std::set<std::string>& keys);

// Includes `filter` itself, and the operators AND, OR and NOT.
size_t CountClauses(const proto::Filter& filter);

}  // namespace sivf
