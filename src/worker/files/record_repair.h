// Keeps this node's copies of the files of unpublished imports intact.

#pragma once

#include <cstdint>
#include <memory>

#include "worker/collection_context.h"

namespace sivf {

enum class ImportFileKind : uint8_t { kRecord, kPart };

// Copies the file from a holder, unless this node has an intact copy. Does not
// sync the directory.
Task<absl::Status> InstallRecordFile(CollectionContext& context,
                                     const proto::ImportRecordFile& info,
                                     Throttle& throttle);

// Returns Unavailable unless this node has verified each of its copies.
absl::Status CheckImportFiles(const CollectionContext& context,
                              ImportFileKind kind);

// Until the collection is closed, restores the missing copies, and once per
// `scrub_period` the corrupt ones.
Task<> RunImportFileRepair(std::shared_ptr<CollectionContext> context,
                           ImportFileKind kind, Duration scrub_period);

}  // namespace sivf
