// A small neural network that scores the lists of a query: a list's score is,
// up to a constant per query, the base-2 logarithm of the probability that one
// of its rows is among the query's nearest k.
//
// Three dense layers turn the query's features into the biases and the output
// weights of one hidden layer, which then evaluates each list. A further output
// classifies the search as ordinary, that is, like those that calibration
// measures. All arithmetic has a fixed order, so the results are equal on every
// instruction set.

#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>

#include "kernels/lanes.h"

namespace sivf {

inline constexpr size_t kQueryFeatureCount = 30;
inline constexpr size_t kListFeatureCount = 9;
inline constexpr size_t kQueryUnitCount = 48;
inline constexpr size_t kListUnitCount = 24;

using QueryFeatures = std::array<float, kQueryFeatureCount>;

// The features of kFloatLaneCount lists.
struct alignas(sizeof(Float32x16)) ListFeatureBlock {
  std::array<Float32x16, kListFeatureCount> features{};
};

template <size_t kInputCount, size_t kOutputCount>
struct DenseLayer {
  using Outputs = std::array<float, kOutputCount>;

  [[gnu::always_inline]] Outputs Apply(
      const std::array<float, kInputCount>& inputs) const {
    Outputs outputs = biases;
    for (size_t input = 0; input < kInputCount; ++input) {
      for (size_t output = 0; output < kOutputCount; ++output) {
        outputs[output] += weights[input][output] * inputs[input];
      }
    }
    return outputs;
  }

  std::array<Outputs, kInputCount> weights;
  Outputs biases;
};

// The outputs of the query's layers.
struct QueryActivations {
  float GetUnitBias(size_t unit) const { return list_parameters[unit]; }
  float GetUnitWeight(size_t unit) const {
    return list_parameters[kListUnitCount + unit];
  }

  std::array<float, kQueryUnitCount> first;
  std::array<float, kQueryUnitCount> second;
  std::array<float, 2 * kListUnitCount> list_parameters;
};

struct HitNetwork {
  [[gnu::always_inline]] QueryActivations EvaluateQuery(
      const QueryFeatures& features) const {
    QueryActivations activations;
    activations.first = first_layer.Apply(features);
    for (float& value : activations.first) value = std::max(value, 0.0F);
    activations.second = second_layer.Apply(activations.first);
    for (float& value : activations.second) value = std::max(value, 0.0F);
    activations.list_parameters = third_layer.Apply(activations.second);
    return activations;
  }

  [[gnu::always_inline]] void EvaluateUnit(const QueryActivations& query,
                                           const ListFeatureBlock& block,
                                           size_t unit,
                                           Float32x16& outputs) const {
    outputs = Float32x16{} + query.GetUnitBias(unit);
    for (size_t feature = 0; feature < kListFeatureCount; ++feature) {
      outputs += list_weights[unit][feature] * block.features[feature];
    }
    outputs = __builtin_elementwise_max(outputs, Float32x16{});
  }

  // Writes kFloatLaneCount `scores` per block. Returns the base-2 logarithm of
  // the odds that the search is ordinary.
  float ScoreLists(const QueryFeatures& features,
                   std::span<const ListFeatureBlock> blocks,
                   std::span<float> scores) const;

  DenseLayer<kQueryFeatureCount, kQueryUnitCount> first_layer;
  DenseLayer<kQueryUnitCount, kQueryUnitCount> second_layer;
  DenseLayer<kQueryUnitCount, 2 * kListUnitCount> third_layer;
  DenseLayer<kQueryUnitCount, 1> classifier_layer;
  std::array<std::array<float, kListFeatureCount>, kListUnitCount> list_weights;
};

// The fields of a HitNetwork, in order.
using HitNetworkParameters =
    // NOLINTNEXTLINE(bugprone-sizeof-expression): all fields are floats.
    std::array<float, sizeof(HitNetwork) / sizeof(float)>;

// Returns the network that src/fitting has fitted.
const HitNetwork& GetFittedHitNetwork();

}  // namespace sivf
