#include "cluster/voter_set.h"

#include <string>

#include "base/test_support.h"

namespace sivf {
namespace {

using testing::ElementsAre;

// Returns live log hosts whose zones are the first characters of their IDs.
ClusterView MakeView(const std::vector<NodeId>& node_ids) {
  ClusterView view;
  for (const NodeId& node_id : node_ids) {
    Member& member = view.members[node_id];
    member.is_live = true;
    member.registration.set_is_log_replica(true);
    member.registration.set_zone(node_id.substr(0, 1));
  }
  return view;
}

TEST(VoterSetTest, MajoritySurvivesTheLargestZone) {
  const ClusterView view = MakeView({"a0", "a1", "a2", "a3", "b0", "b1", "c0"});
  EXPECT_THAT(SelectVoterIds(view, {}, {}),
              ElementsAre("a0", "a1", "b0", "b1", "c0"));
}

TEST(VoterSetTest, AbsentNodesOfAnOlderReleaseCountOnlyAfterALoss) {
  ClusterView view = MakeView({"n0", "n1", "n2", "n3"});
  view.members["n0"].is_live = false;
  EXPECT_THAT(ListVoterGroups(view, {}, /*has_detected_loss=*/false),
              ElementsAre(ElementsAre("n1", "n2", "n3")));
  EXPECT_THAT(ListVoterGroups(view, {}, /*has_detected_loss=*/true),
              ElementsAre(ElementsAre("n0", "n1", "n2", "n3")));
}

}  // namespace
}  // namespace sivf
