#pragma once

#include <memory>

#include "worker/collection_context.h"
#include "worker/files/history_guard.h"

namespace sivf {

// Until the collection is closed, removes the files that no present or future
// snapshot needs on this node. journal/file-ownership.md has the proof.
Task<> RunGarbageCollector(std::shared_ptr<CollectionContext> context,
                           std::shared_ptr<HistoryGuard> guard);

}  // namespace sivf
