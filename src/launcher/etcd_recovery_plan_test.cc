#include "launcher/etcd_recovery_plan.h"

#include <gtest/gtest.h>

namespace sivf {
namespace {

using Action = EtcdRecoveryPlan::Action;

constexpr EtcdMemberState kEmpty;
constexpr EtcdMemberState kBootstrapping = {.is_running = true};
constexpr EtcdMemberState kRunning = {true, RaftPosition{2, 5}};
constexpr EtcdMemberState kOlder = {false, RaftPosition{2, 9}};
constexpr EtcdMemberState kNewer = {false, RaftPosition{3, 7}};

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

}  // namespace
}  // namespace sivf
