#pragma once

#include <algorithm>
#include <cstdint>

#include "attributes/schema.h"
#include "sivf/cluster.pb.h"

namespace sivf {

// Returns the most rows of a segment that a worker builds. It holds them in
// memory, with their attributes.
inline uint64_t GetMaxBuildRowCount(const proto::CollectionSettings& settings) {
  constexpr uint64_t kMaxSegmentBytes = uint64_t{2} << 30;
  return kMaxSegmentBytes /
         (sizeof(uint64_t) + (settings.dimension() * sizeof(float)) +
          GetMaxAttributeRecordBytes(settings.attributes()));
}

// Returns the rows of a full segment. A merge that was planned for more would
// produce segments that seem to need another merge.
inline uint64_t GetMaxSegmentRowCount(
    const proto::CollectionSettings& settings) {
  return std::min<uint64_t>(settings.segment_rows(),
                            GetMaxBuildRowCount(settings));
}

}  // namespace sivf
