#include "worker/tasks/task_context.h"

#include "metadata/manifest.h"

namespace sivf {

absl::Status TaskContext::CheckCancellation() const {
  SIVF_RETURN_IF_ERROR(context.CheckOpen());
  if (!scope.is_read_only() &&
      !IsOwnerActive(*context.GetLatestManifest(), scope.owner_id())) {
    return absl::AbortedError(absl::StrFormat(
        "owner_id %d is no open transaction or unfinished job of collection %s",
        scope.owner_id(), context.collection->GetName()));
  }
  if (context.node.loop.GetTime() >= deadline) {
    return absl::DeadlineExceededError(
        absl::StrFormat("a task of owner_id %d expired on node %s",
                        scope.owner_id(), context.node.node_id));
  }
  return absl::OkStatus();
}

absl::Status TaskContext::CheckNodeActive() const {
  const auto view = context.directory.GetView();
  const auto member = view->members.find(context.node.node_id);
  if (member == view->members.end() ||
      member->second.state == proto::NodeIntent::ACTIVE) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(absl::StrFormat(
      "node %s is draining and accepts no new file", context.node.node_id));
}

absl::StatusOr<const proto::SegmentInfo*> GetPublishedSegment(
    const proto::Manifest& manifest, SegmentId segment_id) {
  if (const auto* info = FindSegment(manifest, segment_id)) return info;
  return absl::AbortedError(
      absl::StrFormat("segment %d is not in the manifest", segment_id));
}

}  // namespace sivf
