#include "controller/policy/compaction_policy.h"

#include <algorithm>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "controller/policy/shards.h"
#include "metadata/manifest.h"
#include "metadata/segment_limits.h"
#include "metadata/state_limits.h"

namespace sivf {
namespace {

// Every query scans the tail, and every node holds it in memory.
constexpr uint64_t kFlushRowCount = 30'000;
constexpr uint64_t kFlushByteCount = uint64_t{64} << 20;
constexpr Duration kFlushAge = 30s;

// A flush into many shards disturbs the queries of the whole cluster for a
// moment, so it waits for more rows. See journal/cluster-throughput.md.
constexpr int kManyShardsCount = 64;
constexpr uint64_t kManyShardsFlushRowCount = 80'000;
constexpr Duration kManyShardsFlushAge = 60s;
// A flush builds a segment per shard. Unless the tail is full, that happens at
// most once per this interval in the whole cluster, on average.
constexpr Duration kFlushAgePerShard = 250ms;

// A tail that fills sooner than this grows faster than paced flushes empty it.
constexpr Duration kMinRoutineFlushAge = 2s;

// A flush rewrites up to this many rows of recent segments per row of the tail.
constexpr uint64_t kMaxAbsorbedRowsPerRow = 6;

// Smaller segments count as this size: rewriting them costs next to nothing.
constexpr uint64_t kMinTierRowCount = 1000;

// Bounds the rows that one transaction rewrites. All shards are due at about
// the same time, and their large merges must not all compete with queries at
// once.
constexpr uint64_t kMaxMergeBytes = uint64_t{256} << 20;

// A rewrite at this fraction writes at most three rows per row that it drops.
constexpr double kMaxDeletedFraction = 0.25;

// A full compaction does not rewrite rows to fill segments further than this.
constexpr double kSufficientFillFraction = 0.9;

// Small collections fold before kMaxFoldChangeCount, because only a fold
// reveals how many rows of a segment are deleted.
constexpr uint64_t kMinFoldChangeCount = 1000;
constexpr uint64_t kFoldJoinDivisor = 8;

using SegmentPointers = std::vector<const proto::SegmentInfo*>;

uint64_t CountOutputs(uint64_t row_count, uint64_t segment_rows) {
  return (row_count + segment_rows - 1) / segment_rows;
}

bool HasDeletedRows(const proto::SegmentInfo& segment) {
  return segment.deleted_row_count() > 0;
}

std::map<std::string, Segments> GroupByFingerprint(const Segments& segments) {
  std::map<std::string, Segments> groups;
  for (const proto::SegmentInfo& segment : segments) {
    groups[segment.fingerprint()].push_back(segment);
  }
  return groups;
}

bool HasManyShards(const proto::Manifest& manifest) {
  return manifest.shard_map().boundaries_size() > kManyShardsCount;
}

// Returns the stored tail rows at which a flush is due.
uint64_t GetFlushRowCount(const proto::Manifest& manifest) {
  return std::min(
      HasManyShards(manifest) ? kManyShardsFlushRowCount : kFlushRowCount,
      kFlushByteCount / (manifest.settings().dimension() * sizeof(float)));
}

Duration GetFlushAge(const proto::Manifest& manifest) {
  if (!HasManyShards(manifest)) return kFlushAge;
  return std::max(kManyShardsFlushAge,
                  kFlushAgePerShard * manifest.shard_map().boundaries_size());
}

// Returns those of `segments` that are unlocked and at most half full, smallest
// first.
SegmentPointers SelectSmallSegments(const proto::Manifest& manifest,
                                    SegmentPointers segments) {
  std::erase_if(segments, [&](const proto::SegmentInfo* segment) {
    return CountUnmarkedRows(*segment) >
               GetMaxSegmentRowCount(manifest.settings()) / 2 ||
           IsSegmentLocked(manifest, segment->segment_id());
  });
  std::ranges::sort(segments, {}, [](const proto::SegmentInfo* segment) {
    return CountUnmarkedRows(*segment);
  });
  return segments;
}

// Returns how many of the ascending `segments` to merge: the most that reach
// `merge_factor`. If none do and `is_forced`, those with the highest factor.
size_t CountMergeInputs(const SegmentPointers& segments, uint64_t segment_rows,
                        uint64_t merge_factor, bool is_forced) {
  size_t input_count = 0;
  uint64_t row_count = 0;
  double total_weight = 0;
  double min_factor = is_forced ? 1 : merge_factor;
  for (size_t i = 0; i < segments.size(); ++i) {
    row_count += CountUnmarkedRows(*segments[i]);
    // The output is more than half full, so it is never merged again.
    if (row_count > segment_rows) return i;
    const double weight =
        std::max(CountUnmarkedRows(*segments[i]), kMinTierRowCount);
    total_weight += weight;
    if (total_weight >= weight * min_factor) {
      input_count = i + 1;
      min_factor = std::min<double>(total_weight / weight, merge_factor);
    }
  }
  return input_count;
}

bool IsRewriteDue(const proto::Manifest& manifest,
                  const proto::SegmentInfo& segment) {
  return segment.deleted_row_count() >=
             kMaxDeletedFraction * segment.row_count() &&
         !IsSegmentLocked(manifest, segment.segment_id());
}

// Returns the inputs of one merge among `segments`, or none.
Segments SelectMergeInputs(const proto::Manifest& manifest,
                           const SegmentPointers& segments,
                           uint64_t merge_factor, bool is_shard) {
  SegmentPointers small = SelectSmallSegments(manifest, segments);
  small.resize(CountMergeInputs(
      small, GetMaxSegmentRowCount(manifest.settings()), merge_factor,
      /*is_forced=*/is_shard && small.size() > kMaxSmallSegmentsPerShard));
  Segments inputs;
  for (const proto::SegmentInfo* segment : small) inputs.push_back(*segment);
  if (!inputs.empty()) return inputs;
  for (const proto::SegmentInfo* segment : segments) {
    if (IsRewriteDue(manifest, *segment) ||
        (HasLegacyFormat(*segment) &&
         !IsSegmentLocked(manifest, segment->segment_id()))) {
      return {*segment};
    }
  }
  return {};
}

// Partitions `segments` into groups whose outputs are sufficiently full, except
// possibly the last.
std::vector<Segments> PackSegments(const Segments& segments,
                                   uint64_t segment_rows) {
  const auto get_capacity = [&](uint64_t row_count) {
    return CountOutputs(row_count, segment_rows) * segment_rows;
  };
  const auto is_filled = [&](uint64_t row_count) {
    return row_count > 0 &&
           row_count >= kSufficientFillFraction * get_capacity(row_count);
  };
  std::vector<Segments> groups;
  Segments remainder;
  uint64_t remainder_row_count = 0;
  for (const proto::SegmentInfo& segment : segments) {
    const uint64_t row_count = CountUnmarkedRows(segment);
    if (is_filled(row_count)) {
      groups.push_back({segment});
      continue;
    }
    if (is_filled(remainder_row_count) &&
        remainder_row_count + row_count > get_capacity(remainder_row_count)) {
      groups.push_back(std::exchange(remainder, {}));
      remainder_row_count = 0;
    }
    remainder.push_back(segment);
    remainder_row_count += row_count;
  }
  auto target = std::ranges::find_if(groups, [&](const Segments& group) {
    const uint64_t row_count = CountUnmarkedRows(group);
    return remainder_row_count > 0 &&
           row_count + remainder_row_count <= get_capacity(row_count);
  });
  if (target == groups.end()) target = groups.emplace(groups.end());
  target->insert(target->end(), remainder.begin(), remainder.end());
  return groups;
}

}  // namespace

Segments GetSegments(const proto::Manifest& manifest) {
  return {manifest.segments().begin(), manifest.segments().end()};
}

std::vector<SegmentId> GetSegmentIds(const Segments& segments) {
  std::vector<SegmentId> segment_ids;
  for (const proto::SegmentInfo& segment : segments) {
    segment_ids.push_back(segment.segment_id());
  }
  return segment_ids;
}

uint64_t CountUnmarkedRows(const proto::SegmentInfo& segment) {
  return segment.row_count() - segment.deleted_row_count();
}

uint64_t CountUnmarkedRows(const Segments& segments) {
  uint64_t row_count = 0;
  for (const auto& segment : segments) row_count += CountUnmarkedRows(segment);
  return row_count;
}

uint64_t CountUnmarkedRows(const proto::Manifest& manifest) {
  uint64_t row_count = 0;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    row_count += CountUnmarkedRows(segment);
  }
  return row_count;
}

