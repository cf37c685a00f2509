#pragma once

#include "controller/term.h"

namespace sivf {

// Copies the files of imports' records from lost and draining nodes to live
// workers, and then replaces those holders in the manifest.
Task<absl::Status> MoveRecordFiles(Term& term);

}  // namespace sivf
