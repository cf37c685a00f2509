#include "controller/procedures/merge.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <map>
#include <string>
#include <utility>

#include "controller/policy/shards.h"
#include "controller/procedures/shuffle.h"
#include "controller/steps/bitmap_step.h"
#include "controller/steps/build_step.h"
#include "controller/steps/planning.h"
#include "controller/steps/step_runner.h"
#include "controller/steps/transaction.h"
#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"
#include "metadata/segment_limits.h"

namespace sivf {
namespace {

// Replaces each group of locked segments, which has one fingerprint, and
// commits that. A group within a shard stays on its
// holders.
Task<absl::Status> RewriteGroups(const Transaction& transaction,
                                 std::vector<Segments> groups, Pacing pacing,
                                 bool reclaims_space = false) {
  Scope scope = transaction.GetScope();
  scope.reclaims_space = reclaims_space;
  SIVF_CO_RETURN_IF_ERROR(scope.CheckActive());
  const auto manifest = scope.term.GetManifest();
  const ShardLayout layout(*manifest);
  Segments replaced;
  std::map<std::string, std::vector<TaskInput>> inputs_by_fingerprint;
  for (const Segments& group : groups) {
    replaced.insert(replaced.end(), group.begin(), group.end());
    if (CountUnmarkedRows(group) == 0) continue;
    TaskInput& input =
        inputs_by_fingerprint[group.front().fingerprint()].emplace_back(
            MakeSegmentInput(group));
    const std::optional<size_t> shard = layout.FindSegmentShard(group.front());
    if (shard.has_value()) {
      input.shard_node_ids = layout.GetShards()[*shard].GetHolders();
    }
  }
  proto::CommitTransactions edit;
  RemoveSegments(replaced, edit);
  Placement placement = MakePlacementWithout(scope.term, replaced);
  for (auto& [fingerprint, inputs] : inputs_by_fingerprint) {
    SIVF_CO_ASSIGN_OR_RETURN(
        Segments segments,
        co_await BuildSegments(
            scope,
            {std::move(inputs), *FindModel(*manifest, fingerprint),
             GetMaxSegmentRowCount(manifest->settings()), pacing},
            placement));
    transaction.AddSegments(std::move(segments), edit);
  }
  co_return co_await transaction.Commit(std::move(edit));
}

Task<absl::Status> RewriteStepGroups(const Transaction& transaction,
                                     std::vector<Segments> groups) {
  return RewriteGroups(transaction, std::move(groups), Pacing::kFullSpeed);
}

// Yields the locked segments with an exact `deleted_row_count`. The bitmaps
// that are written to count the rows are never published.
Task<absl::StatusOr<Segments>> CountDeletedRows(
    const Transaction& transaction) {
  const Scope& scope = transaction.GetScope();
  const Snapshot snapshot = scope.term.GetCollection()->GetLatestSnapshot();
  Segments segments = transaction.GetSegments();
  BitmapPlan plan;
  std::vector<size_t> target_indexes;
  for (size_t i = 0; i < segments.size(); ++i) {
    if (snapshot.changes.CountChanges(segments[i].base_index()) == 0 &&
        snapshot.edits.GetLoadAfter(GetEditIndex(segments[i])).delete_count ==
            0) {
      continue;
    }
    plan.targets.push_back(segments[i]);
    target_indexes.push_back(i);
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::vector<SegmentCopy> copies,
      co_await RetryStep(scope, [&] { return BuildBitmaps(scope, plan); }));
  for (size_t i = 0; i < copies.size(); ++i) {
    segments[target_indexes[i]].set_deleted_row_count(
        copies[i].segment.deleted_row_count());
  }
  co_return segments;
}

// Returns the IDs of each group of a full compaction outside of `shards`. Omits
// the segments that an earlier attempt of the job has written, unless they have
// since become mergeable.
std::vector<std::vector<SegmentId>> PlanUnshardedGroups(
    const proto::Manifest& manifest, Segments segments, const ShardPlan& shards,
    LogIndex last_source_owner_id) {
  std::erase_if(segments, [&](const proto::SegmentInfo& segment) {
    return shards.HasShards() &&
           segment.fingerprint() == shards.model.fingerprint();
  });
  std::vector<std::vector<SegmentId>> groups;
  for (const Segments& group : PlanFullCompaction(
           segments, GetMaxSegmentRowCount(manifest.settings()))) {
    if (group.size() > 1 ||
        group.front().file().owner_id() <= last_source_owner_id) {
      groups.push_back(GetSegmentIds(group));
    }
  }
  return groups;
}

RemainingGroups FindRemainingGroups(
    const proto::Manifest& manifest,
    const std::vector<std::vector<SegmentId>>& groups) {
  RemainingGroups remaining;
  for (const std::vector<SegmentId>& segment_ids : groups) {
    PlacementGroup group;
    for (const SegmentId segment_id : segment_ids) {
      if (const auto* segment = FindSegment(manifest, segment_id)) {
        group.segments.push_back(segment);
      }
    }
    if (!group.segments.empty()) remaining.first.push_back(std::move(group));
  }
  return remaining;
}

using SegmentLocker = std::function<Task<TransactionResult>(SegmentId)>;

Task<absl::Status> RewriteSegment(SegmentId segment_id,
                                  const SegmentLocker& lock_segment) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await lock_segment(segment_id));
  const Segments& locked = transaction->GetSegments();
  const auto segment =
      std::ranges::find(locked, segment_id, &proto::SegmentInfo::segment_id);
  if (segment == locked.end()) co_return absl::OkStatus();
  co_return co_await RewriteGroups(*transaction,
                                   std::vector(1, Segments(1, *segment)),
                                   Pacing::kFullSpeed, /*reclaims_space=*/true);
}

