#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/status.h"
#include "kernels/top_k.h"
#include "segment/format/segment.h"

namespace sivf {

enum class Precision : uint8_t {
  kQuantized,  // Estimated lower bounds may discard rows; see Candidate::key.
  kExact,      // The true top k of the probed lists.
};

// Decides which rows of the scanned segments exist. Thread-safe.
class RowFilter {
 public:
  virtual ~RowFilter() = default;

  // `segment_index` refers to the `segments` argument of ScanSegments. Called
  // only for rows that pass the current threshold.
  virtual bool IsLive(size_t segment_index, RowPosition position,
                      RowId id) const = 0;

  // Announces a call of IsLive with the same arguments.
  virtual void PrefetchRow(size_t /*segment_index*/, RowPosition /*position*/,
                           RowId /*id*/) const {}

  // Returns a mask as in attributes/row_mask.h, outside which no row of the
  // probed lists is live. Null for all segments or for none.
  virtual const uint64_t* GetRowMask(size_t /*segment_index*/) const {
    return nullptr;
  }
};

struct ScanQuery {
  std::span<const float> vector;
  // Distinct lists of the segments' model. Nearest first is fastest.
  std::span<const ListId> list_ids;
  // Receives the live rows. Candidates already in it tighten the threshold.
  TopK* result = nullptr;
  // Incremented by the number of rows in the probed lists.
  uint64_t scanned_row_count = 0;
};

// Scans the probed lists of `segments`, which all have one fingerprint, on the
// calling thread. The kept candidates do not depend on the instruction set, nor
// on how queries or segments are ordered or divided among calls, and number k
// whenever the probed lists hold k live rows. Returns DataLoss, with
// `corrupt_segment_index` set, if a row fails its checksum.
absl::Status ScanSegments(std::span<const Segment* const> segments,
                          const RowFilter& filter, Precision precision,
                          std::span<ScanQuery> queries,
                          size_t& corrupt_segment_index);

}  // namespace sivf
