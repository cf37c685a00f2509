#include "controller/policy/shard_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>
#include <string>

#include "controller/policy/test_manifest.h"

namespace sivf {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST(ShardPolicyTest, ShardCountGrowsWithTheRowsUpToFourPerWorker) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_models(0)->set_list_count(65'536);
  EXPECT_EQ(ChooseShardCount(manifest, 99'999, 40), 0);
  EXPECT_EQ(ChooseShardCount(manifest, 1'000'000, 40), 10);
  EXPECT_EQ(ChooseShardCount(manifest, 10'000'000, 40), 80);
  EXPECT_EQ(ChooseShardCount(manifest, 300'000'000, 40), 160);
  manifest.mutable_models(0)->set_list_count(64);
  EXPECT_EQ(ChooseShardCount(manifest, 300'000'000, 40), 0);
  EXPECT_EQ(ChooseShardCount(manifest, 300'000'000, 4), 8);
  manifest.mutable_settings()->set_layout(proto::LAYOUT_ROW_RANGE);
  EXPECT_EQ(ChooseShardCount(manifest, 300'000'000, 4), 0);
}

TEST(ShardPolicyTest, KeepsBoundariesExceptAroundUnevenShards) {
  std::vector<uint64_t> row_counts(60, 10);
  const ListBoundaries even = DivideIntoShards(ListSizes(row_counts), {}, 6);
  EXPECT_THAT(even, ElementsAre(0, 10, 20, 30, 40, 50, 60));
  std::fill_n(row_counts.begin(), 10, 30);
  std::fill_n(row_counts.begin() + 50, 10, 1);
  EXPECT_THAT(DivideIntoShards(ListSizes(row_counts), even, 6),
              ElementsAre(0, 3, 7, 10, 20, 30, 40, 60));
}

TEST(ShardPolicyTest, KeepsShardsThatThePendingRowsMayRefill) {
  std::vector<uint64_t> row_counts(60, 10);
  const ListBoundaries even = DivideIntoShards(ListSizes(row_counts), {}, 6);
  std::fill_n(row_counts.begin(), 50, 0);
  const ListSizes sizes(row_counts);
  EXPECT_EQ(DivideIntoShards(sizes, even, 6, /*pending_row_count=*/500), even);
  EXPECT_NE(DivideIntoShards(sizes, even, 6, /*pending_row_count=*/0), even);
}

TEST(ShardPolicyTest, DividesAnewIfJoiningLeavesOneShard) {
  const ListSizes sizes(std::vector<uint64_t>(60, 10));
  EXPECT_THAT(DivideIntoShards(sizes, {0, 5, 60}, 2), ElementsAre(0, 30, 60));
  EXPECT_THAT(DivideIntoShards(sizes, {0, 5, 60}, 1), IsEmpty());
}

TEST(ShardPolicyTest, RepeatingADivisionKeepsItsBoundariesAfterRowsMove) {
  for (int seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto generate_sizes = [&] {
      std::vector<uint64_t> row_counts(40);
      for (uint64_t& count : row_counts) {
        const uint64_t limit = uint64_t{1} << random() % 14;
        count = random() % limit;
      }
      return ListSizes(row_counts);
    };
    const ListBoundaries previous =
        DivideIntoShards(generate_sizes(), {}, 2 + (seed % 5));
    const ListSizes sizes = generate_sizes();
    const size_t shard_count = 1 + (random() % 6);
    const ListBoundaries shards =
        DivideIntoShards(sizes, previous, shard_count);
    ASSERT_EQ(DivideIntoShards(sizes, shards, shard_count), shards);
  }
}

TEST(ShardPolicyTest, HasNoShardsIfOneListHoldsAllRows) {
  std::vector<uint64_t> row_counts(100);
  row_counts[40] = 1'000'000;
  EXPECT_THAT(DivideIntoShards(ListSizes(row_counts), {}, 8), IsEmpty());
}

TEST(ShardPolicyTest, DivisionsOfSkewedListsAreStableAndBounded) {
  constexpr uint64_t kSegmentRows = 1000;
  for (int seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector<uint64_t> row_counts(200);
    for (uint64_t& count : row_counts) count = random() % (1U << random() % 14);
    const ListSizes sizes(row_counts);
    const ListBoundaries shards = DivideIntoShards(sizes, {}, 16);
    EXPECT_EQ(DivideIntoShards(sizes, shards, 16), shards);

    const ListBoundaries ranges =
        DivideIntoSegments(sizes, 5, 150, kSegmentRows);
    EXPECT_EQ(ranges.front(), 5);
    EXPECT_EQ(ranges.back(), 150);
    for (size_t i = 0; i + 1 < ranges.size(); ++i) {
      ASSERT_LT(ranges[i], ranges[i + 1]);
      EXPECT_LE(
          sizes.CountRows(ranges[i], ranges[i + 1]),
          std::max(kSegmentRows,
                   *std::max_element(row_counts.begin() + ranges[i],
                                     row_counts.begin() + ranges[i + 1])));
    }
  }
}

TEST(ShardPolicyTest, PlacesEqualCopyCountsOnDistinctHolders) {
  for (const auto& [worker_count, replication_factor] :
       {std::pair<size_t, size_t>(2, 2), {3, 3}, {4, 2}, {5, 3}, {40, 2}}) {
    NodeIds workers;
    while (workers.size() < worker_count) {
      workers.push_back(std::to_string(workers.size()));
    }
    std::map<NodeId, size_t> copy_counts;
    std::set<std::set<NodeId>> holder_sets;
    for (const NodeIds& holders :
         PlaceShards(4 * worker_count, workers, replication_factor)) {
      const std::set<NodeId> distinct(holders.begin(), holders.end());
      EXPECT_EQ(distinct.size(), replication_factor);
      holder_sets.insert(distinct);
      for (const NodeId& holder : holders) ++copy_counts[holder];
    }
    for (const NodeId& worker : workers) {
      EXPECT_EQ(copy_counts[worker], 4 * replication_factor);
    }
    if (worker_count == 40) EXPECT_EQ(holder_sets.size(), 160);
  }
}

TEST(ShardPolicyTest, OrdersWorkersAsTheFirstHoldersOfTheShards) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_models(0)->set_list_count(9);
  manifest.mutable_shard_map()->set_fingerprint("a");
  manifest.mutable_shard_map()->add_boundaries(0);
  // A repair has moved the first shard.
  for (ListId list_id = 0; const char* first_holder :
                           {"b", "c", "c", "a", "a", "a", "b", "b", "b"}) {
    proto::SegmentInfo& segment =
        AddTestSegment(manifest, 10, {first_holder, "d"});
    segment.set_list_begin(list_id++);
    segment.set_list_end(list_id);
    manifest.mutable_shard_map()->add_boundaries(list_id);
  }
  EXPECT_THAT(OrderWorkersByShards(manifest, {"d", "a", "b", "c"}),
              ElementsAre("c", "a", "b", "d"));
}

}  // namespace
}  // namespace sivf
