// Decides when to flush and which segments to merge or fold. Performs no I/O.

#pragma once

#include <cstdint>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/types.h"
#include "sivf/manifest.pb.h"

namespace sivf {

using Segments = std::vector<proto::SegmentInfo>;

// Outside of shards, a background merge multiplies the size of each input row's
// segment by at least this factor. See journal/merge-policy.md.
inline constexpr uint64_t kMergeFactor = 4;

// A shard with more segments of at most half of `segment_rows` merges at any
// factor, because each costs every query a lookup and a block of codes per
// list.
inline constexpr size_t kMaxSmallSegmentsPerShard = 3;

Segments GetSegments(const proto::Manifest& manifest);

std::vector<SegmentId> GetSegmentIds(const Segments& segments);

// Returns the rows that the bitmap does not mark: a bound on the live rows.
uint64_t CountUnmarkedRows(const proto::SegmentInfo& segment);
uint64_t CountUnmarkedRows(const Segments& segments);
uint64_t CountUnmarkedRows(const proto::Manifest& manifest);

// Such a segment is scanned exactly until a merge rewrites it.
inline bool HasLegacyFormat(const proto::SegmentInfo& segment) {
  return !segment.has_current_format();
}

struct TailState {
  uint64_t live_row_count = 0;
  uint64_t stored_row_count = 0;  // Including removed rows.
  Duration age{};                 // Of the oldest live row.
};

// Returns whether a background flush is due and can start.
bool ShouldFlush(const proto::Manifest& manifest, const TailState& tail);

// Returns whether a flush that is due may be paced and absorb segments: no
// node waits for its memory, and the tail is no backlog and did not fill at the
// rate of a bulk load.
bool IsRoutineFlush(const proto::Manifest& manifest, const TailState& tail);

// Returns the unlocked segments that a flush of `row_count` rows should rewrite
// together with them: the smallest ones of each shard, if their holders are
// live.
std::vector<SegmentId> SelectAbsorbedSegments(
    const proto::Manifest& manifest, uint64_t row_count,
    absl::FunctionRef<bool(const NodeId&)> is_live);

// Returns whether a merge has so few inputs that merging keeps up with flushes.
bool IsRoutineMerge(const Segments& inputs);

// Returns the inputs of the background merges of the next transaction, smallest
// first. Those of one merge are unlocked, have one fingerprint and shard, and
// are either several small segments or one with many deleted rows or a legacy
// format.
std::vector<Segments> PlanMerges(const proto::Manifest& manifest,
                                 uint64_t merge_factor = kMergeFactor);

// Returns groups of segments with one fingerprint each. Rewriting each group to
// equal segments of at most `segment_rows` rows leaves no deleted row, no
// legacy format and few segments, for which the function returns no group.
// Requires bitmaps that mark every row that is not live.
std::vector<Segments> PlanFullCompaction(const Segments& segments,
                                         uint64_t segment_rows);

// Returns the unlocked segments whose changes should be folded into bitmaps.
// All their holders are live, since each must sync the new bitmap.
// `count_changes` returns the number of changes after an index.
Segments SelectFoldInputs(const proto::Manifest& manifest,
                          absl::FunctionRef<uint64_t(LogIndex)> count_changes,
                          absl::FunctionRef<bool(const NodeId&)> is_live);

// Returns the unlocked segments with enough deleted rows for a rewrite.
Segments SelectReclaimableSegments(const proto::Manifest& manifest);

}  // namespace sivf
