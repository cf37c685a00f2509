#include "base/executor.h"

#include <atomic>
#include <latch>
#include <vector>

#include "base/test_support.h"
#include "base/thread_pool.h"

namespace sivf {
namespace {

TEST(ParallelForTest, CallsEachIndexOnceWhenNested) {
  ThreadPool pool("test", 3);
  for (const size_t count : {0, 1, 2, 50}) {
    std::vector<int> call_counts(count * count);
    ParallelFor(pool, count, [&](size_t row) {
      ParallelFor(pool, count, [&](size_t column) {
        ++call_counts[(row * count) + column];
      });
    });
    EXPECT_THAT(call_counts, testing::Each(1)) << "count=" << count;
  }
}

TEST(ParallelForTest, FinishesWhileAllThreadsAreBusy) {
  std::latch release(1);
  ThreadPool pool("test", 2);
  for (int i = 0; i < 2; ++i) pool.Submit([&] { release.wait(); });
  size_t sum = 0;
  ParallelFor(pool, 10, [&](size_t index) { sum += index; });
  release.count_down();
  EXPECT_EQ(sum, 45);
}

TEST(ThreadPoolTest, PriorityClosuresOvertakeButDoNotStarveTheOthers) {
  std::string order;
  std::latch started(1);
  std::latch release(1);
  {
    ThreadPool pool("test", 1);
    pool.Submit([&] {
      started.count_down();
      release.wait();
    });
    started.wait();
    for (const char name : {'a', 'b'}) {
      pool.Submit([&, name] { order += name; });
    }
    for (char name = '1'; name <= '6'; ++name) {
      pool.GetPriorityExecutor().Submit([&, name] { order += name; });
    }
    release.count_down();
  }
  EXPECT_EQ(order, "1234a56b");
}

TEST(ThreadPoolTest, DestructorRunsTheQueuedClosures) {
  std::atomic<int> call_count = 0;
  {
    ThreadPool pool("test", 2);
    for (int i = 0; i < 1000; ++i) pool.Submit([&] { ++call_count; });
  }
  EXPECT_EQ(call_count, 1000);
}

}  // namespace
}  // namespace sivf
