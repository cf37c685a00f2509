#include "base/test_support.h"
#include "cluster/catalog.h"
#include "cluster/cluster_directory.h"
#include "cluster/cluster_keys.h"
#include "rpc/serialization.h"
#include "simulation/simulated_cluster.h"

namespace sivf {
namespace {

constexpr size_t kOlderIndex = 3;
constexpr uint32_t kNewerVersion = 2;

// Has one collection. Node kOlderIndex has an older release and is down, and
// the store has lost its registration.
class UnfinishedUpgradeTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.RunFor(1s);
    proto::CatalogEntry entry;
    entry.set_name("items");
    entry.add_initial_log_node_ids(SimulatedCluster::GetNodeId(0));
    ASSERT_OK(cluster_.RunTask(0, GetDirectory(0).GetCatalog().CreateCollection(
                                      entry, GetDeadline())));
    cluster_.CrashNode(kOlderIndex);
    cluster_.RunFor(5s);
    SimulatedStore::Image image = cluster_.GetStore().GetImage();
    ASSERT_EQ(image.entries.erase(MakeClusterKey(
                  KeyKind::kMember, SimulatedCluster::GetNodeId(kOlderIndex))),
              1);
    cluster_.GetStore().RestoreImage(image);
  }

  ClusterDirectory& GetDirectory(size_t node_index) {
    return cluster_.GetComponents<ClusterDirectory>(node_index);
  }

  MonotonicTime GetDeadline() {
    return cluster_.GetContext(0).loop.GetTime() + 1s;
  }

  uint32_t GetMinStateVersion(size_t node_index) {
    return GetDirectory(node_index).GetView()->min_state_version;
  }

  bool is_upgraded_ = false;
  SimulatedCluster cluster_{
      /*seed=*/1, kOlderIndex + 1,
      [this](size_t node_index, const NodeContext& context) {
        proto::NodeRegistration registration;
        registration.set_node_id(context.node_id);
        registration.set_rpc_address(SimulatedCluster::GetAddress(node_index));
        registration.set_state_version(
            node_index == kOlderIndex && !is_upgraded_ ? kNewerVersion - 1
                                                       : kNewerVersion);
        return ClusterDirectory::Start(context, registration);
      }};
};

TEST_F(UnfinishedUpgradeTest, StaysOpenWhileAJoiningNodeReachesNoPeer) {
  const size_t joining_index = cluster_.AddMachine("joining");
  cluster_.IsolateNodeFromPeers(joining_index);
  cluster_.StartNode(joining_index);
  cluster_.RunFor(10s);
  EXPECT_EQ(GetMinStateVersion(0), 0);

  // The store now has its registration.
  cluster_.RestartNode(joining_index);
  cluster_.RunFor(10s);
  EXPECT_EQ(GetMinStateVersion(0), 0);

  cluster_.HealPartitions();
  cluster_.RunFor(10s);
  EXPECT_EQ(GetMinStateVersion(0), 0);
  EXPECT_EQ(GetMinStateVersion(joining_index), 0);
}

TEST_F(UnfinishedUpgradeTest, JoiningNodeAsksItsPeersAfterASlowRegistration) {
  // A read of the store thus often overtakes the write of the registration.
  cluster_.GetStore().SetLatency({1ms, 200ms});
  for (int i = 0; i < 20; ++i) {
    const size_t joining_index = cluster_.AddNode();
    ClusterDirectory& directory = GetDirectory(joining_index);
    // A real transport gets the addresses with the first view.
    cluster_.IsolateNodeFromPeers(joining_index);
    ASSERT_TRUE(
        cluster_.RunUntil([&] { return directory.GetView() != nullptr; }, 30s));
    cluster_.HealPartitions();
    ASSERT_TRUE(cluster_.RunUntil(
        [&] { return directory.GetCatalog().CheckInitialCompleteness().ok(); },
        30s));
    EXPECT_TRUE(directory.GetView()->members.contains(
        SimulatedCluster::GetNodeId(kOlderIndex)));
  }
  EXPECT_EQ(GetMinStateVersion(0), 0);
}

// The view permits the commands of the new release from then on.
TEST_F(UnfinishedUpgradeTest, EndsWithoutAMajorityOnceTheOlderNodeIsUpgraded) {
  for (size_t i = 0; i < kOlderIndex; ++i) cluster_.CrashNode(i);
  is_upgraded_ = true;
  cluster_.StartNode(kOlderIndex);
  cluster_.RunFor(10s);
  EXPECT_EQ(GetMinStateVersion(kOlderIndex), kNewerVersion);
}

TEST_F(UnfinishedUpgradeTest, StaysOpenIfNewNodesStartFirstOnAnEmptiedStore) {
  for (size_t i = 0; i < kOlderIndex; ++i) cluster_.CrashNode(i);
  cluster_.GetStore().RestoreImage({});
  const size_t new_index = cluster_.AddNode();
  cluster_.AddNode();
  cluster_.RunFor(10s);
  for (size_t i = 0; i < kOlderIndex; ++i) cluster_.StartNode(i);
  cluster_.RunFor(20s);
  ASSERT_NE(GetDirectory(new_index).GetView()->FindCollection("items"),
            nullptr);
  EXPECT_EQ(GetMinStateVersion(new_index), 0);
}

TEST_F(UnfinishedUpgradeTest, StaysOpenIfANewNodeSeesAnOlderStoreUpgraded) {
  for (size_t i = 0; i < kOlderIndex; ++i) cluster_.CrashNode(i);
  SimulatedStore::Image image = cluster_.GetStore().GetImage();
  std::string& value =
      image.entries
          .at(MakeClusterKey(KeyKind::kMember, SimulatedCluster::GetNodeId(0)))
          .key_value.value;
  auto registration = ParseMessage<proto::NodeRegistration>(value).value();
  registration.set_state_version(kNewerVersion - 1);
  value = SerializeMessage(registration).value();
  // This revives the leases, so the new node first sees a live majority.
  cluster_.GetStore().RestoreImage(image);
  const size_t new_index = cluster_.AddNode();
  cluster_.RunFor(10s);
  for (size_t i = 0; i < kOlderIndex; ++i) cluster_.StartNode(i);
  cluster_.RunFor(20s);
  EXPECT_EQ(GetMinStateVersion(new_index), 0);
}

TEST_F(UnfinishedUpgradeTest, EndsOnceTheOlderNodeIsRemoved) {
  proto::NodeIntent intent;
  intent.set_node_id(SimulatedCluster::GetNodeId(kOlderIndex));
  intent.set_state(proto::NodeIntent::REMOVED);
  ASSERT_OK(cluster_.RunTask(
      0, GetDirectory(0).GetCatalog().SetIntent(intent, GetDeadline())));
  cluster_.RunFor(1s);
  for (size_t i = 0; i < kOlderIndex; ++i) {
    EXPECT_EQ(GetMinStateVersion(i), kNewerVersion);
  }
}

}  // namespace
}  // namespace sivf
