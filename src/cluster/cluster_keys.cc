#include "cluster/cluster_keys.h"

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>

#include "base/logging.h"
#include "base/state_version.h"
#include "rpc/rpc.h"

namespace sivf {
namespace {

// Indexed by KeyKind.
constexpr std::array<std::string_view, 8> kKindPrefixes = {
    "members/",     "liveness/", "controller", "names/",
    "collections/", "intents/",  "dropped",    "voters"};

bool HasKind(const KeyValue& entry, KeyKind kind) {
  return std::string_view(entry.key)
      .substr(kClusterKeyPrefix.size())
      .starts_with(kKindPrefixes[static_cast<size_t>(kind)]);
}

// The nodes restore an ignored key from their copies, as they do a lost one.
template <typename Message>
std::optional<Message> SkipIfInvalid(const KeyValue& entry,
                                     absl::StatusOr<Message> message) {
  if (message.ok()) return *std::move(message);
  LogWarning("ignoring key %s: %s", entry.key, message.status().message());
  return std::nullopt;
}

template <typename Message>
std::optional<Message> ParseValue(const KeyValue& entry) {
  return SkipIfInvalid(entry, ParseMessage<Message>(entry.value));
}

// The key repeats the name or the ID. IDs are consecutive, so one flipped bit
// would otherwise turn a tombstone into that of a live collection.
absl::StatusOr<proto::CatalogEntry> ParseCatalogEntry(const KeyValue& entry) {
  SIVF_ASSIGN_OR_RETURN(proto::CatalogEntry parsed,
                        ParseMessage<proto::CatalogEntry>(entry.value));
  const std::string expected_key =
      HasKind(entry, KeyKind::kName)
          ? MakeClusterKey(KeyKind::kName, parsed.name())
          : MakeClusterKey(KeyKind::kCollection,
                           std::to_string(parsed.collection_id()));
  if (entry.key == expected_key) return parsed;
  return absl::DataLossError("the value belongs to another key");
}

}  // namespace

std::string MakeClusterKey(KeyKind kind, std::string_view suffix) {
  return absl::StrFormat("%s%s%s", kClusterKeyPrefix,
                         kKindPrefixes[static_cast<size_t>(kind)], suffix);
}

std::string MakeLogRecordKey(CollectionId collection_id) {
  return absl::StrFormat("%s%d", kLogRecordKeyPrefix, collection_id);
}

std::string EncodeLeaseHolder(const NodeId& node_id,
                              KeyValueStore::LeaseId lease_id) {
  return absl::StrFormat("%s %x", node_id, lease_id);
}

NodeId ParseLeaseHolder(const std::string& value) {
  return value.substr(0, value.rfind(' '));
}

StoredCluster ParseStoredCluster(const std::vector<KeyValue>& entries) {
  StoredCluster stored;
  ClusterView& view = stored.view;
  std::set<NodeId> live_node_ids;
  for (const KeyValue& entry : entries) {
    stored.revision = std::max(stored.revision, entry.revision);
    if (HasKind(entry, KeyKind::kMember)) {
      if (const auto parsed = ParseValue<proto::NodeRegistration>(entry)) {
        view.members[parsed->node_id()].registration = *parsed;
      }
    } else if (HasKind(entry, KeyKind::kLiveness)) {
      live_node_ids.insert(ParseLeaseHolder(entry.value));
    } else if (HasKind(entry, KeyKind::kIntent)) {
      if (auto parsed = ParseValue<proto::NodeIntent>(entry)) {
        if (parsed->version() == 0) parsed->set_store_revision(entry.revision);
        stored.intents[parsed->node_id()] = *parsed;
      }
    } else if (HasKind(entry, KeyKind::kVoters)) {
      stored.voters =
          ParseValue<proto::VoterSet>(entry).value_or(proto::VoterSet());
    } else if (HasKind(entry, KeyKind::kController)) {
      view.controller_node_id = ParseLeaseHolder(entry.value);
    } else if (HasKind(entry, KeyKind::kName) ||
               HasKind(entry, KeyKind::kCollection)) {
      const auto parsed = SkipIfInvalid(entry, ParseCatalogEntry(entry));
      if (parsed && parsed->collection_id() == 0) {
        stored.placeholder_keys.push_back(entry);
      } else if (parsed) {
        (HasKind(entry, KeyKind::kName) ? stored.name_keys : stored.id_keys)
            .push_back({*parsed, {entry.key, "", entry.revision}});
      }
    } else if (HasKind(entry, KeyKind::kDroppedIds)) {
      if (const auto parsed =
              SkipIfInvalid(entry, DroppedIds::ParseValue(entry.value))) {
        stored.dropped_ids = DroppedIds(*parsed);
        stored.has_unchecked_dropped_ids = !parsed->has_checksum();
      }
    }
  }
  for (auto& [node_id, member] : view.members) {
    const bool has_lease = live_node_ids.contains(node_id);
    member.is_live =
        has_lease && member.registration.state_version() == kStateVersion;
    member.runs_other_release = has_lease && !member.is_live;
    // No node of this release can reach that controller.
    if (member.runs_other_release && node_id == view.controller_node_id) {
      view.controller_node_id.clear();
    }
  }
  return stored;
}

}  // namespace sivf
