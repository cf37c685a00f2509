#include "coordinator/recall/audit_schedule.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace sivf {
namespace {

constexpr Duration kAuditDuration = 100ms;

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
