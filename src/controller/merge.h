#pragma once

#include <vector>

#include "controller/term.h"

namespace sivf {

// Rewrites the segments, which have one fingerprint, to as few segments as
// possible without their deleted rows. This is background work.
Task<absl::Status> MergeSegments(Term& term,
                                 std::vector<SegmentId> segment_ids);

// Drops all deleted rows and merges within each fingerprint, in one commit.
// Changes no segment if there is nothing to gain.
Task<absl::Status> MergeAllSegments(const Scope& job);

}  // namespace sivf
