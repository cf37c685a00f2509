#include "rpc/loop_executor.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <semaphore>
#include <set>
#include <thread>

#include "base/async.h"

namespace sivf {
namespace {

constexpr Duration kUnreachedTimeout = 24h;

// These two keep one closure queued until `is_done`.
void RepeatOnExecutor(Executor& executor, const std::atomic<bool>& is_done) {
  if (is_done) return;
  executor.Submit([&] { RepeatOnExecutor(executor, is_done); });
}

void RepeatOnLoop(EventLoop& loop, const std::atomic<bool>& is_done) {
  if (is_done) return;
  loop.Post([&] { RepeatOnLoop(loop, is_done); });
}

Task<> RecordThreadIds(EventLoop& loop, Executor& executor,
                       std::set<std::thread::id>& thread_ids) {
  for (int i = 0; i < 100; ++i) {
    thread_ids.insert(std::this_thread::get_id());
    thread_ids.insert(co_await RunOn(
        loop, executor, [] { return std::this_thread::get_id(); }));
  }
}

// Runs closures of which some block and some exceed a short takeover timeout.
// ThreadSanitizer checks that the increments on the loop are synchronized.
Task<> CountMixedClosures(EventLoop& loop, Executor& executor,
                          int& closure_count) {
  for (int i = 0; i < 200; ++i) {
    co_await RunOn(loop, executor, [kind = loop.GenerateRandomBits() % 4] {
      if (kind == 0) {
        const QueueExecutor::BlockingScope scope;
        std::this_thread::sleep_for(50us);
      }
      if (kind == 1) std::this_thread::sleep_for(100us);
    });
    ++closure_count;
  }
}

TEST(LoopExecutorTest, RunsLoopAndShortClosuresOnOneThread) {
  AsioEventLoop loop;
  LoopExecutor executor(loop, kUnreachedTimeout);
  std::set<std::thread::id> thread_ids;
  loop.Post([&] {
    Spawn(loop, RecordThreadIds(loop, executor, thread_ids),
          [&] { loop.Stop(); });
  });
  executor.Run("test");
  EXPECT_EQ(thread_ids.size(), 1);
}

TEST(LoopExecutorTest, RunsLoopButNoOtherClosureDuringLongClosure) {
  AsioEventLoop loop;
  LoopExecutor executor(loop, 1ms);
  bool has_first_returned = false;
  std::binary_semaphore timer_expired(0);
  executor.Submit([&] {
    loop.Post([&] {
      loop.StartTimer(loop.GetTime() + 5ms, [&] { timer_expired.release(); });
    });
    timer_expired.acquire();
    has_first_returned = true;
  });
  executor.Submit([&] {
    EXPECT_TRUE(has_first_returned);
    loop.Stop();
  });
  executor.Run("test");
}

TEST(LoopExecutorTest, RunsLoopWhileMaximumNumberOfClosuresIsBlocked) {
  constexpr size_t kMaxCount = QueueExecutor::kMaxThreadFactor;
  AsioEventLoop loop;
  LoopExecutor executor(loop, kUnreachedTimeout);
  std::atomic<size_t> started_count = 0;
  std::atomic<size_t> finished_count = 0;
  std::latch disk_read(1);
  const auto finish_disk_read = [&] {
    EXPECT_EQ(started_count, kMaxCount);
    disk_read.count_down();
  };
  for (size_t i = 0; i < 2 * kMaxCount; ++i) {
    executor.Submit([&] {
      const QueueExecutor::BlockingScope scope;
      if (++started_count == kMaxCount) {
        loop.Post(
            [&] { loop.StartTimer(loop.GetTime() + 5ms, finish_disk_read); });
      }
      disk_read.wait();
      if (++finished_count == 2 * kMaxCount) loop.Stop();
    });
  }
  executor.Run("test");
  EXPECT_EQ(finished_count, 2 * kMaxCount);
}

TEST(LoopExecutorTest, StartsClosuresOfAnotherThreadWhileLoopIsIdle) {
  AsioEventLoop loop;
  LoopExecutor executor(loop, kUnreachedTimeout);
  std::binary_semaphore closure_ran(0);
  const std::jthread runner([&] { executor.Run("test"); });
  for (int i = 0; i < 100; ++i) {
    executor.GetPriorityExecutor().Submit([&] { closure_ran.release(); });
    closure_ran.acquire();
  }
  loop.Stop();
}

TEST(LoopExecutorTest, StarvesNeitherLoopNorClosuresWhileBothAreBusy) {
  AsioEventLoop loop;
  LoopExecutor executor(loop, kUnreachedTimeout);
  std::atomic<bool> is_done = false;
  RepeatOnExecutor(executor, is_done);
  RepeatOnLoop(loop, is_done);
  std::set<std::thread::id> thread_ids;
  loop.Post([&] {
    Spawn(loop, RecordThreadIds(loop, executor, thread_ids), [&] {
      is_done = true;
      loop.Stop();
    });
  });
  executor.Run("test");
  EXPECT_TRUE(is_done);
}

TEST(LoopExecutorTest, RunsEveryClosureAcrossFrequentTakeovers) {
  constexpr int kTaskCount = 6;
  AsioEventLoop loop;
  LoopExecutor executor(loop, 50us);
  int closure_count = 0;
  int finished_task_count = 0;
  for (int i = 0; i < kTaskCount; ++i) {
    Spawn(loop, CountMixedClosures(loop, executor, closure_count), [&] {
      if (++finished_task_count == kTaskCount) loop.Stop();
    });
  }
  executor.Run("test");
  EXPECT_EQ(closure_count, kTaskCount * 200);
}

}  // namespace
}  // namespace sivf
