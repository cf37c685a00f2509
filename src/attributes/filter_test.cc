#include "attributes/filter.h"

#include <algorithm>
#include <limits>
#include <random>

#include "attributes/patch.h"
#include "attributes/record_matcher.h"
#include "attributes/row_matcher.h"
#include "attributes/test_support.h"
#include "base/test_support.h"

namespace sivf {
namespace {

using enum FilterOperator;

bool Compare(FilterOperator filter_operator, const AttributeValue& actual,
             const std::vector<AttributeValue>& values) {
  switch (filter_operator) {
    case kEq:
    case kIn:
      return std::ranges::count(values, actual) > 0;
    case kGt:
      return actual > values[0];
    case kGte:
      return actual >= values[0];
    case kLt:
      return actual < values[0];
    case kLte:
      return actual <= values[0];
    case kPrefix:
      return std::get<std::string>(actual).starts_with(
          std::get<std::string>(values[0]));
  }
  return false;
}

std::vector<AttributeValue> ListElements(const AttributeValue& value) {
  if (const auto* keywords = std::get_if<std::vector<std::string>>(&value)) {
    return {keywords->begin(), keywords->end()};
  }
  if (const auto* integers = std::get_if<std::vector<int64_t>>(&value)) {
    return {integers->begin(), integers->end()};
  }
  return {value};
}

// The meaning of a filter, on values instead of keys.
bool MatchesByReference(const FilterExpression& filter,
                        const AttributeMap& row) {
  const auto matches = [&](const FilterExpression& operand) {
    return MatchesByReference(operand, row);
  };
  switch (filter.kind) {
    case proto::Filter::AND:
      return std::ranges::all_of(filter.operands, matches);
    case proto::Filter::OR:
      return std::ranges::any_of(filter.operands, matches);
    case proto::Filter::NOT:
      return !matches(filter.operands[0]);
    default:
      return row.contains(filter.field) &&
             std::ranges::any_of(ListElements(row.at(filter.field)),
                                 [&](const AttributeValue& element) {
                                   return std::ranges::all_of(
                                       filter.comparisons,
                                       [&](const auto& term) {
                                         return Compare(term.filter_operator,
                                                        element, term.values);
                                       });
                                 });
  }
}

class RandomFilterTest : public testing::TestWithParam<uint64_t> {
 protected:
  size_t GenerateIndex(size_t count) { return random_() % count; }

  template <typename Element>
  std::vector<Element> GenerateArray(proto::AttributeType element_type) {
    std::vector<Element> elements(GenerateIndex(4));
    for (Element& element : elements) {
      element = std::get<Element>(GenerateValue(element_type));
    }
    return elements;
  }

  AttributeValue GenerateValue(proto::AttributeType type) {
    using Floats = std::numeric_limits<double>;
    using Integers = std::numeric_limits<int64_t>;
    const bool is_extreme = GenerateIndex(10) == 0;
    const int64_t integer = static_cast<int64_t>(GenerateIndex(300)) - 150;
    switch (type) {
      case proto::ATTRIBUTE_KEYWORD_ARRAY:
        return GenerateArray<std::string>(GetElementType(type));
      case proto::ATTRIBUTE_INTEGER_ARRAY:
        return GenerateArray<int64_t>(GetElementType(type));
      case proto::ATTRIBUTE_KEYWORD:
        return std::string(GenerateIndex(4), "\0a\xff"[GenerateIndex(3)]);
      case proto::ATTRIBUTE_FLOAT:
        return is_extreme ? std::array{-0.0, 0.0, Floats::lowest(),
                                       Floats::denorm_min()}[GenerateIndex(4)]
                          : static_cast<double>(integer) / 7;
      case proto::ATTRIBUTE_INTEGER:
        return is_extreme ? std::array{Integers::min(), Integers::max(),
                                       Integers::max() - 1}[GenerateIndex(3)]
                          : integer;
      default:
        return is_extreme;
    }
  }

