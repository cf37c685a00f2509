#pragma once

#include <vector>

#include "controller/term.h"

namespace sivf {

// Marks the segments' changed rows in new delete bitmaps and advances their
// base index, so that every node can trim its change history. Unless
// `is_urgent`, it is paced, fails unless all holders respond, and copies no
// segment.
Task<absl::Status> FoldChanges(Term& term, std::vector<SegmentId> segment_ids,
                               bool is_urgent);

// Folds one segment although a holder cannot store its bitmap. Removes the
// segment if no row is left, which needs no space on any holder. Otherwise
// replaces or omits that holder as an urgent fold does, but a new copy leaves
// the disk reserve free.
Task<absl::Status> FoldWithoutFullHolders(Term& term, SegmentId segment_id);

}  // namespace sivf