Task<absl::Status> RewriteSeparately(Term& term, Segments segments,
                                     SegmentLocker lock_segment) {
  std::ranges::sort(segments, {}, [](const proto::SegmentInfo& segment) {
    return CountUnmarkedRows(segment);
  });
  for (const SegmentId segment_id : GetSegmentIds(segments)) {
    absl::Status status = co_await RewriteSegment(segment_id, lock_segment);
    if (absl::IsResourceExhausted(status)) {
      // Waits for the removal of the earlier inputs and of the failed output.
      co_await SleepFor(term.GetLoop(), kGarbageCollectionDelay);
      status = co_await RewriteSegment(segment_id, lock_segment);
    }
    SIVF_CO_RETURN_IF_ERROR(status);
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::Status> MergeSegments(Term& term, std::vector<Segments> groups) {
  std::vector<SegmentId> segment_ids;
  for (const Segments& group : groups) {
    std::ranges::copy(GetSegmentIds(group), std::back_inserter(segment_ids));
  }
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockSegments(term, std::move(segment_ids)));
  // A move or fold may have changed the segments before they were locked.
  for (Segments& group : groups) {
    for (proto::SegmentInfo& segment : group) {
      segment = *std::ranges::lower_bound(transaction->GetSegments(),
                                          segment.segment_id(), {},
                                          &proto::SegmentInfo::segment_id);
    }
  }
  const Pacing pacing = std::ranges::all_of(groups, IsRoutineMerge)
                            ? Pacing::kPaced
                            : Pacing::kFullSpeed;
  co_return co_await RewriteGroups(*transaction, std::move(groups), pacing);
}

Task<absl::Status> MergeAllSegments(const Scope& job) {
  job.ReportProgress("counting deleted rows");
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockForJob(job, {.segments = true}));
  // It only counts rows, and cannot be divided.
  transaction->PreventHistoryAbort();
  SIVF_CO_ASSIGN_OR_RETURN(Segments segments,
                           co_await CountDeletedRows(*transaction));
  const auto manifest = job.term.GetManifest();
  const SegmentReservation reservation(job.term, manifest->last_segment_id());
  StepRunner runner(job);
  SIVF_CO_ASSIGN_OR_RETURN(
      ShufflePlan plan,
      co_await PlanShuffle(runner, *transaction, segments, /*is_full=*/true));
  const auto groups = co_await RunPlanning(job.term, segments.size(), [&] {
    return PlanUnshardedGroups(
        *manifest, std::move(segments), plan.shards,
        runner.FitsInOneStep(*manifest) ? UINT64_MAX : job.job_id);
  });
  SIVF_CO_RETURN_IF_ERROR(co_await ShuffleSegments(runner, std::move(plan)));
  co_return co_await runner.RunSteps(
      [&](const proto::Manifest& latest) {
        return FindRemainingGroups(latest, groups);
      },
      RewriteStepGroups);
}

Task<absl::Status> UpgradeSegments(const Scope& job) {
  StepRunner runner(job);
  co_return co_await runner.RunSteps(
      [](const proto::Manifest& manifest) {
        RemainingGroups remaining;
        for (const proto::SegmentInfo& segment : manifest.segments()) {
          if (HasLegacyFormat(segment)) remaining.first.push_back({{&segment}});
        }
        return remaining;
      },
      RewriteStepGroups);
}

Task<absl::Status> ReclaimSegments(Term& term, Segments segments) {
  return RewriteSeparately(term, std::move(segments),
                           [&term](SegmentId segment_id) {
                             return LockSegments(term, {segment_id});
                           });
}

Task<absl::Status> ReclaimAllSegments(const Scope& job) {
  const auto lock_segments = [&job](SegmentId /*segment_id*/) {
    return LockForJob(job, {.segments = true});
  };
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction, co_await lock_segments(0));
  SIVF_CO_ASSIGN_OR_RETURN(Segments segments,
                           co_await CountDeletedRows(*transaction));
  SIVF_CO_RETURN_IF_ERROR(
      co_await AbortTransaction(job.term, transaction->GetId()));
  std::erase_if(segments, [](const proto::SegmentInfo& segment) {
    return segment.deleted_row_count() == 0;
  });
  co_return co_await RewriteSeparately(job.term, std::move(segments),
                                       lock_segments);
}

}  // namespace sivf
