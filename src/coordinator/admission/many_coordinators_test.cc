// Many coordinators admit small searches for the queues of the same workers.

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <vector>

#include "coordinator/admission/admission_controller.h"
#include "simulation/random.h"

namespace sivf {
namespace {

constexpr CollectionId kCollectionId = 1;
constexpr size_t kCoordinatorCount = 22;
constexpr size_t kWorkerCount = 400;
constexpr size_t kWorkersPerSearch = 20;
constexpr Duration kTargetLatency = 60ms;
constexpr Duration kLatencyLimit = 80ms;
// The workers are saturated at 6,667 searches per second. Without admission,
// 99% meet kLatencyLimit up to about kCapacity.
constexpr DurationRange kRequestWork = {1ms, 5ms};
constexpr size_t kCapacity = 5400;

// Each worker is a FIFO queue in virtual time.
class ManyCoordinatorsTest : public testing::Test {
 protected:
  // Per second.
  struct Rates {
    size_t answered = 0;
    size_t timely = 0;
    size_t refused = 0;
  };

  Rates OfferLoad(size_t rate, size_t seconds) {
    Rates counts;
    for (size_t i = 0; i < rate * seconds; ++i) {
      AdvanceTime(Duration(1s) / static_cast<Duration::rep>(rate));
      const size_t coordinator = random_.GenerateIndex(kCoordinatorCount);
      if (!controllers_[coordinator].TryAdmit(kCollectionId, 1, now_)) {
        ++counts.refused;
        continue;
      }
      MonotonicTime end_time = now_;
      for (size_t request = 0; request < kWorkersPerSearch; ++request) {
        MonotonicTime& idle_time =
            idle_times_[random_.GenerateIndex(kWorkerCount)];
        idle_time =
            std::max(idle_time, now_) + random_.GenerateDuration(kRequestWork);
        end_time = std::max(end_time, idle_time);
      }
      const Duration latency = end_time + network_delay_ - now_;
      searches_.emplace(now_ + latency, Search{coordinator, latency});
      ++counts.answered;
      if (latency < kLatencyLimit) ++counts.timely;
    }
    return {counts.answered / seconds, counts.timely / seconds,
            (counts.refused + seconds - 1) / seconds};
  }

  void AdvanceTime(Duration duration) {
    now_ += duration;
    while (!searches_.empty() && searches_.begin()->first <= now_) {
      const auto [end_time, search] = *searches_.begin();
      searches_.erase(searches_.begin());
      controllers_[search.coordinator].Release(kCollectionId, 1, search.latency,
                                               end_time, kWorkerCount);
    }
  }

  Duration network_delay_ = 5ms;
  MonotonicTime now_{1h};
  std::vector<AdmissionController> controllers_{
      kCoordinatorCount, AdmissionController(kTargetLatency)};

 private:
  struct Search {
    size_t coordinator = 0;
    Duration latency{};
  };

  Random random_{/*seed=*/1};
  std::vector<MonotonicTime> idle_times_{kWorkerCount, now_};
  std::multimap<MonotonicTime, Search> searches_;  // By end time.
};

TEST_F(ManyCoordinatorsTest, AnswersTheCapacityInTimeAtTwiceTheLoad) {
  EXPECT_GT(OfferLoad(kCapacity, 10).timely, kCapacity * 99 / 100);
  OfferLoad(2 * kCapacity, 4);
  EXPECT_GT(OfferLoad(2 * kCapacity, 40).timely, kCapacity * 9 / 10);
  OfferLoad(kCapacity, 2);
  EXPECT_EQ(OfferLoad(kCapacity, 3).refused, 0);
}

TEST_F(ManyCoordinatorsTest, KeepsThroughputIfUnloadedLatencyExceedsTarget) {
  network_delay_ = 2 * kTargetLatency;
  OfferLoad(2 * kCapacity, 8);
  EXPECT_GT(OfferLoad(2 * kCapacity, 5).answered, kCapacity * 9 / 10);
  OfferLoad(kCapacity, 3);
  EXPECT_EQ(OfferLoad(kCapacity, 3).refused, 0);
}

TEST_F(ManyCoordinatorsTest, KeepsItsMinimumWhileItRefusesFewSearches) {
  // A coordinator then has about kMinLimit searches in progress.
  network_delay_ = 210ms;
  OfferLoad(kCapacity, 1);
  for (int second = 0; second < 10; ++second) {
    EXPECT_GT(OfferLoad(kCapacity, 1).answered, kCapacity * 9 / 10) << second;
  }
}

TEST_F(ManyCoordinatorsTest, AdmitsABurstOnAnIdleNodeAfterAnOverload) {
  OfferLoad(2 * kCapacity, 4);
  AdvanceTime(2s);
  for (size_t i = 0; i < AdmissionController::kMinLimit; ++i) {
    ASSERT_TRUE(controllers_.front().TryAdmit(kCollectionId, 1, now_)) << i;
  }
}

}  // namespace
}  // namespace sivf
