#include "segment/format/segment_format.h"

#include "base/bytes.h"
#include "base/crc32c.h"

namespace sivf {

uint32_t ComputeCentroidChecksum(const RoutingModel& model,
                                 std::span<const ListEntry> lists,
                                 uint32_t previous) {
  const MatrixView centroids = model.GetCentroids();
  for (const ListEntry& list : lists) {
    previous =
        ComputeCrc32c(ViewAsBytes(centroids.GetRow(list.list_id)), previous);
  }
  return previous;
}

uint32_t ComputeTrailerChecksum(uint32_t seed, const SegmentHeader& header,
                                std::span<const SectionEntry> entries) {
  return ComputeCrc32c(ViewAsBytes(entries),
                       ComputeCrc32c(ViewAsBytes(std::span(&header, 1)), seed));
}

}  // namespace sivf
