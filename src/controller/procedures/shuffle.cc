#include "controller/procedures/shuffle.h"

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "controller/policy/shard_policy.h"
#include "controller/steps/build_step.h"
#include "controller/steps/list_step.h"
#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"
#include "metadata/segment_limits.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

// Spans a change of the log's leader.
constexpr Duration kSnapshotTimeout = 10s;

Task<absl::StatusOr<ListSizes>> CountLiveListRows(
    const Scope& scope, const Segments& segments,
    const proto::ModelInfo& model) {
  SIVF_CO_ASSIGN_OR_RETURN(const ListMeasurements lists,
                           co_await RetryStep(scope, [&] {
                             return MeasureLists(scope, segments, model);
                           }));
  co_return ListSizes(lists.row_counts);
}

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
    if (first == last && segment.deleted_row_count() == 0) continue;
    for (size_t i = first; i <= last; ++i) is_fragmented[i] = true;
  }
  return is_fragmented;
}

// A shard that has a segment keeps its holders, unless the division is the
// first.
absl::StatusOr<std::vector<NodeIds>> ChooseShardHolders(
    const Term& term, const ShardLayout& layout, const ListSizes& sizes,
    bool is_first_division, Placement placement) {
  SIVF_ASSIGN_OR_RETURN(const NodeIds workers, SelectWorkers(term));
  const size_t replication_factor =
      term.GetManifest()->settings().replication_factor();
  const std::vector<PlacementGroup>& shards = layout.GetShards();
  if (is_first_division) {
    return SpreadShards(PlaceShards(shards.size(), workers, replication_factor),
                        workers, term.GetNodes().GetWorkerZones());
  }
  const auto count_rows = [&](size_t index) {
    return sizes.CountRows(layout.GetBoundaries()[index],
                           layout.GetBoundaries()[index + 1]);
  };
  std::vector<NodeIds> holders;
  for (size_t i = 0; i < shards.size(); ++i) {
    placement.AddSegment(holders.emplace_back(shards[i].GetHolders()),
                         count_rows(i));
  }
  for (size_t i = 0; i < shards.size(); ++i) {
    if (!holders[i].empty()) continue;
    holders[i] =
        placement.ChooseHolders({}, replication_factor, count_rows(i), workers);
    placement.AddSegment(holders[i], count_rows(i));
  }
  return holders;
}

// `sizes` counts the live rows of `inputs`. A list without one stays so,
// because the rows of a segment only die.
std::vector<TaskInput> PlanTasks(const Segments& inputs, const ListSizes& sizes,
                                 const ListBoundaries& shard_boundaries,
                                 const std::vector<NodeIds>& shard_holders,
                                 uint64_t segment_rows) {
  const auto shared_inputs = std::make_shared<const Segments>(inputs);
  std::vector<TaskInput> tasks;
  for (size_t shard = 0; shard < shard_holders.size(); ++shard) {
    const ListBoundaries ranges =
        DivideIntoSegments(sizes, shard_boundaries[shard],
                           shard_boundaries[shard + 1], segment_rows);
    for (size_t i = 0; i + 1 < ranges.size(); ++i) {
      const uint64_t row_count = sizes.CountRows(ranges[i], ranges[i + 1]);
      if (row_count == 0) continue;
      TaskInput& task = tasks.emplace_back(MakeListRangeInput(
          shared_inputs, ranges[i], ranges[i + 1], row_count));
      task.shard_node_ids = shard_holders[shard];
    }
  }
  return tasks;
}

