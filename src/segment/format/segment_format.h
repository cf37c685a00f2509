// The layout of a segment file, which docs/file-formats.md describes: a header,
// the sections, a section table, and a checksum of the header and the table.

#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/crc32c.h"
#include "base/types.h"
#include "kernels/float16.h"
#include "routing/routing_model.h"

namespace sivf {

// Position of a row in its segment. Rows are grouped by ascending list ID.
using RowPosition = uint32_t;

inline constexpr uint64_t kMaxSegmentRowCount = uint64_t{1} << 31;
inline constexpr std::array kSegmentMagic = {'s', 'i', 'v', 'f',
                                             '.', 's', 'e', 'g'};
inline constexpr size_t kSectionAlignment = 64;

// The version that is written. For earlier ones, see legacy_format.h.
inline constexpr uint32_t kSegmentVersion = 3;

// Flags for the parts of a segment that a reader must understand. A reader
// refuses a segment with an unknown flag, so a new one needs no new version.
using SegmentFeatures = uint16_t;
// Only in version 2: the codes have more than kNarrowAxisCount principal axes.
inline constexpr SegmentFeatures kWideProjectionFeature = 1;
// The checksums of the records and of the trailer have a seed. Optional in
// version 2, and required in version 3.
inline constexpr SegmentFeatures kSeededChecksumFeature = 2;
// Only in version 3: the components of the records are float16.
inline constexpr SegmentFeatures kFloat16Feature = 4;
inline constexpr SegmentFeatures kAllSegmentFeatures =
    kWideProjectionFeature | kSeededChecksumFeature | kFloat16Feature;

struct SegmentHeader {
  constexpr bool HasFeature(SegmentFeatures feature) const {
    return (features & feature) != 0;
  }

  constexpr size_t GetRecordByteCount() const {
    const size_t component_byte_count =
        HasFeature(kFloat16Feature) ? kFloat16ByteCount : sizeof(float);
    return sizeof(RowId) + (dimension * component_byte_count) +
           sizeof(uint32_t);
  }

  std::array<char, 8> magic = kSegmentMagic;
  uint32_t version = 0;
  uint16_t section_count = 0;
  SegmentFeatures features = 0;
  uint64_t row_count = 0;
  uint16_t dimension = 0;
  uint16_t axis_group_count = 0;   // 0 in version 3; see GetLegacyAxisCount.
  uint32_t centroid_checksum = 0;  // See ComputeCentroidChecksum.
  std::array<char, 64> fingerprint{};
};
static_assert(sizeof(SegmentHeader) == 96);

// Readers ignore other kinds. Versions 1 and 2 have their codes in the kinds 2,
// 6 and 7, which must not be reused.
enum class SectionKind : uint32_t {
  kRecords = 1,       // Per position: RowId, components, record checksum.
  kLists = 3,         // A ListEntry per non-empty list, by ascending list ID.
  kRowIds = 4,        // Per position: RowId.
  kIdIndex = 5,       // Every RowPosition, by ascending row ID.
  kCodecId = 8,       // The uint64 ID of the codec of kListCodes.
  kListCodes = 9,     // Per ListEntry: the bytes of its EncodedList.
  kVectorIndex = 10,  // The slots of a VectorIndex.
  kDuplicates = 11,   // Every DuplicateRun, by ascending original.
  kAttributes = 16,   // AttributeColumns; absent if no row has an attribute.
};

struct SectionEntry {
  SectionKind kind{};
  uint32_t checksum = 0;  // CRC-32C; 0 for kRecords.
  uint64_t offset = 0;
  uint64_t byte_count = 0;
};
static_assert(sizeof(SectionEntry) == 24);

// A list holds its distinct vectors in the order of their codes, and then their
// duplicates.
struct ListEntry {
  ListId list_id = 0;
  RowPosition end = 0;  // The list begins where the previous entry ends.
  float radius = 0;     // The mean norm of the residuals; see SubtractCenter.
  // These two have no meaning before version 3.
  uint32_t distinct_row_count = 0;
  uint32_t code_end = 0;  // In kListCodes, in units of kSectionAlignment.
};
static_assert(sizeof(ListEntry) == 20);

// The rows [begin, end) have the same vector as the row `original`, and no
// codes. The IDs of all these rows ascend.
struct DuplicateRun {
  RowPosition original = 0;
  RowPosition begin = 0;
  RowPosition end = 0;
};
static_assert(sizeof(DuplicateRun) == 12);

// Extends the CRC-32C `previous` by the centroids of `lists`, which must exist
// in `model`. It binds the lists to them, independently of the fingerprint.
uint32_t ComputeCentroidChecksum(const RoutingModel& model,
                                 std::span<const ListEntry> lists,
                                 uint32_t previous = 0);

uint32_t ComputeTrailerChecksum(uint32_t seed, const SegmentHeader& header,
                                std::span<const SectionEntry> entries);

// Returns the checksum of a record in a file with kSeededChecksumFeature: the
// CRC-32C of `row_bytes`, its ID and components. Including the file's `seed`
// and `position` detects lost and misplaced writes. The rotation keeps the
// checksum of the whole file dependent on the row.
inline uint32_t ComputeRecordChecksum(uint32_t seed, RowPosition position,
                                      std::string_view row_bytes) {
  constexpr int kRotationBitCount = 15;
  return std::rotr(ComputeCrc32c(row_bytes, seed ^ position),
                   kRotationBitCount);
}

}  // namespace sivf
