// The step that checks the holders of an edit right before its commit. They
// were chosen when the files were built, which may have been hours earlier.

#pragma once

#include "controller/term.h"

namespace sivf {

// Returns whether each node that `edit` assigns a new file is live, and is also
// an active worker unless it holds that segment in the manifest already.
bool HasEligibleHolders(const Term& term,
                        const proto::CommitTransactions& edit);

// Returns Aborted if `edit` moves a segment to a node that is no longer a live
// and active worker, or drops a live copy that the segment now needs.
absl::Status CheckMoves(const Term& term,
                        const proto::CommitTransactions& edit);

// Yields `edit` with other workers in place of the holders that are not
// eligible, once all holders have verified and synced the files that it adds or
// moves. That also restores the files that a restarted holder has lost.
Task<absl::StatusOr<proto::CommitTransactions>> ConfirmFiles(
    const Scope& scope, const proto::CommitTransactions& edit);

}  // namespace sivf
