#include "log/feed_tree.h"

#include <algorithm>
#include <map>

#include "base/test_support.h"

namespace sivf::replication {
namespace {

using ::testing::ElementsAre;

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

TEST(FeedTreeTest, UsesReplicasForReplicaAndForNodeThatIsNotLive) {
  const std::vector<NodeId> replicas = {"a", "b", "c"};
  EXPECT_THAT(GetFeedSources("b", replicas, replicas, 1),
              ElementsAre("a", "c"));
  EXPECT_EQ(GetFeedSources("d", replicas, {}, 1), replicas);
}

}  // namespace
}  // namespace sivf::replication
