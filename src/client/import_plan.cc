#include "client/import_plan.h"

#include <algorithm>

namespace sivf {

size_t ChoosePartBytes(uint64_t vector_bytes, size_t part_index) {
  // The copies of a small part stay in the cache and reuse freed memory; see
  // journal/import-speed.md. Every node copies its list of parts for each one,
  // so a large import uses parts close to the limit on a request's body.
  constexpr size_t kMinPartBytes = size_t{2} << 20;
  constexpr size_t kMaxPartBytes = size_t{63} << 20;
  constexpr size_t kPreferredPartCount = 1024;
  constexpr size_t kAddedBytesPerPart = size_t{16} << 10;
  return std::clamp(std::max<size_t>(vector_bytes / kPreferredPartCount,
                                     part_index * kAddedBytesPerPart),
                    kMinPartBytes, kMaxPartBytes);
}

std::vector<PlannedPart> PlanParts(uint64_t row_count,
                                   const PartLimits& limits) {
  // A group is one segment, or as many small ones as fit in a part.
  const uint64_t group_rows =
      limits.segment_rows *
      std::max<uint64_t>(1, limits.max_part_rows / limits.segment_rows);
  std::vector<std::vector<PlannedPart>> queues(limits.endpoint_count);
  uint32_t part_count = 0;
  for (uint64_t begin = 0; begin < row_count; begin += group_rows) {
    const size_t endpoint_index = begin / group_rows % limits.endpoint_count;
    const uint64_t size = std::min(group_rows, row_count - begin);
    const uint64_t count = ((size - 1) / limits.max_part_rows) + 1;
    for (uint64_t i = 0; i < count; ++i) {
      const uint64_t offset = size * i / count;
      queues[endpoint_index].push_back({part_count++, begin + offset,
                                        (size * (i + 1) / count) - offset,
                                        endpoint_index});
    }
  }
  std::vector<PlannedPart> parts;
  for (size_t position = 0; parts.size() < part_count; ++position) {
    for (const std::vector<PlannedPart>& queue : queues) {
      if (position < queue.size()) parts.push_back(queue[position]);
    }
  }
  return parts;
}

}  // namespace sivf
