// The input is a row count of one byte, and serialized columns. A filter must
// select the same rows from the columns as from their records.

#include "attributes/record_matcher.h"
#include "attributes/row_matcher.h"
#include "attributes/test_support.h"
#include "base/fuzz_support.h"

namespace sivf {

std::vector<std::string> GenerateFuzzSeeds() {
  const std::string first = MakeRecord({{"brand", "acme"}, {"price", 2.5}});
  const std::string second = MakeRecord({{"brand", "zeta"}, {"sold", true}});
  const std::vector<std::string_view> records = {first, "", second};
  const std::string array =
      MakeRecord({{"brand", std::vector<std::string>{"zeta", "acme"}}});
  const std::vector<std::string_view> array_records = {array, ""};
  return {'\3' + AttributeColumns::Serialize(records),
          '\2' + AttributeColumns::Serialize(array_records)};
}

void RunFuzzInput(std::string_view input) {
  if (input.empty() || input[0] == 0) return;
  const auto row_count = static_cast<uint8_t>(input[0]);
  const auto columns = AttributeColumns::Parse(input.substr(1), row_count);
  if (!columns.ok()) return;
  static const proto::Filter filter =
      *CompileFilter(MakeSchema({{"brand", "keyword"}, {"price", "float"}}),
                     {proto::Filter::OR,
                      {MakeComparison("brand", FilterOperator::kEq, "acme"),
                       MakeComparison("price", FilterOperator::kGt, 1.0)}});
  std::vector<uint64_t> mask(GetMaskWordCount(row_count));
  RowMatcher(filter, *columns, row_count).MarkRows(0, row_count, mask.data());
  for (size_t row = 0; row < row_count; ++row) {
    SIVF_CHECK(IsRowMarked(mask.data(), row) ==
               RecordMatcher(filter).Matches({columns->GetRecord(row)}));
  }
}

}  // namespace sivf
