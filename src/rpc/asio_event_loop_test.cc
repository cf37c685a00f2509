#include "rpc/asio_event_loop.h"

#include <vector>

#include "base/async.h"
#include "base/test_support.h"
#include "base/thread_pool.h"

namespace sivf {
namespace {

TEST(AsioEventLoopTest, RunsTimersInTimeOrderUnlessCancelled) {
  AsioEventLoop loop;
  std::vector<int> order;
  const MonotonicTime start_time = loop.GetTime();
  loop.StartTimer(MonotonicTime::max(), [] { ADD_FAILURE(); });
  loop.StartTimer(start_time + 30ms, [&] { loop.Stop(); });
  loop.StartTimer(start_time + 20ms, [&] { order.push_back(2); });
  loop.StartTimer(start_time + 10ms, [&] { order.push_back(1); });
  loop.CancelTimer(loop.StartTimer(start_time + 5ms, [] { ADD_FAILURE(); }));
  loop.Run();
  EXPECT_THAT(order, testing::ElementsAre(1, 2));
  EXPECT_GE(loop.GetTime(), start_time + 30ms);
}

TEST(AsioEventLoopTest, ResumesTasksFromOtherThreadsRepeatedly) {
  AsioEventLoop loop;
  ThreadPool pool("test", 2);
  for (int i = 0; i < 1000; ++i) {
    ASSERT_EQ(loop.RunTask(RunOn(loop, pool, [i] { return i; })), i);
  }
}

TEST(AsioEventLoopTest, DestructorReleasesTasksAndClosures) {
  const auto resource = std::make_shared<int>();
  {
    AsioEventLoop loop;
    Spawn(loop, SleepFor(loop, 1h), [resource] {});
    loop.Post([resource] {});
    loop.StartTimer(loop.GetTime(), [resource] {});
  }
  EXPECT_EQ(resource.use_count(), 1);
}

}  // namespace
}  // namespace sivf