bool ShouldFlush(const proto::Manifest& manifest, const TailState& tail) {
  if (!manifest.settings().auto_compaction() ||
      manifest.current_fingerprint().empty() ||
      std::ranges::any_of(manifest.transactions(),
                          &proto::Transaction::locks_tail)) {
    return false;
  }
  return IsFlushRequested(manifest) ||
         tail.stored_row_count >= GetFlushRowCount(manifest) ||
         (tail.live_row_count > 0 && tail.age >= GetFlushAge(manifest));
}

bool IsRoutineFlush(const proto::Manifest& manifest, const TailState& tail) {
  return !IsFlushRequested(manifest) && tail.age >= kMinRoutineFlushAge &&
         tail.stored_row_count <= 2 * GetFlushRowCount(manifest);
}

std::vector<SegmentId> SelectAbsorbedSegments(
    const proto::Manifest& manifest, uint64_t row_count,
    absl::FunctionRef<bool(const NodeId&)> is_live) {
  const ShardLayout layout(manifest);
  std::vector<SegmentId> segment_ids;
  for (const PlacementGroup& shard : layout.GetShards()) {
    const uint64_t max_row_count = std::min<uint64_t>(
        GetMaxSegmentRowCount(manifest.settings()) / 2,
        std::max(kMinTierRowCount, kMaxAbsorbedRowsPerRow * row_count /
                                       layout.GetShards().size()));
    uint64_t absorbed_row_count = 0;
    for (const proto::SegmentInfo* segment :
         SelectSmallSegments(manifest, shard.segments)) {
      absorbed_row_count += CountUnmarkedRows(*segment);
      if (absorbed_row_count > max_row_count ||
          !std::ranges::all_of(segment->node_ids(), is_live)) {
        break;
      }
      segment_ids.push_back(segment->segment_id());
    }
  }
  return segment_ids;
}

