#include "controller/policy/shards.h"

#include <algorithm>
#include <utility>

#include "controller/policy/compaction_policy.h"

namespace sivf {
namespace {

ListBoundaries GetCurrentBoundaries(const proto::Manifest& manifest) {
  const proto::ShardMap& map = manifest.shard_map();
  if (manifest.settings().layout() != proto::LAYOUT_LIST_RANGE ||
      map.fingerprint() != manifest.current_fingerprint()) {
    return {};
  }
  return {map.boundaries().begin(), map.boundaries().end()};
}

}  // namespace

uint64_t PlacementGroup::CountUnmarkedRows() const {
  uint64_t row_count = 0;
  for (const proto::SegmentInfo* segment : segments) {
    row_count += sivf::CountUnmarkedRows(*segment);
  }
  return row_count;
}

const proto::SegmentInfo& PlacementGroup::GetAnchor() const {
  return **std::ranges::max_element(segments, {},
                                    &proto::SegmentInfo::row_count);
}

NodeIds PlacementGroup::GetHolders() const {
  return segments.empty() ? NodeIds() : sivf::GetHolders(GetAnchor());
}

ShardLayout::ShardLayout(const proto::Manifest& manifest)
    : ShardLayout(manifest, GetCurrentBoundaries(manifest)) {}

ShardLayout::ShardLayout(const proto::Manifest& manifest,
                         ListBoundaries boundaries)
    : manifest_(manifest),
      boundaries_(std::move(boundaries)),
      shards_(std::max<size_t>(boundaries_.size(), 1) - 1) {
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    const std::optional<size_t> index = FindSegmentShard(segment);
    (index ? shards_[*index].segments : unsharded_segments_)
        .push_back(&segment);
  }
}

size_t ShardLayout::FindListShard(ListId list_id) const {
  return std::ranges::upper_bound(boundaries_, list_id) - boundaries_.begin() -
         1;
}

std::optional<size_t> ShardLayout::FindSegmentShard(
    const proto::SegmentInfo& segment) const {
  if (shards_.empty() ||
      segment.fingerprint() != manifest_.current_fingerprint()) {
    return std::nullopt;
  }
  const size_t index = FindListShard(segment.list_begin());
  if (segment.list_end() > boundaries_[index + 1]) return std::nullopt;
  return index;
}

}  // namespace sivf
