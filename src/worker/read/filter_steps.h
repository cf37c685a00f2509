// Divides the evaluation of a filter on a segment into steps of a TimeSlice.

#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "attributes/row_matcher.h"
#include "worker/read/read_operation.h"

namespace sivf {

// Returns the cost of creating the matcher of a serialized filter, in bytes
// read.
uint64_t EstimateBindingBytes(std::string_view filter, const LiveSegment& live);

// Returns the cost of evaluating one row, in bytes read.
uint64_t EstimateRowBytes(const RowMatcher& matcher);

// Returns the rows of one step, which fill whole mask words.
size_t GetStepRowCount(const RowMatcher& matcher);

// Like RowMatcher::MarkRows, but the range may be empty. Yields
// DeadlineExceeded once the request has expired.
Task<absl::StatusOr<size_t>> MarkRowsInSteps(const RowMatcher& matcher,
                                             size_t begin, size_t end,
                                             uint64_t* mask, TimeSlice& slice);

}  // namespace sivf
