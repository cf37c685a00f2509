#include "base/thread_pool.h"

#include <atomic>
#include <latch>
#include <thread>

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

}  // namespace
}  // namespace sivf
