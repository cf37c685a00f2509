// Decides whether a search answer is wrong. Each check returns DataLoss, naming
// the offending hit.

#pragma once

#include "base/status.h"
#include "bench/messages.h"
#include "bench/query_source.h"
#include "bench/write_history.h"
#include "datasets/synthetic_dataset.h"

namespace sivf {

// Checks that a complete `answer`, received during `interval`:
// - has kHitCount distinct IDs, ordered by (distance, ID);
// - has a snapshot that includes the writes acknowledged before it;
// - if `query.verifies_hits`, has only rows that may exist, at their distances;
// - has the probed row, if that certainly exists.
absl::Status CheckAnswer(const SyntheticDataset& dataset,
                         const WriteHistory& history, const Query& query,
                         const Answer& answer, RequestInterval interval);

// Checks that `exact` omits no nearer hit of `approximate`, if both are of one
// snapshot. Requires answers to one query.
absl::Status CheckExactAnswer(const Answer& exact, const Answer& approximate);

// Returns whether `answer` has a hit with `id`.
bool HasHit(const Answer& answer, RowId id);

}  // namespace sivf
