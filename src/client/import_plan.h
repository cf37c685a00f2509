#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace sivf {

struct PlannedPart {
  friend bool operator==(const PlannedPart&, const PlannedPart&) = default;

  uint32_t part_index = 0;  // Ascends with `row_begin`.
  uint64_t row_begin = 0;
  size_t row_count = 0;
  size_t endpoint_index = 0;
};

struct PartLimits {
  size_t max_part_rows = 1;
  uint64_t segment_rows = 1;
  size_t endpoint_count = 1;
};

// Returns the size limit of the part at `part_index`, for rows that have
// `vector_bytes` without their attributes. It rises with the index, so that
// rows with large attributes make no more parts than necessary.
size_t ChoosePartBytes(uint64_t vector_bytes, size_t part_index);

// Divides `row_count` rows into parts. All rows of a segment go to one
// endpoint, whose node can then build it from local files. The result is in
// upload order, in which consecutive parts go to different endpoints.
std::vector<PlannedPart> PlanParts(uint64_t row_count,
                                   const PartLimits& limits);

}  // namespace sivf