  AttributeMap GenerateRow() {
    AttributeMap row;
    for (const proto::AttributeField& field : schema_) {
      if (field.name() != "unused" && GenerateIndex(5) > 0) {
        row[field.name()] = GenerateValue(field.type());
      }
    }
    return row;
  }

  // Sets or removes `field` in one of `row_stride` `rows`, alternately by ID
  // and by filter. Further updates follow the result's index.
  UpdatedColumns UpdateRows(const proto::AttributeField& field,
                            size_t row_stride,
                            std::vector<AttributeMap>& rows) {
    constexpr LogIndex kResultIndex = 5;
    UpdatedColumns result;
    UpdatedColumns updates;
    std::vector<AttributeMap> updated_rows = rows;
    for (LogIndex index = 1; index <= kResultIndex + 2; ++index) {
      const bool is_by_filter = index % 2 == 0;
      std::vector<uint64_t> mask(GetMaskWordCount(rows.size()));
      std::shared_ptr<std::string> patch;
      AttributeMap values;
      for (size_t row = 0; row < rows.size(); ++row) {
        if (patch == nullptr || !is_by_filter) {
          values = {{field.name(), GenerateValue(field.type())}};
          const std::string record = MakeRecord(values);
          if (GenerateIndex(5) == 0) values.clear();
          patch = std::make_shared<std::string>(
              values.empty() ? CreatePatch(record, "") : record);
        }
        if (GenerateIndex(row_stride) > 0) continue;
        updated_rows[row].erase(field.name());
        updated_rows[row].insert(values.begin(), values.end());
        mask[row / kMaskWordRowCount] |= uint64_t{1} << row % kMaskWordRowCount;
        if (!is_by_filter) {
          updates.PatchRow(row, rows.size(), index, *patch, patch);
        }
      }
      if (is_by_filter) updates.PatchMarkedRows(mask, index, *patch, patch);
      if (index != kResultIndex) continue;
      result = updates;
      rows = updated_rows;
    }
    return result;
  }

  FilterExpression GenerateFilter(size_t depth) {
    FilterExpression filter;
    if (depth > 0 && GenerateIndex(3) > 0) {
      filter.kind = static_cast<proto::Filter::Kind>(1 + GenerateIndex(3));
      filter.operands.resize(
          filter.kind == proto::Filter::NOT ? 1 : GenerateIndex(4));
      for (auto& operand : filter.operands) operand = GenerateFilter(depth - 1);
      return filter;
    }
    const auto& field =
        schema_[static_cast<int>(GenerateIndex(schema_.size()))];
    const proto::AttributeType type = GetElementType(field.type());
    filter.field = field.name();
    std::vector operators = {kEq, kIn, kGt, kGte, kLt, kLte};
    if (type == proto::ATTRIBUTE_KEYWORD) operators.push_back(kPrefix);
    std::ranges::shuffle(operators, random_);
    for (size_t i = GenerateIndex(2) + 1; i-- > 0;) {
      std::vector<AttributeValue> values(operators[i] == kIn ? GenerateIndex(40)
                                                             : 1);
      for (AttributeValue& value : values) value = GenerateValue(type);
      filter.comparisons.push_back({operators[i], values});
    }
    return filter;
  }

  // Returns an OR of ANDs, whose operands are enough for few rows to match.
  FilterExpression GenerateWideFilter() {
    FilterExpression filter{.kind = proto::Filter::OR};
    filter.operands.resize(100, {.kind = proto::Filter::AND});
    for (FilterExpression& operand : filter.operands) {
      while (operand.operands.size() < 5) {
        operand.operands.push_back(GenerateFilter(0));
      }
    }
    return filter;
  }

