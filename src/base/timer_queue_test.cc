#include "base/timer_queue.h"

#include <gtest/gtest.h>

#include <set>
#include <utility>
#include <vector>

#include "simulation/random.h"

namespace sivf {
namespace {

TEST(TimerQueueTest, MatchesAnOrderedSetUnderRandomOperations) {
  Random random(1);
  TimerQueue queue;
  using Key = std::pair<MonotonicTime, int>;  // The time and the step.
  std::set<Key> expected;
  std::vector<std::pair<TimerQueue::TimerId, Key>> history = {{0, {}}};
  int fired_step = 0;
  for (int step = 1; step < 100'000; ++step) {
    if (random.GenerateBool()) {
      const MonotonicTime time(random.GenerateDuration({0ns, 20ns}));
      history.emplace_back(
          queue.AddTimer(time, [&, step] { fired_step = step; }),
          *expected.emplace(time, step).first);
    } else if (random.GenerateBool()) {
      // Often a timer that has fired, and whose slot is in use again.
      const auto& [timer_id, key] =
          history[random.GenerateIndex(history.size())];
      queue.CancelTimer(timer_id);
      expected.erase(key);
    } else if (!expected.empty()) {
      ASSERT_EQ(queue.GetNextTime(), expected.begin()->first);
      queue.PopNextTimer()();
      ASSERT_EQ(fired_step, expected.begin()->second);
      expected.erase(expected.begin());
    }
    ASSERT_EQ(queue.IsEmpty(), expected.empty());
  }
}

}  // namespace
}  // namespace sivf
