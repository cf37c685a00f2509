#pragma once

#include <memory>

#include "worker/collection_context.h"
#include "worker/concurrency.h"

namespace sivf {

// Until the collection is closed, keeps the float32 rows of its loaded segments
// locked in memory, as far as `locked_bytes` has units for their files.
Task<> RunMemoryLocker(std::shared_ptr<CollectionContext> context,
                       Semaphore locked_bytes);

}  // namespace sivf
