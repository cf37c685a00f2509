// When the updates and the deletes by filter are folded into bitmap files.

#pragma once

#include "absl/functional/function_ref.h"
#include "controller/policy/compaction_policy.h"
#include "metadata/snapshot.h"

namespace sivf {

// Returns whether the edits after `index` nearly fill the history's bytes.
bool AreEditsOverdue(const Snapshot& snapshot, LogIndex index);

// Returns whether the segment's edits nearly reach either limit.
bool IsEditFoldUrgent(const Snapshot& snapshot,
                      const proto::SegmentInfo& segment);

// Returns the unlocked segments with edits and only live holders, if one has a
// write by filter or many updates. Otherwise returns none.
Segments SelectEditFoldInputs(const Snapshot& snapshot,
                              absl::FunctionRef<bool(const NodeId&)> is_live);

}  // namespace sivf
