#include "kernels/rotation.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>
#include <vector>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "kernels/test_support.h"

namespace sivf {
namespace {

constexpr size_t kSizes[] = {64, 96, 128, 224, 768, 800, 2016, 4096};

std::vector<float> GetRotatedCopy(std::vector<float> vector) {
  RotateVector(vector);
  return vector;
}

TEST(RotationTest, PreservesDistances) {
  for (const size_t size : kSizes) {
    const auto left = GenerateTestRows(Distribution::kNormal, 1, size, 1);
    const auto right = GenerateTestRows(Distribution::kNormal, 1, size, 2);
    const double expected = ComputeDistance(Metric::kL2, left, right);
    EXPECT_NEAR(ComputeDistance(Metric::kL2, GetRotatedCopy(left),
                                GetRotatedCopy(right)),
                expected, 1e-5 * expected);
  }
}

// The width of the lower bound assumes the mean magnitude of a Gaussian.
TEST(RotationTest, SpreadsEveryBasisVector) {
  for (const size_t size : kSizes) {
    for (size_t index = 0; index < size; ++index) {
      std::vector<float> vector(size);
      vector[index] = 1;
      double sum = 0;
      for (const float value : GetRotatedCopy(vector)) sum += std::abs(value);
      ASSERT_NEAR(sum / std::sqrt(size), std::sqrt(2 / std::numbers::pi),
                  1.2 / std::sqrt(size))
          << "size=" << size << " index=" << index;
    }
  }
}

// Stored segments depend on these bits.
TEST(RotationTest, HasFixedBitsOnEveryInstructionSet) {
  RunOnEachInstructionSet([] {
    uint32_t checksum = 0;
    for (const size_t size : kSizes) {
      std::vector<float> vector(size);
      for (size_t i = 0; i < size; ++i) vector[i] = static_cast<float>(i % 7);
      checksum = ComputeCrc32c(ViewAsBytes(GetRotatedCopy(vector)), checksum);
    }
    EXPECT_EQ(checksum, 2502663915U);
  });
}

}  // namespace
}  // namespace sivf
