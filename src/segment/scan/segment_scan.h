#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/status.h"
#include "codec/scan_margins.h"
#include "kernels/removed_row_keys.h"
#include "kernels/top_k.h"
#include "segment/format/segment.h"

namespace sivf {

class PreparedQuery;

enum class Precision : uint8_t {
  kQuantized,  // Estimated lower bounds may discard rows; see Candidate::key.
  kExact,      // The true top k of the probed lists.
};

// Decides which rows of the scanned segments exist. `segment_index` refers to
// the `segments` argument of ScanSegments. Thread-safe.
class RowFilter {
 public:
  virtual ~RowFilter() = default;

  // Returns false if the position alone shows that the row is not live. Such a
  // row is read only for ScanQuery::removed_keys.
  virtual bool MayBeLive(size_t /*segment_index*/,
                         RowPosition /*position*/) const {
    return true;
  }

  // Called only for rows that MayBeLive and pass the current threshold.
  virtual bool IsLive(size_t segment_index, RowPosition position,
                      RowId id) const = 0;

  // Announces a call of IsLive for the row `id`.
  virtual void PrefetchId(RowId /*id*/) const {}

  // Returns null, or a mask as in attributes/row_mask.h. Outside it, no row of
  // the probed lists is live or the original of a live duplicate.
  virtual const uint64_t* GetRowMask(size_t /*segment_index*/) const {
    return nullptr;
  }
};

struct ScanOptions {
  Precision precision = Precision::kQuantized;
  uint32_t first_list_index = 0;  // The Candidate::list_index of list 0.
};

struct ScanQuery {
  void RecordRemovedRow(double key) {
    if (removed_keys.has_value()) removed_keys->Offer(key);
  }

  std::span<const float> vector;
  // Distinct lists of the segments' model. Nearest first is fastest.
  std::span<const ListId> list_ids;
  // Receives the live rows. Candidates already in it tighten the threshold.
  TopK* result = nullptr;
  ScanMargins margins;  // Of Precision::kQuantized.
  // Incremented by the number of rows in the probed lists.
  uint64_t scanned_row_count = 0;
  // Incremented by the number of records that are read for the query.
  uint64_t read_row_count = 0;
  // If not null, `vector` as prepared for a codec that still exists. That saves
  // time in the segments of this codec, and changes no result.
  const PreparedQuery* prepared = nullptr;
  // If present, receives the keys of the rows that are not live, at least up to
  // the final threshold of `result`. Requires a RowFilter without masks.
  std::optional<RemovedRowKeys> removed_keys;
};

// Scans the probed lists of `segments`, which all have one fingerprint, on the
// calling thread. Segments without codes are scanned exactly. The kept
// candidates do not depend on the instruction set, nor on how queries, lists or
// segments are ordered or divided among calls, and number k whenever the probed
// lists hold k live rows. A row that equals the query has its distance as its
// key. Returns DataLoss, with `corrupt_segment_index` set, if a row fails its
// checksum.
absl::Status ScanSegments(std::span<const Segment* const> segments,
                          const RowFilter& filter, const ScanOptions& options,
                          std::span<ScanQuery> queries,
                          size_t& corrupt_segment_index);

}  // namespace sivf
