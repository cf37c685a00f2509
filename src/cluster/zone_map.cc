#include "cluster/zone_map.h"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>

#include "rpc/network_address.h"

namespace sivf {
namespace {

// A log keeps its quorum through the loss of one zone only with three.
constexpr size_t kSufficientZoneCount = 3;

struct ZoneSizes {
  size_t zone_count = 0;
  size_t node_count = 0;
  size_t max_node_count = 0;  // Of one zone.
};

ZoneSizes MeasureZones(const ClusterView& view, ZoneMap::Role role,
                       bool must_be_live) {
  ZoneSizes sizes;
  std::map<std::string, size_t> node_counts;
  for (const auto& [node_id, member] : view.members) {
    if (!(member.*role)() || (must_be_live && !member.is_live)) continue;
    ++sizes.node_count;
    sizes.max_node_count =
        std::max(sizes.max_node_count,
                 ++node_counts[GetRegisteredZone(member.registration)]);
  }
  sizes.zone_count = node_counts.size();
  return sizes;
}

// Absent members count, so that an outage changes no zone.
ZoneMap::Zones CollectZones(const ClusterView& view, ZoneMap::Role role) {
  const ZoneSizes sizes = MeasureZones(view, role, /*must_be_live=*/false);
  ZoneMap::Zones zones;
  if (sizes.zone_count >= kSufficientZoneCount ||
      3 * sizes.max_node_count <= 2 * sizes.node_count) {
    for (const auto& [node_id, member] : view.members) {
      zones.emplace(node_id, GetRegisteredZone(member.registration));
    }
  }
  return zones;
}

}  // namespace

std::string GetRegisteredZone(const proto::NodeRegistration& registration) {
  if (!registration.zone().empty()) return registration.zone();
  const auto address = ParseNetworkAddress(registration.rpc_address());
  return address.ok() ? address->host : registration.node_id();
}

std::vector<std::string> ListZoneWarnings(const ClusterView& view) {
  const ZoneSizes workers =
      MeasureZones(view, &Member::AcceptsSegments, /*must_be_live=*/true);
  const ZoneSizes log_hosts =
      MeasureZones(view, &Member::AcceptsLogs, /*must_be_live=*/true);
  if (std::min(workers.zone_count, log_hosts.zone_count) <
      kSufficientZoneCount) {
    return {absl::StrFormat(
        "the zone count is %d for live workers and %d for live log nodes, "
        "expected at least %d; copies are on distinct nodes, but the loss of "
        "one zone may lose data or stop collections",
        workers.zone_count, log_hosts.zone_count, kSufficientZoneCount)};
  }
  if (2 * workers.max_node_count <= workers.node_count) return {};
  return {absl::StrFormat(
      "one zone has %d of the %d live workers, expected at most half; the "
      "workers of the other zones hold more rows each",
      workers.max_node_count, workers.node_count)};
}

ZoneMap::ZoneMap(const ClusterView& view, Role role)
    : ZoneMap(CollectZones(view, role)) {}

const std::string& ZoneMap::GetZone(const NodeId& node_id) const {
  const auto entry = zones_->find(node_id);
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): Documented.
  return entry == zones_->end() ? node_id : entry->second;
}

size_t ZoneMap::CountZones(const Nodes& node_ids) const {
  return SelectOnePerZone(node_ids).size();
}

size_t ZoneMap::CountNodesInZone(const NodeId& node_id,
                                 const Nodes& node_ids) const {
  const std::string& zone = GetZone(node_id);
  return std::ranges::count_if(
      node_ids, [&](const NodeId& other) { return GetZone(other) == zone; });
}

ZoneMap::Nodes ZoneMap::SelectOtherZones(Nodes candidates,
                                         const Nodes& holders) const {
  for (const NodeId& holder : holders) {
    const std::string& zone = GetZone(holder);
    std::erase_if(candidates,
                  [&](const NodeId& id) { return GetZone(id) == zone; });
  }
  return candidates;
}

ZoneMap::Nodes ZoneMap::OrderByZone(const Nodes& node_ids) const {
  Nodes ordered_ids = SelectOnePerZone(node_ids);
  const std::set<NodeId> first_ids(ordered_ids.begin(), ordered_ids.end());
  for (const NodeId& node_id : node_ids) {
    if (!first_ids.contains(node_id)) ordered_ids.push_back(node_id);
  }
  return ordered_ids;
}

ZoneMap::Nodes ZoneMap::SelectOnePerZone(const Nodes& node_ids) const {
  std::set<std::string_view> zones;
  Nodes selected_ids;
  for (const NodeId& node_id : node_ids) {
    if (zones.insert(GetZone(node_id)).second) selected_ids.push_back(node_id);
  }
  return selected_ids;
}

}  // namespace sivf
