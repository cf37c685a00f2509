#pragma once

#include <cstdint>

#include "controller/term.h"
#include "probing/calibration.h"

namespace sivf {

// Runs the trials of about `query_count` rows that it samples from the
// segments.
Task<absl::StatusOr<RecallTrials>> SampleRecallTrials(const Scope& scope,
                                                      uint64_t query_count);

}  // namespace sivf
