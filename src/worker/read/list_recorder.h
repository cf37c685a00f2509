#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "segment/scan/segment_scan.h"
#include "worker/live_segment.h"

namespace sivf {

// Decides the liveness of the rows of one scan, and remembers where the live
// ones are, since every candidate is among them. Not thread-safe.
class ListRecorder final : public RowFilter {
 public:
  // Retains both arguments.
  ListRecorder(std::span<const LiveSegment> segments,
               const ChangeSnapshot& changes)
      : segments_(segments), changes_(changes) {}

  bool IsLive(size_t segment_index, RowPosition position,
              RowId id) const override;
  void PrefetchRow(size_t segment_index, RowPosition position,
                   RowId id) const override;

  // Sets Candidate::list_index of the candidates that the scan has added to
  // `result`. `first_list_index` is that of the segments' model.
  void SetListIndexes(uint32_t first_list_index, TopK& result) const;

 private:
  std::span<const LiveSegment> segments_;
  const ChangeSnapshot& changes_;
  // The segment index and the position of each live row.
  mutable absl::flat_hash_map<RowId, std::pair<uint32_t, RowPosition>> rows_;
};

}  // namespace sivf
