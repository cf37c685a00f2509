#include <gtest/gtest.h>

#include <bit>
#include <cmath>

#include "base/thread_pool.h"
#include "fitting/evaluation.h"
#include "fitting/examples.h"
#include "fitting/optimizer.h"

namespace sivf {
namespace {

StudyCollection CreateGaussianCollection(Sampler& sampler, Executor& executor) {
  constexpr size_t kDimension = 8;
  return CreateStudyCollection(
      {.dimension = kDimension,
       .row_count = 12'000,
       .list_count = 100,
       .has_new_categories = true,
       .queries_per_kind = 20},
      [&] { return sampler.DrawVector(kDimension, 1); }, sampler, executor);
}

double ComputeMeanLoss(const HitNetwork& network,
                       std::span<const TrainingExample> examples,
                       HitNetwork& gradient) {
  double sum = 0;
  for (const TrainingExample& example : examples)
    sum += AddGradient(network, example, gradient);
  return sum / static_cast<double>(examples.size());
}

TEST(FittingTest, GradientPredictsTheLossAndFittingLowersIt) {
  Sampler sampler(/*seed=*/1);
  ThreadPool executor("fitting", 1);
  const std::vector<TrainingExample> examples =
      CreateExamples(CreateGaussianCollection(sampler, executor), sampler);
  const HitNetwork initial =
      FitHitNetwork(examples, /*step_count=*/0, executor);
  HitNetwork gradient{};
  const double loss = ComputeMeanLoss(initial, examples, gradient);

  const auto gradients = std::bit_cast<HitNetworkParameters>(gradient);
  auto parameters = std::bit_cast<HitNetworkParameters>(initial);
  double expected_change = 0;
  for (size_t i = 0; i < parameters.size(); ++i) {
    const float step = std::copysign(1e-5F, gradients[i]);
    parameters[i] += step;
    expected_change +=
        step * gradients[i] / static_cast<double>(examples.size());
  }
  EXPECT_NEAR(ComputeMeanLoss(std::bit_cast<HitNetwork>(parameters), examples,
                              gradient) -
                  loss,
              expected_change, 0.02 * expected_change);
  EXPECT_LT(
      ComputeMeanLoss(FitHitNetwork(examples, /*step_count=*/100, executor),
                      examples, gradient),
      loss);
}

// Fails if the features have changed without a new fit.
TEST(FittingTest, FittedNetworkFindsTheHitsAtTheCostOfAConstantProbeCount) {
  Sampler sampler(/*seed=*/2);
  ThreadPool executor("fitting", 1);
  const Evaluation evaluation =
      EvaluateProbeRule(CreateGaussianCollection(sampler, executor));
  EXPECT_NEAR(evaluation.calibrated_level, 8, 5);
  EXPECT_LT(evaluation.cases[0].cost_ratio, 1.1);
  for (const CaseResult& result : evaluation.cases) {
    EXPECT_LT(result.miss_share, 0.1) << result.name;
  }
}

}  // namespace
}  // namespace sivf
