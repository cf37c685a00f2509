#include "routing/compact_vectors.h"

#include <gmock/gmock.h>

#include <cmath>
#include <limits>

#include "kernels/test_support.h"

namespace sivf {
namespace {

TEST(CompactVectorsTest, KeepsVectorsFarFromTheOriginInAQuarterOfTheBytes) {
  constexpr size_t kDimension = 256;
  std::vector<float> values =
      GenerateTestRows(Distribution::kNormal, 128, kDimension, 1);
  for (float& value : values) value += 1000;
  const std::string bytes = EncodeCompactly({values, kDimension});
  EXPECT_LT(bytes.size(), 0.27 * values.size() * sizeof(float));
  EXPECT_THAT(DecodeCompactVectors(bytes, kDimension),
              testing::Pointwise(testing::FloatNear(0.025), values));
}

TEST(CompactVectorsTest, DecodesEqualAndExtremeVectorsAsFinite) {
  constexpr float kMax = std::numeric_limits<float>::max();
  const std::vector<float> equal = {1, 2, 1, 2};
  EXPECT_EQ(DecodeCompactVectors(EncodeCompactly({equal, 2}), 2), equal);
  const std::vector<float> extreme = {kMax, 0, -kMax, 1e-45F, -kMax, 0};
  EXPECT_THAT(DecodeCompactVectors(EncodeCompactly({extreme, 2}), 2),
              testing::AllOf(testing::SizeIs(extreme.size()),
                             testing::Each(testing::Truly([](float value) {
                               return std::isfinite(value);
                             }))));
}

TEST(CompactVectorsTest, DecodesNothingOfTruncatedBytes) {
  const std::vector<float> values = {1, 2, 3, 4};
  std::string bytes = EncodeCompactly({values, 2});
  bytes.pop_back();
  EXPECT_THAT(DecodeCompactVectors(bytes, 2), testing::IsEmpty());
  EXPECT_THAT(DecodeCompactVectors("", 2), testing::IsEmpty());
}

}  // namespace
}  // namespace sivf
