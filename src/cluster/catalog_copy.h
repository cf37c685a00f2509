#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/cluster_keys.h"
#include "cluster/store_mirror.h"

namespace sivf {

// Everything that one node has seen of the catalog. A collection only advances,
// from created to renamed to dropped, so the copies of all nodes and the store
// converge in any order, however old each is. Performs no I/O.
class CatalogCopy {
 public:
  // A write that returns something lost to the store.
  struct Repair {
    StoreMirror::Write write;
    // If not 0, the store must have a record of this log before the write, or
    // two replicas without files would start the log again, empty.
    CollectionId started_log_id = 0;
  };

  CatalogCopy() = default;
  explicit CatalogCopy(const proto::CatalogFile& file);
  proto::CatalogFile ToProto() const;

  // Adds `stored` to this copy, and returns what it lacks, in the order in
  // which to write it.
  std::deque<Repair> Merge(const StoredCluster& stored);

  // Adds the collections, intents and lost members to StoredCluster::view.
  void CompleteView(ClusterView& view) const;

  bool HasMember(const NodeId& node_id) const {
    return members_.contains(node_id);
  }

  // Returns the default intent if the node has none.
  proto::NodeIntent GetIntent(const NodeId& node_id) const;

  // Returns whether this changed the copy.
  bool MarkLogStarted(CollectionId collection_id);

 private:
  void MergeCollections(const StoredCluster& stored);
  void MergeIntents(const StoredCluster& stored, std::deque<Repair>& repairs);
  void AssignNames(const StoredCluster& stored, std::deque<Repair>& repairs);

  std::map<CollectionId, proto::CatalogEntry> collections_;
  DroppedIds dropped_ids_;
  std::set<CollectionId> started_log_ids_;
  std::map<NodeId, proto::NodeRegistration> members_;
  std::map<NodeId, proto::NodeIntent> intents_;
};

}  // namespace sivf
