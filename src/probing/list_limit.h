// The hit network was not fitted on very many lists of very many rows, and
// spreads its estimate over far more of them than hold hits. There, a level
// also limits the lists that the estimate may demand. Late hits still widen a
// search. See journal/400-workers.md.

#pragma once

#include <cstdint>

namespace sivf {

// Returns whether the levels limit the lists of a collection. `row_count`
// covers all of its models, and `list_count` is the greatest of theirs.
inline bool HasListLimit(uint64_t row_count, uint64_t list_count) {
  constexpr uint64_t kMinListCount = 4096;
  constexpr uint64_t kMinRowsPerList = 4096;
  return list_count >= kMinListCount &&
         row_count >= kMinRowsPerList * list_count;
}

}  // namespace sivf
