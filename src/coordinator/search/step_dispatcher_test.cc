#include "coordinator/search/step_dispatcher.h"

#include <gtest/gtest.h>

#include <utility>

#include "coordinator/fanout/query_chunks.h"
#include "simulation/simulated_cluster.h"

namespace sivf {
namespace {

class CountingExecutor final : public Executor {
 public:
  explicit CountingExecutor(Executor& executor) : executor_(executor) {}

  void Submit(Closure closure) override {
    ++closure_count;
    executor_.Submit(std::move(closure));
  }
  size_t GetConcurrency() const override { return 1; }
  std::chrono::nanoseconds GetThreadCpuTime() const override {
    return cpu_time;
  }

  size_t closure_count = 0;
  Duration cpu_time{};

 private:
  Executor& executor_;
};

class StepDispatcherTest : public testing::Test {
 protected:
  // Expects that the step covers all queries.
  bool RunsInline(StepDispatcher& dispatcher, size_t query_count,
                  Duration work) {
    executor_.closure_count = 0;
    size_t covered_count = 0;
    const auto body = [&](size_t begin, size_t count) {
      EXPECT_EQ(begin, covered_count);
      covered_count += count;
    };
    EXPECT_TRUE(cluster_.RunTask(
        0, dispatcher.RunStep(loop_, executor_, query_count, work,
                              MonotonicTime::max(), body)));
    EXPECT_EQ(covered_count, query_count);
    return executor_.closure_count == 0;
  }

  SimulatedCluster cluster_{/*seed=*/1, /*node_count=*/1};
  EventLoop& loop_ = cluster_.GetContext(0).loop;
  CountingExecutor executor_{cluster_.GetContext(0).query_executor};
  StepDispatcher dispatcher_{/*may_run_inline=*/true};
};

TEST_F(StepDispatcherTest, RunsOnlyShortStepsInline) {
  EXPECT_TRUE(RunsInline(dispatcher_, 2, StepDispatcher::kMaxInlineWork));
  EXPECT_FALSE(RunsInline(dispatcher_, 2, 2 * StepDispatcher::kMaxInlineWork));
  EXPECT_FALSE(RunsInline(dispatcher_, kChunkQueryCount + 1, 1us));
  StepDispatcher disabled(/*may_run_inline=*/false);
  EXPECT_FALSE(RunsInline(disabled, 1, 1us));
}

TEST_F(StepDispatcherTest, UsesTheExecutorWhileTheLoopIsBusy) {
  cluster_.RunFor(1s);
  EXPECT_TRUE(RunsInline(dispatcher_, 1, 1us));
  cluster_.RunFor(100ms);
  executor_.cpu_time += 50ms;
  EXPECT_FALSE(RunsInline(dispatcher_, 1, 1us));
  cluster_.RunFor(100ms);
  executor_.cpu_time += 30ms;
  EXPECT_TRUE(RunsInline(dispatcher_, 1, 1us));
}

TEST_F(StepDispatcherTest, SkipsAnInlineStepAfterItsDeadline) {
  const auto body = [](size_t, size_t) { ADD_FAILURE(); };
  EXPECT_FALSE(cluster_.RunTask(
      0, dispatcher_.RunStep(loop_, executor_, 1, 1us, loop_.GetTime(), body)));
}

}  // namespace
}  // namespace sivf
