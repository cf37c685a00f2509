// The layout of a segment file, which docs/file-formats.md describes: a header,
// the sections, a section table, and a checksum of the header and the table.

#pragma once

#include <nmmintrin.h>

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

#include "base/types.h"
#include "routing/routing_model.h"

namespace sivf {

// Position of a row in its segment. Rows are grouped by ascending list ID.
using RowPosition = uint32_t;

inline constexpr uint64_t kMaxSegmentRowCount = uint64_t{1} << 31;
inline constexpr std::array kSegmentMagic = {'s', 'i', 'v', 'f',
                                             '.', 's', 'e', 'g'};
inline constexpr uint32_t kSegmentVersion = 1;
inline constexpr size_t kSectionAlignment = 64;
// A shorter list is never divided into sub-lists.
inline constexpr size_t kMinDividedRowCount = 256;

struct SegmentHeader {
  std::array<char, 8> magic = kSegmentMagic;
  uint32_t version = kSegmentVersion;
  uint32_t section_count = 0;
  uint64_t row_count = 0;
  uint32_t dimension = 0;
  uint32_t centroid_checksum = 0;  // See ComputeCentroidChecksum.
  std::array<char, 64> fingerprint{};
};
static_assert(sizeof(SegmentHeader) == 96);

// Readers ignore other kinds.
enum class SectionKind : uint32_t {
  kRecords = 1,  // Per position: RowId, float32 components, record checksum.
  kCodes = 2,    // Per list or sub-list, a run as in kernels/code_scan.h.
  kLists = 3,    // A ListEntry per non-empty list, by ascending list ID.
  kRowIds = 4,   // Per position: RowId.
  kIdIndex = 5,  // Every RowPosition, by ascending row ID.
  kRefinements = 6,   // Per position: the words of segment/refiner.h.
  kDividedLists = 7,  // A DividedListEntry per divided list, by ascending ID.
  kSubLists = 8,     // Per divided list: the words of segment/sub_list_table.h.
  kAttributes = 16,  // AttributeColumns; absent if no row has an attribute.
};

struct SectionEntry {
  SectionKind kind{};
  uint32_t checksum = 0;  // CRC-32C; 0 for kRecords.
  uint64_t offset = 0;
  uint64_t byte_count = 0;
};
static_assert(sizeof(SectionEntry) == 24);

struct ListEntry {
  ListId list_id = 0;
  RowPosition end = 0;  // The list begins where the previous entry ends.
};

struct DividedListEntry {
  ListId list_id = 0;
  uint32_t sub_list_count = 0;
  // The angle at a sub-list's centroid between a query and a neighbor rarely
  // has a lower squared sine.
  float min_squared_sine = 0;
  // A sub-list's bound applies only above this distance, because near
  // duplicates of a query have smaller angles.
  float min_bound = 0;
};

constexpr size_t GetRecordByteCount(size_t dimension) {
  return sizeof(RowId) + dimension * sizeof(float) + sizeof(uint32_t);
}

// Returns the CRC-32C of the centroids of `lists`, which must exist in `model`.
// It binds the codes to their centroids independently of the fingerprint.
uint32_t ComputeCentroidChecksum(const RoutingModel& model,
                                 std::span<const ListEntry> lists);

// Returns the checksum of a record. Four interleaved CRC-32C streams hide the
// latency of the instruction. Including `position` detects misplaced writes.
inline uint32_t ComputeRecordChecksum(RowPosition position, RowId id,
                                      std::span<const float> vector) {
  constexpr size_t kStreamCount = 4;
  constexpr size_t kGroupSize = 2 * kStreamCount;
  std::array<uint64_t, kStreamCount> streams = {~position};
  for (; vector.size() >= kGroupSize; vector = vector.subspan(kGroupSize)) {
    for (size_t i = 0; i < kStreamCount; ++i) {
      uint64_t word = 0;
      std::memcpy(&word, &vector[2 * i], sizeof(word));
      streams[i] = _mm_crc32_u64(streams[i], word);
    }
  }
  auto checksum = static_cast<uint32_t>(_mm_crc32_u64(streams[0], id));
  for (const float component : vector) {
    checksum = _mm_crc32_u32(checksum, std::bit_cast<uint32_t>(component));
  }
  for (size_t i = 1; i < kStreamCount; ++i) {
    checksum = _mm_crc32_u64(checksum, streams[i] << 32);
  }
  return checksum;
}

}  // namespace sivf
