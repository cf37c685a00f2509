#include "node/maintained_collection.h"

namespace sivf {
namespace {

TEST(ShrunkClusterRetryTest, AppliedRequestsSucceedAgainAfterADrain) {
  MaintainedCollection cluster({});
  proto::CollectionSettings settings;
  settings.set_dimension(2);
  settings.set_replication_factor(4);
  ASSERT_OK(cluster.Call(&Service::CreateCollection, "wide", settings));
  ASSERT_OK_AND_ASSIGN(const std::string session_id,
                       cluster.Call(&Service::CreateSession, "wide"));
  const auto set_factor = [&](uint32_t factor, uint64_t sequence_number) {
    SettingsUpdate update;
    update.replication_factor = factor;
    update.identity = WriteIdentity{session_id, sequence_number};
    return cluster.Call(&Service::UpdateCollection, "wide", update);
  };
  ASSERT_OK(set_factor(4, 1));
  ASSERT_OK(set_factor(2, 2));
  proto::NodeIntent intent;
  intent.set_node_id(
      cluster.GetNodes().GetNodeId((cluster.GetClientIndex() + 1) % 4));
  intent.set_state(proto::NodeIntent::DRAINING);
  ASSERT_OK(cluster.Call(&Service::SetNodeState, intent));

  EXPECT_OK(cluster.Call(&Service::CreateCollection, "wide", settings));
  const auto is_refused =
      IsError(absl::StatusCode::kInvalidArgument, "replication_factor");
  EXPECT_THAT(cluster.Call(&Service::CreateCollection, "new", settings),
              is_refused);
  EXPECT_THAT(set_factor(4, 3), is_refused);
  ASSERT_OK_AND_ASSIGN(const auto description, set_factor(4, 1));
  EXPECT_EQ(description.settings.replication_factor(), 2);
}

}  // namespace
}  // namespace sivf
