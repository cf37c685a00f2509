#include "segment/format/legacy_format.h"

#include <nmmintrin.h>

#include <array>
#include <bit>
#include <cstring>

#include "base/bytes.h"
#include "kernels/code_basis.h"

namespace sivf {

size_t GetLegacyAxisCount(const SegmentHeader& header) {
  return header.axis_group_count * kNarrowAxisCount;
}

absl::StatusOr<uint32_t> ComputeLegacyBasisChecksum(const SegmentHeader& header,
                                                    const RoutingModel& model) {
  const CodeBasis& basis = model.GetCodeBasis();
  const uint32_t checksum =
      ComputeCrc32c(ViewAsBytes(basis.GetOrigin().vector));
  const size_t axis_count = GetLegacyAxisCount(header);
  if (axis_count == 0) return checksum;
  const std::span<const float> axes = basis.GetPrincipalAxes(axis_count);
  if (axes.empty()) {
    return absl::DataLossError(absl::StrFormat(
        "segment has codes of %d axes, but fingerprint %s has no principal "
        "axes of that count",
        axis_count, model.GetFingerprint()));
  }
  return ComputeCrc32c(ViewAsBytes(axes), checksum);
}

uint32_t ComputeUnseededRecordChecksum(RowPosition position, RowId id,
                                       std::span<const float> vector) {
  constexpr size_t kStreamCount = 8;
  constexpr size_t kGroupSize = 2 * kStreamCount;
  std::array<uint64_t, kStreamCount> streams = {};
  for (; vector.size() >= kGroupSize; vector = vector.subspan(kGroupSize)) {
#pragma unroll
    for (size_t i = 0; i < kStreamCount; ++i) {
      uint64_t word = 0;
      std::memcpy(&word, &vector[2 * i], sizeof(word));
      streams[i] = _mm_crc32_u64(streams[i], word);
    }
  }
  auto checksum = static_cast<uint32_t>(_mm_crc32_u64(~position, id));
  for (const float component : vector) {
    checksum = _mm_crc32_u32(checksum, std::bit_cast<uint32_t>(component));
  }
  for (size_t i = 0; i < kStreamCount; i += 2) {
    checksum = _mm_crc32_u64(checksum, streams[i] << 32 | streams[i + 1]);
  }
  return checksum;
}

}  // namespace sivf
