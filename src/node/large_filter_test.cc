// Searches with large filters beside other reads, in a simulation.

#include <string>
#include <vector>

#include "base/test_support.h"
#include "node/simulated_nodes.h"

namespace sivf {
namespace {

TEST(LargeFilterTest, PausesOnlyBesideOtherReadsAndWithinItsTimeout) {
  SimulatedNodes nodes(/*seed=*/1, /*node_count=*/3, {});
  ASSERT_TRUE(nodes.WaitUntilReady());
  proto::CollectionSettings settings;
  settings.set_dimension(1);
  settings.set_auto_compaction(false);
  proto::AttributeField& field = *settings.add_attributes();
  field.set_name("tag");
  field.set_type(GetAttributeType(std::string()));
  ASSERT_OK(nodes.Call(0, &Service::CreateCollection, "items", settings));
  const RowBatch row{.dimension = 1, .ids = {7}, .values = {1}};
  ASSERT_OK(nodes.UpsertRows(0, "items", row));
  ASSERT_OK(nodes.Compact(0, "items"));
  FilterExpression::Comparison comparison{FilterOperator::kIn};
  for (size_t i = 0; i < kMaxFilterValueCount; ++i) {
    comparison.values.emplace_back(absl::StrFormat("%01000d", i));
  }
  const FilterExpression filter{
      .kind = proto::Filter::NOT,
      .operands = {{.field = "tag", .comparisons = {comparison}}}};
  const EventLoop& loop = nodes.GetContext(0).loop;
  const auto time_search = [&](Duration timeout, bool has_other_read) {
    nodes.RunFor(10s);
    if (has_other_read) {
      EXPECT_OK(nodes.Search(0, "items", row.GetVectors(), {}));
    }
    const MonotonicTime start_time = loop.GetTime();
    const auto results =
        nodes.Call(0, &Service::Search, "items",
                   SearchRequest{MakeRequestVectors(row.GetVectors()),
                                 {.timeout = timeout},
                                 start_time,
                                 filter});
    EXPECT_OK(results);
    EXPECT_TRUE(results.ok() &&
                results->at(0).hits == (std::vector<Hit>{{7, 0}}));
    return loop.GetTime() - start_time;
  };

  const Duration alone = time_search(60s, /*has_other_read=*/false);
  EXPECT_GT(time_search(60s, /*has_other_read=*/true), alone + 60ms);
  EXPECT_LT(time_search(320ms, /*has_other_read=*/true), alone + 40ms);
}

}  // namespace
}  // namespace sivf
