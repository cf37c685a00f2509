#include "kernels/code_basis.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "kernels/test_support.h"

namespace sivf {
namespace {

// Returns a checksum of the origins and axes of models with random centroids.
uint32_t ComputeBasisChecksum(size_t dimension, size_t axis_count,
                              const std::vector<size_t>& list_counts) {
  std::mt19937 random;  // The standard fixes its default sequence.
  std::vector<float> values(list_counts.back() * dimension);
  for (float& value : values) value = static_cast<float>(random() % 1000);
  const MatrixView centroids = {values, dimension};
  uint32_t checksum = 0;
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    for (const size_t list_count : list_counts) {
      const CodeBasis basis(metric, centroids.GetRows(0, list_count));
      for (const std::span<const float> part :
           {basis.GetOrigin().vector, basis.GetPrincipalAxes(axis_count)}) {
        checksum = ComputeCrc32c(ViewAsBytes(part), checksum);
      }
    }
  }
  return checksum;
}

// Stored segments depend on these bits. The largest models exceed the limits of
// the samples for the origin and for the axes.
TEST(CodeBasisTest, HasFixedBitsOnEveryInstructionSet) {
  RunOnEachInstructionSet([] {
    EXPECT_EQ(ComputeBasisChecksum(71, kNarrowAxisCount, {64, 1000, 65536}),
              763771687U);
    EXPECT_EQ(ComputeBasisChecksum(257, 128, {256, 2100}), 4059278239U);
  });
}

}  // namespace
}  // namespace sivf
