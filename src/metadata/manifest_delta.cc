#include "metadata/manifest_delta.h"

#include <algorithm>
#include <span>
#include <tuple>

#include "metadata/manifest.h"

namespace sivf {
namespace {

std::span<const proto::SegmentInfo* const> GetSegmentPointers(
    const proto::Manifest& manifest) {
  return {manifest.segments().data(),
          static_cast<size_t>(manifest.segments_size())};
}

}  // namespace

ManifestDelta ComputeManifestDelta(const proto::Manifest& previous,
                                   const proto::Manifest& current) {
  const auto before = GetSegmentPointers(previous);
  const auto after = GetSegmentPointers(current);
  ManifestDelta delta;
  auto left = before.begin();
  auto right = after.begin();
  while (true) {
    std::tie(left, right) =
        std::mismatch(left, before.end(), right, after.end());
    if (left == before.end() || right == after.end()) break;
    const SegmentId left_id = (*left)->segment_id();
    const SegmentId right_id = (*right)->segment_id();
    if (left_id <= right_id) delta.removed.push_back(*left++);
    if (right_id <= left_id) delta.added.push_back(*right++);
  }
  delta.removed.insert(delta.removed.end(), left, before.end());
  delta.added.insert(delta.added.end(), right, after.end());
  return delta;
}

const std::vector<const proto::SegmentInfo*>& HeldSegments::ListSegments(
    std::shared_ptr<const proto::Manifest> manifest) {
  if (manifest == manifest_) return segments_;
  const ManifestDelta delta = ComputeManifestDelta(*manifest_, *manifest);
  std::erase_if(segments_, [&](const proto::SegmentInfo* segment) {
    return std::ranges::binary_search(delta.removed, segment->segment_id(), {},
                                      &proto::SegmentInfo::segment_id);
  });
  for (const proto::SegmentInfo* segment : delta.added) {
    if (IsHolder(*segment, node_id_)) segments_.push_back(segment);
  }
  std::ranges::sort(segments_, {}, &proto::SegmentInfo::segment_id);
  manifest_ = std::move(manifest);
  return segments_;
}

}  // namespace sivf
