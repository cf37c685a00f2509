// The layout of a segment file, which docs/file-formats.md describes: a header,
// the sections, a section table, and a checksum of the header and the table.

#pragma once

#include <nmmintrin.h>

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

#include "base/crc32c.h"
#include "base/types.h"
#include "kernels/code_basis.h"
#include "routing/routing_model.h"

namespace sivf {

// Position of a row in its segment. Rows are grouped by ascending list ID.
using RowPosition = uint32_t;

inline constexpr uint64_t kMaxSegmentRowCount = uint64_t{1} << 31;
inline constexpr std::array kSegmentMagic = {'s', 'i', 'v', 'f',
                                             '.', 's', 'e', 'g'};
inline constexpr size_t kSectionAlignment = 64;

// Flags for the parts of a segment that a reader must understand. A reader
// refuses a segment with an unknown flag, so a new one needs no new version.
using SegmentFeatures = uint16_t;
inline constexpr SegmentFeatures kNoSegmentFeatures = 0;
// The codes have more than kNarrowAxisCount principal axes.
inline constexpr SegmentFeatures kWideProjectionFeature = 1;
// The checksums of the records and of the trailer have a seed other than 0.
// Since release 0.3.0.
inline constexpr SegmentFeatures kSeededChecksumFeature = 2;
inline constexpr SegmentFeatures kAllSegmentFeatures =
    kWideProjectionFeature | kSeededChecksumFeature;

// Release 0.1.0 reads only version 1, which is version 2 without features.
inline constexpr uint32_t kMaxSegmentVersion = 2;
constexpr uint32_t GetSegmentVersion(SegmentFeatures features) {
  return features == kNoSegmentFeatures ? 1 : kMaxSegmentVersion;
}

struct SegmentHeader {
  size_t GetAxisCount() const { return axis_group_count * kNarrowAxisCount; }

  std::array<char, 8> magic = kSegmentMagic;
  uint32_t version = 0;
  uint16_t section_count = 0;
  SegmentFeatures features = kNoSegmentFeatures;
  uint64_t row_count = 0;
  uint16_t dimension = 0;
  uint16_t axis_group_count = 0;   // See CodeLayout::axis_count.
  uint32_t centroid_checksum = 0;  // See ComputeCentroidChecksum.
  std::array<char, 64> fingerprint{};
};
static_assert(sizeof(SegmentHeader) == 96);

// Readers ignore other kinds.
enum class SectionKind : uint32_t {
  kRecords = 1,  // Per position: RowId, float32 components, record checksum.
  kCodes = 2,    // Per list: its centroid codes and its row codes.
  kLists = 3,    // A ListEntry per non-empty list, by ascending list ID.
  kRowIds = 4,   // Per position: RowId.
  kIdIndex = 5,  // Every RowPosition, by ascending row ID.
  kRefinements = 6,  // Per position: a refinement code.
  // Release 0.1.0 wrote kind 7, which must not be reused.
  kAttributes = 16,  // AttributeColumns; absent if no row has an attribute.
};

struct SectionEntry {
  SectionKind kind{};
  uint32_t checksum = 0;  // CRC-32C; 0 for kRecords.
  uint64_t offset = 0;
  uint64_t byte_count = 0;
};
static_assert(sizeof(SectionEntry) == 24);

// How the rows of a list are encoded and bounded. See journal/blocks.md.
struct ListEncoding {
  static constexpr float kGainUnit = 1.0F / 128;
  // The ratio of `block_floor` to the neighbor distance.
  static constexpr float kFloorRatio = 0.7F;

  // Returns whether each block of the list has a centroid code.
  bool IsDivided() const { return block_gain != 0; }

  // Returns the typical squared distance from a row to the farthest of the
  // neighbors on which the gains were calibrated.
  float GetNeighborDistance() const { return block_floor / kFloorRatio; }

  float radius = 0;  // The mean norm of the residuals.
  // A block's bound applies only above this distance, because the gain does not
  // hold for near duplicates of a query.
  float block_floor = 0;
  // The distance of a neighbor is rarely less than the gain times the estimate
  // for its block, or times its distance in the primary space. In kGainUnit.
  uint8_t block_gain = 0;
  uint8_t row_gain = 1 / kGainUnit;
  // Nonzero if queries are measured from the list's centroid, because the
  // shared origin is so far away that their rounding would dominate.
  uint8_t has_own_origin = 0;
  // The share of the neighbor distance that limits the range of the gains, in
  // kGainUnit. It is 0 in a file, and a reader sets it by MeasureRangeShare.
  uint8_t range_share = 0;
};

struct ListEntry {
  ListId list_id = 0;
  RowPosition end = 0;  // The list begins where the previous entry ends.
  ListEncoding encoding;
};
static_assert(sizeof(ListEntry) == 20);

constexpr size_t GetRecordByteCount(size_t dimension) {
  return sizeof(RowId) + dimension * sizeof(float) + sizeof(uint32_t);
}

// Returns the CRC-32C of the centroids of `lists`, which must exist in `model`,
// and of its code basis. It binds the codes to both, independently of the
// fingerprint.
uint32_t ComputeCentroidChecksum(const RoutingModel& model,
                                 std::span<const ListEntry> lists,
                                 size_t axis_count);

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

// The checksum of a record in any other file: eight interleaved CRC-32C
// streams. Equal errors in two streams can cancel.
class RecordChecksum {
 public:
  // Adds all complete groups of `vector`.
  explicit RecordChecksum(std::span<const float> vector) {
    for (size_t i = 0; i + kGroupSize <= vector.size(); i += kGroupSize) {
      AddGroup(&vector[i]);
    }
  }

  // Takes the constructor's `vector`.
  uint32_t ComputeValue(RowPosition position, RowId id,
                        std::span<const float> vector) const {
    auto checksum = static_cast<uint32_t>(_mm_crc32_u64(~position, id));
    for (const float component : vector.last(vector.size() % kGroupSize)) {
      checksum = _mm_crc32_u32(checksum, std::bit_cast<uint32_t>(component));
    }
#pragma unroll
    for (size_t i = 0; i < kStreamCount; i += 2) {
      checksum = _mm_crc32_u64(checksum, streams_[i] << 32 | streams_[i + 1]);
    }
    return checksum;
  }

 private:
  static constexpr size_t kGroupSize = 16;
  static constexpr size_t kStreamCount = kGroupSize / 2;

  // Adds the next kGroupSize components.
  [[gnu::always_inline]] void AddGroup(const float* components) {
#pragma unroll
    for (size_t i = 0; i < kStreamCount; ++i) {
      uint64_t word = 0;
      std::memcpy(&word, &components[2 * i], sizeof(word));
      streams_[i] = _mm_crc32_u64(streams_[i], word);
    }
  }

  std::array<uint64_t, kStreamCount> streams_ = {};
};

// The fields of a record.
struct UnverifiedRecord {
  [[gnu::always_inline]] UnverifiedRecord(const char* bytes, size_t dimension)
      : vector(reinterpret_cast<const float*>(bytes + sizeof(id)), dimension) {
    std::memcpy(&id, bytes, sizeof(id));
    std::memcpy(&checksum, vector.data() + dimension, sizeof(checksum));
  }

  RowId id = 0;
  std::span<const float> vector;
  uint32_t checksum = 0;
};

}  // namespace sivf
