#pragma once

#include <cstddef>
#include <cstdint>
#include <unordered_map>
#include <vector>

#include "base/types.h"
#include "cluster/zone_map.h"
#include "sivf/manifest.pb.h"

namespace sivf {

using NodeIds = std::vector<NodeId>;

NodeIds GetHolders(const proto::SegmentInfo& segment);

bool ContainsNode(const NodeIds& node_ids, const NodeId& node_id);

// Assigns the segments of one collection to workers, so that a segment's
// copies are in different zones, workers hold nearly equal numbers of rows, and
// the segments of a failed worker have their other copies on many different
// workers. Performs no I/O.
class Placement {
 public:
  // Starts from the segments of `manifest`.
  Placement(const proto::Manifest& manifest, ZoneMap zones);

  // Returns `holders` extended from `candidates` to `holder_count` nodes, or to
  // as many as there are. Repeats a zone only if the candidates have no other.
  // Chooses a node in `preferred` only if that keeps the load balanced. Earlier
  // candidates win ties. Does not record the segment.
  NodeIds ChooseHolders(NodeIds holders, size_t holder_count,
                        uint64_t row_count, const NodeIds& candidates,
                        const NodeIds& preferred = {}) const;

  // Replaces the last `holders` that repeat a zone by `candidates` of other
  // zones, until the holders are in `zone_count` zones or no candidate remains.
  NodeIds SpreadHolders(NodeIds holders, size_t zone_count, uint64_t row_count,
                        const NodeIds& candidates) const;

  void AddSegment(const NodeIds& holders, uint64_t row_count);

  // Requires an earlier AddSegment with the same arguments, or a segment of the
  // manifest.
  void RemoveSegment(const NodeIds& holders, uint64_t row_count);

  uint64_t GetRowCount(const NodeId& node_id) const;

 private:
  using RowCounts = std::unordered_map<NodeId, uint64_t>;

  static uint64_t LookUpRowCount(const RowCounts& row_counts,
                                 const NodeId& node_id);

  // Requires a candidate.
  NodeId ChooseNextHolder(const NodeIds& holders, uint64_t row_count,
                          const NodeIds& candidates,
                          const NodeIds& preferred) const;

  ZoneMap zones_;
  RowCounts row_counts_;
  // The rows of which both nodes hold a copy.
  std::unordered_map<NodeId, RowCounts> shared_row_counts_;
};

}  // namespace sivf
