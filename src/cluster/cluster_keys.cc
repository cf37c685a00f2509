#include "cluster/cluster_keys.h"

#include <array>
#include <map>
#include <optional>
#include <set>

#include "base/logging.h"
#include "rpc/rpc.h"

namespace sivf {
namespace {

// Indexed by KeyKind.
constexpr std::array<std::string_view, 6> kKindPrefixes = {
    "members/", "liveness/",    "controller",
    "names/",   "collections/", "intents/"};

bool HasKind(const KeyValue& entry, KeyKind kind) {
  return std::string_view(entry.key)
      .substr(kClusterKeyPrefix.size())
      .starts_with(kKindPrefixes[static_cast<size_t>(kind)]);
}

NodeId ParseLeaseHolder(const std::string& value) {
  return value.substr(0, value.rfind(' '));
}

template <typename Message>
std::optional<Message> ParseValue(const KeyValue& entry) {
  absl::StatusOr<Message> message = ParseMessage<Message>(entry.value);
  if (message.ok()) return *std::move(message);
  LogWarning("ignoring key %s: %s", entry.key, message.status().message());
  return std::nullopt;
}

// Adds `entry`, or replaces its collection's entry by a tombstone. Returns
// whether `view` changed.
bool MergeCatalogEntry(const proto::CatalogEntry& entry, ClusterView& view) {
  const auto [position, is_new] =
      view.collections.try_emplace(entry.collection_id(), entry);
  if (is_new) return true;
  if (!entry.is_dropped() || position->second.is_dropped()) return false;
  position->second = entry;
  return true;
}

}  // namespace

std::string MakeClusterKey(KeyKind kind, std::string_view suffix) {
  return absl::StrFormat("%s%s%s", kClusterKeyPrefix,
                         kKindPrefixes[static_cast<size_t>(kind)], suffix);
}

std::string EncodeLeaseHolder(const NodeId& node_id,
                              KeyValueStore::LeaseId lease_id) {
  return absl::StrFormat("%s %x", node_id, lease_id);
}

ClusterView ParseClusterView(const std::vector<KeyValue>& entries) {
  ClusterView view;
  std::set<NodeId> live_node_ids;
  std::map<NodeId, proto::NodeIntent::State> states;
  for (const KeyValue& entry : entries) {
    if (HasKind(entry, KeyKind::kMember)) {
      if (const auto parsed = ParseValue<proto::NodeRegistration>(entry)) {
        view.members[parsed->node_id()].registration = *parsed;
      }
    } else if (HasKind(entry, KeyKind::kLiveness)) {
      live_node_ids.insert(ParseLeaseHolder(entry.value));
    } else if (HasKind(entry, KeyKind::kIntent)) {
      if (const auto parsed = ParseValue<proto::NodeIntent>(entry)) {
        states[parsed->node_id()] = parsed->state();
      }
    } else if (HasKind(entry, KeyKind::kController)) {
      view.controller_node_id = ParseLeaseHolder(entry.value);
    } else if (HasKind(entry, KeyKind::kName) ||
               HasKind(entry, KeyKind::kCollection)) {
      if (const auto parsed = ParseValue<proto::CatalogEntry>(entry)) {
        MergeCatalogEntry(*parsed, view);
      }
    }
  }
  for (auto& [node_id, member] : view.members) {
    member.is_live = live_node_ids.contains(node_id);
    member.state = states[node_id];
  }
  return view;
}

std::vector<CollectionId> RetainLostEntries(const ClusterView& previous,
                                            ClusterView& view) {
  for (const auto& [node_id, member] : previous.members) {
    if (!view.members.contains(node_id)) {
      view.members[node_id] = {member.registration, false, member.state};
    }
  }
  std::vector<CollectionId> lost_ids;
  for (const auto& [collection_id, entry] : previous.collections) {
    if (MergeCatalogEntry(entry, view)) lost_ids.push_back(collection_id);
  }
  return lost_ids;
}

}  // namespace sivf
