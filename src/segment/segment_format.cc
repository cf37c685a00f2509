#include "segment/segment_format.h"

#include "base/bytes.h"
#include "base/crc32c.h"

namespace sivf {

uint32_t ComputeCentroidChecksum(const RoutingModel& model,
                                 std::span<const ListEntry> lists) {
  const MatrixView centroids = model.GetCentroids();
  uint32_t checksum = 0;
  for (const ListEntry& list : lists) {
    checksum =
        ComputeCrc32c(ViewAsBytes(centroids.GetRow(list.list_id)), checksum);
  }
  return checksum;
}

}  // namespace sivf
