#include "controller/procedures/shuffle.h"

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "controller/steps/planning.h"
#include "metadata/manifest.h"
#include "metadata/segment_limits.h"

namespace sivf {
namespace {

// Spans a change of the log's leader.
constexpr Duration kSnapshotTimeout = 10s;

// Yields the number of rows that the existing shards will receive besides those
// of `segments`: the tail's, and those flushed since `segments` were locked.
// The snapshot is at least as recent as any that a worker has counted rows in.
Task<absl::StatusOr<uint64_t>> CountPendingRows(const Scope& scope,
                                                const Segments& segments) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const Snapshot snapshot,
      co_await scope.term.GetCollection()->GetFreshSnapshot(
          scope.term.GetLoop().GetTime() + kSnapshotTimeout));
  const proto::Manifest& manifest = *snapshot.manifest;
  if (ShardLayout(manifest).GetShards().empty()) co_return 0;
  std::vector<SegmentId> counted_ids = GetSegmentIds(segments);
  std::ranges::sort(counted_ids);
  uint64_t row_count = snapshot.tail.GetRowCount();
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    if (segment.fingerprint() == manifest.current_fingerprint() &&
        !std::ranges::binary_search(counted_ids, segment.segment_id())) {
      row_count += CountUnmarkedRows(segment);
    }
  }
  co_return row_count;
}

// Returns the number of segments that a rewrite of [begin, end) produces.
uint64_t CountOutputSegments(const ListSizes& sizes, ListId begin, ListId end,
                             uint64_t segment_rows) {
  const ListBoundaries ranges =
      DivideIntoSegments(sizes, begin, end, segment_rows);
  uint64_t count = 0;
  for (size_t i = 0; i + 1 < ranges.size(); ++i) {
    count += (sizes.CountRows(ranges[i], ranges[i + 1]) + segment_rows - 1) /
             segment_rows;
  }
  return count;
}

// Returns for each shard whether a full compaction rewrites it.
std::vector<bool> FindFragmentedShards(const ShardLayout& layout,
                                       const Segments& segments,
                                       const ListSizes& sizes,
                                       uint64_t segment_rows) {
  const ListBoundaries& boundaries = layout.GetBoundaries();
  std::vector<bool> is_fragmented;
  for (size_t i = 0; i + 1 < boundaries.size(); ++i) {
    is_fragmented.push_back(layout.GetShards()[i].segments.size() >
                            CountOutputSegments(sizes, boundaries[i],
                                                boundaries[i + 1],
                                                segment_rows));
  }
  for (const proto::SegmentInfo& segment : segments) {
    const size_t first = layout.FindListShard(segment.list_begin());
    const size_t last = layout.FindListShard(segment.list_end() - 1);
    if (first == last && segment.deleted_row_count() == 0 &&
        !HasLegacyFormat(segment)) {
      continue;
    }
    for (size_t i = first; i <= last; ++i) is_fragmented[i] = true;
  }
  return is_fragmented;
}

// Clears the flag of each shard that an earlier attempt of the job `job_id` has
// finished, although later writes have fragmented it a little.
void SkipFinishedShards(const ShardLayout& layout, LogIndex job_id,
                        std::vector<bool>& is_rewritten) {
  for (size_t i = 0; i < is_rewritten.size(); ++i) {
    const PlacementGroup& shard = layout.GetShards()[i];
    if (!HasOverlappingSegments(shard) &&
        std::ranges::all_of(shard.segments, [&](const auto* segment) {
          return segment->file().owner_id() > job_id;
        })) {
      is_rewritten[i] = false;
    }
  }
}

// Yields no boundaries if the collection needs no shards. Otherwise `sizes`
// counts the live rows of `segments`, which are those of the current model.
Task<absl::StatusOr<ListBoundaries>> ChooseBoundaries(const Scope& scope,
                                                      const Segments& segments,
                                                      ListSizes& sizes) {
  const auto manifest = scope.term.GetManifest();
  const size_t worker_count = scope.term.GetNodes().CountExpectedWorkers();
  SIVF_CO_ASSIGN_OR_RETURN(uint64_t pending_row_count,
                           co_await CountPendingRows(scope, segments));
  if (ChooseShardCount(*manifest,
                       CountUnmarkedRows(segments) + pending_row_count,
                       worker_count) == 0) {
    co_return ListBoundaries();
  }
  scope.ReportProgress("counting the rows of each list");
  SIVF_CO_ASSIGN_OR_RETURN(
      sizes, co_await CountLiveListRows(
                 scope, segments,
                 *FindModel(*manifest, manifest->current_fingerprint())));
  SIVF_CO_ASSIGN_OR_RETURN(pending_row_count,
                           co_await CountPendingRows(scope, segments));
  co_return DivideIntoShards(
      sizes, ShardLayout(*manifest).GetBoundaries(),
      ChooseShardCount(
          *manifest,
          sizes.CountRows(0, sizes.GetListCount()) + pending_row_count,
          worker_count),
      pending_row_count);
}

