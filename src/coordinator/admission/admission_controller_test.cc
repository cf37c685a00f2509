#include "coordinator/admission/admission_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "coordinator/admission/search_cost.h"

namespace sivf {
namespace {

constexpr CollectionId kCollectionId = 1;
constexpr Duration kTargetLatency = 50ms;
constexpr size_t kCapacityPerMillisecond = 4;

// A FIFO server in virtual time.
class AdmissionControllerTest : public testing::Test {
 protected:
  struct Counts {
    size_t answered_count = 0;
    size_t refused_count = 0;
    Duration max_latency{};
  };

  Counts OfferLoad(size_t arrivals_per_millisecond, Duration duration,
                   size_t capacity = kCapacityPerMillisecond) {
    Counts counts;
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 1ms) {
      for (size_t i = 0; i < capacity && !arrival_times_.empty(); ++i) {
        const Duration latency = now_ - arrival_times_.front();
        arrival_times_.pop_front();
        controller_.Release(kCollectionId, 1, latency, now_,
                            /*worker_count=*/1);
        ++counts.answered_count;
        counts.max_latency = std::max(counts.max_latency, latency);
      }
      for (size_t i = 0; i < arrivals_per_millisecond; ++i) {
        if (controller_.TryAdmit(kCollectionId, 1, now_)) {
          arrival_times_.push_back(now_);
        } else {
          ++counts.refused_count;
        }
      }
    }
    return counts;
  }

  AdmissionController controller_{kTargetLatency};
  MonotonicTime now_{1h};
  std::deque<MonotonicTime> arrival_times_;
};

TEST_F(AdmissionControllerTest, KeepsGoodputAndLatencyAtTwiceTheCapacity) {
  OfferLoad(2 * kCapacityPerMillisecond, 3s);
  const Counts counts = OfferLoad(2 * kCapacityPerMillisecond, 10s);
  EXPECT_EQ(counts.answered_count, 10'000 * kCapacityPerMillisecond);
  EXPECT_LT(counts.max_latency, kTargetLatency * 6 / 5);
}

TEST_F(AdmissionControllerTest, AbsorbsShortStallAfterOverloadHasEnded) {
  OfferLoad(2 * kCapacityPerMillisecond, 3s);
  OfferLoad(1, 3s);
  EXPECT_EQ(OfferLoad(1, 150ms, /*capacity=*/0).refused_count, 0);
  EXPECT_EQ(OfferLoad(1, 1s).refused_count, 0);
}

TEST_F(AdmissionControllerTest, LowersItsMinimumOnlyWhileManyWorkersAreLate) {
  // Returns the limit after 10 s in which all requests had `latency`.
  const auto measure_limit = [&](Duration latency, size_t worker_count) {
    for (int interval = 0; interval < 100; ++interval) {
      now_ += AdmissionController::kInterval;
      EXPECT_TRUE(controller_.TryAdmit(kCollectionId, 1, now_));
      controller_.Release(kCollectionId, 1, latency, now_, worker_count);
    }
    AdmissionController copy = controller_;
    size_t limit = 0;
    while (copy.TryAdmit(kCollectionId, 1, now_)) ++limit;
    return limit;
  };
  EXPECT_EQ(measure_limit(1s, 7), AdmissionController::kMinLimit);
  EXPECT_EQ(measure_limit(1s, 8), AdmissionController::kMinOverloadLimit);
  EXPECT_EQ(measure_limit(200ms, 8), AdmissionController::kMinLimit);
}

TEST_F(AdmissionControllerTest, AdmitsOneRequestBeyondByteLimit) {
  EXPECT_TRUE(controller_.TryAdmit(kCollectionId, 10 * kMaxSearchBytes, now_));
  EXPECT_FALSE(controller_.TryAdmit(kCollectionId, 1, now_));
}

TEST_F(AdmissionControllerTest, AdmitsEqualShareOfAnotherCollectionAtTheLimit) {
  const auto count_admitted_requests = [&](CollectionId collection_id) {
    size_t count = 0;
    while (controller_.TryAdmit(collection_id, 1, now_)) ++count;
    return count;
  };
  constexpr size_t kLimit = AdmissionController::kMaxLimit;
  EXPECT_EQ(count_admitted_requests(1), kLimit);
  EXPECT_EQ(count_admitted_requests(2), kLimit / 2);
  size_t total = kLimit + (kLimit / 2);
  for (CollectionId id = 3; id < 100; ++id)
    total += count_admitted_requests(id);
  EXPECT_EQ(total, 2 * kLimit);
}

}  // namespace
}  // namespace sivf
