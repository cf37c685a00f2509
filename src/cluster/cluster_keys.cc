#include "cluster/cluster_keys.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>

#include "absl/strings/numbers.h"
#include "base/logging.h"
#include "base/state_version.h"
#include "rpc/rpc.h"

namespace sivf {
namespace {

// Indexed by KeyKind.
constexpr std::array<std::string_view, 9> kKindPrefixes = {
    "members/", "liveness/", "controller", "names/",    "collections/",
    "intents/", "dropped",   "voters",     "cluster_id"};

bool HasKind(const KeyValue& entry, KeyKind kind) {
  return std::string_view(entry.key)
      .substr(kClusterKeyPrefix.size())
      .starts_with(kKindPrefixes[static_cast<size_t>(kind)]);
}

// The key repeats the name or the ID. IDs are consecutive, so one flipped bit
// would otherwise turn an unchecked tombstone into that of a live collection.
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

absl::Status AddCollectionKey(const KeyValue& entry, StoredCluster& stored) {
  SIVF_ASSIGN_OR_RETURN(proto::CatalogEntry parsed, ParseCatalogEntry(entry));
  auto* keys = &stored.id_keys;
  if (HasKind(entry, KeyKind::kName)) {
    keys = parsed.collection_id() == 0 ? &stored.placeholder_keys
                                       : &stored.name_keys;
  }
  keys->push_back({std::move(parsed), {entry.key, "", entry.revision}});
  return absl::OkStatus();
}

absl::Status AddIntent(KeyValue& entry, StoredCluster& stored) {
  SIVF_ASSIGN_OR_RETURN(proto::NodeIntent intent,
                        ParseMessage<proto::NodeIntent>(entry.value));
  if (intent.version() == 0 && intent.store_revision() == 0) {
    // The write that adds the checksum must not reorder the intent.
    intent.set_store_revision(entry.revision);
    entry.value = SerializeMessage(intent).value();
  }
  stored.intents[intent.node_id()] = intent;
  return absl::OkStatus();
}

// Returns an error, and changes nothing, if the value of `entry` is corrupt.
absl::Status AddKey(KeyValue entry, StoredCluster& stored,
                    std::set<NodeId>& live_node_ids) {
  if (entry.integrity == KeyValue::Integrity::kCorrupt) {
    return absl::DataLossError("checksum mismatch");
  }
  // No release writes one, and it would parse as a message of any type.
  if (entry.value.empty()) return absl::DataLossError("the value is empty");
  // The owner of a lease writes these two again by itself.
  if (HasKind(entry, KeyKind::kLiveness)) {
    live_node_ids.insert(ParseLeaseHolder(entry.value));
    return absl::OkStatus();
  }
  if (HasKind(entry, KeyKind::kController)) {
    stored.view.controller_node_id = ParseLeaseHolder(entry.value);
    return absl::OkStatus();
  }
  if (HasKind(entry, KeyKind::kMember)) {
    SIVF_ASSIGN_OR_RETURN(const auto registration,
                          ParseMessage<proto::NodeRegistration>(entry.value));
    stored.view.members[registration.node_id()].registration = registration;
    // The same for its registration. The kLiveness keys precede this one.
    if (live_node_ids.contains(registration.node_id())) return absl::OkStatus();
  } else if (HasKind(entry, KeyKind::kIntent)) {
    SIVF_RETURN_IF_ERROR(AddIntent(entry, stored));
  } else if (HasKind(entry, KeyKind::kVoters)) {
    SIVF_ASSIGN_OR_RETURN(stored.voters,
                          ParseMessage<proto::VoterSet>(entry.value));
  } else if (HasKind(entry, KeyKind::kName) ||
             HasKind(entry, KeyKind::kCollection)) {
    SIVF_RETURN_IF_ERROR(AddCollectionKey(entry, stored));
  } else if (HasKind(entry, KeyKind::kDroppedIds)) {
    SIVF_ASSIGN_OR_RETURN(const auto ranges,
                          DroppedIds::ParseValue(entry.value));
    stored.dropped_ids = DroppedIds(ranges);
  } else if (HasKind(entry, KeyKind::kClusterId)) {
    uint64_t cluster_id = 0;
    // No release has written this key without a checksum.
    if (entry.integrity != KeyValue::Integrity::kVerified ||
        !absl::SimpleAtoi(entry.value, &cluster_id)) {
      return absl::DataLossError("expected a number with a checksum");
    }
    stored.cluster_id = cluster_id;
  }
  if (entry.integrity == KeyValue::Integrity::kUnchecked) {
    stored.unchecked_keys.push_back(std::move(entry));
  }
  return absl::OkStatus();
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
    const absl::Status status = AddKey(entry, stored, live_node_ids);
    if (status.ok()) continue;
    LogWarning("key %s of etcd is corrupt: %s", entry.key, status.message());
    stored.corrupt_keys.push_back(entry.key);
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
