#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/cluster_keys.h"
#include "cluster/store_mirror.h"

namespace sivf {

// Return whether `file` has the second argument, or a later state of it.
bool HasEntry(const proto::CatalogFile& file, const proto::CatalogEntry& entry);
bool HasIntent(const proto::CatalogFile& file, const proto::NodeIntent& intent);
bool HasDrop(const proto::CatalogFile& file, CollectionId id);
bool HasDrops(const proto::CatalogFile& file,
              const proto::DroppedIdRanges& drops);
bool HasChange(const proto::CatalogFile& file,
               const proto::CatalogFile& change);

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
  // which to write it. The result omits the drops unless `restores_drops`.
  std::deque<Repair> Merge(const StoredCluster& stored,
                           bool restores_drops = true);

  // Adds the collections, intents and lost members to StoredCluster::view.
  void CompleteView(ClusterView& view) const;

  bool HasMember(const NodeId& node_id) const {
    return members_.contains(node_id);
  }

  // Returns 0 while the copy has no collection and no drop, since it may then
  // join any cluster.
  uint64_t GetClusterId() const {
    return collections_.empty() && dropped_ids_.IsEmpty() ? 0 : cluster_id_;
  }

  const proto::VoterSet& GetVoters() const { return voters_; }

  // Returns the default intent if the node has none.
  proto::NodeIntent GetIntent(const NodeId& node_id) const;

  // Returns the highest generation of `node_id` that the store has replaced
  // without a higher one, or 0.
  uint64_t GetLostGeneration(const NodeId& node_id) const;

  // Returns whether the log has served a node, or was dropped.
  bool IsLogStarted(CollectionId collection_id) const {
    return started_log_ids_.contains(collection_id) ||
           dropped_ids_.Contains(collection_id);
  }

  // Return whether they changed the copy.
  bool MarkLogStarted(CollectionId collection_id);
  bool AddMember(const proto::NodeRegistration& registration) {
    return members_.try_emplace(registration.node_id(), registration).second;
  }
  bool MarkDropRefuted(CollectionId collection_id) {
    return refuted_drop_ids_.insert(collection_id).second;
  }

  // Lets the next merge add the collection again.
  void RevokeDrop(CollectionId collection_id) {
    dropped_ids_.Remove(collection_id);
    refuted_drop_ids_.erase(collection_id);
  }

 private:
  void MergeClusterId(const StoredCluster& stored, std::deque<Repair>& repairs);
  bool IsKnown(const proto::CatalogEntry& entry) const;
  bool HasDroppedCreationId(const proto::CatalogEntry& entry) const;
  // Drops each creation ID that an unknown entry shares with a known one.
  void DropReusedCreationIds(const StoredCluster& stored);
  void MergeCollections(const StoredCluster& stored);
  // Deletes the names' entries that MergeCollections has not added.
  void DeleteLateEntries(const StoredCluster& stored,
                         std::deque<Repair>& repairs) const;
  void MergeIntents(const StoredCluster& stored, std::deque<Repair>& repairs);
  void MergeVoters(const StoredCluster& stored);
  void ReplaceCorruptKeys(const StoredCluster& stored,
                          std::deque<Repair>& repairs) const;
  void AssignNames(const StoredCluster& stored, std::deque<Repair>& repairs);

  std::map<CollectionId, proto::CatalogEntry> collections_;
  DroppedIds dropped_ids_;
  std::set<CollectionId> started_log_ids_;
  std::set<CollectionId> refuted_drop_ids_;
  std::map<NodeId, proto::NodeRegistration> members_;
  std::map<NodeId, uint64_t> lost_generations_;
  std::map<NodeId, proto::NodeIntent> intents_;
  proto::VoterSet voters_;
  uint64_t cluster_id_ = 0;
};

}  // namespace sivf
