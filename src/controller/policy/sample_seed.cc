#include "controller/policy/sample_seed.h"

#include <random>
#include <string>

#include "controller/policy/compaction_policy.h"

namespace sivf {

uint64_t DeriveSampleSeed(const proto::Manifest& manifest) {
  const std::string& fingerprint = manifest.current_fingerprint();
  std::seed_seq sequence(fingerprint.begin(), fingerprint.end());
  return std::mt19937_64(sequence)() + CountUnmarkedRows(manifest);
}

}  // namespace sivf
