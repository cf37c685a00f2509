#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <random>
#include <span>
#include <vector>

namespace sivf {

// Seeded draws from the distributions that the fitting uses. Not thread-safe.
class Sampler {
 public:
  explicit Sampler(uint64_t seed) : engine_(seed) {}

  uint64_t DrawBits() { return engine_(); }
  size_t DrawIndex(size_t count) { return engine_() % count; }
  bool DrawBool(double probability) { return DrawUniform(0, 1) < probability; }
  float DrawNormal() { return normal_(engine_); }

  double DrawUniform(double min, double max) {
    return std::uniform_real_distribution(min, max)(engine_);
  }

  double DrawLogUniform(double min, double max) {
    return min * std::pow(max / min, DrawUniform(0, 1));
  }

  // Returns a value in [`min`, `max`].
  size_t DrawCount(size_t min, size_t max) {
    return static_cast<size_t>(
        DrawLogUniform(static_cast<double>(min), static_cast<double>(max + 1)));
  }

  void AddNoise(double deviation, std::span<float> values) {
    for (float& value : values) {
      value += static_cast<float>(deviation) * DrawNormal();
    }
  }

  std::vector<float> DrawVector(size_t size, double deviation) {
    std::vector<float> values(size);
    AddNoise(deviation, values);
    return values;
  }

 private:
  std::mt19937_64 engine_;
  std::normal_distribution<float> normal_;
};

}  // namespace sivf