// Replaces `inputs` by segments within the shards of `layout`.
Task<absl::Status> RewriteIntoShards(const Transaction& transaction,
                                     const Segments& inputs,
                                     const ShardLayout& layout,
                                     std::vector<NodeIds> shard_holders,
                                     proto::CommitTransactions& edit) {
  const Scope& scope = transaction.GetScope();
  const auto manifest = scope.term.GetManifest();
  SIVF_CO_RETURN_IF_ERROR(scope.CheckActive());
  const proto::ModelInfo& model =
      *FindModel(*manifest, inputs.front().fingerprint());
  const uint64_t segment_rows = GetMaxSegmentRowCount(manifest->settings());
  SIVF_CO_ASSIGN_OR_RETURN(const ListSizes sizes,
                           co_await CountLiveListRows(scope, inputs, model));
  LogInfo("collection %s: rewriting %d rows of %d segments into %d shards",
          scope.term.GetCollection()->GetName(),
          sizes.CountRows(0, sizes.GetListCount()), inputs.size(),
          shard_holders.size());
  Placement placement = MakePlacementWithout(scope.term, inputs);
  SIVF_CO_ASSIGN_OR_RETURN(
      Segments outputs,
      co_await BuildSegments(scope,
                             {PlanTasks(inputs, sizes, layout.GetBoundaries(),
                                        shard_holders, segment_rows),
                              model, segment_rows},
                             placement));
  RemoveSegments(inputs, edit);
  transaction.AddSegments(std::move(outputs), edit);
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<Segments>> ShuffleSegments(
    const Transaction& transaction, Segments segments, bool is_full,
    proto::CommitTransactions& edit) {
  const Scope& scope = transaction.GetScope();
  const auto manifest = scope.term.GetManifest();
  const size_t worker_count = scope.term.GetNodes().CountExpectedWorkers();
  Segments current;
  Segments others;
  for (const proto::SegmentInfo& segment : segments) {
    (segment.fingerprint() == manifest->current_fingerprint() ? current
                                                              : others)
        .push_back(segment);
  }
  proto::ShardMap& map = *edit.mutable_shard_map();
  SIVF_CO_ASSIGN_OR_RETURN(uint64_t pending_row_count,
                           co_await CountPendingRows(scope, current));
  if (ChooseShardCount(*manifest,
                       CountUnmarkedRows(current) + pending_row_count,
                       worker_count) == 0) {
    co_return segments;
  }

  scope.ReportProgress("counting the rows of each list");
  SIVF_CO_ASSIGN_OR_RETURN(
      const ListSizes sizes,
      co_await CountLiveListRows(
          scope, current,
          *FindModel(*manifest, manifest->current_fingerprint())));
  SIVF_CO_ASSIGN_OR_RETURN(pending_row_count,
                           co_await CountPendingRows(scope, current));
  const ListBoundaries previous = ShardLayout(*manifest).GetBoundaries();
  const ListBoundaries boundaries = DivideIntoShards(
      sizes, previous,
      ChooseShardCount(
          *manifest,
          sizes.CountRows(0, sizes.GetListCount()) + pending_row_count,
          worker_count),
      pending_row_count);
  if (boundaries.empty()) co_return segments;
  map.set_fingerprint(manifest->current_fingerprint());
  map.mutable_boundaries()->Add(boundaries.begin(), boundaries.end());

  const ShardLayout layout(*manifest, boundaries);
  const std::vector<bool> is_rewritten =
      is_full
          ? FindFragmentedShards(layout, current, sizes,
                                 GetMaxSegmentRowCount(manifest->settings()))
          : std::vector<bool>(layout.GetShards().size());
  SIVF_CO_RETURN_IF_ERROR(scope.CheckActive());
  Placement placement = MakePlacementWithout(scope.term, current);
  std::erase_if(current, [&](const proto::SegmentInfo& segment) {
    const std::optional<size_t> shard = layout.FindSegmentShard(segment);
    return shard.has_value() && !is_rewritten[*shard];
  });
  if (current.empty()) co_return others;
  SIVF_CO_ASSIGN_OR_RETURN(
      std::vector<NodeIds> holders,
      ChooseShardHolders(scope.term, layout, sizes, previous.empty(),
                         std::move(placement)));
  SIVF_CO_RETURN_IF_ERROR(co_await RewriteIntoShards(
      transaction, current, layout, std::move(holders), edit));
  co_return others;
}

Task<absl::Status> ReshardCollection(Term& term) {
  const auto manifest = term.GetManifest();
  std::vector<SegmentId> segment_ids;
  for (const proto::SegmentInfo& segment : manifest->segments()) {
    if (segment.fingerprint() == manifest->current_fingerprint()) {
      segment_ids.push_back(segment.segment_id());
    }
  }
  SIVF_CO_ASSIGN_OR_RETURN(const auto transaction,
                           co_await LockSegments(term, std::move(segment_ids)));
  proto::CommitTransactions edit;
  SIVF_CO_RETURN_IF_ERROR(
      (co_await ShuffleSegments(*transaction, transaction->GetSegments(),
                                /*is_full=*/false, edit))
          .status());
  co_return co_await transaction->Commit(std::move(edit));
}

}  // namespace sivf
