#pragma once

#include <cstdint>

#include "controller/transaction.h"

namespace sivf {

struct FlushOptions {
  // For the first model; 0 selects the collection's list count.
  uint32_t list_count = 0;
  bool publishes_job = false;
};

// Moves the tail rows that precede `transaction` into segments and commits it.
// Trains the first model on them if there is none. Requires that the
// transaction locks the tail.
Task<absl::Status> FlushTail(const Transaction& transaction,
                             FlushOptions options = {});

}  // namespace sivf
