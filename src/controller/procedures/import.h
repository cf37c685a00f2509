#pragma once

#include "controller/term.h"

namespace sivf {

// Builds segments from the parts of the import `job` without holding a lock.
// Then one commit adds them, hides all older rows with their IDs and publishes
// the job. Yields DataLoss if the node that holds a part is lost.
Task<absl::Status> ImportRows(const Scope& job_scope, const proto::Job& job);

}  // namespace sivf
