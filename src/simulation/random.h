#pragma once

#include <cstdint>
#include <random>

#include "base/types.h"

namespace sivf {

struct DurationRange {
  Duration minimum;
  Duration maximum;  // Inclusive.
};

// Seeded random values that are equal with every standard library, unlike
// those of the standard distributions. Not thread-safe.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t GenerateBits() { return engine_(); }

  // Returns a value in [0, `count`). Requires `count` > 0.
  uint64_t GenerateIndex(uint64_t count) { return engine_() % count; }

  // Returns true with `probability`.
  bool GenerateBool(double probability = 0.5) {
    return probability > 0 &&
           static_cast<double>(engine_() >> 1) * 0x1p-63 <= probability;
  }

  Duration GenerateDuration(DurationRange range) {
    const Duration width = range.maximum - range.minimum;
    return range.minimum + Duration(GenerateIndex(width.count() + 1));
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace sivf
