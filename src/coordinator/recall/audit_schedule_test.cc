#include "coordinator/recall/audit_schedule.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace sivf {
namespace {

constexpr Duration kAuditDuration = 100ms;

TEST(AuditScheduleTest, VerifiesASampleOfReferencesOrAllAfterALoss) {
  AuditSchedule schedule;
  const auto count_verifications = [&](int audit_count) {
    int count = 0;
    for (int i = 0; i < audit_count; ++i) {
      count += schedule.NeedsVerification(0) ? 1 : 0;
      schedule.RecordReference(0, /*reference_miss=*/0);
    }
    return count;
  };
  EXPECT_EQ(count_verifications(64), 4);
  schedule.RecordReference(0, /*reference_miss=*/0.02);
  EXPECT_EQ(count_verifications(64), 64);
  EXPECT_EQ(count_verifications(64), 4);
}

TEST(AuditScheduleTest, CodesAreLossyWhileVerificationsFindSubstantialLosses) {
  constexpr double kPermittedMiss = 0.05;
  AuditSchedule schedule;
  schedule.RecordReference(0, 0.02);
  EXPECT_FALSE(schedule.AreCodesLossy(0, kPermittedMiss));
  for (int i = 0; i < 16; ++i) schedule.RecordReference(0, 0.02);
  EXPECT_TRUE(schedule.AreCodesLossy(0, kPermittedMiss));
  EXPECT_FALSE(schedule.AreCodesLossy(1, kPermittedMiss));
  for (int i = 0; i < 64; ++i) schedule.RecordReference(0, 0);
  EXPECT_FALSE(schedule.AreCodesLossy(0, kPermittedMiss));
}

TEST(AuditScheduleTest, BudgetFollowsTheCpuTimeOfTheSearches) {
  constexpr double kThreadCount = 16;
  AuditSchedule schedule;
  for (int i = 0; i < 100; ++i) schedule.RecordSearchWork(2ms);
  EXPECT_EQ(schedule.ComputeIdleCostFactor(10'000, kThreadCount), 1);
  EXPECT_NEAR(schedule.ComputeIdleCostFactor(1000, kThreadCount), 8, 0.01);
  EXPECT_EQ(schedule.ComputeIdleCostFactor(10, kThreadCount), 32);
}

TEST(AuditScheduleTest, ClassIsSuspectWhileItsRecentAuditsMissTooMuch) {
  AuditSchedule schedule;
  for (int i = 0; i < 100; ++i) schedule.RecordMiss(0, 0.8);
  EXPECT_FALSE(schedule.IsSuspect(0));
  for (int i = 0; i < 2; ++i) schedule.RecordMiss(0, 3);
  EXPECT_TRUE(schedule.IsSuspect(0));
  EXPECT_FALSE(schedule.IsSuspect(1));
  for (int i = 0; i < 2; ++i) schedule.RecordMiss(0, 0);
  EXPECT_FALSE(schedule.IsSuspect(0));
}

TEST(AuditScheduleTest, ShortBudgetLimitsOnlyTheClassesThatAreNotSuspect) {
  constexpr size_t kClassCount = 20;
  AuditSchedule schedule;
  schedule.RecordMiss(0, 20);
  const auto run_turns = [&](Duration audit_duration) {
    for (int turn = 0; turn < 10; ++turn) {
      const int count = static_cast<int>(
          kClassCount * schedule.GetQueryCount(1, kClassCount));
      schedule.RecordTurn(count, count * audit_duration);
    }
  };
  run_turns(1ms);
  EXPECT_EQ(schedule.GetQueryCount(1, kClassCount), kReservoirCapacity);
  run_turns(kAuditDuration);
  EXPECT_EQ(schedule.GetQueryCount(1, kClassCount), 1);
  EXPECT_EQ(schedule.GetQueryCount(0, kClassCount), kReservoirCapacity);
}

TEST(AuditBudgetTest, SuspectClassesGetMostOfTheBudgetButNotAll) {
  MonotonicTime now;
  const MonotonicTime end_time = now + (1000 * kAuditDuration);
  AuditBudget budget(now);
  int suspect_count = 0;
  int other_count = 0;
  while (now < end_time) {
    const bool is_suspect =
        budget.GetStartTime(true) <= budget.GetStartTime(false);
    now = std::max(now, budget.GetStartTime(is_suspect));
    budget.ChargeAudit(is_suspect, kAuditDuration, now);
    ++(is_suspect ? suspect_count : other_count);
  }
  EXPECT_NEAR(suspect_count, 800, 2);
  EXPECT_NEAR(other_count, 200, 2);
}

}  // namespace
}  // namespace sivf
