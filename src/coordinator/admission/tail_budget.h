#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "metadata/collection_registry.h"

namespace sivf {

// Bounds the memory of the tails and histories of all collections. Every node
// holds all of them, so the coordinator's memory stands for that of the others.
// Use it on the event loop. See journal/memory-budget.md.
//
// The tails form two groups: those that a flush can free, and the blocked ones.
// A group's limit is `limit_bytes` less half of the other group's memory, so
// neither starves the other, and both together stay below twice `limit_bytes`.
// Histories whose fold is overdue count with the blocked tails.
class TailBudget {
 public:
  // Requires that the loop has not run since `registry` was constructed.
  TailBudget(EventLoop& loop, const ClusterDirectory& directory,
             CollectionRegistry& registry, uint64_t limit_bytes);

  // Counts as memory of the collection's tail until it is destroyed.
  struct Growth {
    CollectionId collection_id = 0;
    uint64_t byte_count = 0;
  };

  // Admits an upsert or update of `request_bytes`, whose filter, if any, adds
  // `growth_bytes` to the tail. Hold the result until the write is applied.
  //
  // Returns ResourceExhausted if a group of `collection` is too far beyond its
  // limit. The largest tails and writes are refused first: a lone tail at the
  // limit, and every write at 4/3 of it.
  //
  // Requests flushes while the flushable tails exceed their limit, and folds
  // before the histories reach theirs, so such a refusal ends without a further
  // call.
  absl::StatusOr<std::shared_ptr<const Growth>> AdmitWrite(
      Collection& collection, uint64_t request_bytes, uint64_t growth_bytes);

 private:
  struct PendingRequest {
    LogIndex index = 0;
    MonotonicTime observation_time;
  };

  uint64_t CountGrowthBytes(const Collection& collection) const;

  // Returns the memory that a flush of `collection` frees or prevents.
  uint64_t CountFlushedBytes(const Collection& collection) const;

  // Returns what blocks the flushes of `collection`, or an empty string.
  std::string_view FindFlushObstacle(const Collection& collection,
                                     size_t worker_count);

  // Requests the flushes of the largest flushable tails, until the others store
  // at most `max_kept_bytes`.
  void RequestFlushes(size_t worker_count, uint64_t max_kept_bytes);

  // Requests the folds of all overdue histories.
  void RequestFolds();

  // Keeps the collection's ID in `proposing_ids` meanwhile.
  Task<> ProposeRequest(std::shared_ptr<Collection> collection,
                        proto::Command command,
                        std::set<CollectionId>& proposing_ids);

  EventLoop& loop_;
  const ClusterDirectory& directory_;
  const CollectionRegistry& registry_;
  const uint64_t limit_bytes_;
  std::vector<std::weak_ptr<const Growth>> growths_;
  std::set<CollectionId> proposing_ids_;  // Of a RequestFlush.
  std::set<CollectionId> fold_proposing_ids_;
  // The first RequestFlush that this node has seen pending since a flush.
  std::map<CollectionId, PendingRequest> requests_;
};

}  // namespace sivf
