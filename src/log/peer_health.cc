#include "log/peer_health.h"

#include <algorithm>

namespace sivf::replication {
namespace {

constexpr Duration kProbeInterval = 200ms;

}  // namespace

void PeerHealth::MarkSuspect(const NodeId& node_id, MonotonicTime now) {
  probe_times_.emplace(node_id, now + kProbeInterval);
}

bool PeerHealth::TakeProbe(const NodeId& node_id, MonotonicTime now) {
  const auto probe_time = probe_times_.find(node_id);
  if (probe_time == probe_times_.end() || now < probe_time->second) {
    return false;
  }
  probe_time->second = now + kProbeInterval;
  return true;
}

std::vector<NodeId> PeerHealth::Rank(std::vector<NodeId> node_ids,
                                     uint64_t rotation) const {
  if (node_ids.empty()) return node_ids;
  std::ranges::rotate(
      node_ids,
      node_ids.begin() + static_cast<ptrdiff_t>(rotation % node_ids.size()));
  std::ranges::partition(
      node_ids, [this](const NodeId& node_id) { return !IsSuspect(node_id); });
  return node_ids;
}

}  // namespace sivf::replication
