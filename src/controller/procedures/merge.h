#pragma once

#include <vector>

#include "controller/policy/compaction_policy.h"
#include "controller/term.h"

namespace sivf {

// Rewrites each group, which has one fingerprint, to as few segments as
// possible without its deleted rows, in one commit. This is background work.
Task<absl::Status> MergeSegments(Term& term, std::vector<Segments> groups);

// Drops all deleted rows and merges within each shard or fingerprint, in steps.
// Changes no segment if there is nothing to gain.
Task<absl::Status> MergeAllSegments(const Scope& job);

// Rewrites each segment that has a legacy format, a few per commit.
Task<absl::Status> UpgradeSegments(const Scope& job);

// These rewrite segments without their deleted rows, one per commit and the
// smallest first, so they need the disk space of only one output. The first is
// background work. The second takes all segments that have deleted rows.
Task<absl::Status> ReclaimSegments(Term& term, Segments segments);
Task<absl::Status> ReclaimAllSegments(const Scope& job);

}  // namespace sivf
