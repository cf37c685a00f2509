// Rewrites segments of the current model into the shards of the list-range
// layout. Each output segment is built on a holder of its shard, from one list
// range of every input.

#pragma once

#include "controller/steps/transaction.h"

namespace sivf {

// Chooses the shards, and adds them to `edit` together with the replacement of
// the locked segments that span a boundary. With `is_full`, also rewrites each
// shard that has deleted rows or more segments than it needs. Yields the
// segments that remain outside of shards.
//
// `segments` are those that `transaction` locks, and include all of the current
// model. `is_full` requires an exact `deleted_row_count`.
Task<absl::StatusOr<Segments>> ShuffleSegments(const Transaction& transaction,
                                               Segments segments, bool is_full,
                                               proto::CommitTransactions& edit);

// Runs ShuffleSegments as background work, and commits it.
Task<absl::Status> ReshardCollection(Term& term);

}  // namespace sivf
