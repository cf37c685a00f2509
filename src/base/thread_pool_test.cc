#include "base/thread_pool.h"

#include <atomic>
#include <chrono>
#include <functional>
#include <future>
#include <latch>
#include <memory>
#include <thread>

#include "base/resource_limits.h"
#include "base/test_support.h"

namespace sivf {
namespace {

TEST(ThreadPoolTest, BlockedClosuresLetOthersStartUpToTheThreadLimit) {
  constexpr size_t kLimit = ThreadPool::kMaxThreadFactor;
  std::latch blocked(kLimit);
  std::latch release(1);
  std::atomic<size_t> started_count = 0;
  {
    ThreadPool pool("test", 1);
    for (size_t i = 0; i < 2 * kLimit; ++i) {
      pool.Submit([&] {
        const ThreadPool::BlockingScope scope;
        if (++started_count <= kLimit) blocked.count_down();
        release.wait();
      });
    }
    blocked.wait();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    EXPECT_EQ(started_count, kLimit);
    release.count_down();
  }
  EXPECT_EQ(started_count, 2 * kLimit);
}

TEST(ThreadPoolTest, SpareThreadsAddNoConcurrencyWhileNoClosureIsBlocked) {
  constexpr int kClosureCount = 100;
  std::latch blocked(3);
  std::latch resumed(3);
  std::atomic<int> running_count = 0;
  std::atomic<int> serial_count = 0;
  {
    ThreadPool pool("test", 1);
    for (int i = 0; i < 3; ++i) {
      pool.Submit([&] {
        {
          const ThreadPool::BlockingScope scope;
          blocked.arrive_and_wait();
        }
        resumed.count_down();
      });
    }
    resumed.wait();
    for (int i = 0; i < kClosureCount; ++i) {
      pool.Submit([&] {
        if (++running_count == 1) ++serial_count;
        std::this_thread::sleep_for(std::chrono::microseconds(100));
        --running_count;
      });
    }
  }
  EXPECT_EQ(serial_count, kClosureCount);
}

class YieldCoreTest : public testing::Test {
 protected:
  static constexpr std::chrono::milliseconds kWorkTime{10};

  ~YieldCoreTest() override { release_.count_down(); }

  // Starts `count` foreground closures, which run until the test ends.
  void OccupyCores(size_t count) {
    const auto started = std::make_shared<std::latch>(count);
    for (size_t i = 0; i < count; ++i) {
      foreground_.Submit([this, started] {
        started->count_down();
        release_.wait();
      });
    }
    started->wait();
  }

  // Runs `yield` on `pool` after kWorkTime of CPU time. Returns its duration,
  // or 0 if it returns false.
  static std::chrono::nanoseconds MeasurePause(
      ThreadPool& pool,
      const std::function<bool()>& yield = ThreadPool::YieldCore) {
    std::packaged_task<std::chrono::nanoseconds()> task([&] {
      const auto end_cpu_time = pool.GetThreadCpuTime() + kWorkTime;
      while (pool.GetThreadCpuTime() < end_cpu_time) {
      }
      const auto start_time = std::chrono::steady_clock::now();
      return yield() ? std::chrono::steady_clock::now() - start_time
                     : std::chrono::nanoseconds::zero();
    });
    auto duration = task.get_future();
    pool.Submit(std::move(task));
    return duration.get();
  }

  const size_t core_count_ = GetAvailableCoreCount();
  std::latch release_{1};
  ThreadPool foreground_{"foreground", core_count_};
  ThreadPool background_{"background", 1, /*niceness=*/0, &foreground_};
};

TEST_F(YieldCoreTest, PausesInProportionToCpuTimeWhileAllCoresAreOccupied) {
  OccupyCores(core_count_);
  EXPECT_GE(MeasurePause(background_), ThreadPool::kMaxPauseFactor * kWorkTime);
}

TEST_F(YieldCoreTest, ContinuesWhileOneCoreIsFree) {
  OccupyCores(core_count_ - 1);
  EXPECT_EQ(MeasurePause(background_).count(), 0);
}

TEST_F(YieldCoreTest, ContinuesWithoutForegroundPool) {
  OccupyCores(core_count_);
  ThreadPool pool("other", 1);
  EXPECT_EQ(MeasurePause(pool).count(), 0);
  EXPECT_FALSE(ThreadPool::YieldCore());
}

TEST_F(YieldCoreTest, ParallelForYieldsAfterAnIteration) {
  OccupyCores(core_count_);
  EXPECT_GE(MeasurePause(background_,
                         [&] {
                           ParallelFor(background_, 1, [](size_t) {});
                           return true;
                         }),
            ThreadPool::kMaxPauseFactor * kWorkTime);
}

}  // namespace
}  // namespace sivf
