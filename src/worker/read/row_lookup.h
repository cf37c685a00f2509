#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "worker/live_segment.h"

namespace sivf {

// Finds a set of IDs in segments, by a search per ID or by one pass over a
// segment's IDs, whichever is cheaper. Thread-safe.
class RowLookup {
 public:
  explicit RowLookup(std::span<const RowId> ids);

  // Returns the cost of FindRows, in bytes read.
  uint64_t EstimateByteCount(const LiveSegment& live) const;

  // Returns the stored rows with these IDs, live or not, in any order. Returns
  // DataLoss if the segment is corrupt.
  absl::StatusOr<std::vector<std::pair<RowPosition, RowId>>> FindRows(
      const LiveSegment& live) const;

 private:
  // Returns the IDs within the segment's range.
  std::span<const RowId> GetCandidateIds(const LiveSegment& live) const;

  const absl::flat_hash_set<RowId> ids_;
  std::vector<RowId> sorted_ids_;
};

}  // namespace sivf
