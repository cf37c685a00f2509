// Prepares the benchmark's collection.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "bench/workload.h"
#include "client/importer.h"

namespace sivf {

// Imports the rows [0, row_count) of `catalog`, generating them on demand.
absl::Status LoadCatalog(const std::vector<std::string>& endpoints,
                         const Catalog& catalog, uint64_t row_count,
                         const ImportSettings& settings);

// Yields a block of `plan` from which no earlier run has written: 0 for a
// freshly loaded collection. Yields FailedPrecondition if the collection cannot
// have been loaded with this dimension and the plan's row count.
Task<absl::StatusOr<uint64_t>> FindFirstUnwrittenBlock(
    ClusterAccess cluster, const RequestFactory& requests, WritePlan plan,
    size_t dimension);

// FindFirstUnwrittenBlock relies on this limit on the load processes of a run.
inline constexpr uint64_t kMaxProcessCount = 64;

}  // namespace sivf
