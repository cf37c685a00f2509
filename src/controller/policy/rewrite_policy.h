// Decides which segments one step of a rewrite replaces. Performs no I/O. See
// journal/rewrite-steps.md.

#pragma once

#include <cstdint>
#include <vector>

#include "controller/policy/shards.h"

namespace sivf {

// A step replaces about this fraction of the stored bytes. Its outputs then
// take 10% more disk, and its runs, which have one copy instead of two, 5%.
inline constexpr uint64_t kStepsPerRewrite = 10;

// These count one copy of each segment file.
uint64_t CountStoredBytes(const proto::Manifest& manifest);
uint64_t CountStoredBytes(const std::vector<PlacementGroup>& groups);

// The segments that a rewrite has yet to replace. A step takes whole groups.
struct RemainingGroups {
  std::vector<PlacementGroup> first;
  // These wait until `first` is empty, unless one step can take everything.
  std::vector<PlacementGroup> later;
};

// Returns the groups of the next step: at least one if any remains, and
// otherwise at most `max_byte_count` bytes. A worker has at most one of them,
// or the count nearest to its share of those bytes. The groups of the fullest
// workers go first.
std::vector<PlacementGroup> SelectStepGroups(const proto::Manifest& manifest,
                                             RemainingGroups remaining,
                                             uint64_t max_byte_count);

// Returns whether over a twentieth of the rows of `shard` are in segments whose
// lists a larger segment has too.
bool HasOverlappingSegments(PlacementGroup shard);

}  // namespace sivf
