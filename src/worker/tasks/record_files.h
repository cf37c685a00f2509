// The files of an import's record; see metadata/import_edits.h.

#pragma once

#include "worker/tasks/task_context.h"

namespace sivf {

// Reads the local copy, or else that of another holder.
Task<absl::StatusOr<proto::ImportRecordContents>> ReadRecordFile(
    const TaskContext& task, const proto::ImportRecordFile& info,
    Throttle& throttle);

// Yields the edits of a file that has a `last_edit_index`.
Task<absl::StatusOr<EditSnapshot>> ReadRecordEdits(
    const TaskContext& task, const proto::ImportRecordFile& info,
    Throttle& throttle);

}  // namespace sivf
