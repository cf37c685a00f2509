// Decides whether the edits since an import's rank can be replayed on its rows,
// which may already contain some of them. See journal/model-switch.md.

#pragma once

#include "base/status.h"
#include "metadata/edit_history.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// Returns AlreadyExists if a write by filter could select other rows of the
// unpublished import `job` than it selected in their source.
//
// The rows were read after the job's rank, and before its creation if it has
// `rows_precede_job`, or else before the end of `edits`. A restore's rows
// precede its rank. Takes time linear in the edits from the first filter.
absl::Status CheckEditsAreReplayable(const proto::Job& job,
                                     const EditSnapshot& edits);

}  // namespace sivf
