// The representation of a ClusterView in the store. Every write is a
// compare-and-swap of one key.

#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster_directory.h"
#include "cluster/key_value_store.h"

namespace sivf {

inline constexpr std::string_view kClusterKeyPrefix = "/sivf/cluster/";
inline constexpr std::string_view kLogRecordKeyPrefix = "/sivf/logs/";

enum class KeyKind : uint8_t {
  kMember,      // By node ID: a NodeRegistration.
  kLiveness,    // By node ID: a lease holder, deleted when the lease expires.
  kController,  // One key: a lease holder, deleted when the lease expires.
  kName,        // By name: the CatalogEntry last created with that name.
  // By collection ID: a tombstone, which overrides the kName entry, or an entry
  // that release 0.1.0 restored after the store lost it.
  kCollection,
  kIntent,      // By node ID: a NodeIntent. Absent means ACTIVE.
  kDroppedIds,  // One key: DroppedIdRanges.
  kVoters,      // One key: a VoterSet.
  kClusterId,   // One key: a random number, in decimal.
};

std::string MakeClusterKey(KeyKind kind, std::string_view suffix);

// Returns the key of a log's LogEpochRecord.
std::string MakeLogRecordKey(CollectionId collection_id);

// Returns a value that differs between the processes of one node.
std::string EncodeLeaseHolder(const NodeId& node_id,
                              KeyValueStore::LeaseId lease_id);
NodeId ParseLeaseHolder(const std::string& value);

// The parsed keys with kClusterKeyPrefix.
struct StoredCluster {
  struct CollectionKey {
    proto::CatalogEntry entry;
    KeyValue key;  // Without the value.
  };

  bool HasCollectionsOrDrops() const {
    return !name_keys.empty() || !id_keys.empty() || !dropped_ids.IsEmpty();
  }

  // Has the members, without their states, and the controller.
  ClusterView view;
  std::vector<CollectionKey> name_keys;
  std::vector<CollectionKey> id_keys;
  // The kName keys without a collection_id, whose creation is incomplete.
  std::vector<CollectionKey> placeholder_keys;
  std::map<NodeId, proto::NodeIntent> intents;
  proto::VoterSet voters;
  uint64_t cluster_id = 0;
  DroppedIds dropped_ids;  // Without the tombstones in `id_keys`.
  int64_t revision = 0;    // The highest of any key.
  // The keys whose values fail their checksums or are malformed.
  std::vector<std::string> corrupt_keys;
  // What to write to add a checksum to a value of an older release.
  std::vector<KeyValue> unchecked_keys;
};

// Skips unknown keys and corrupt values.
StoredCluster ParseStoredCluster(const std::vector<KeyValue>& entries);

}  // namespace sivf
