#include "kernels/float16.h"

#include <algorithm>
#include <cstring>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

constexpr size_t kLaneCount = 8;

// Converts `count` elements of type `Input` to type `Output`.
template <typename Input, typename Output>
void ConvertValues(const char* input, size_t count, char* output) {
  RunVectorized([=] {
    using InputLanes = Input __attribute__((ext_vector_type(kLaneCount)));
    using OutputLanes = Output __attribute__((ext_vector_type(kLaneCount)));
    const auto convert_lanes =
        [=](size_t index, size_t lane_count) __attribute__((always_inline)) {
          InputLanes lanes = {};
          std::memcpy(&lanes, input + (index * sizeof(Input)),
                      lane_count * sizeof(Input));
          const auto converted = __builtin_convertvector(lanes, OutputLanes);
          std::memcpy(output + (index * sizeof(Output)), &converted,
                      lane_count * sizeof(Output));
        };
    size_t index = 0;
#pragma unroll 4
    for (; index + kLaneCount <= count; index += kLaneCount) {
      convert_lanes(index, kLaneCount);
    }
    if (index < count) convert_lanes(index, count - index);
  });
}

}  // namespace

bool AreExactInFloat16(std::span<const float> values) {
  constexpr size_t kChunkSize = 256;
  char narrowed[kChunkSize * kFloat16ByteCount];
  float widened[kChunkSize];
  while (!values.empty()) {
    const auto chunk = values.first(std::min(kChunkSize, values.size()));
    NarrowToFloat16(chunk, narrowed);
    WidenFloat16(narrowed, {widened, chunk.size()});
    if (std::memcmp(widened, chunk.data(), chunk.size_bytes()) != 0) {
      return false;
    }
    values = values.subspan(chunk.size());
  }
  return true;
}

void NarrowToFloat16(std::span<const float> values, char* output) {
  ConvertValues<float, _Float16>(reinterpret_cast<const char*>(values.data()),
                                 values.size(), output);
}

void WidenFloat16(const char* input, std::span<float> values) {
  ConvertValues<_Float16, float>(input, values.size(),
                                 reinterpret_cast<char*>(values.data()));
}

}  // namespace sivf