bool AreEqual(const proto::ShardMap& left, const proto::ShardMap& right) {
  return left.fingerprint() == right.fingerprint() &&
         std::ranges::equal(left.boundaries(), right.boundaries());
}

// The state of one ShuffleSegments call.
class Shuffle {
 public:
  Shuffle(const proto::Manifest& manifest, ShufflePlan plan)
      : plan_(std::move(plan)),
        initial_map_(manifest.shard_map()),
        map_(plan_.shards.MakeShardMap()),
        is_finished_(plan_.is_rewritten.size()) {}

  RemainingGroups FindRemaining(const proto::Manifest& manifest) const {
    RemainingGroups remaining;
    if (!IsCurrent(manifest)) return remaining;
    const ShardLayout layout(manifest, plan_.shards.boundaries);
    for (const proto::SegmentInfo* segment : layout.GetUnshardedSegments()) {
      if (segment->fingerprint() == map_.fingerprint()) {
        remaining.first.push_back({{segment}});
      }
    }
    for (size_t i = 0; i < is_finished_.size(); ++i) {
      PlacementGroup shard = layout.GetShards()[i];
      std::erase_if(shard.segments, [&](const proto::SegmentInfo* segment) {
        return !plan_.is_rewritten[i] &&
               segment->segment_id() <= plan_.max_kept_segment_id;
      });
      if (!is_finished_[i] && !shard.segments.empty() &&
          (plan_.is_rewritten[i] || HasOverlappingSegments(shard))) {
        remaining.later.push_back(std::move(shard));
      }
    }
    return remaining;
  }

  Task<absl::Status> RunStep(const Transaction& transaction) {
    const Scope& scope = transaction.GetScope();
    const auto manifest = scope.term.GetManifest();
    const Segments& sources = transaction.GetSegments();
    LogInfo("collection %s: rewriting %d rows of %d segments into %d shards",
            scope.term.GetCollection()->GetName(), CountUnmarkedRows(sources),
            sources.size(), is_finished_.size());
    SIVF_CO_ASSIGN_OR_RETURN(Segments outputs,
                             co_await BuildShardSegments(
                                 scope, plan_.shards, sources,
                                 GetMaxSegmentRowCount(manifest->settings())));
    proto::CommitTransactions edit;
    RemoveSegments(sources, edit);
    transaction.AddSegments(std::move(outputs), edit);
    SIVF_CO_RETURN_IF_ERROR(co_await Commit(transaction, std::move(edit)));
    const ListBoundaries& boundaries = plan_.shards.boundaries;
    for (const proto::SegmentInfo& source : sources) {
      const auto end =
          std::ranges::upper_bound(boundaries, source.list_begin());
      if (source.list_end() <= *end) {
        is_finished_[end - boundaries.begin() - 1] = true;
      }
    }
    co_return absl::OkStatus();
  }

  // Commits the shards if they differ and no step has had to move a row.
  Task<absl::Status> CommitMap(Term& term) const {
    if (!NeedsMap(*term.GetManifest())) co_return absl::OkStatus();
    SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                             co_await LockSegments(term, {}));
    co_return co_await Commit(*transaction, {});
  }

 private:
  // A job may run between two steps of background work, and void its plan.
  bool IsCurrent(const proto::Manifest& manifest) const {
    return manifest.current_fingerprint() == map_.fingerprint() &&
           (AreEqual(manifest.shard_map(), initial_map_) ||
            AreEqual(manifest.shard_map(), map_));
  }

  bool NeedsMap(const proto::Manifest& manifest) const {
    return IsCurrent(manifest) && !AreEqual(manifest.shard_map(), map_);
  }

  Task<absl::Status> Commit(const Transaction& transaction,
                            proto::CommitTransactions edit) const {
    if (NeedsMap(*transaction.GetScope().term.GetManifest())) {
      *edit.mutable_shard_map() = map_;
    }
    return transaction.Commit(std::move(edit));
  }

  const ShufflePlan plan_;
  const proto::ShardMap initial_map_;
  const proto::ShardMap map_;
  std::vector<bool> is_finished_;  // For each shard.
};

}  // namespace

