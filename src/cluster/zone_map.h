// Failure domains. See journal/zones.md.

#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/types.h"
#include "cluster/cluster_directory.h"

namespace sivf {

// Returns the node's `zone`, or else the host of its RPC address.
std::string GetRegisteredZone(const proto::NodeRegistration& registration);

// Returns, for an operator, why the live nodes of `view` could not survive the
// loss of a zone or share the load evenly.
std::vector<std::string> ListZoneWarnings(const ClusterView& view);

// The zones across which placement spreads copies. Immutable and cheap to copy.
class ZoneMap {
 public:
  using Zones = std::unordered_map<NodeId, std::string>;
  using Nodes = std::vector<NodeId>;
  // Member::AcceptsSegments or Member::AcceptsLogs.
  using Role = bool (Member::*)() const;

  // A node that `zones` lacks is its own zone.
  ZoneMap() : ZoneMap(Zones()) {}
  explicit ZoneMap(Zones zones)
      : zones_(std::make_shared<const Zones>(std::move(zones))) {}

  // Makes each node its own zone if the members with `role` have one zone, or
  // two of which one has over two thirds of them: the few nodes of the other
  // would hold a copy of everything, and still not survive the larger one.
  ZoneMap(const ClusterView& view, Role role);

  // May return `node_id` itself.
  const std::string& GetZone(const NodeId& node_id) const;

  size_t CountZones(const Nodes& node_ids) const;

  // Returns how many of `node_ids` are in the zone of `node_id`.
  size_t CountNodesInZone(const NodeId& node_id, const Nodes& node_ids) const;

  // Returns the `candidates` that are in no zone of `holders`, in their order.
  Nodes SelectOtherZones(Nodes candidates, const Nodes& holders) const;

  // Moves the first node of each zone to the front, and keeps the order
  // otherwise. So each prefix of the result has as many zones as possible.
  Nodes OrderByZone(const Nodes& node_ids) const;

  // Returns the first node of each zone.
  Nodes SelectOnePerZone(const Nodes& node_ids) const;

 private:
  std::shared_ptr<const Zones> zones_;
};

}  // namespace sivf
