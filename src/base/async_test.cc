#include "base/async.h"

#include <memory>
#include <vector>

#include "base/test_support.h"
#include "simulation/simulator.h"

namespace sivf {
namespace {

using testing::ElementsAre;

Task<int> ReturnAfter(EventLoop& loop, Duration delay, int value) {
  co_await SleepFor(loop, delay);
  co_return value;
}

Task<std::unique_ptr<int>> CountRecursively(int depth) {
  if (depth == 0) co_return std::make_unique<int>(0);
  std::unique_ptr<int> count = co_await CountRecursively(depth - 1);
  ++*count;
  co_return count;
}

class AsyncTest : public testing::Test {
 protected:
  Simulator simulator_{1};
  SimulatedEventLoop& loop_ = simulator_.GetLoop();
  const MonotonicTime start_time_ = loop_.GetTime();
};

TEST_F(AsyncTest, NestedTasksYieldAMoveOnlyResult) {
  EXPECT_EQ(*simulator_.RunTask(CountRecursively(1000)), 1000);
  EXPECT_TRUE(loop_.GetSpawnedTasks().empty());
}

TEST_F(AsyncTest, TaskDoesNotStartUntilAwaited) {
  const Task<int> task = ReturnAfter(loop_, 1s, 1);
  simulator_.RunFor(2s);
  EXPECT_EQ(simulator_.GetEventCount(), 0);
}

TEST_F(AsyncTest, PromiseKeepsItsFirstValueAndResumesFromTheLoop) {
  const Promise<int> promise(loop_);
  int result = 0;
  Spawn(loop_, promise.WaitUntil(start_time_ + 1s, -1),
        [&](int value) { result = value; });
  promise.Resolve(1);
  promise.Resolve(2);
  EXPECT_EQ(result, 0);
  simulator_.RunFor(2s);
  EXPECT_EQ(result, 1);
  EXPECT_EQ(simulator_.GetEventCount(), 1) << "the timer was not cancelled";
}

TEST_F(AsyncTest, PromiseYieldsTheTimeoutValueAtItsDeadline) {
  const Promise<int> promise(loop_);
  EXPECT_EQ(simulator_.RunTask(promise.WaitUntil(start_time_ + 1s, -1)), -1);
  EXPECT_EQ(loop_.GetTime(), start_time_ + 1s);
}

TEST_F(AsyncTest, NotifierWakesOnlyItsCurrentWaiters) {
  Notifier notifier(loop_);
  std::vector<bool> results;
  for (const Duration timeout : {1s, 3s, 3s}) {
    Spawn(loop_, notifier.WaitUntil(start_time_ + timeout),
          [&](bool is_notified) { results.push_back(is_notified); });
  }
  simulator_.RunFor(2s);
  notifier.NotifyAll();
  EXPECT_FALSE(simulator_.RunTask(notifier.WaitUntil(start_time_ + 4s)));
  EXPECT_THAT(results, ElementsAre(false, true, true));
}

TEST_F(AsyncTest, RunOnYieldsTheResultAfterTheExecutorRuns) {
  const DurationRange delay = {5ms, 5ms};
  SimulatedExecutor executor(loop_, simulator_.GetRandom(), delay);
  int value = 0;
  simulator_.RunTask(RunOn(loop_, executor, [&] { value = 6; }));
  EXPECT_EQ(
      simulator_.RunTask(RunOn(loop_, executor, [&] { return value + 1; })), 7);
  EXPECT_EQ(loop_.GetTime(), start_time_ + 10ms);
}

TEST_F(AsyncTest, WaitForAllRunsTasksConcurrentlyAndKeepsTheirOrder) {
  std::vector<Task<int>> tasks;
  for (const int value : {3, 1, 2}) {
    tasks.push_back(ReturnAfter(loop_, value * 1s, value));
  }
  EXPECT_THAT(simulator_.RunTask(WaitForAll(loop_, std::move(tasks))),
              ElementsAre(3, 1, 2));
  EXPECT_EQ(loop_.GetTime(), start_time_ + 3s);
}

}  // namespace
}  // namespace sivf
