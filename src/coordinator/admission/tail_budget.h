#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string_view>

#include "base/status.h"
#include "metadata/collection_registry.h"

namespace sivf {

// Bounds the memory of the tails of all collections. Every node holds every
// tail, so the coordinator's memory stands for that of the others. Use it on
// the event loop. See journal/memory-budget.md.
//
// The tails form two groups: those that a flush can free, and the blocked ones.
// A group's limit is `limit_bytes` less half of the other group's memory, so
// neither starves the other, and both together stay below twice `limit_bytes`.
class TailBudget {
 public:
  // Requires that the loop has not run since `registry` was constructed.
  TailBudget(EventLoop& loop, const ClusterDirectory& directory,
             CollectionRegistry& registry, uint64_t limit_bytes);

  // Returns ResourceExhausted if the group of `collection` is too far beyond
  // its limit. The largest tails and upserts are refused first: a lone tail at
  // the limit, and every upsert at 4/3 of it.
  //
  // Requests flushes while the flushable tails exceed their limit, so a refusal
  // in that group ends without a further call.
  absl::Status AdmitUpsert(Collection& collection, uint64_t added_bytes);

 private:
  struct PendingRequest {
    LogIndex index = 0;
    MonotonicTime observation_time;
  };

  // Returns what blocks the flushes of `collection`, or an empty string.
  std::string_view FindFlushObstacle(const Collection& collection,
                                     size_t worker_count);

  // Requests the flushes of the largest flushable tails, until the others store
  // at most `max_kept_bytes`.
  void RequestFlushes(size_t worker_count, uint64_t max_kept_bytes);
  Task<> ProposeFlushRequest(std::shared_ptr<Collection> collection);

  EventLoop& loop_;
  const ClusterDirectory& directory_;
  const CollectionRegistry& registry_;
  const uint64_t limit_bytes_;
  std::set<CollectionId> proposing_ids_;  // In ProposeFlushRequest.
  // The first RequestFlush that this node has seen pending since a flush.
  std::map<CollectionId, PendingRequest> requests_;
};

}  // namespace sivf
