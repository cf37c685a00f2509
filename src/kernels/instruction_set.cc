#include "kernels/instruction_set.h"

#include <algorithm>
#include <array>
#include <atomic>

#include "base/status.h"

namespace sivf {
namespace {

std::atomic<InstructionSet>& GetSelectedSet() {
  static std::atomic<InstructionSet> selected_set =
      GetSupportedInstructionSets().back();
  return selected_set;
}

}  // namespace

std::vector<InstructionSet> GetSupportedInstructionSets() {
  __builtin_cpu_init();  // The caller may be a static initializer.
  std::vector<InstructionSet> sets = {InstructionSet::kScalar};
  if (!(__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") &&
        __builtin_cpu_supports("f16c") && __builtin_cpu_supports("bmi") &&
        __builtin_cpu_supports("bmi2"))) {
    return sets;
  }
  sets.push_back(InstructionSet::kAvx2);
  if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512bw") &&
      __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512vl") &&
      __builtin_cpu_supports("avx512vbmi") &&
      __builtin_cpu_supports("avx512vnni") &&
      __builtin_cpu_supports("avx512vpopcntdq")) {
    sets.push_back(InstructionSet::kAvx512);
  }
  return sets;
}

InstructionSet GetInstructionSet() {
  return GetSelectedSet().load(std::memory_order_relaxed);
}

void SetInstructionSet(InstructionSet instruction_set) {
  SIVF_CHECK(std::ranges::binary_search(GetSupportedInstructionSets(),
                                        instruction_set));
  GetSelectedSet().store(instruction_set, std::memory_order_relaxed);
}

std::string_view GetInstructionSetName(InstructionSet instruction_set) {
  constexpr std::array<std::string_view, 3> kNames = {"scalar", "avx2",
                                                      "avx512"};
  return kNames[static_cast<size_t>(instruction_set)];
}

}  // namespace sivf
