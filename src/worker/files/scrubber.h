#pragma once

#include <memory>

#include "worker/collection_context.h"
#include "worker/worker.h"

namespace sivf {

// Until the collection is closed, periodically verifies the whole files that
// its manifest names, and reports the corrupt ones to the cache.
Task<> RunScrubber(std::shared_ptr<CollectionContext> context,
                   WorkerOptions options);

}  // namespace sivf
