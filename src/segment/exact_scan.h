#pragma once

#include <span>

#include "kernels/code_scan.h"
#include "segment/reranker.h"
#include "segment/segment_scan.h"

namespace sivf {

// Leaves the result of each of `queries` as if every live row of `blocks` had
// been offered to it with key = canonical distance. A row that fails its
// checksum ends the scan, and `reranker` reports it.
void ScanExactly(std::span<const CodeBlock> blocks,
                 std::span<const ScanQuery* const> queries, Reranker& reranker);

}  // namespace sivf
