// Lets a reader of the manifest do work in proportion to each edit.

#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "base/types.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// Both are ordered by segment ID, and point into their manifest. An updated
// segment is in both.
struct ManifestDelta {
  bool IsEmpty() const { return removed.empty() && added.empty(); }

  std::vector<const proto::SegmentInfo*> removed;
  std::vector<const proto::SegmentInfo*> added;
};

// Compares addresses, and reads only the segments that differ. Across the
// restoration of a checkpoint, every segment counts as updated.
ManifestDelta ComputeManifestDelta(const proto::Manifest& previous,
                                   const proto::Manifest& current);

// Tracks the segments that one node holds. Not thread-safe.
class HeldSegments {
 public:
  explicit HeldSegments(NodeId node_id) : node_id_(std::move(node_id)) {}

  // Returns those of `manifest`, ordered by ID. The result is valid until the
  // next call.
  const std::vector<const proto::SegmentInfo*>& ListSegments(
      std::shared_ptr<const proto::Manifest> manifest);

 private:
  const NodeId node_id_;
  std::shared_ptr<const proto::Manifest> manifest_ =
      std::make_shared<proto::Manifest>();
  std::vector<const proto::SegmentInfo*> segments_;
};

}  // namespace sivf
