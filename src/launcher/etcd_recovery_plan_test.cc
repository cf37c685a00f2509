#include "launcher/etcd_recovery_plan.h"

#include <gtest/gtest.h>

#include <utility>

#include "launcher/etcd_state_exchange.h"

namespace sivf {
namespace {

using Action = EtcdRecoveryPlan::Action;

const EtcdMemberState kEmpty;
const EtcdMemberState kBootstrapping = {.is_running = true};
const EtcdMemberState kRunning = {true, RaftPosition{2, 5}};
const EtcdMemberState kOlder = {false, RaftPosition{2, 9}};
const EtcdMemberState kNewer = {false, RaftPosition{3, 7}};
const EtcdMemberState kUnreachable = {.is_reachable = false};

EtcdMemberState AddExclusion(EtcdMemberState state, EtcdMemberIndexes indexes) {
  state.excluded_indexes = std::move(indexes);
  return state;
}

void ExpectPlan(const EtcdMemberStates& states, Action action,
                const EtcdMemberIndexes& member_indexes) {
  const EtcdRecoveryPlan plan = PlanEtcdRecovery(states);
  EXPECT_EQ(plan.action, action);
  EXPECT_EQ(plan.member_indexes, member_indexes);
}

TEST(EtcdRecoveryPlanTest, BootstrapsOnlyIfNoMemberHasALog) {
  ExpectPlan({kEmpty, kEmpty, kEmpty}, Action::kBootstrap, {0, 1, 2});
  ExpectPlan({kEmpty, kBootstrapping, kEmpty}, Action::kBootstrap, {0, 2});
  ExpectPlan({kEmpty, kRunning, kEmpty}, Action::kAwaitConsent, {1});
  ExpectPlan({kEmpty, kEmpty, kNewer}, Action::kAwaitConsent, {2});
}

TEST(EtcdRecoveryPlanTest, NeverRestartsAQuorumWithoutTheMostRecentLog) {
  ExpectPlan({kOlder, kOlder, kNewer}, Action::kRestart, {2, 0});
  ExpectPlan({kRunning, kOlder, kNewer}, Action::kRestart, {2});
  ExpectPlan({kOlder, kEmpty, kNewer}, Action::kRestart, {2, 0});
  ExpectPlan({kNewer, kNewer, kNewer}, Action::kRestart, {0, 1, 2});
}

TEST(EtcdRecoveryPlanTest, RestartsNoMemberWhileTwoRun) {
  ExpectPlan({kRunning, kNewer, kRunning}, Action::kAwaitQuorum, {0, 2});
}

TEST(EtcdRecoveryPlanTest,
     IgnoresAnUnreachableMemberOnlyIfBothOthersExcludeIt) {
  const EtcdMemberState holder = AddExclusion(kNewer, {2});
  ExpectPlan({holder, holder, kUnreachable}, Action::kRestart, {0, 1});
  ExpectPlan({AddExclusion(kRunning, {2}), holder, kUnreachable},
             Action::kRestart, {1});
  ExpectPlan({holder, kNewer, kUnreachable}, Action::kAwaitStates, {2});
  ExpectPlan({holder, kEmpty, kUnreachable}, Action::kAwaitStates, {2});
  ExpectPlan({holder, kUnreachable, kOlder}, Action::kAwaitStates, {1});
}

TEST(EtcdRecoveryPlanTest, NeverRestartsAnExcludedMemberWithItsLog) {
  const EtcdMemberState holder = AddExclusion(kNewer, {2});
  const EtcdMemberState oldest = {false, RaftPosition{2, 1}};
  ExpectPlan({holder, oldest, kOlder}, Action::kRestart, {0, 1});
  ExpectPlan({holder, kEmpty, kOlder}, Action::kContinueAlone, {0});
  ExpectPlan({kNewer, AddExclusion(kNewer, {0, 2}), kOlder},
             Action::kContinueAlone, {1});
}

TEST(EtcdRecoveryPlanTest, IgnoresTheRevokedExclusionOnAnOlderDisk) {
  const EtcdMemberState holder = AddExclusion(kOlder, {2});
  ExpectPlan({holder, kOlder, kNewer}, Action::kRestart, {2, 0});
  ExpectPlan({holder, kEmpty, kNewer}, Action::kRestart, {2, 0});
}

TEST(EtcdRecoveryPlanTest, ForcedRestartOutranksTheLogsThatItGaveUp) {
  const EtcdMemberState holder = AddExclusion(kNewer, {2});
  EtcdMemberState forced = AddExclusion(kOlder, {0, 1});
  forced.lineage = {1};
  ExpectPlan({holder, holder, forced}, Action::kContinueAlone, {2});
}

TEST(EtcdRecoveryPlanTest, IgnoresALogThatPredatesAForcedRestartOfBothOthers) {
  EtcdMemberState forced = kOlder;
  forced.lineage = {1};
  ExpectPlan({kNewer, forced, forced}, Action::kRestart, {1, 2});
  // The partner of a forced member may not have recorded the restart yet.
  ExpectPlan({kNewer, kEmpty, forced}, Action::kRestart, {0, 2});
  forced.has_moved = true;
  ExpectPlan({kNewer, forced, forced}, Action::kContinueAlone, {1});
}

TEST(EtcdRecoveryPlanTest, NeverRestartsASoleMemberThatWasGivenUp) {
  EtcdMemberState sole = AddExclusion(kNewer, {1, 2});
  sole.lineage = {7};
  EtcdMemberState forced = kOlder;
  forced.lineage = {3, 7};
  ExpectPlan({sole, forced, forced}, Action::kRestart, {1, 2});
  ExpectPlan({sole, kOlder, forced}, Action::kRestart, {1, 2});
}

TEST(EtcdRecoveryPlanTest, PrefersTheBranchWithTwoMembersWhateverItsId) {
  for (const uint64_t id : {1, 9}) {
    EtcdMemberState sole = AddExclusion(kNewer, {1, 2});
    sole.lineage = {5};
    EtcdMemberState forced = kOlder;
    forced.lineage = {id};
    ExpectPlan({sole, forced, forced}, Action::kRestart, {1, 2});
    // Each partner had consent, and they have not yet exchanged their IDs.
    EtcdMemberState partner = kOlder;
    partner.lineage = {id + 1};
    ExpectPlan({sole, forced, partner}, Action::kRestart, {1, 2});
    ExpectPlan({kNewer, forced, partner}, Action::kRestart, {1, 2});
  }
}

TEST(EtcdRecoveryPlanTest, WaitsBetweenTwoBranchesOfOneMemberEach) {
  EtcdMemberState sole = AddExclusion(kNewer, {1, 2});
  sole.lineage = {5};
  EtcdMemberState forced = kOlder;
  forced.lineage = {6};
  ExpectPlan({sole, forced, kEmpty}, Action::kAwaitChoice, {0, 1});
  ExpectPlan({sole, kOlder, forced}, Action::kAwaitChoice, {0, 2});
}

TEST(EtcdRecoveryPlanTest, PrefersADescendantOfBothBranches) {
  EtcdMemberState sole = AddExclusion(kNewer, {1, 2});
  sole.lineage = {5};
  EtcdMemberState forced = AddExclusion(kNewer, {0});
  forced.lineage = {6};
  EtcdMemberState chosen = AddExclusion(kOlder, {0, 1});
  chosen.lineage = {1, 5, 6};
  ExpectPlan({sole, forced, chosen}, Action::kContinueAlone, {2});
  ExpectPlan({sole, kEmpty, chosen}, Action::kContinueAlone, {2});
}

TEST(EtcdRecoveryPlanTest, RestartCountOfAnOlderReleaseIsALineageOfOneId) {
  proto::EtcdMembershipRecord record;
  // The varint 300 in field 4.
  ASSERT_TRUE(record.ParseFromString("\x20\xac\x02"));
  EXPECT_EQ(ParseLineage(record), EtcdLineage{300});
}

TEST(EtcdRecoveryPlanTest, HonorsTheExclusionOfARefusedLogUnlessRevoked) {
  EtcdMemberState refused = AddExclusion(kEmpty, {2});
  refused.refused_position = kNewer.position;
  ExpectPlan({refused, kOlder, kOlder}, Action::kAwaitConsent, {1});
  refused.refused_position = kOlder.position;
  ExpectPlan({refused, kOlder, kNewer}, Action::kRestart, {2, 1});
}

TEST(EtcdRecoveryPlanTest,
     ContinuesWithTheOnlyLogBesideALearnerThatIsNotAhead) {
  EtcdMemberState learner{.is_learner = true};
  ExpectPlan({kOlder, kEmpty, learner}, Action::kContinueAlone, {0});
  learner.refused_position = kNewer.position;
  ExpectPlan({kOlder, kEmpty, learner}, Action::kAwaitConsent, {0});
}

TEST(EtcdRecoveryPlanTest, ContinuesWithTheMostRecentLogAfterAMove) {
  EtcdMemberState moved = kOlder;
  moved.has_moved = true;
  ExpectPlan({moved, kNewer, moved}, Action::kContinueAlone, {1});
  ExpectPlan({moved, kEmpty, kEmpty}, Action::kAwaitConsent, {0});
  ExpectPlan({moved, kNewer, kUnreachable}, Action::kAwaitStates, {2});
}

}  // namespace
}  // namespace sivf
