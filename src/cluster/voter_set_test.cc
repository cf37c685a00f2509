#include "cluster/voter_set.h"

#include <string>

#include "absl/strings/str_join.h"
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

TEST(VoterSetTest, SelectsFiveVotersAcrossZonesAndPrefersThePresentOnes) {
  const ClusterView view =
      MakeView({"a0", "a1", "a2", "b0", "b1", "b2", "c0", "c1", "c2"});
  EXPECT_THAT(SelectVoterIds(view, {}, {}),
              ElementsAre("a0", "a1", "b0", "b1", "c0"));
  proto::VoterSet voters;
  for (const char* id : {"a2", "b0", "b1", "b2", "c2"}) voters.add_node_ids(id);
  EXPECT_THAT(SelectVoterIds(view, voters, {}),
              ElementsAre("a0", "a2", "b0", "b1", "c2"));
}

TEST(VoterSetTest, RemovedVoterCountsUntilAChangeReplacesIt) {
  ClusterView view = MakeView({"n0", "n1", "n2", "n3"});
  view.members["n0"].is_live = false;
  view.members["n0"].state = proto::NodeIntent::REMOVED;
  proto::VoterSet voters;
  voters.set_version(1);
  for (const char* id : {"n0", "n1", "n2"}) voters.add_node_ids(id);
  EXPECT_THAT(ListVoterGroups(view, voters),
              ElementsAre(ElementsAre("n0", "n1", "n2")));
  EXPECT_THAT(SelectVoterIds(view, voters, {}), ElementsAre("n1", "n2", "n3"));
}

TEST(VoterSetTest, FiveVotersStayUntilTheyAreReplacedOrLost) {
  ClusterView view = MakeView({"n0", "n1", "n2", "n3", "n4", "n5", "n6"});
  proto::VoterSet voters;
  for (const auto& [id, member] : view.members) voters.add_node_ids(id);
  Absences absences;
  for (const std::string expected_ids : {"n1 n2 n3 n4 n5", "n2 n3 n4 n5 n6",
                                         "n2 n3 n4 n5 n6", "n2 n3 n4 n5 n6"}) {
    const NodeId node_id = "n" + std::to_string(absences.absent_ids.size());
    view.members[node_id].is_live = false;
    absences.absent_ids.insert(node_id);
    const std::vector<NodeId> node_ids = SelectVoterIds(view, voters, absences);
    EXPECT_EQ(absl::StrJoin(node_ids, " "), expected_ids) << node_id;
    voters.mutable_node_ids()->Assign(node_ids.begin(), node_ids.end());
  }
  absences.lost_ids = absences.absent_ids;
  EXPECT_THAT(SelectVoterIds(view, voters, absences),
              ElementsAre("n4", "n5", "n6"));
}

TEST(VoterSetTest, AbsentNodesCountBeforeTheFirstVoterSet) {
  ClusterView view = MakeView({"n0", "n1", "n2", "n3"});
  view.members["n0"].is_live = false;
  EXPECT_THAT(ListVoterGroups(view, {}),
              ElementsAre(ElementsAre("n0", "n1", "n2", "n3")));
}

}  // namespace
}  // namespace sivf
