#pragma once

#include <span>

#include "attributes/row_matcher.h"
#include "segment/scan/segment_scan.h"

namespace sivf {

// ScanSegments for the rows that `matchers`, one per segment, accept.
// Increments each query's `scanned_row_count` by the matching rows of its
// lists, live or not.
absl::Status ScanMatchingRows(std::span<const Segment* const> segments,
                              std::span<const RowMatcher* const> matchers,
                              const RowFilter& filter,
                              const ScanOptions& options,
                              std::span<ScanQuery> queries,
                              size_t& corrupt_segment_index);

}  // namespace sivf
