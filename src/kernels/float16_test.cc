#include "kernels/float16.h"

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/test_support.h"
#include "kernels/test_support.h"

namespace sivf {
namespace {

TEST(Float16Test, RoundTripsEveryFiniteValueOnEachInstructionSet) {
  constexpr uint16_t kExponentMask = 0x7c00;
  std::vector<uint16_t> halves = {0};  // Makes the count odd.
  for (uint32_t bits = 0; bits <= UINT16_MAX; ++bits) {
    if ((bits & kExponentMask) != kExponentMask) halves.push_back(bits);
  }
  RunOnEachInstructionSet([&] {
    std::vector<float> values(halves.size());
    WidenFloat16(ViewAsBytes(halves).data(), values);
    EXPECT_EQ(values[2], 0x1p-24F);
    EXPECT_EQ(values.back(), -65504);
    EXPECT_TRUE(AreExactInFloat16(values));
    std::string narrowed(halves.size() * kFloat16ByteCount, '\0');
    NarrowToFloat16(values, narrowed.data());
    EXPECT_TRUE(narrowed == ViewAsBytes(halves));
  });
}

TEST(Float16Test, DetectsOneInexactValueAtAnyIndex) {
  RunOnEachInstructionSet([] {
    for (const float inexact : {1 + 0x1p-11F, 0x1p-25F, 65536.0F, 1e-45F}) {
      for (const size_t index : {0, 7, 255, 256, 298}) {
        std::vector<float> values(299, 0.5F);
        values[index] = inexact;
        EXPECT_FALSE(AreExactInFloat16(values)) << inexact << " at " << index;
      }
    }
  });
}

}  // namespace
}  // namespace sivf
