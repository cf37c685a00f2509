// The rules whose violation needs a rarer schedule than the simulation draws.

#include "log/replica.h"

#include <map>

#include "base/test_support.h"

namespace sivf::replication {
namespace {

Configuration MakeConfiguration(const std::vector<NodeId>& node_ids,
                                const std::vector<NodeId>& next_node_ids = {}) {
  Configuration configuration;
  for (const NodeId& id : node_ids) configuration.add_replica_node_ids(id);
  for (const NodeId& id : next_node_ids) {
    configuration.add_next_replica_node_ids(id);
  }
  return configuration;
}

class ReplicaTest : public ::testing::Test {
 protected:
  void ElectLeader(Epoch epoch) {
    leader_.ObserveEpoch(epoch);
    leader_.BecomeLeader(leader_.GetConfiguration());
  }

  // Sends the leader's whole log, without its commit index.
  bool SendLog() {
    const EntryLog& log = leader_.GetLog();
    proto::LogAppendRequest request;
    request.set_epoch(leader_.GetPromisedEpoch());
    request.set_leader_node_id("a");
    *request.mutable_batch() =
        log.GetRange(0, log.GetLastIndex(), 1 << 20).ToProto();
    return follower_.HandleAppend(request);
  }

  const Configuration initial_ = MakeConfiguration({"a", "b", "c"});
  const Configuration joint_ =
      MakeConfiguration({"a", "b", "c"}, {"a", "d", "c"});
  Replica leader_{"a", /*instance_id=*/1, initial_};
  Replica follower_{"b", /*instance_id=*/2, initial_};
};

TEST_F(ReplicaTest, CommitsEntryOfEarlierEpochOnlyWithOneOfItsOwn) {
  ElectLeader(1);
  ElectLeader(3);
  leader_.AdvanceCommitIndex(1);
  EXPECT_EQ(leader_.GetCommitIndex(), 0);
  leader_.AdvanceCommitIndex(2);
  EXPECT_EQ(leader_.GetCommitIndex(), 2);
  EXPECT_EQ(leader_.GetStableIndex(), 0);
}

TEST_F(ReplicaTest, RejectsLeaderAndCandidateOfLowerEpoch) {
  ElectLeader(1);
  follower_.ObserveEpoch(2);
  EXPECT_FALSE(SendLog());
  proto::LogVoteRequest request;
  request.set_epoch(2);
  EXPECT_THAT(follower_.HandleVote(request),
              IsError(absl::StatusCode::kFailedPrecondition, "epoch 2"));
}

TEST_F(ReplicaTest, IgnoresRecoveryTargetThatPrecedesAVote) {
  ElectLeader(1);
  ASSERT_TRUE(SendLog());
  const Position last = leader_.GetLog().GetLast();
  follower_.MarkEntriesSynced(last);
  proto::LogVoteRequest request;
  request.set_epoch(2);
  *request.mutable_last() = last.ToProto();
  request.set_resets_recovery(true);
  ASSERT_OK(follower_.HandleVote(request));

  follower_.SetRecoveryTarget(last);
  follower_.MarkStateSynced(follower_.GetState());
  EXPECT_FALSE(follower_.IsRecovered());
  EXPECT_TRUE(follower_.NeedsRecoveryTarget());
}

TEST_F(ReplicaTest, DetectsRollbackFromExclusionLearnedDuringTheLoad) {
  Configuration exclusion = initial_;
  *exclusion.mutable_position() = Position{1, 5}.ToProto();
  AdmitInstance(exclusion, "a", 1);
  AdmitInstance(exclusion, "b", 2);
  FindOrAddInstance(exclusion, "c").set_state(Instance::EXCLUDED);
  follower_.LearnCommittedConfiguration(exclusion);

  ElectLeader(1);
  proto::LogReplicaState state;
  state.set_is_complete(true);
  follower_.Restore(leader_.GetLog(), state, /*stable_index=*/0);
  EXPECT_FALSE(follower_.GetStatus().is_complete());
}

TEST_F(ReplicaTest, LearnsCommitIndexFromConfigurationEntry) {
  ElectLeader(1);
  leader_.AdvanceCommitIndex(1);
  leader_.AppendConfiguration(joint_);
  ASSERT_TRUE(SendLog());
  EXPECT_EQ(follower_.GetCommitIndex(), 1);
}

TEST_F(ReplicaTest, InfersStabilityOnlyIfItFormsAQuorumWithTheWitness) {
  ElectLeader(1);
  ASSERT_TRUE(SendLog());
  proto::LogCommitWitness witness;
  witness.set_node_id("a");
  *witness.mutable_position() = Position{1, 1}.ToProto();
  follower_.LearnCommit(witness);
  EXPECT_EQ(follower_.GetStableIndex(), 1);

  leader_.AppendConfiguration(joint_);
  ASSERT_TRUE(SendLog());
  *witness.mutable_position() = Position{1, 2}.ToProto();
  follower_.LearnCommit(witness);
  EXPECT_EQ(follower_.GetCommitIndex(), 2);
  EXPECT_EQ(follower_.GetStableIndex(), 1);
}

TEST_F(ReplicaTest, JointQuorumIndexNeedsMajorityOfBothSets) {
  const std::map<NodeId, LogIndex> indexes = {
      {"a", 9}, {"b", 8}, {"c", 1}, {"d", 2}};
  const auto get_index = [&](const NodeId& id) { return indexes.at(id); };
  EXPECT_EQ(GetQuorumIndex(initial_, get_index), 8);
  EXPECT_EQ(GetQuorumIndex(joint_, get_index), 2);
}

}  // namespace
}  // namespace sivf::replication
