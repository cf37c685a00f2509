#pragma once

#include <cstddef>
#include <cstdint>

#include "segment/format/code_layout.h"
#include "segment/format/segment_format.h"

namespace sivf {

// Returns ListEncoding::range_share for a divided list of `row_count` rows
// whose codes begin at `list_codes`. It needs no rows, so a reader can derive
// it for a segment of any release.
//
// The gains describe how the rows of a list differ from their nearest rows. If
// those are near duplicates, they say nothing about the differences between
// items. With more copies than the calibration has neighbors, the neighbor
// distance is small, which limits the gains' range by itself. With fewer, the
// blocks are much tighter than that distance, which this share measures. See
// journal/near-duplicates.md.
uint8_t MeasureRangeShare(const CodeLayout& layout,
                          const ListEncoding& encoding,
                          const uint32_t* list_codes, size_t row_count);

}  // namespace sivf
