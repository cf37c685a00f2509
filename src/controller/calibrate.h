#pragma once

#include "controller/term.h"

namespace sivf {

// Measures the smallest nprobe that gives unseen queries a recall@50 of 0.95,
// and commits it as the collection's default. Must not run concurrently with a
// job, since jobs change the models.
Task<absl::Status> CalibrateCollection(Term& term);

}  // namespace sivf
