#include "segment/format/segment_format.h"

#include "base/bytes.h"
#include "base/crc32c.h"
#include "kernels/code_basis.h"

namespace sivf {

uint32_t ComputeCentroidChecksum(const RoutingModel& model,
                                 std::span<const ListEntry> lists,
                                 size_t axis_count) {
  const MatrixView centroids = model.GetCentroids();
  const CodeBasis& basis = model.GetCodeBasis();
  uint32_t checksum = ComputeCrc32c(ViewAsBytes(basis.GetOrigin().vector));
  if (axis_count != 0) {
    checksum = ComputeCrc32c(
        ViewAsBytes(basis.GetPrincipalAxes(axis_count)->GetAxisValues()),
        checksum);
  }
  for (const ListEntry& list : lists) {
    checksum =
        ComputeCrc32c(ViewAsBytes(centroids.GetRow(list.list_id)), checksum);
  }
  return checksum;
}

uint32_t ComputeTrailerChecksum(uint32_t seed, const SegmentHeader& header,
                                std::span<const SectionEntry> entries) {
  return ComputeCrc32c(ViewAsBytes(entries),
                       ComputeCrc32c(ViewAsBytes(std::span(&header, 1)), seed));
}

}  // namespace sivf
