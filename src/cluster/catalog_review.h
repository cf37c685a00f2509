// Decides whether a node may write its copy of the catalog into the store. To
// that node, a store that has lost changes looks like the store of another
// cluster, or of the original of a cloned one. Only other nodes can tell.

#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "cluster/cluster_keys.h"

namespace sivf {

// Returns how many of `node_count` nodes must have saved a change, so that it
// survives one lost disk, and every majority includes one of them.
size_t GetDurableCopyCount(size_t node_count);

// Compares one node's copy with the store and with the copies of other nodes.
// Performs no I/O. See journal/foreign-catalog-files.md.
class CatalogReview {
 public:
  struct Verdict {
    // FailedPrecondition while the node may not merge its copy with the store.
    absl::Status admission;
    // The node must remove these from its dropped IDs before it merges.
    std::vector<CollectionId> void_drop_ids;
    // The drops that prove the copy to be foreign.
    std::vector<CollectionId> refuted_drop_ids;
    // Whether the node may also write its other drops, which ends the review.
    bool are_drops_confirmed = false;
  };

  // With `is_trusted`, no change needs the confirmation of other nodes.
  // `accepted_incarnation_id` is the field of CatalogFile.
  CatalogReview(NodeId node_id, uint64_t accepted_incarnation_id,
                bool is_trusted);

  // Records the copy of `peer_id`. Its `members` are the nodes that have not
  // been live since the peer itself found the store to have lost data.
  void AddPeerCopy(const NodeId& peer_id, proto::CatalogFile copy);

  // Applies the rules of docs/operations.md#loss-of-etcds-data to `file`, which
  // is this node's copy.
  Verdict Evaluate(const proto::CatalogFile& file, const StoredCluster& stored);

  // Returns the other members that were not removed at the last evaluation.
  const std::vector<NodeId>& GetPeerIds() const { return peer_ids_; }

 private:
  enum class DropOutcome : uint8_t { kConfirmed, kVoid, kRefuted };
  using CopyPredicate = absl::FunctionRef<bool(const proto::CatalogFile&)>;

  // Counts this node and the peers whose copies satisfy `predicate`.
  size_t CountNodes(CopyPredicate predicate) const;
  size_t CountRespondingNodes() const;

  // Returns whether the store has lost data, and a peer knew the process that
  // saved this copy's drops. No process of a clone was ever a member here.
  bool IsCopyAuthentic() const;

  // Checks that `stored` has, or may take, the nonzero `cluster_id` of the
  // copy.
  absl::Status CheckClusterId(uint64_t cluster_id,
                              const StoredCluster& stored) const;

  absl::Status CheckChange(const std::string& change, size_t min_count,
                           CopyPredicate has_change) const;

  // Checks the collections and intents of `file` that `current` lacks.
  absl::Status CheckAdditions(const proto::CatalogFile& file,
                              const proto::CatalogFile& current) const;

  // Requires that `file` has dropped `entry`. Returns FailedPrecondition while
  // the outcome is unknown.
  absl::StatusOr<DropOutcome> DecideDrop(const proto::CatalogFile& file,
                                         const proto::CatalogEntry& entry,
                                         const StoredCluster& stored) const;

  const NodeId node_id_;
  const uint64_t accepted_incarnation_id_;
  const bool is_trusted_;
  std::vector<NodeId> peer_ids_;
  std::map<NodeId, proto::CatalogFile> peer_copies_;
  // Whether the store is known to have lost data while this node was a member.
  bool is_loss_confirmed_ = false;
  // Whether the store's first registration of this node is one that the copy
  // has missed. A store that was only rolled back precedes the copy's lost
  // drops.
  std::optional<bool> has_diverged_;
  bool is_admitted_ = false;
};

}  // namespace sivf
