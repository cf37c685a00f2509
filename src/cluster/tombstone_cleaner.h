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

}  // namespace sivf
