#include "coordinator/recall/sample_selector.h"

#include <gtest/gtest.h>

#include <chrono>
#include <functional>
#include <random>
#include <string>
#include <vector>

namespace sivf {
namespace {

struct TrafficCase {
  std::string name;
  size_t batch_size = 1;
  size_t batches_per_window = 1;
  // Receives the number of the query and random bits. A quarter are expensive.
  std::function<bool(uint64_t, uint64_t)> is_expensive;
};

struct SamplingOutcome {
  double expensive_share = 0;  // Of the samples' weights.
  double work_share = 0;
};

// An expensive query costs 10 times as much, and a check 16 times its query.
SamplingOutcome RunTraffic(const TrafficCase& traffic) {
  constexpr size_t kSampleCount = 2000;
  const auto get_work = [](bool is_expensive) -> Duration {
    return is_expensive ? 1ms : 100us;
  };
  std::mt19937_64 random(1);
  SampleSelector selector;
  uint64_t query_count = 0;
  double expensive_weight = 0;
  Duration search_work{};
  Duration check_work{};
  bool is_sample_expensive = false;
  const auto offer_batch = [&] {
    const auto index = selector.OfferQueries(traffic.batch_size, random());
    for (size_t i = 0; i < traffic.batch_size; ++i) {
      const bool is_expensive = traffic.is_expensive(query_count++, random());
      if (i == index) is_sample_expensive = is_expensive;
      search_work += get_work(is_expensive);
      selector.AddCredit(std::chrono::duration_cast<Duration>(
          get_work(is_expensive) * SampleSelector::kWorkShare));
    }
  };
  for (size_t sample = 0; sample < kSampleCount; ++sample) {
    while (!selector.ShouldOpenWindow(random())) offer_batch();
    selector.OpenWindow();
    for (size_t i = 0; i < traffic.batches_per_window; ++i) offer_batch();
    const auto weight = static_cast<double>(selector.CloseWindow());
    expensive_weight += is_sample_expensive ? weight : 0;
    check_work += 16 * get_work(is_sample_expensive);
    selector.FinishCheck(16 * get_work(is_sample_expensive), random());
  }
  return {expensive_weight / static_cast<double>(query_count),
          std::chrono::duration<double>(check_work) / search_work};
}

TEST(SampleSelectorTest, RepresentsExpensiveQueriesWithinTheBudget) {
  const auto is_periodic = [](uint64_t query, uint64_t) {
    return query % 4 == 3;
  };
  const std::vector<TrafficCase> cases = {
      {"independent", 1, 1,
       [](uint64_t, uint64_t bits) { return bits % 4 == 0; }},
      {"periodic", 1, 1, is_periodic},
      {"last in each batch", 4, 1, is_periodic},
      {"last in each window", 1, 4, is_periodic},
      {"long phases", 1, 1,
       [](uint64_t query, uint64_t) { return query / 200'000 % 4 == 0; }}};
  for (const TrafficCase& traffic : cases) {
    SCOPED_TRACE(traffic.name);
    const SamplingOutcome outcome = RunTraffic(traffic);
    EXPECT_NEAR(outcome.expensive_share, 0.25, 0.04);
    EXPECT_LT(outcome.work_share, SampleSelector::kWorkShare);
    EXPECT_GT(outcome.work_share, SampleSelector::kWorkShare / 2);
  }
}

TEST(SampleSelectorTest, LimitsTheCreditOfAnIdlePeriod) {
  SampleSelector selector;
  selector.AddCredit(1h);
  selector.OpenWindow();
  EXPECT_FALSE(selector.ShouldOpenWindow(/*random_bits=*/0));
  selector.CloseWindow();
  selector.FinishCheck(SampleSelector::kMaxCredit + 1ms, /*random_bits=*/0);
  EXPECT_FALSE(selector.ShouldOpenWindow(/*random_bits=*/0));
  selector.AddCredit(1ms);
  EXPECT_TRUE(selector.ShouldOpenWindow(/*random_bits=*/0));
}

}  // namespace
}  // namespace sivf
