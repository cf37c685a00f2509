#pragma once

#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "base/types.h"

namespace sivf {

// The usage of one resource per collection. Not thread-safe.
class FairQuota {
 public:
  // Returns whether the total is below `limit`, which one request may thus
  // exceed. Beyond it, a collection that uses less than an equal share of
  // `limit` still gets `amount` if the total stays within `hard_limit`.
  bool HasRoom(CollectionId collection_id, uint64_t amount, uint64_t limit,
               uint64_t hard_limit) const {
    if (total_ < limit) return true;
    if (total_ + amount > hard_limit) return false;
    const auto usage = usages_.find(collection_id);
    return usage == usages_.end() || usage->second * usages_.size() < limit;
  }

  uint64_t GetTotal() const { return total_; }

  // Both require a positive `amount`.
  void AddUsage(CollectionId collection_id, uint64_t amount) {
    total_ += amount;
    usages_[collection_id] += amount;
  }
  void RemoveUsage(CollectionId collection_id, uint64_t amount) {
    total_ -= amount;
    const auto usage = usages_.find(collection_id);
    usage->second -= amount;
    if (usage->second == 0) usages_.erase(usage);
  }

 private:
  uint64_t total_ = 0;
  absl::flat_hash_map<CollectionId, uint64_t> usages_;
};

}  // namespace sivf
