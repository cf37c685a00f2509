#pragma once

#include "base/task.h"
#include "cluster/node_context.h"
#include "cluster/store_mirror.h"

namespace sivf {

// While this node is the controller, folds the tombstones in the store into its
// DroppedIds, and then deletes every key of those collections. Also adds
// checksums to the values of older releases. Concurrent cleaners are harmless.
// Never ends.
Task<> RunTombstoneCleaner(NodeContext context, StoreMirror& mirror);

// Deletes the placeholders that `mirror` has, which ends their creation
// sessions. Yields Aborted if one has changed in the store.
Task<absl::Status> DeletePlaceholders(const NodeContext& context,
                                      const StoreMirror& mirror);

}  // namespace sivf
