#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace sivf {

// The variants of each kernel. Search results are equal on all of them.
enum class InstructionSet : uint8_t {
  kScalar,
  kAvx2,    // With FMA, F16C and BMI2.
  kAvx512,  // F, BW, DQ, VL, VBMI, VNNI and VPOPCNTDQ.
};

// Function attributes that enable exactly the extensions named above.
#define SIVF_TARGET_AVX2 [[gnu::target("avx2,fma,f16c,bmi,bmi2")]]
#define SIVF_TARGET_AVX512                                               \
  [[gnu::target(                                                         \
      "avx2,fma,bmi,bmi2,avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi," \
      "avx512vnni,avx512vpopcntdq")]]

// Returns the sets that this CPU supports, in ascending order.
std::vector<InstructionSet> GetSupportedInstructionSets();

// Returns the set that kernels dispatch on: by default the best supported one.
InstructionSet GetInstructionSet();

// Selects a supported set for the whole process. Thread-safe.
void SetInstructionSet(InstructionSet instruction_set);

// Returns "scalar", "avx2" or "avx512".
std::string_view GetInstructionSetName(InstructionSet instruction_set);

namespace internal {

template <typename Body>
SIVF_TARGET_AVX2 [[gnu::flatten]] auto RunWithAvx2(const Body& body) {
  return body();
}

template <typename Body>
SIVF_TARGET_AVX512 [[gnu::flatten]] auto RunWithAvx512(const Body& body) {
  return body();
}

}  // namespace internal

// Returns `body()`, compiled for the selected set. This gives portable vector
// code one variant per set. Functions that `body` calls must be always_inline.
template <typename Body>
auto RunVectorized(const Body& body) {
  const InstructionSet selected = GetInstructionSet();
  if (selected == InstructionSet::kAvx512) return internal::RunWithAvx512(body);
  if (selected == InstructionSet::kAvx2) return internal::RunWithAvx2(body);
  return body();
}

}  // namespace sivf
