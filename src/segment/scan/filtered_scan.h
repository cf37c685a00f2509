#pragma once

#include <span>

#include "attributes/row_matcher.h"
#include "segment/scan/segment_scan.h"

namespace sivf {

// Returns whether ScanMatchingRows is likely to read most matches without their
// codes, once for all queries of a call.
bool ExpectsDirectReads(const Segment& segment, const RowMatcher& matcher);

// ScanSegments for the rows that `matchers`, one per segment, accept.
// Increments each query's `scanned_row_count` by the matching rows of its
// lists, live or not. The few matches of a very selective filter are read
// without their codes.
absl::Status ScanMatchingRows(std::span<const Segment* const> segments,
                              std::span<const RowMatcher* const> matchers,
                              const RowFilter& filter, Precision precision,
                              std::span<ScanQuery> queries,
                              size_t& corrupt_segment_index);

}  // namespace sivf
