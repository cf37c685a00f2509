#pragma once

#include <cstdint>

#include "base/status.h"
#include "metadata/collection_registry.h"

namespace sivf {

// Refuses upserts while the tails of all collections occupy too much memory.
// Every node holds every tail, so the coordinator's memory stands for that of
// the others. Use it on the event loop.
class TailBudget {
 public:
  // Requires that the loop has not run since `registry` was constructed.
  TailBudget(CollectionRegistry& registry, uint64_t limit_bytes);

  // Returns ResourceExhausted if the total has reached the limit and
  // `collection` holds half of the limit, or if the total has reached twice the
  // limit and `collection` holds an equal share of the limit.
  //
  // Only memory that is freed without a further request counts, so a refusal
  // ends by itself. If `collection` has auto_compaction off, the tails of all
  // such collections count too.
  absl::Status CheckUpsert(Collection& collection) const;

 private:
  const CollectionRegistry& registry_;
  const uint64_t limit_bytes_;
};

}  // namespace sivf
