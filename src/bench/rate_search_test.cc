#include "bench/rate_search.h"

#include <gtest/gtest.h>

namespace sivf {
namespace {

TEST(RateSearchTest, FindsTheCapacityFromAboveAndBelow) {
  for (const double capacity : {30.0, 700.0, 1000.0, 123'456.0}) {
    const auto rate = FindSustainedRate(
        1000, [&](double offered, TrialKind) { return offered <= capacity; });
    ASSERT_TRUE(rate.has_value());
    EXPECT_LE(*rate, capacity);
    EXPECT_GE(*rate, capacity / 1.041);
  }
}

TEST(RateSearchTest, ReturnsOnlyARateThatPassedAConfirmation) {
  const auto rate = FindSustainedRate(1000, [](double offered, TrialKind kind) {
    return offered <= (kind == TrialKind::kShort ? 5000 : 4000);
  });
  ASSERT_TRUE(rate.has_value());
  EXPECT_LE(*rate, 4000);
  EXPECT_GE(*rate, 4000 / 1.041);
}

TEST(RateSearchTest, ConfirmsARateAboveTheShortTrials) {
  double min_failed_rate = 1e9;
  const auto rate =
      FindSustainedRate(1000, [&](double offered, TrialKind kind) {
        if (kind == TrialKind::kShort) return offered <= 3000;
        EXPECT_LT(offered, min_failed_rate);
        if (offered > 4000) min_failed_rate = offered;
        return offered <= 4000;
      });
  ASSERT_TRUE(rate.has_value());
  EXPECT_LE(*rate, 4000);
  EXPECT_GE(*rate, 4000 / 1.041);
}

TEST(RateSearchTest, ConfirmsARateFarBelowTheShortTrials) {
  const auto rate = FindSustainedRate(1000, [](double offered, TrialKind kind) {
    return offered <= (kind == TrialKind::kShort ? 5000 : 200);
  });
  EXPECT_GE(rate.value_or(0), 100);
}

TEST(RateSearchTest, OneStallDoesNotLowerTheResult) {
  int trial_count = 0;
  const auto rate = FindSustainedRate(1000, [&](double offered, TrialKind) {
    return ++trial_count != 2 && offered <= 9000;
  });
  EXPECT_GE(rate.value_or(0), 9000 / 1.04);
}

TEST(RateSearchTest, ReturnsNothingWhenEveryTrialFails) {
  TrialKind last_kind = TrialKind::kShort;
  const auto rate = FindSustainedRate(1000, [&](double, TrialKind kind) {
    last_kind = kind;
    return false;
  });
  EXPECT_EQ(rate, std::nullopt);
  EXPECT_EQ(last_kind, TrialKind::kConfirmation);
}

}  // namespace
}  // namespace sivf
