#include "kernels/rank_limit.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <limits>
#include <numeric>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

// A limit may admit k + k / this values.
constexpr size_t kRankToleranceDivisor = 16;

// Converts between the bits of a number and an integer with the same order.
// Bisection on such integers takes at most one step per bit.
template <typename Integer>
[[gnu::always_inline]] inline Integer FlipNegative(Integer bits) {
  return bits < 0 ? bits ^ std::numeric_limits<Integer>::max() : bits;
}

// Bisection on the value vectorizes, unlike quickselect.
template <typename Integer, typename Value>
Value BisectValues(std::span<const Value> values, size_t k) {
  if (k == 1) return std::ranges::min(values);
  return RunVectorized([=] {
    Integer low = std::numeric_limits<Integer>::max();
    Integer high = std::numeric_limits<Integer>::min();
    for (const Value value : values) {
      low = std::min(low, FlipNegative(std::bit_cast<Integer>(value)));
      high = std::max(high, FlipNegative(std::bit_cast<Integer>(value)));
    }

    const size_t tolerance = k / kRankToleranceDivisor;
    while (low < high && values.size() > k + tolerance) {
      const Integer middle = std::midpoint(low, high);
      const auto limit = std::bit_cast<Value>(FlipNegative(middle));
      std::make_unsigned_t<Integer> count = 0;
#pragma clang loop interleave_count(1)
      for (const Value value : values) count += value <= limit ? 1 : 0;
      if (count - k <= tolerance) return limit;
      low = __builtin_unpredictable(count < k) ? middle + 1 : low;
      high = __builtin_unpredictable(count < k) ? high : middle;
    }
    return std::bit_cast<Value>(FlipNegative(high));
  });
}

}  // namespace

float FindRankLimit(std::span<const float> values, size_t k) {
  return BisectValues<int32_t>(values, k);
}

double FindRankLimit(std::span<const double> values, size_t k) {
  return BisectValues<int64_t>(values, k);
}

}  // namespace sivf
