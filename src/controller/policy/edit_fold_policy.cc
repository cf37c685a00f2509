#include "controller/policy/edit_fold_policy.h"

#include <algorithm>

#include "metadata/manifest.h"
#include "metadata/state_limits.h"

namespace sivf {
namespace {

bool IsNearLimit(uint64_t value, uint64_t limit) {
  return value >= limit - (limit / 4);
}

}  // namespace

bool AreEditsOverdue(const Snapshot& snapshot, LogIndex index) {
  return IsNearLimit(snapshot.edits.GetLoadAfter(index).byte_count,
                     GetMaxEditBytes(*snapshot.manifest));
}

bool IsEditFoldUrgent(const Snapshot& snapshot,
                      const proto::SegmentInfo& segment) {
  const LogIndex index = GetEditIndex(segment);
  return AreEditsOverdue(snapshot, index) ||
         IsNearLimit(snapshot.edits.GetLoadAfter(index).filter_weight,
                     kMaxFilterWeight);
}

Segments SelectEditFoldInputs(const Snapshot& snapshot,
                              absl::FunctionRef<bool(const NodeId&)> is_live) {
  if (snapshot.edits.IsEmpty()) return {};
  const proto::Manifest& manifest = *snapshot.manifest;
  const SegmentTotals totals = GetSegmentTotals(snapshot.manifest);
  const uint64_t max_bytes = GetFoldEditBytes(snapshot.manifest);
  const auto is_due = [&](LogIndex index) {
    const EditLoad load = snapshot.edits.GetLoadAfter(index);
    return load.filter_weight > 0 || load.byte_count > max_bytes;
  };
  if (!is_due(totals.min_edit_index)) return {};
  Segments inputs;
  bool has_due_input = false;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    if (!snapshot.edits.GetEditsAfter(GetEditIndex(segment)).empty() &&
        !IsSegmentLocked(manifest, segment.segment_id()) &&
        std::ranges::all_of(segment.node_ids(), is_live)) {
      inputs.push_back(segment);
      has_due_input = has_due_input || is_due(GetEditIndex(segment));
    }
  }
  if (!has_due_input) inputs.clear();
  return inputs;
}

}  // namespace sivf
