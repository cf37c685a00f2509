#include "controller/policy/recall_policy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>
#include <string>
#include <vector>

namespace sivf {
namespace {

proto::RecallConditions MakeConditions(double miss_factor,
                                       double target_recall = 0.95,
                                       const std::string& fingerprint = "a") {
  proto::RecallConditions conditions;
  conditions.set_fingerprint(fingerprint);
  conditions.set_target_recall(target_recall);
  conditions.set_miss_factor(miss_factor);
  return conditions;
}

proto::RecallSample MakeSample(const proto::RecallConditions& conditions,
                               double recall, uint64_t query_count = 1) {
  proto::RecallSample sample;
  *sample.mutable_conditions() = conditions;
  sample.set_recall(recall);
  sample.set_query_count(query_count);
  return sample;
}

TEST(RecallPolicyTest, ChangesTheFactorOnlyForASignificantDifference) {
  struct Case {
    std::string name;
    double miss_factor;
    double target_recall;
    double recall;
    size_t sample_count;
    std::optional<double> expected;
  };
  const std::vector<Case> cases = {
      {"no sample", 1, 0.95, 0, 0, std::nullopt},
      {"few bad samples", 1, 0.95, 0, 3, std::nullopt},
      {"far too low", 1, 0.95, 0.6, 20, 10},
      {"slightly low, few samples", 1, 0.95, 0.94, 200, std::nullopt},
      {"slightly low", 2, 0.95, 0.94, 400, 3},
      {"reaches the bound", 10, 0.95, 0.6, 20, 64},
      {"at the bound", 64, 0.95, 0.6, 2000, std::nullopt},
      {"as intended", 4, 0.95, 0.96, 2000, std::nullopt},
      {"high, few samples", 4, 0.95, 1, 499, std::nullopt},
      {"high", 4, 0.95, 1, 500, 2},
      {"reaches 1", 1.5, 0.95, 1, 500, 1},
      {"cause has gone", 1.44, 0.95, 0.97, 2000, 1},
      {"still needed", 1.44, 0.95, 0.96, 2000, std::nullopt},
      {"high at 1", 1, 0.95, 1, 2000, std::nullopt},
      {"low for its target", 1, 0.99, 0.96, 200, 5},
      {"enough for its target", 1, 0.8, 0.85, 2000, std::nullopt}};
  for (const Case& test_case : cases) {
    SCOPED_TRACE(test_case.name);
    const auto conditions =
        MakeConditions(test_case.miss_factor, test_case.target_recall);
    RecallPolicy policy;
    policy.SetConditions(conditions);
    for (size_t i = 0; i < test_case.sample_count; ++i) {
      policy.RecordSample(MakeSample(conditions, test_case.recall));
    }
    EXPECT_NEAR(policy.ChooseMissFactor().value_or(0),
                test_case.expected.value_or(0), 1e-9);
  }
}

TEST(RecallPolicyTest, UsesOnlySamplesOfTheCurrentConditions) {
  for (const auto& other : {MakeConditions(2), MakeConditions(1, 0.9),
                            MakeConditions(1, 0.95, "b")}) {
    RecallPolicy policy;
    policy.SetConditions(other);
    policy.RecordSample(MakeSample(other, 0));
    const auto current = MakeConditions(1);
    policy.SetConditions(current);
    policy.RecordSample(MakeSample(other, 0));
    policy.RecordSample(MakeSample(current, NAN));
    EXPECT_FALSE(policy.GetEstimate().has_value());
    policy.RecordSample(MakeSample(current, 1, /*query_count=*/3));
    policy.SetConditions(current);
    policy.RecordSample(MakeSample(current, 0));
    const auto estimate =
        policy.GetEstimate().value_or(proto::RecallEstimate());
    EXPECT_EQ(estimate.mean_recall(), 0.75);
    EXPECT_EQ(estimate.sample_count(), 2);
  }
}

// The policy controls searches whose mean miss is a function of the factor.
TEST(RecallPolicyTest, SettlesAtTheTargetWithFewChanges) {
  constexpr int kSampleCount = 100'000;
  constexpr int kSamplesPerPoll = 20;
  struct Case {
    std::string name;
    double first_factor;
    std::function<double(double)> get_miss;
    int max_change_count;
  };
  const std::vector<Case> cases = {
      {"as expected", 1, [](double) { return 0.045; }, 0},
      {"inverse", 1, [](double factor) { return 0.7 / factor; }, 3},
      {"root", 1, [](double factor) { return 0.2 / std::sqrt(factor); }, 6},
      {"square", 1, [](double factor) { return 0.2 / factor / factor; }, 6},
      {"recovered", 64, [](double factor) { return 0.02 / factor; }, 10},
      {"step", 1, [](double factor) { return factor < 2 ? 0.1 : 0.01; }, 10}};
  for (const Case& test_case : cases) {
    for (const int k : {1, 50}) {
      SCOPED_TRACE(test_case.name + ", k=" + std::to_string(k));
      std::mt19937 random(1);
      RecallPolicy policy;
      double factor = test_case.first_factor;
      int change_count = 0;
      double miss_sum = 0;
      for (int i = 0; i < kSampleCount; i += kSamplesPerPoll) {
        const auto conditions = MakeConditions(factor);
        policy.SetConditions(conditions);
        const double miss = test_case.get_miss(factor);
        miss_sum += miss * kSamplesPerPoll;
        std::binomial_distribution found_count(k, 1 - miss);
        for (int j = 0; j < kSamplesPerPoll; ++j) {
          policy.RecordSample(MakeSample(
              conditions, static_cast<double>(found_count(random)) / k));
        }
        const std::optional<double> next_factor = policy.ChooseMissFactor();
        change_count += next_factor.has_value() ? 1 : 0;
        factor = next_factor.value_or(factor);
      }
      EXPECT_LE(change_count, test_case.max_change_count);
      EXPECT_LE(miss_sum / kSampleCount, 0.05);
      // A smaller factor would not do, unless it is already 1.
      EXPECT_TRUE(factor == 1 || test_case.get_miss(factor / 3) > 0.05)
          << factor;
    }
  }
}

}  // namespace
}  // namespace sivf
