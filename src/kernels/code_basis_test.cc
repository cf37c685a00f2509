#include "kernels/code_basis.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "kernels/test_support.h"

namespace sivf {
namespace {

// Stored segments depend on these bits. The largest model exceeds the limits of
// the samples for the origin and for the axes.
TEST(CodeBasisTest, HasFixedBitsOnEveryInstructionSet) {
  constexpr size_t kDimension = 71;
  std::mt19937 random;  // The standard fixes its default sequence.
  std::vector<float> values(65536 * kDimension);
  for (float& value : values) value = static_cast<float>(random() % 1000);
  const MatrixView centroids = {values, kDimension};
  RunOnEachInstructionSet([&] {
    uint32_t checksum = 0;
    for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
      for (const size_t list_count : {64, 1000, 65536}) {
        const CodeBasis basis(metric, centroids.GetRows(0, list_count));
        for (const std::span<const float> part :
             {basis.GetOrigin().vector,
              basis.GetPrincipalAxes()->GetAxisValues()}) {
          checksum = ComputeCrc32c(ViewAsBytes(part), checksum);
        }
      }
    }
    EXPECT_EQ(checksum, 763771687U);
  });
}

}  // namespace
}  // namespace sivf
