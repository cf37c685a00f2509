#pragma once

#include "controller/term.h"

namespace sivf {

// If NeedsCalibration with `added_share`, summarizes the collection's lists and
// fits the effort levels. Must not run concurrently with a job, since
// jobs change the models. See docs/recall.md.
Task<absl::Status> UpdateCalibration(const Scope& scope, double added_share);

}  // namespace sivf
