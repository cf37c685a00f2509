#include "attributes/filter.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <utility>

#include "base/quoted_text.h"

namespace sivf {
namespace {

// Returns the least key that is greater than `key`.
std::string GetSuccessor(const std::string& key) { return key + '\0'; }

// Returns the least key that is greater than all keys that start with `prefix`.
std::optional<std::string> GetPrefixEnd(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return std::nullopt;
  prefix.back() = static_cast<char>(static_cast<uint8_t>(prefix.back()) + 1);
  return prefix;
}

bool IsBelowEnd(std::string_view key, const proto::KeyRange& range) {
  return !range.has_end() || key < range.end();
}

absl::Status MakeClauseError(std::string_view subject,
                             const absl::Status& error) {
  return absl::InvalidArgumentError(
      absl::StrFormat("%s %s", subject, GetMessage(error)));
}

// Returns the keys of the comparison's values, ascending and distinct.
absl::StatusOr<std::vector<std::string>> ConvertValues(
    const proto::AttributeField& field,
    const FilterExpression::Comparison& comparison, const std::string& path) {
  std::vector<std::string> keys;
  for (const AttributeValue& value : comparison.values) {
    absl::StatusOr<std::string> key = ConvertOperandToKey(field, value);
    if (comparison.filter_operator == FilterOperator::kPrefix &&
        GetElementType(field.type()) != proto::ATTRIBUTE_KEYWORD) {
      key = absl::InvalidArgumentError(absl::StrFormat(
          "requires a keyword attribute, but %s has the type %s",
          QuoteText(field.name()), kAttributeTypeNames[field.type()]));
    }
    if (!key.ok()) {
      std::string subject = absl::StrFormat(
          "%s.%s", path,
          kFilterOperatorNames[static_cast<int>(comparison.filter_operator)]);
      if (comparison.filter_operator == FilterOperator::kIn) {
        absl::StrAppendFormat(&subject, "[%d]", keys.size());
      }
      return MakeClauseError(subject, key.status());
    }
    keys.push_back(*std::move(key));
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

// Intersects `range` with the keys that satisfy an operator other than kIn.
void NarrowRange(FilterOperator filter_operator, const std::string& key,
                 proto::KeyRange& range) {
  using enum FilterOperator;
  if (filter_operator != kLt && filter_operator != kLte) {
    const std::string begin = filter_operator == kGt ? GetSuccessor(key) : key;
    if (begin > range.begin()) range.set_begin(begin);
  }
  if (filter_operator == kPrefix) {
    const std::optional<std::string> end = GetPrefixEnd(key);
    if (end.has_value() && IsBelowEnd(*end, range)) range.set_end(*end);
  } else if (filter_operator != kGt && filter_operator != kGte) {
    const std::string end = filter_operator == kLt ? key : GetSuccessor(key);
    if (IsBelowEnd(end, range)) range.set_end(end);
  }
}

absl::Status CompileComparisons(const AttributeSchema& schema,
                                const FilterExpression& expression,
                                const std::string& path,
                                proto::Filter& filter) {
  const auto field = FindAttributeField(schema, expression.field);
  if (!field.ok()) {
    return MakeClauseError(path + ".field " + QuoteText(expression.field),
                           field.status());
  }
  filter.set_field(expression.field);
  proto::KeyRange range;
  std::optional<std::vector<std::string>> listed_keys;
  for (const auto& comparison : expression.comparisons) {
    SIVF_ASSIGN_OR_RETURN(std::vector<std::string> keys,
                          ConvertValues(**field, comparison, path));
    if (comparison.filter_operator == FilterOperator::kIn) {
      listed_keys = std::move(keys);
    } else {
      NarrowRange(comparison.filter_operator, keys.front(), range);
    }
  }
  if (!listed_keys.has_value()) {
    if (IsBelowEnd(range.begin(), range)) *filter.add_ranges() = range;
    return absl::OkStatus();
  }
  for (const std::string& key : *listed_keys) {
    if (key < range.begin() || !IsBelowEnd(key, range)) continue;
    NarrowRange(FilterOperator::kEq, key, *filter.add_ranges());
  }
  return absl::OkStatus();
}

absl::Status CompileClause(const AttributeSchema& schema,
                           const FilterExpression& expression,
                           const std::string& path, proto::Filter& filter) {
  filter.set_kind(expression.kind);
  if (expression.kind == proto::Filter::COMPARISON) {
    return CompileComparisons(schema, expression, path, filter);
  }
  for (const FilterExpression& operand : expression.operands) {
    std::string operand_path =
        absl::StrFormat("%s.%s", path, kFilterKindNames[expression.kind]);
    if (expression.kind != proto::Filter::NOT) {
      absl::StrAppendFormat(&operand_path, "[%d]", filter.operands_size());
    }
    SIVF_RETURN_IF_ERROR(
        CompileClause(schema, operand, operand_path, *filter.add_operands()));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<proto::Filter> CompileFilter(
    const AttributeSchema& schema, const FilterExpression& expression) {
  proto::Filter filter;
  SIVF_RETURN_IF_ERROR(CompileClause(schema, expression, "filter", filter));
  return filter;
}

proto::Filter MakeExclusionFilter(const std::string& field,
                                  const std::set<std::string>& keys) {
  proto::Filter filter;
  filter.set_kind(proto::Filter::NOT);
  proto::Filter& comparison = *filter.add_operands();
  comparison.set_field(field);
  for (const std::string& key : keys) {
    NarrowRange(FilterOperator::kEq, key, *comparison.add_ranges());
  }
  return filter;
}

size_t CountClauses(const proto::Filter& filter) {
  size_t count = 1;
  for (const proto::Filter& operand : filter.operands()) {
    count += CountClauses(operand);
  }
  return count;
}

}  // namespace sivf
