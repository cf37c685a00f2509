#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/types.h"
#include "sivf/manifest.pb.h"

namespace sivf {

using NodeIds = std::vector<NodeId>;

NodeIds GetHolders(const proto::SegmentInfo& segment);

bool ContainsNode(const NodeIds& node_ids, const NodeId& node_id);

// Assigns the segments of one collection to workers, so that workers hold
// nearly equal numbers of rows and the segments of a failed worker have their
// other copies on many different workers. Performs no I/O.
class Placement {
 public:
  // Starts from the segments of `manifest`.
  explicit Placement(const proto::Manifest& manifest);

  // Returns `holders` extended from `candidates` to `holder_count` nodes, or to
  // as many as there are. Chooses a node in `preferred` only if that keeps the
  // load balanced. Earlier candidates win ties. Does not record the segment.
  NodeIds ChooseHolders(NodeIds holders, size_t holder_count,
                        uint64_t row_count, const NodeIds& candidates,
                        const NodeIds& preferred = {}) const;

  void AddSegment(const NodeIds& holders, uint64_t row_count);

  // Requires an earlier AddSegment with the same arguments, or a segment of the
  // manifest.
  void RemoveSegment(const NodeIds& holders, uint64_t row_count);

  uint64_t GetRowCount(const NodeId& node_id) const;

 private:
  // Returns the rows of which both nodes hold a copy.
  uint64_t GetSharedRowCount(const NodeId& first, const NodeId& second) const;

  // A node's own load is the entry (node, node).
  std::map<std::pair<NodeId, NodeId>, uint64_t> shared_row_counts_;
};

}  // namespace sivf
