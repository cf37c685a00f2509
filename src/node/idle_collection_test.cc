// Collections that receive no writes, on simulated nodes.

#include <numeric>

#include "base/logging.h"
#include "base/test_support.h"
#include "kernels/test_support.h"
#include "node/simulated_nodes.h"

namespace sivf {
namespace {

TEST(IdleCollectionSimulationTest, FlushesALargeUntrainedTailOnceWritesStop) {
  constexpr size_t kDimension = 4096;
  constexpr size_t kRowCount = 512;  // 8 MiB.
  SetMinimumSeverity(Severity::kError);
  SimulatedNodes nodes(/*seed=*/1, /*node_count=*/3);
  ASSERT_TRUE(nodes.WaitUntilReady());
  proto::CollectionSettings settings;
  settings.set_dimension(kDimension);
  settings.set_auto_compaction(true);
  ASSERT_OK(nodes.Call(0, &Service::CreateCollection, "items", settings));
  const auto upsert_rows = [&](size_t row_count) {
    RowBatch rows{
        kDimension, std::vector<RowId>(row_count),
        GenerateTestRows(Distribution::kNormal, row_count, kDimension, 1)};
    std::iota(rows.ids.begin(), rows.ids.end(), 0);
    return nodes.UpsertRows(0, "items", rows);
  };
  const auto describe_collection = [&] {
    return nodes.Call(0, &Service::DescribeCollection, "items").value();
  };

  ASSERT_OK(upsert_rows(kRowCount));
  nodes.RunFor(2min);
  ASSERT_OK(upsert_rows(1));
  nodes.RunFor(4min);
  EXPECT_EQ(describe_collection().tail_row_count, kRowCount);
  nodes.RunFor(70s);
  EXPECT_EQ(describe_collection().tail_row_count, 0);
  EXPECT_EQ(describe_collection().row_count, kRowCount);
}

}  // namespace
}  // namespace sivf