bool IsRoutineMerge(const Segments& inputs) {
  return inputs.size() <= 2 * kMergeFactor;
}

std::vector<Segments> PlanMerges(const proto::Manifest& manifest,
                                 uint64_t merge_factor) {
  const proto::CollectionSettings& settings = manifest.settings();
  if (!settings.auto_compaction()) return {};
  const ShardLayout layout(manifest);
  std::vector<Segments> merges;
  std::map<std::string_view, SegmentPointers> unsharded_groups;
  for (const proto::SegmentInfo* segment : layout.GetUnshardedSegments()) {
    unsharded_groups[segment->fingerprint()].push_back(segment);
  }
  for (const auto& [fingerprint, segments] : unsharded_groups) {
    merges.push_back(SelectMergeInputs(manifest, segments, merge_factor,
                                       /*is_shard=*/false));
  }
  for (const PlacementGroup& shard : layout.GetShards()) {
    merges.push_back(SelectMergeInputs(manifest, shard.segments, merge_factor,
                                       /*is_shard=*/true));
  }
  std::erase_if(merges, [](const Segments& inputs) { return inputs.empty(); });
  std::ranges::sort(merges, {}, [](const Segments& inputs) {
    return CountUnmarkedRows(inputs);
  });
  size_t merge_count = 0;
  for (uint64_t byte_count = 0;
       merge_count < merges.size() && byte_count < kMaxMergeBytes;) {
    byte_count += CountUnmarkedRows(merges[merge_count++]) *
                  settings.dimension() * sizeof(float);
  }
  merges.resize(merge_count);
  return merges;
}

Segments SelectReclaimableSegments(const proto::Manifest& manifest) {
  Segments segments;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    if (IsRewriteDue(manifest, segment)) segments.push_back(segment);
  }
  return segments;
}

std::vector<Segments> PlanFullCompaction(const Segments& segments,
                                         uint64_t segment_rows) {
  std::vector<Segments> plan;
  for (const auto& [fingerprint, inputs] : GroupByFingerprint(segments)) {
    for (Segments& group : PackSegments(inputs, segment_rows)) {
      if (std::ranges::any_of(group, HasDeletedRows) ||
          std::ranges::any_of(group, HasLegacyFormat) ||
          CountOutputs(CountUnmarkedRows(group), segment_rows) < group.size()) {
        plan.push_back(std::move(group));
      }
    }
  }
  return plan;
}

Segments SelectFoldInputs(const proto::Manifest& manifest,
                          absl::FunctionRef<uint64_t(LogIndex)> count_changes,
                          absl::FunctionRef<bool(const NodeId&)> is_live) {
  const uint64_t threshold = std::min(
      std::clamp<uint64_t>(kMaxDeletedFraction * CountUnmarkedRows(manifest),
                           kMinFoldChangeCount, kMaxFoldChangeCount),
      (GetMaxChangeCount(manifest) / 4) + 1);
  SegmentPointers segments;
  bool is_due = false;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    const uint64_t change_count = count_changes(segment.base_index());
    // Nearly all segments join, or the next fold would be due much sooner, and
    // the history would keep most of its changes.
    if (change_count >= threshold / kFoldJoinDivisor &&
        !IsSegmentLocked(manifest, segment.segment_id()) &&
        std::ranges::all_of(segment.node_ids(), is_live)) {
      segments.push_back(&segment);
      is_due |= change_count >= threshold;
    }
  }
  if (!is_due) return {};
  Segments inputs;
  for (const proto::SegmentInfo* segment : segments) inputs.push_back(*segment);
  return inputs;
}

}  // namespace sivf