  std::mt19937_64 random_{GetParam()};
  const AttributeSchema schema_ = MakeSchema({{"active", "bool"},
                                              {"brand", "keyword"},
                                              {"price", "float"},
                                              {"sizes", "integer[]"},
                                              {"stock", "integer"},
                                              {"tags", "keyword[]"},
                                              {"unused", "integer"}});
};

TEST_P(RandomFilterTest, RecordsAndColumnsMatchAsTheReference) {
  std::vector<AttributeMap> rows(1 + GenerateIndex(2500));
  std::vector<std::string> records;
  for (AttributeMap& row : rows) {
    row = GenerateRow();
    records.push_back(MakeRecord(row));
  }
  const std::vector<std::string_view> views(records.begin(), records.end());
  ASSERT_OK_AND_ASSIGN(
      const AttributeColumns columns,
      AttributeColumns::Parse(AttributeColumns::Serialize(views), rows.size()));
  for (size_t row = 0; row < rows.size(); ++row) {
    ASSERT_EQ(columns.GetRecord(row), records[row]);
  }
  const std::vector<AttributeMap> stored_rows = rows;
  UpdatedColumns updates;
  for (int trial = 0; trial < 900; ++trial) {
    // With few updates, a selective filter still marks its candidates.
    if (trial == 300 || trial == 600) {
      rows = stored_rows;
      updates =
          UpdateRows(schema_[static_cast<int>(GetParam() % schema_.size())],
                     /*row_stride=*/trial == 300 ? 3 : 400, rows);
      std::ranges::transform(rows, records.begin(), MakeRecord);
      for (size_t row = 0; row < rows.size(); ++row) {
        ASSERT_EQ(updates.GetRecord(columns, row), records[row]);
      }
      std::vector<std::string_view> kept(records.begin(), records.end());
      for (size_t row = 0; row < kept.size(); row += 5) kept[row] = {};
      ASSERT_EQ(updates.Serialize(columns, rows.size(),
                                  [](size_t row) { return row % 5 == 0; }),
                AttributeColumns::Serialize(kept));
    }
    FilterExpression expression = GenerateFilter(3);
    // The comparisons of one field then fill several mask words.
    if (trial % 100 == 99) expression = GenerateWideFilter();
    ASSERT_OK_AND_ASSIGN(const proto::Filter filter,
                         CompileFilter(schema_, expression));
    const RecordMatcher record_matcher(filter);
    const RowMatcher matcher(filter, columns, rows.size(), updates);
    const size_t begin = trial % 2 == 0 ? 0 : GenerateIndex(rows.size());
    const size_t end = begin + 1 + GenerateIndex(rows.size() - begin);
    std::vector<uint64_t> mask(GetMaskWordCount(rows.size()), random_());
    // The matcher retains the words of this range.
    const size_t other_begin = GenerateIndex(rows.size());
    matcher.MarkRows(other_begin,
                     other_begin + 1 + GenerateIndex(rows.size() - other_begin),
                     std::vector(mask).data());
    const size_t match_count = matcher.MarkRows(begin, end, mask.data());
    size_t expected_count = 0;
    for (size_t row = begin; row < end; ++row) {
      const bool expected = MatchesByReference(expression, rows[row]);
      expected_count += expected ? 1 : 0;
      ASSERT_EQ(record_matcher.Matches({records[row]}), expected)
          << filter.ShortDebugString();
      ASSERT_EQ(IsRowMarked(mask.data(), row), expected)
          << filter.ShortDebugString();
    }
    ASSERT_EQ(match_count, expected_count);
    ASSERT_LE(match_count, matcher.GetMaxMatchCount());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFilterTest,
                         testing::Range<uint64_t>(0, 10));

TEST(FilterTest, LongUpdatedArraysAreSearchedByTheirSortedElements) {
  std::vector<int64_t> sizes;
  for (int64_t i = 0; i < 100; ++i) sizes.push_back(3 * (i * 37 % 100));
  const auto patch =
      std::make_shared<std::string>(MakeRecord({{"sizes", sizes}}));
  UpdatedColumns updates;
  updates.PatchRow(0, /*row_count=*/1, /*index=*/1, *patch, patch);
  ASSERT_NE(
      updates.FindColumn("sizes")->versions->FindVersion(0, 1)->element_offsets,
      nullptr);
  const AttributeSchema schema = MakeSchema({{"sizes", "integer[]"}});
  const AttributeColumns columns;
  const auto has_match = [&](FilterOperator comparison, int64_t size) {
    uint64_t mask = 0;
    return RowMatcher(*CompileFilter(schema,
                                     MakeComparison("sizes", comparison, size)),
                      columns, /*row_count=*/1, updates)
               .MarkRows(0, 1, &mask) == 1;
  };
  for (int64_t size = -2; size < 302; ++size) {
    EXPECT_EQ(has_match(FilterOperator::kEq, size),
              std::ranges::count(sizes, size) > 0);
    EXPECT_EQ(has_match(FilterOperator::kGt, size), size < 297);
    EXPECT_EQ(has_match(FilterOperator::kLt, size), size > 0);
  }
}

TEST(FilterTest, SharedArraysMatchWithoutBeingExpandedPerRow) {
  // Each of 300 arrays has 20 consecutive elements and 16 rows. Every seventh
  // row has a short array instead.
  constexpr int64_t kArrayCount = 300;
  constexpr int64_t kLength = 20;
  std::vector<std::string> records;
  for (int64_t i = 0; i < 16 * kArrayCount; ++i) {
    std::vector<int64_t> sizes(kLength);
    std::iota(sizes.rbegin(), sizes.rend(), i % kArrayCount);
    records.push_back(MakeRecord({{"sizes", sizes}}));
    if (i % 6 > 0) continue;
    records.push_back(MakeRecord({{"sizes", std::vector<int64_t>{i}}}));
  }
  const std::vector<std::string_view> views(records.begin(), records.end());
  ASSERT_OK_AND_ASSIGN(const AttributeColumns columns,
                       AttributeColumns::Parse(
                           AttributeColumns::Serialize(views), views.size()));
  EXPECT_LT(columns.FindColumn("sizes")->rows.size(), 3 * records.size());
  for (size_t row = 0; row < records.size(); ++row) {
    ASSERT_EQ(columns.GetRecord(row), records[row]);
  }
  const AttributeSchema schema = MakeSchema({{"sizes", "integer[]"}});
  for (int64_t size = -1; size <= kArrayCount + kLength; size += 3) {
    for (const auto comparison : {FilterOperator::kEq, FilterOperator::kLt}) {
      ASSERT_OK_AND_ASSIGN(
          const proto::Filter filter,
          CompileFilter(schema, MakeComparison("sizes", comparison, size)));
      const RowMatcher matcher(filter, columns, records.size());
      std::vector<uint64_t> mask(GetMaskWordCount(records.size()));
      ASSERT_LE(matcher.MarkRows(0, records.size(), mask.data()),
                matcher.GetMaxMatchCount());
      RecordMatcher reference(filter);
      for (size_t row = 0; row < records.size(); ++row) {
        ASSERT_EQ(IsRowMarked(mask.data(), row),
                  reference.Matches({records[row]}))
            << filter.ShortDebugString() << " at row " << row;
      }
    }
  }
}

TEST(FilterTest, NamesThePathOfAnInvalidClause) {
  const AttributeSchema schema = MakeSchema({{"price", "float"}});
  const auto compile = [&](const FilterExpression& clause) {
    const FilterExpression negation = {proto::Filter::NOT, {clause}};
    return CompileFilter(schema, {proto::Filter::OR,
                                  {MakeComparison("price", kLt, 1), negation}});
  };
  EXPECT_THAT(compile(MakeComparison("cost", kEq, 1)),
              IsError(absl::StatusCode::kInvalidArgument,
                      "filter.or[1].not.field 'cost' is not a declared "
                      "attribute; the collection declares price"));
  EXPECT_THAT(compile(MakeComparison("price", kIn, "low")),
              IsError(absl::StatusCode::kInvalidArgument,
                      "filter.or[1].not.in[0] is the string 'low', but 'price' "
                      "has the type float"));
}

}  // namespace
}  // namespace sivf
