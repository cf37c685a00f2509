#pragma once

#include <span>

#include "segment/scan/reranker.h"
#include "segment/scan/segment_scan.h"

namespace sivf {

// Leaves the result of each of `queries` as if every live row of `runs` had
// been offered to it with key = canonical distance. A row that fails its
// checksum ends the scan, and `reranker` reports it.
void ScanExactly(std::span<const ListRun> runs,
                 std::span<const ScanQuery* const> queries, Reranker& reranker);

// The same for scattered rows.
void ScanExactly(std::span<const RowLocation> locations,
                 std::span<const ScanQuery* const> queries, Reranker& reranker);

}  // namespace sivf
