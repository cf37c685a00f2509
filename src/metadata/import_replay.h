// Decides whether the edits since an import's rank can be replayed on its rows,
// which may already contain some of them. See journal/model-switch.md.

#pragma once

#include <span>

#include "base/status.h"
#include "metadata/edit_history.h"
#include "sivf/manifest.pb.h"
#include "sivf/worker.pb.h"

namespace sivf {

// Returns AlreadyExists if a write by filter could have another effect on one
// of `rows`, a normalized part of `job`, than it had in their source.
//
// The rows were read after the job's rank, and before its creation if it has
// `rows_precede_job`, or else before the end of `edits`. A restore without
// that flag has the backup that started its record, whose rows precede its
// rank. If a write by filter is in that range, this costs as much as applying
// the range to `rows`, and otherwise logarithmic time. Of spilled edits it
// knows only the summary, so it refuses more rows then.
absl::Status CheckEditsAreReplayable(const proto::Job& job,
                                     const EditSnapshot& edits,
                                     const proto::Rows& rows);

// Returns `summary` with the later `edits`.
proto::EditSummary ExtendEditSummary(proto::EditSummary summary,
                                     std::span<const LoggedEdit> edits);

}  // namespace sivf
