// Test support: the seeds of a randomized simulation.

#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <cstdlib>

#include "absl/functional/function_ref.h"
#include "absl/strings/numbers.h"

namespace sivf {

inline uint64_t ReadEnvironmentNumber(const char* name,
                                      uint64_t default_value) {
  const char* text = std::getenv(name);
  uint64_t value = default_value;
  EXPECT_TRUE(text == nullptr || absl::SimpleAtoi(text, &value))
      << name << " is \"" << text << "\", expected a number";
  return value;
}

// Calls `run_seed(seed, is_verbose)` for SIVF_SEED_COUNT seeds, by default
// `default_count`, from SIVF_FIRST_SEED until the test fails. A single seed is
// verbose. Returns the number of seeds that passed.
inline uint64_t RunSeeds(uint64_t default_count,
                         absl::FunctionRef<void(uint64_t, bool)> run_seed) {
  const uint64_t first_seed = ReadEnvironmentNumber("SIVF_FIRST_SEED", 0);
  const uint64_t count =
      ReadEnvironmentNumber("SIVF_SEED_COUNT", default_count);
  for (uint64_t i = 0; i < count; ++i) {
    run_seed(first_seed + i, count == 1);
    if (testing::Test::HasFailure()) {
      ADD_FAILURE() << "replay with SIVF_FIRST_SEED=" << first_seed + i
                    << " SIVF_SEED_COUNT=1";
      return i;
    }
  }
  return count;
}

}  // namespace sivf
