#include "fitting/optimizer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numbers>

#include "fitting/sampler.h"
#include "kernels/instruction_set.h"

namespace sivf {
namespace {

constexpr size_t kChunkCount = 4;
constexpr size_t kChunkExampleCount = 128;
constexpr double kLearningRate = 0.003;
constexpr double kWarmUpStepCount = 500;
constexpr float kMomentumDecay = 0.9F;
constexpr float kVarianceDecay = 0.995F;
constexpr float kWeightDecay = 0.01F;

// The weights of the classifier's loss. Many unusual searches resemble ordinary
// ones, whose probability should still be near 1.
constexpr double kOrdinaryWeight = 0.4;
constexpr double kUnusualWeight = 0.1;

// Adds the layer's gradient, and returns that of its inputs, which are the
// outputs of rectifiers.
template <size_t kInputCount, size_t kOutputCount>
[[gnu::always_inline]] inline std::array<float, kInputCount> PropagateGradient(
    const DenseLayer<kInputCount, kOutputCount>& layer,
    const std::array<float, kInputCount>& inputs,
    const std::array<float, kOutputCount>& output_gradients,
    DenseLayer<kInputCount, kOutputCount>& gradient) {
#pragma clang fp reassociate(on)
  std::array<float, kInputCount> input_gradients{};
  for (size_t input = 0; input < kInputCount; ++input) {
    if (inputs[input] == 0) continue;
    float sum = 0;
    for (size_t i = 0; i < kOutputCount; ++i) {
      sum += layer.weights[input][i] * output_gradients[i];
    }
    input_gradients[input] = sum;
    auto weight_gradients = output_gradients;
    for (float& value : weight_gradients) value *= inputs[input];
    for (size_t i = 0; i < kOutputCount; ++i) {
      gradient.weights[input][i] += weight_gradients[i];
    }
  }
  for (size_t i = 0; i < kOutputCount; ++i) {
    gradient.biases[i] += output_gradients[i];
  }
  return input_gradients;
}

// Replaces `scores` by their gradients, and returns the loss.
double DifferentiateLoss(const TrainingExample& example,
                         std::span<float> scores) {
  const float max_score = std::ranges::max(scores);
  double weight_sum = 0;
  double label_sum = 0;
  double loss = 0;
  for (size_t entry = 0; entry < scores.size(); ++entry) {
    const float exponent = scores[entry] - max_score;
    scores[entry] = example.row_counts[entry] * std::exp2(exponent);
    weight_sum += scores[entry];
    label_sum += example.hit_shares[entry];
    loss -= example.hit_shares[entry] * exponent * std::numbers::ln2;
  }
  weight_sum = std::max(weight_sum, 1e-30);
  for (size_t entry = 0; entry < scores.size(); ++entry) {
    scores[entry] =
        std::numbers::ln2 *
        ((label_sum * scores[entry] / weight_sum) - example.hit_shares[entry]);
  }
  return loss + (label_sum * std::log(weight_sum));
}

HitNetwork CreateRandomNetwork(Sampler& sampler) {
  HitNetworkParameters parameters{};
  sampler.AddNoise(0.14, parameters);
  return std::bit_cast<HitNetwork>(parameters);
}

}  // namespace

double AddGradient(const HitNetwork& network, const TrainingExample& example,
                   HitNetwork& gradient) {
  std::array<float, TrainingExample::kEntryCount> score_gradients{};
  const float log_odds =
      network.ScoreLists(example.query, example.blocks, score_gradients);
  const double sign = example.is_ordinary ? 1 : -1;
  const double class_weight =
      example.is_ordinary ? kOrdinaryWeight : kUnusualWeight;
  const double error_odds = std::exp2(-sign * log_odds);
  const auto odds_gradient = static_cast<float>(
      -sign * class_weight * std::numbers::ln2 * error_odds / (1 + error_odds));
  const double loss = DifferentiateLoss(example, score_gradients) +
                      (class_weight * std::log1p(error_odds));
  RunVectorized([&] {
    const QueryActivations query = network.EvaluateQuery(example.query);
    std::array<float, 2 * kListUnitCount> parameter_gradients{};
    for (size_t unit = 0; unit < kListUnitCount; ++unit) {
      Float32x16 bias_sums{};
      Float32x16 weight_sums{};
      ListFeatureBlock feature_sums;
      for (size_t block = 0; block < example.blocks.size(); ++block) {
        const Float32x16 gradients =
            GetLanes(&score_gradients[block * kFloatLaneCount]);
        Float32x16 outputs;
        network.EvaluateUnit(query, example.blocks[block], unit, outputs);
        weight_sums += gradients * outputs;
        const Float32x16 input_gradients =
            outputs > 0 ? gradients * query.GetUnitWeight(unit) : Float32x16{};
        bias_sums += input_gradients;
        for (size_t i = 0; i < kListFeatureCount; ++i) {
          feature_sums.features[i] +=
              input_gradients * example.blocks[block].features[i];
        }
      }
      parameter_gradients[unit] = AddLanes(bias_sums);
      parameter_gradients[kListUnitCount + unit] = AddLanes(weight_sums);
      for (size_t i = 0; i < kListFeatureCount; ++i) {
        gradient.list_weights[unit][i] += AddLanes(feature_sums.features[i]);
      }
    }
    auto second_gradients =
        PropagateGradient(network.third_layer, query.second,
                          parameter_gradients, gradient.third_layer);
    const auto classifier_gradients =
        PropagateGradient(network.classifier_layer, query.second,
                          {odds_gradient}, gradient.classifier_layer);
    for (size_t unit = 0; unit < kQueryUnitCount; ++unit) {
      second_gradients[unit] += classifier_gradients[unit];
    }
    const auto first_gradients =
        PropagateGradient(network.second_layer, query.first, second_gradients,
                          gradient.second_layer);
    PropagateGradient(network.first_layer, example.query, first_gradients,
                      gradient.first_layer);
  });
  return loss;
}

HitNetwork FitHitNetwork(std::span<const TrainingExample> examples,
                         size_t step_count, Executor& executor) {
  Sampler sampler(/*seed=*/1);
  HitNetwork network = CreateRandomNetwork(sampler);
  HitNetworkParameters momentums{};
  HitNetworkParameters variances{};
  for (size_t step = 1; step <= step_count; ++step) {
    std::array<size_t, kChunkCount * kChunkExampleCount> indexes{};
    for (size_t& index : indexes) index = sampler.DrawIndex(examples.size());
    std::array<HitNetworkParameters, kChunkCount> gradients;
    ParallelFor(executor, kChunkCount, [&](size_t chunk) {
      HitNetwork gradient{};
      for (size_t i = chunk; i < indexes.size(); i += kChunkCount) {
        AddGradient(network, examples[indexes[i]], gradient);
      }
      gradients[chunk] = std::bit_cast<HitNetworkParameters>(gradient);
    });
    const auto rate = static_cast<float>(
        kLearningRate * std::min(step / kWarmUpStepCount,
                                 1 - (static_cast<double>(step) / step_count)));
    auto parameters = std::bit_cast<HitNetworkParameters>(network);
    for (size_t i = 0; i < parameters.size(); ++i) {
      float gradient = 0;
      for (const HitNetworkParameters& chunk : gradients) gradient += chunk[i];
      // The addends keep the averages of unused parameters from underflowing.
      momentums[i] += (1 - kMomentumDecay) * (gradient + 1e-20F - momentums[i]);
      variances[i] +=
          (1 - kVarianceDecay) * ((gradient * gradient) + 1e-8F - variances[i]);
      parameters[i] -= rate * ((momentums[i] / std::sqrt(variances[i])) +
                               (kWeightDecay * parameters[i]));
    }
    network = std::bit_cast<HitNetwork>(parameters);
  }
  return network;
}

}  // namespace sivf
