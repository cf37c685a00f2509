#include "kernels/distance.h"

#include <bit>
#include <limits>

#include "base/test_support.h"
#include "kernels/test_support.h"

namespace sivf {
namespace {

using Vector = std::vector<float>;

// The documented summation order, one scalar operation at a time.
template <typename Term>
double SumInLaneOrder(const Vector& left, const Vector& right, Term term) {
  std::array<double, 16> lanes{};
  for (size_t i = 0; i < left.size(); ++i) {
    lanes[i % 16] += term(double{left[i]}, double{right[i]});
  }
  for (size_t width = 8; width > 0; width /= 2) {
    for (size_t i = 0; i < width; ++i) lanes[i] += lanes[i + width];
  }
  return lanes[0];
}

double ComputeReference(Metric metric, const Vector& query, const Vector& row) {
  if (metric == Metric::kL2) {
    return SumInLaneOrder(query, row,
                          [](double a, double b) { return (a - b) * (a - b); });
  }
  const double product = SumInLaneOrder(query, row, std::multiplies());
  if (metric == Metric::kDot) return 0.0 - product;
  const double squares = SumInLaneOrder(query, query, std::multiplies()) *
                         SumInLaneOrder(row, row, std::multiplies());
  return std::clamp(1 - product / std::sqrt(squares), 0.0, 2.0);
}

void VisitVectorPairs(
    absl::FunctionRef<void(const Vector&, const Vector&)> visit) {
  for (int i = 0; i < static_cast<int>(Distribution::kCount); ++i) {
    for (const size_t dimension : {1, 2, 15, 16, 17, 31, 32, 33, 128, 771}) {
      SCOPED_TRACE(absl::StrFormat("distribution=%d dimension=%d set=%s", i,
                                   dimension,
                                   GetInstructionSetName(GetInstructionSet())));
      const auto distribution = static_cast<Distribution>(i);
      visit(GenerateTestRows(distribution, 1, dimension, dimension),
            GenerateTestRows(distribution, 1, dimension, dimension + 1));
    }
  }
}

TEST(DistanceTest, IsFiniteAndMatchesReferenceBitsOnEveryInstructionSet) {
  RunOnEachInstructionSet([] {
    VisitVectorPairs([](const Vector& query, const Vector& row) {
      for (const Metric metric : kAllMetrics) {
        const double distance = ComputeDistance(metric, query, row);
        EXPECT_TRUE(std::isfinite(distance));
        EXPECT_EQ(
            std::bit_cast<uint64_t>(distance),
            std::bit_cast<uint64_t>(ComputeReference(metric, query, row)));
      }
    });
  });
}

TEST(DistanceTest,
     Float32EstimateIsWithinItsErrorAndEqualOnEveryInstructionSet) {
  VisitVectorPairs([](const Vector& query, const Vector& row) {
    const double expected = ComputeDistance(Metric::kL2, query, row);
    const float estimate = EstimateSquaredL2(query, row, row.data());
    RunOnEachInstructionSet([&] {
      EXPECT_EQ(EstimateSquaredL2(query, row, row.data()), estimate);
    });
    if (std::isinf(estimate)) {
      EXPECT_GT(expected, 3e38);
    } else {
      constexpr double kUnderflowError = 1e-40;
      EXPECT_NEAR(estimate, expected,
                  GetSquaredL2Error(row.size()) * expected + kUnderflowError);
    }
  });
}

TEST(DistanceTest, IsZeroFromVectorToItself) {
  VisitVectorPairs([](const Vector& vector, const Vector&) {
    EXPECT_EQ(ComputeDistance(Metric::kL2, vector, vector), 0);
    EXPECT_EQ(ComputeDistance(Metric::kCosine, vector, vector), 0);
  });
}

TEST(DistanceTest, MatchesKnownValues) {
  EXPECT_EQ(ComputeDistance(Metric::kL2, Vector{10000}, Vector{10000.5}), 0.25);
  EXPECT_EQ(ComputeDistance(Metric::kDot, Vector{1, 2}, Vector{3, 4}), -11);
  EXPECT_EQ(ComputeDistance(Metric::kCosine, Vector{1, 0}, Vector{-3, 0}), 2);
  EXPECT_FALSE(
      std::signbit(ComputeDistance(Metric::kDot, Vector{0}, Vector{1})));
}

TEST(ValidateVectorTest, RejectsNonFiniteComponentsAndZeroUnderCosine) {
  constexpr auto kCode = absl::StatusCode::kInvalidArgument;
  EXPECT_THAT(ValidateVector(Metric::kL2, Vector{1, std::nanf("")}),
              IsError(kCode, "nan at index 1"));
  EXPECT_THAT(ValidateVector(Metric::kDot,
                             Vector{-std::numeric_limits<float>::infinity()}),
              IsError(kCode, "-inf at index 0"));
  EXPECT_THAT(ValidateVector(Metric::kCosine, Vector{0, -0.0F}),
              IsError(kCode, "zero vector"));
  EXPECT_OK(ValidateVector(Metric::kL2, Vector{0, 0}));
  EXPECT_OK(ValidateVector(Metric::kCosine, Vector{0, 1e-45F}));
}

TEST(MetricTest, ParsesExactlyItsOwnNames) {
  for (const Metric metric : kAllMetrics) {
    EXPECT_EQ(ParseMetric(GetMetricName(metric)).value(), metric);
  }
  EXPECT_THAT(ParseMetric("hamming"),
              IsError(absl::StatusCode::kInvalidArgument, "hamming"));
}

}  // namespace
}  // namespace sivf
