// The checksums of segment versions 1 and 2, which releases up to 0.3.0 wrote.
// Their rows and lists are read, and their codes are ignored.

#pragma once

#include <cstdint>
#include <span>

#include "base/status.h"
#include "segment/format/segment_format.h"

namespace sivf {

// Returns the number of principal axes of the codes.
size_t GetLegacyAxisCount(const SegmentHeader& header);

// Returns the CRC-32C of the origin and the axes of the codes, which their
// centroid checksum begins with. Returns DataLoss if `model` has no such axes.
absl::StatusOr<uint32_t> ComputeLegacyBasisChecksum(const SegmentHeader& header,
                                                    const RoutingModel& model);

// Returns the checksum of a record in a file without kSeededChecksumFeature:
// eight interleaved CRC-32C streams. Equal errors in two streams can cancel.
uint32_t ComputeUnseededRecordChecksum(RowPosition position, RowId id,
                                       std::span<const float> vector);

}  // namespace sivf
