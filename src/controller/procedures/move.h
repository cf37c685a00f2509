#pragma once

#include <functional>
#include <vector>

#include "controller/policy/repair_policy.h"
#include "controller/term.h"

namespace sivf {

struct MoveOptions {
  bool is_preemptible = true;  // By a job.
  // If set, is called for each segment that could not be copied by itself.
  std::function<void(SegmentId)> record_failure;
};

// Copies segments to their new holders at a limited rate, and then changes the
// holders in one commit. That omits a segment without a readable source, unless
// all lack one. This is background work.
Task<absl::Status> MoveSegments(Term& term, std::vector<SegmentMove> moves,
                                MoveOptions options = {});

}  // namespace sivf
