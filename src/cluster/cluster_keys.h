// The representation of a ClusterView in the store. Every change is a
// compare-and-swap of one key.

#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster_directory.h"
#include "cluster/key_value_store.h"

namespace sivf {

inline constexpr std::string_view kClusterKeyPrefix = "/sivf/cluster/";

enum class KeyKind : uint8_t {
  kMember,      // By node ID: a NodeRegistration.
  kLiveness,    // By node ID: a lease holder, deleted when the lease expires.
  kController,  // One key: a lease holder, deleted when the lease expires.
  kName,        // By name: the CatalogEntry last created with that name.
  // By collection ID: a tombstone, which overrides the kName entry, or an entry
  // that was restored after the store lost it.
  kCollection,
  kIntent,  // By node ID: a NodeIntent. Absent means ACTIVE.
};

std::string MakeClusterKey(KeyKind kind, std::string_view suffix);

// Returns a value that differs between the processes of one node.
std::string EncodeLeaseHolder(const NodeId& node_id,
                              KeyValueStore::LeaseId lease_id);

// Skips unknown keys, and logs and skips malformed values.
ClusterView ParseClusterView(const std::vector<KeyValue>& entries);

// Copies to `view` the members, collections and tombstones that only `previous`
// has, since the store never deletes these unless it loses data. Returns the
// IDs of the collections and tombstones.
std::vector<CollectionId> RetainLostEntries(const ClusterView& previous,
                                            ClusterView& view);

}  // namespace sivf
