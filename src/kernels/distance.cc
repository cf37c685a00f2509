#include "kernels/distance.h"

#include <algorithm>
#include <array>
#include <cmath>
#include "kernels/distance_loop.h"
#include "kernels/instruction_set.h"
#include "kernels/lanes.h"

namespace sivf {
namespace {

constexpr std::array<std::string_view, 3> kMetricNames = {"l2", "cosine",
                                                          "dot"};

// All set in infinity and NaN.
constexpr uint32_t kExponentMask = 0x7f800000;

template <Metric kMetric>
double ComputeForMetric(const float* query, const float* row, size_t dimension,
                        const float* upcoming) {
  return RunVectorized([=] {
    return RunDistanceLoop<kMetric>(
        query, row, dimension,
        [upcoming](size_t offset) { __builtin_prefetch(upcoming + offset); });
  });
}

}  // namespace

std::string_view GetMetricName(Metric metric) {
  return kMetricNames[static_cast<size_t>(metric)];
}

absl::StatusOr<Metric> ParseMetric(std::string_view name) {
  for (size_t i = 0; i < kMetricNames.size(); ++i) {
    if (kMetricNames[i] == name) return static_cast<Metric>(i);
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      R"(unknown metric "%s", expected "l2", "cosine" or "dot")", name));
}

absl::Status ValidateVector(Metric metric, std::span<const float> vector) {
  // Without an early exit, the loop vectorizes.
  const uint32_t max_exponent = RunVectorized([=] {
    uint32_t exponent = 0;
    for (const float value : vector) {
      exponent =
          std::max(exponent, std::bit_cast<uint32_t>(value) & kExponentMask);
    }
    return exponent;
  });
  if (max_exponent == kExponentMask) {
    const auto component = std::ranges::find_if(
        vector, [](float value) { return !std::isfinite(value); });
    return absl::InvalidArgumentError(
        absl::StrFormat("has the non-finite component %f at index %d",
                        *component, component - vector.begin()));
  }
  if (metric == Metric::kCosine &&
      std::ranges::all_of(vector, [](float value) { return value == 0; })) {
    return absl::InvalidArgumentError(
        "is the zero vector, which has no cosine distance");
  }
  return absl::OkStatus();
}

double ComputeDistance(Metric metric, std::span<const float> query,
                       std::span<const float> row) {
  return ComputeDistanceAndPrefetch(metric, query, row, row.data());
}

double ComputeDistanceAndPrefetch(Metric metric, std::span<const float> query,
                                  std::span<const float> row,
                                  const void* upcoming) {
  const auto* const values = static_cast<const float*>(upcoming);
  if (metric == Metric::kL2) {
    return ComputeForMetric<Metric::kL2>(query.data(), row.data(), row.size(),
                                         values);
  }
  if (metric == Metric::kDot) {
    return ComputeForMetric<Metric::kDot>(query.data(), row.data(), row.size(),
                                          values);
  }
  return ComputeForMetric<Metric::kCosine>(query.data(), row.data(), row.size(),
                                           values);
}

float EstimateSquaredL2(std::span<const float> query,
                        std::span<const float> row, const float* upcoming) {
  return RunVectorized([=] {
    // Two sums hide the latency of addition.
    Float32x16 sums[2] = {};
    size_t offset = 0;
    while (offset + 2 * kFloatLaneCount <= row.size()) {
#pragma unroll
      for (Float32x16& sum : sums) {
        __builtin_prefetch(upcoming + offset);
        const Float32x16 differences =
            GetLanes(&query[offset]) - GetLanes(&row[offset]);
        sum += differences * differences;
        offset += kFloatLaneCount;
      }
    }
    float sum = AddLanes(sums[0] + sums[1]);
    for (; offset < row.size(); ++offset) {
      sum += (query[offset] - row[offset]) * (query[offset] - row[offset]);
    }
    return sum;
  });
}

double ComputeProduct(std::span<const float> left,
                      std::span<const float> right) {
  return -ComputeDistance(Metric::kDot, left, right);
}

double ComputeNorm(std::span<const float> vector) {
  return std::sqrt(0.0 - ComputeDistance(Metric::kDot, vector, vector));
}

}  // namespace sivf