Task<absl::StatusOr<ShufflePlan>> PlanShuffle(const StepRunner& runner,
                                              const Transaction& transaction,
                                              Segments segments, bool is_full) {
  const Scope& scope = transaction.GetScope();
  Term& term = scope.term;
  const auto manifest = term.GetManifest();
  std::erase_if(segments, [&](const proto::SegmentInfo& segment) {
    return segment.fingerprint() != manifest->current_fingerprint();
  });
  ListSizes sizes({});
  SIVF_CO_ASSIGN_OR_RETURN(const ListBoundaries boundaries,
                           co_await ChooseBoundaries(scope, segments, sizes));
  ShufflePlan plan{.max_kept_segment_id = manifest->last_segment_id()};
  if (boundaries.empty()) {
    proto::CommitTransactions edit;
    edit.mutable_shard_map();
    SIVF_CO_RETURN_IF_ERROR(co_await transaction.Commit(std::move(edit)));
    co_return plan;
  }
  if (ShardLayout(*manifest).GetShards().empty()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        plan.shards,
        PlaceNewShards(term,
                       *FindModel(*manifest, manifest->current_fingerprint()),
                       boundaries));
  } else {
    SIVF_CO_ASSIGN_OR_RETURN(
        plan.shards, co_await PlaceCurrentShards(term, boundaries,
                                                 sizes.CountRows(boundaries)));
  }
  plan.is_rewritten = co_await RunPlanning(term, segments.size(), [&] {
    if (!is_full) return std::vector<bool>(boundaries.size() - 1);
    const ShardLayout layout(*manifest, boundaries);
    std::vector<bool> is_rewritten = FindFragmentedShards(
        layout, segments, sizes, GetMaxSegmentRowCount(manifest->settings()));
    // No shard is finished while a segment spans a boundary.
    if (!runner.FitsInOneStep(*manifest) &&
        std::ranges::all_of(segments, [&](const proto::SegmentInfo& segment) {
          return layout.FindSegmentShard(segment).has_value();
        })) {
      SkipFinishedShards(layout, scope.job_id, is_rewritten);
    }
    return is_rewritten;
  });
  SIVF_CO_RETURN_IF_ERROR(scope.CheckActive());
  SIVF_CO_RETURN_IF_ERROR(co_await AbortTransaction(term, transaction.GetId()));
  co_return plan;
}

Task<absl::Status> ShuffleSegments(StepRunner& runner, ShufflePlan plan) {
  if (!plan.shards.HasShards()) co_return absl::OkStatus();
  Term& term = runner.GetScope().term;
  Shuffle shuffle(*term.GetManifest(), std::move(plan));
  SIVF_CO_RETURN_IF_ERROR(co_await runner.RunSteps(
      [&](const proto::Manifest& manifest) {
        return shuffle.FindRemaining(manifest);
      },
      [&](const Transaction& transaction, const std::vector<Segments>&) {
        return shuffle.RunStep(transaction);
      }));
  co_return co_await shuffle.CommitMap(term);
}

Task<absl::Status> ReshardCollection(Term& term) {
  const auto manifest = term.GetManifest();
  std::vector<SegmentId> segment_ids;
  for (const proto::SegmentInfo& segment : manifest->segments()) {
    if (segment.fingerprint() == manifest->current_fingerprint()) {
      segment_ids.push_back(segment.segment_id());
    }
  }
  const Scope scope{.term = term, .yields_to_jobs = true};
  StepRunner runner(scope);
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockSegments(term, std::move(segment_ids)));
  SIVF_CO_ASSIGN_OR_RETURN(
      ShufflePlan plan,
      co_await PlanShuffle(runner, *transaction, transaction->GetSegments(),
                           /*is_full=*/false));
  co_return co_await ShuffleSegments(runner, std::move(plan));
}

}  // namespace sivf
