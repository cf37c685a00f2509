// Keeps this node's copies of the files of import records intact.

#pragma once

#include <memory>

#include "worker/collection_context.h"

namespace sivf {

// Copies the file from a holder, unless this node has an intact copy. Does not
// sync the directory.
Task<absl::Status> InstallRecordFile(CollectionContext& context,
                                     const proto::ImportRecordFile& info,
                                     Throttle& throttle);

// Returns Unavailable unless this node has verified each of its copies.
absl::Status CheckRecordFiles(const CollectionContext& context);

// Until the collection is closed, restores the missing copies, and once per
// `scrub_period` the corrupt ones.
Task<> RunRecordRepair(std::shared_ptr<CollectionContext> context,
                       Duration scrub_period);

}  // namespace sivf
