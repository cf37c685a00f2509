// The workers' shares of many small collections, on simulated nodes.

#include "controller/policy/worker_balance.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/logging.h"
#include "base/test_support.h"
#include "kernels/test_support.h"
#include "node/simulated_nodes.h"

namespace sivf {
namespace {

TEST(WorkerBalanceSimulationTest, MovesSmallCollectionsToNewWorkers) {
  constexpr size_t kCollectionCount = 12;
  constexpr size_t kDimension = 64;
  constexpr size_t kRowCount = 2500;
  constexpr size_t kOldNodeCount = 3;
  constexpr size_t kNodeCount = 6;
  SetMinimumSeverity(Severity::kError);
  SimulatedNodes nodes(/*seed=*/1, kNodeCount);
  ASSERT_TRUE(nodes.WaitUntilReady());
  const auto set_new_nodes = [&](proto::NodeIntent::State state) {
    for (size_t i = kOldNodeCount; i < kNodeCount; ++i) {
      proto::NodeIntent intent;
      intent.set_node_id(nodes.GetNodeId(i));
      intent.set_state(state);
      ASSERT_OK(nodes.Call(0, &Service::SetNodeState, intent));
    }
  };
  set_new_nodes(proto::NodeIntent::DRAINING);
  nodes.RunFor(5s);
  proto::CollectionSettings settings;
  settings.set_dimension(kDimension);
  settings.set_list_count(1);
  RowBatch rows{
      kDimension, std::vector<RowId>(kRowCount),
      GenerateTestRows(Distribution::kNormal, kRowCount, kDimension, 1)};
  std::iota(rows.ids.begin(), rows.ids.end(), 0);
  for (size_t i = 0; i < kCollectionCount; ++i) {
    const std::string name = absl::StrFormat("items%d", i);
    ASSERT_OK(nodes.Call(0, &Service::CreateCollection, name, settings));
    ASSERT_OK(nodes.UpsertRows(0, name, rows));
    ASSERT_OK(nodes.Compact(0, name));
  }
  const auto sum_bytes = [&] {
    WorkerByteCounts byte_counts;
    for (const auto& [id, collection] :
         nodes.GetNode(0).GetRegistry().GetCollections()) {
      AddStoredBytes(*collection->GetLatestSnapshot().manifest, byte_counts);
    }
    return byte_counts;
  };
  ASSERT_EQ(sum_bytes().size(), kOldNodeCount);

  set_new_nodes(proto::NodeIntent::ACTIVE);
  nodes.RunFor(30s);
  const WorkerByteCounts byte_counts = sum_bytes();
  ASSERT_EQ(byte_counts.size(), kNodeCount);
  const auto [min_count, max_count] =
      std::ranges::minmax(std::views::values(byte_counts));
  EXPECT_LT(max_count, 2 * min_count);
  nodes.RunFor(15s);
  EXPECT_EQ(sum_bytes(), byte_counts);
}

}  // namespace
}  // namespace sivf
