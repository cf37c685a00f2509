#pragma once

#include <memory>

#include "worker/collection_context.h"
#include "worker/reconciler.h"

namespace sivf {

// Once the segments of an opened collection are loaded, reads their float32
// rows into the page cache. After a reboot, queries would otherwise fault them
// in one page at a time. Delays neither readiness nor queries.
Task<> WarmPageCache(std::shared_ptr<CollectionContext> context,
                     std::shared_ptr<const Reconciler> reconciler);

}  // namespace sivf
