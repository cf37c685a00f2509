#include "coordinator/admission_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace sivf {
namespace {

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
        controller_.Release(1, latency, now_);
        ++counts.answered_count;
        counts.max_latency = std::max(counts.max_latency, latency);
      }
      for (size_t i = 0; i < arrivals_per_millisecond; ++i) {
        if (controller_.TryAdmit(1)) {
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

TEST_F(AdmissionControllerTest, AdmitsOneRequestBeyondHitLimit) {
  EXPECT_TRUE(controller_.TryAdmit(10 * AdmissionController::kMaxHitCount));
  EXPECT_FALSE(controller_.TryAdmit(1));
}

}  // namespace
}  // namespace sivf
