#include "log/feed_tree.h"

#include <algorithm>
#include <map>

#include "base/test_support.h"

namespace sivf::replication {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

TEST(FeedTreeTest, BoundsFanOutAndDepthOfFourHundredNodes) {
  std::vector<NodeId> node_ids(400);
  for (size_t i = 0; i < node_ids.size(); ++i) {
    node_ids[i] = absl::StrFormat("n%03d", i);
  }
  const std::vector<NodeId> replicas = {"n007", "n100", "n399"};
  std::map<NodeId, NodeId> parents;
  std::map<NodeId, size_t> child_counts;
  for (const NodeId& node_id : node_ids) {
    if (std::ranges::count(replicas, node_id) > 0) continue;
    parents[node_id] =
        GetFeedSources(node_id, replicas, node_ids, /*rotation=*/12345)[0];
    EXPECT_LE(++child_counts[parents[node_id]], kFeedFanOut);
  }
  for (NodeId node_id : node_ids) {
    for (int depth = 1; parents.contains(node_id); ++depth) {
      ASSERT_LE(depth, 3);
      node_id = parents[node_id];
    }
  }
}

TEST(FeedTreeTest, ReplicasFeedTheLeavesEvenlyAndLeavesFeedNoNode) {
  std::vector<NodeId> node_ids(400);
  std::vector<NodeId> leaf_ids;
  for (size_t i = 0; i < node_ids.size(); ++i) {
    node_ids[i] = absl::StrFormat("n%03d", i);
    if (i % 18 == 17) leaf_ids.push_back(node_ids[i]);
  }
  const std::vector<NodeId> replicas = {"n007", "n100", "n399"};
  std::map<NodeId, size_t> leaf_counts;  // By parent.
  for (const NodeId& node_id : node_ids) {
    const NodeId parent = GetFeedSources(node_id, replicas, node_ids,
                                         /*rotation=*/17, leaf_ids)[0];
    EXPECT_EQ(std::ranges::count(leaf_ids, parent), 0);
    if (std::ranges::count(leaf_ids, node_id) > 0) ++leaf_counts[parent];
  }
  EXPECT_THAT(leaf_counts,
              ElementsAre(Pair("n007", 8), Pair("n100", 7), Pair("n399", 7)));
}

TEST(FeedTreeTest, UsesReplicasForReplicaAndForNodeThatIsNotLive) {
  const std::vector<NodeId> replicas = {"a", "b", "c"};
  EXPECT_THAT(GetFeedSources("b", replicas, replicas, 1),
              ElementsAre("a", "c"));
  EXPECT_EQ(GetFeedSources("d", replicas, {}, 1), replicas);
}

}  // namespace
}  // namespace sivf::replication
