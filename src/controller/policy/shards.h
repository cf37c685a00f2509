// Describes the shards of the list-range layout. Performs no I/O.

#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/types.h"
#include "controller/policy/placement.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// Ascending list IDs. Range i has the lists [boundaries[i], boundaries[i + 1]).
using ListBoundaries = std::vector<ListId>;

// Segments that have, or should have, the same holders. Points into a manifest.
struct PlacementGroup {
  uint64_t CountUnmarkedRows() const;

  // Returns the segment whose holders are those of the group: the first of the
  // largest. Requires a segment.
  const proto::SegmentInfo& GetAnchor() const;

  // Returns no node for an empty group.
  NodeIds GetHolders() const;

  // Returns whether the holders beyond the replication factor belong to
  // ExtraCopyPolicy, which manages only shards. Requires a segment.
  bool HasExtraCopies() const {
    return !is_unsharded && GetAnchor().has_extra_copies();
  }

  std::vector<const proto::SegmentInfo*> segments;
  bool is_unsharded = false;
};

// The segments of a manifest by shard. Must not outlive the manifest.
class ShardLayout {
 public:
  // Has no shards if the manifest's layout is by row range or its map belongs
  // to another model.
  explicit ShardLayout(const proto::Manifest& manifest);

  // Divides the current model at `boundaries` in place of the manifest's map.
  ShardLayout(const proto::Manifest& manifest, ListBoundaries boundaries);

  const ListBoundaries& GetBoundaries() const { return boundaries_; }
  const std::vector<PlacementGroup>& GetShards() const { return shards_; }

  // Returns the segments that have another model or span a boundary, or all if
  // there are no shards.
  const std::vector<const proto::SegmentInfo*>& GetUnshardedSegments() const {
    return unsharded_segments_;
  }

  // Requires shards.
  size_t FindListShard(ListId list_id) const;

  std::optional<size_t> FindSegmentShard(
      const proto::SegmentInfo& segment) const;

 private:
  const proto::Manifest& manifest_;
  ListBoundaries boundaries_;
  std::vector<PlacementGroup> shards_;
  std::vector<const proto::SegmentInfo*> unsharded_segments_;
};

}  // namespace sivf
