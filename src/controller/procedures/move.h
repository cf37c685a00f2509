#pragma once

#include <vector>

#include "controller/policy/repair_policy.h"
#include "controller/term.h"

namespace sivf {

// Copies segments to their new holders at a limited rate, and then changes the
// holders of all of them in one commit. This is background work.
Task<absl::Status> MoveSegments(Term& term, std::vector<SegmentMove> moves);

}  // namespace sivf
