#pragma once

#include <span>

#include "segment/scan/segment_scan.h"
#include "worker/live_segment.h"

namespace sivf {

// Accepts the rows that are live in a snapshot. Thread-safe.
class LiveRowFilter final : public RowFilter {
 public:
  // Retains both arguments.
  LiveRowFilter(std::span<const LiveSegment> segments,
                const ChangeSnapshot& changes)
      : segments_(segments), changes_(changes) {}

  bool MayBeLive(size_t segment_index, RowPosition position) const override {
    const auto& bitmap = segments_[segment_index].bitmap;
    return bitmap == nullptr || !bitmap->IsDeleted(position);
  }

  bool IsLive(size_t segment_index, RowPosition position,
              RowId id) const override {
    return segments_[segment_index].IsLive(changes_, position, id);
  }

  void PrefetchId(RowId id) const override { changes_.PrefetchId(id); }

 private:
  std::span<const LiveSegment> segments_;
  const ChangeSnapshot& changes_;
};

}  // namespace sivf
