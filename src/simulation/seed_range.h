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

// A simulation is one parameterized test per shard, which CTest runs in
// parallel.
inline constexpr int kSeedShardCount = 10;

// Calls `run_seed(seed, is_verbose)` until the test fails, for the part
// `shard_index` of the SIVF_SEED_COUNT seeds, by default `default_count`, that
// start at SIVF_FIRST_SEED. A single seed is verbose. Returns true if at least
// the default number of seeds ran and passed.
inline bool RunSeeds(uint64_t default_count, int shard_index,
                     absl::FunctionRef<void(uint64_t, bool)> run_seed) {
  const uint64_t first_seed = ReadEnvironmentNumber("SIVF_FIRST_SEED", 0);
  const uint64_t count =
      ReadEnvironmentNumber("SIVF_SEED_COUNT", default_count);
  const auto get_shard_start = [&](int index) {
    return first_seed + (count * index / kSeedShardCount);
  };
  for (uint64_t seed = get_shard_start(shard_index);
       seed < get_shard_start(shard_index + 1); ++seed) {
    run_seed(seed, count == 1);
    if (testing::Test::HasFailure()) {
      ADD_FAILURE() << "replay all shards with SIVF_FIRST_SEED=" << seed
                    << " SIVF_SEED_COUNT=1";
      return false;
    }
  }
  return count >= default_count;
}

}  // namespace sivf
