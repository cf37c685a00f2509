#pragma once

#include <cstdint>

#include "controller/pacing.h"
#include "controller/steps/transaction.h"

namespace sivf {

struct FlushOptions {
  // For the first model; 0 selects the collection's list count.
  uint32_t list_count = 0;
  bool publishes_job = false;
  Pacing pacing = Pacing::kFullSpeed;
};

// Moves the tail rows that precede `transaction` into segments and commits it.
// Trains the first model on them if there is none. Merges the locked segments
// of a shard into its new one. Requires that the transaction locks the tail.
Task<absl::Status> FlushTail(const Transaction& transaction,
                             FlushOptions options = {});

}  // namespace sivf
