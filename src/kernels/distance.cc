#include "kernels/distance.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

constexpr std::array<std::string_view, 3> kMetricNames = {"l2", "cosine",
                                                          "dot"};

// All set in infinity and NaN.
constexpr uint32_t kExponentMask = 0x7f800000;

// The summation order: term i is added to lane i % 16 in ascending order of i,
// then the upper half of the lanes is added to the lower until one remains.
// Sixteen lanes are two AVX-512 registers, which hides the latency of addition.
constexpr size_t kLaneCount = 16;
using FloatLanes = float __attribute__((ext_vector_type(kLaneCount)));
using DoubleLanes = double __attribute__((ext_vector_type(kLaneCount)));

// Float64 holds all these sums without overflow or underflow: a nonzero term
// lies between 2^-298 and 2^258.
template <Metric kMetric>
struct LaneSums {
  [[gnu::always_inline]] void AddTerms(const FloatLanes& query_floats,
                                       const FloatLanes& row_floats) {
    const auto query = __builtin_convertvector(query_floats, DoubleLanes);
    const auto row = __builtin_convertvector(row_floats, DoubleLanes);
    if constexpr (kMetric == Metric::kL2) {
      products += (query - row) * (query - row);
    } else {
      products += query * row;
    }
    if constexpr (kMetric == Metric::kCosine) {
      query_squares += query * query;
      row_squares += row * row;
    }
  }

  DoubleLanes products = 0;
  DoubleLanes query_squares = 0;
  DoubleLanes row_squares = 0;
};

[[gnu::always_inline]] inline double SumLanes(const DoubleLanes& lanes) {
  const auto eight = lanes.lo + lanes.hi;
  const auto four = eight.lo + eight.hi;
  const auto two = four.lo + four.hi;
  return two.lo + two.hi;
}

template <Metric kMetric>
[[gnu::always_inline]] inline double ComputeInLanes(const float* query,
                                                    const float* row,
                                                    size_t dimension,
                                                    const float* upcoming) {
  LaneSums<kMetric> sums;
  FloatLanes query_lanes;
  FloatLanes row_lanes;
  size_t offset = 0;
  for (; offset + kLaneCount <= dimension; offset += kLaneCount) {
    __builtin_prefetch(upcoming + offset);
    std::memcpy(&query_lanes, query + offset, sizeof(FloatLanes));
    std::memcpy(&row_lanes, row + offset, sizeof(FloatLanes));
    sums.AddTerms(query_lanes, row_lanes);
  }
  if (offset < dimension) {
#pragma clang loop unroll(full)
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const bool is_present = offset + lane < dimension;
      query_lanes[lane] = is_present ? query[offset + lane] : 0;
      row_lanes[lane] = is_present ? row[offset + lane] : 0;
    }
    sums.AddTerms(query_lanes, row_lanes);
  }

  const double sum = SumLanes(sums.products);
  if constexpr (kMetric == Metric::kL2) return sum;
  if constexpr (kMetric == Metric::kDot) return 0.0 - sum;  // Never -0.0.
  // sqrt(x * x) is exactly x, so a vector has distance 0 from itself.
  const double norm_product =
      std::sqrt(SumLanes(sums.query_squares) * SumLanes(sums.row_squares));
  return std::clamp(1 - sum / norm_product, 0.0, 2.0);
}

template <Metric kMetric>
double ComputeForMetric(const float* query, const float* row, size_t dimension,
                        const float* upcoming) {
  return RunVectorized(
      [=] { return ComputeInLanes<kMetric>(query, row, dimension, upcoming); });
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

double ComputeNorm(std::span<const float> vector) {
  return std::sqrt(0.0 - ComputeDistance(Metric::kDot, vector, vector));
}

}  // namespace sivf
