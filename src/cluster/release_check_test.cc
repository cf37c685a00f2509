#include "cluster/release_check.h"

#include <memory>

#include "base/state_version.h"
#include "base/test_support.h"
#include "cluster/cluster_keys.h"
#include "rpc/serialization.h"
#include "simulation/simulated_cluster.h"

namespace sivf {
namespace {

// Node 0 runs this release. Node "other" exists only as keys of the store.
class ReleaseCheckTest : public testing::Test {
 protected:
  ReleaseCheckTest() { cluster_.RunFor(2s); }

  void PutKey(KeyKind kind, const NodeId& suffix, const std::string& value) {
    SimulatedStore::Image image = cluster_.GetStore().GetImage();
    const std::string key = MakeClusterKey(kind, suffix);
    image.entries[key] = {};
    image.entries[key].key_value = {key, value, ++image.revision};
    cluster_.GetStore().RestoreImage(image);
  }

  void RegisterOtherNode(uint32_t state_version) {
    proto::NodeRegistration registration;
    registration.set_node_id("other");
    registration.set_state_version(state_version);
    PutKey(KeyKind::kMember, "other", SerializeMessage(registration).value());
  }

  void StartOtherNode(uint32_t state_version) {
    RegisterOtherNode(state_version);
    PutKey(KeyKind::kLiveness, "other", EncodeLeaseHolder("other", 1));
  }

  absl::Status CheckNode(const NodeId& node_id) {
    const NodeContext& context = cluster_.GetContext(0);
    return cluster_.RunTask(
        0, CheckStoredReleases(context.loop, context.store, node_id,
                               /*requires_store=*/true));
  }

  std::shared_ptr<const ClusterView> GetView() {
    return cluster_.GetComponents<ClusterDirectory>(0).GetView();
  }

  absl::Status stop_status_;
  SimulatedCluster cluster_{
      /*seed=*/1, /*node_count=*/1, [this](size_t, NodeContext context) {
        context.stop_process = [this](const absl::Status& status) {
          stop_status_ = status;
        };
        proto::NodeRegistration registration;
        registration.set_node_id(context.node_id);
        registration.set_rpc_address(SimulatedCluster::GetAddress(0));
        registration.set_is_controller(true);
        return ClusterDirectory::Start(context, registration);
      }};
};

TEST_F(ReleaseCheckTest, OnlyALiveNodeOfAnotherReleasePreventsAFirstStart) {
  RegisterOtherNode(kStateVersion - 1);
  EXPECT_OK(CheckNode("new"));
  for (const uint32_t version : {kStateVersion - 1, kStateVersion + 1}) {
    StartOtherNode(version);
    EXPECT_THAT(CheckNode("new"),
                IsError(absl::StatusCode::kFailedPrecondition,
                        "other runs " + FormatRelease(version)));
  }
}

TEST_F(ReleaseCheckTest, RestartsBesideAnEarlierReleaseAndTakesItsRole) {
  cluster_.CrashNode(0);
  StartOtherNode(kStateVersion - 1);
  PutKey(KeyKind::kController, "", EncodeLeaseHolder("other", 1));
  cluster_.StartNode(0);
  cluster_.RunFor(20s);
  ASSERT_OK(stop_status_);
  EXPECT_FALSE(GetView()->IsLive("other"));
  EXPECT_EQ(GetView()->controller_node_id, SimulatedCluster::GetNodeId(0));
}

TEST_F(ReleaseCheckTest, StopsWithoutAViewBesideALaterRelease) {
  cluster_.CrashNode(0);
  StartOtherNode(kStateVersion + 1);
  cluster_.StartNode(0);
  cluster_.RunFor(20s);
  EXPECT_THAT(stop_status_, IsError(absl::StatusCode::kFailedPrecondition,
                                    "releases cannot be mixed"));
  EXPECT_EQ(GetView(), nullptr);
}

}  // namespace
}  // namespace sivf
