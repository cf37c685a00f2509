#include "routing/compact_vectors.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <span>

#include "base/bytes.h"
#include "kernels/instruction_set.h"

namespace sivf {
namespace {

constexpr double kMaxCode = std::numeric_limits<int8_t>::max();

std::vector<float> ComputeMean(MatrixView vectors) {
  std::vector<double> mean(vectors.dimension);
  const double weight = 1.0 / std::max<size_t>(vectors.GetRowCount(), 1);
  RunVectorized([&] {
    for (size_t row = 0; row < vectors.GetRowCount(); ++row) {
      const std::span<const float> vector = vectors.GetRow(row);
      for (size_t i = 0; i < vector.size(); ++i) mean[i] += weight * vector[i];
    }
  });
  return {mean.begin(), mean.end()};
}

// Returns the scale of `codes`.
float EncodeVector(std::span<const float> vector, std::span<const float> mean,
                   std::span<int8_t> codes) {
  double max_difference = std::numeric_limits<double>::min();
  RunVectorized([&] {
    for (size_t i = 0; i < codes.size(); ++i) {
      max_difference =
          std::fmax(max_difference, std::abs(double{vector[i]} - mean[i]));
    }
    const double factor = 1 / max_difference;
    for (size_t i = 0; i < codes.size(); ++i) {
      codes[i] = static_cast<int8_t>(
          std::nearbyint((double{vector[i]} - mean[i]) * factor * kMaxCode));
    }
  });
  return static_cast<float>(max_difference / kMaxCode);
}

}  // namespace

std::string EncodeCompactly(MatrixView vectors) {
  const std::vector<float> mean = ComputeMean(vectors);
  std::string bytes(ViewAsBytes(mean));
  std::vector<int8_t> codes(vectors.dimension);
  for (size_t row = 0; row < vectors.GetRowCount(); ++row) {
    const float scale = EncodeVector(vectors.GetRow(row), mean, codes);
    bytes += ViewAsBytes(std::span(&scale, 1));
    bytes += ViewAsBytes(codes);
  }
  return bytes;
}

std::vector<float> DecodeCompactVectors(std::string_view bytes,
                                        size_t dimension) {
  constexpr float kMaxValue = std::numeric_limits<float>::max();
  const size_t mean_size = dimension * sizeof(float);
  const size_t vector_size = sizeof(float) + dimension;
  if (bytes.size() < mean_size ||
      (bytes.size() - mean_size) % vector_size != 0) {
    return {};
  }
  const auto mean = CopyFromBytes<float>(bytes.substr(0, mean_size));
  bytes.remove_prefix(mean_size);
  std::vector<float> values(bytes.size() / vector_size * dimension);
  for (float* vector = values.data(); !bytes.empty(); vector += dimension) {
    const float scale = CopyFromBytes<float>(bytes.substr(0, sizeof(float)))[0];
    const char* codes = bytes.data() + sizeof(float);
    RunVectorized([&] {
      for (size_t i = 0; i < dimension; ++i) {
        const float value = mean[i] + (scale * static_cast<int8_t>(codes[i]));
        vector[i] = std::fmin(std::fmax(value, -kMaxValue), kMaxValue);
      }
    });
    bytes.remove_prefix(vector_size);
  }
  return values;
}

}  // namespace sivf
