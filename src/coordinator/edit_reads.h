// The read that precedes a delete by filter. It fails no edit whose rows are
// unreachable: the log decides.

#pragma once

#include "cluster/cluster_directory.h"
#include "coordinator/admission/tail_pass_queue.h"
#include "coordinator/search/search_context.h"
#include "metadata/collection.h"
#include "service/service.h"
#include "sivf/command.pb.h"

namespace sivf {

// For a delete by filter beside an import, sets `write.stored_matches` if they
// can be listed. Otherwise reads nothing.
Task<> PrepareEdit(const SearchContext& context, TailPassQueue& tail_passes,
                   Collection& collection, const EditRequest& request,
                   proto::WriteRows& write);

// Returns the WriteRows.reachable_edit_index for a write by filter, or 0 if the
// edit history has enough room without it. `view` may be null.
LogIndex FindReachableEditIndex(const Snapshot& snapshot,
                                const ClusterView* view);

}  // namespace sivf
