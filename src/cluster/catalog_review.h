// Decides whether a starting node may merge its catalog file into the store.
// To that node, a store that has lost changes looks like the store of another
// cluster, or of the original of a cloned one. Only other nodes can tell.

#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/cluster_keys.h"

namespace sivf {

// Compares one node's file with the store and with the copies of other nodes.
// Performs no I/O. See journal/foreign-catalog-files.md.
class CatalogReview {
 public:
  CatalogReview(NodeId node_id, proto::CatalogFile file);

  // Records the copy of `peer_id`. Its `members` are the nodes that have not
  // been live since the peer itself found the store to have lost data.
  void AddPeerCopy(const NodeId& peer_id, proto::CatalogFile copy);

  // Returns the other members in `stored` or in the file that are not removed.
  std::vector<NodeId> ListPeerIds(const StoredCluster& stored) const;

  // Returns the file to merge, or FailedPrecondition while too few nodes
  // confirm one of its changes that `stored` lacks. A drop of a stored
  // collection needs a majority, and any other change two nodes.
  //
  // If a peer confirms that the store lost data while this node was a member, a
  // drop needs two nodes and any other change one. The result then omits a drop
  // that no peer has.
  absl::StatusOr<proto::CatalogFile> Evaluate(
      const StoredCluster& stored) const;

  const proto::CatalogFile& GetFile() const { return file_; }

 private:
  const NodeId node_id_;
  const proto::CatalogFile file_;
  std::map<NodeId, proto::CatalogFile> peer_copies_;
};

}  // namespace sivf
