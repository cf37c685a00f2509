#include "controller/steps/shard_step.h"

#include <algorithm>
#include <memory>
#include <set>
#include <utility>

#include "controller/steps/build_step.h"
#include "controller/steps/list_step.h"
#include "controller/steps/planning.h"
#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// A shard with less than this fraction of its future rows has only those of
// flushes, whose holders were chosen without regard to the others.
constexpr uint64_t kMinFilledDivisor = 64;

// Returns the holders in `plan`, except where repair has since replaced one.
std::vector<NodeIds> GetPresentHolders(const proto::Manifest& manifest,
                                       const ShardPlan& plan,
                                       const std::set<NodeId>& workers) {
  std::vector<NodeIds> holders = plan.holders;
  if (manifest.current_fingerprint() != plan.model.fingerprint())
    return holders;
  const ShardLayout layout(manifest, plan.boundaries);
  for (size_t i = 0; i < holders.size(); ++i) {
    const PlacementGroup& shard = layout.GetShards()[i];
    if (!shard.segments.empty() &&
        !std::ranges::all_of(holders[i], [&](const NodeId& node_id) {
          return workers.contains(node_id);
        })) {
      holders[i] = shard.GetHolders();
    }
  }
  return holders;
}

// `sizes` counts the live rows of the sources. A list without one stays so,
// because the rows of a source only die.
std::vector<TaskInput> PlanTasks(
    const std::shared_ptr<const Segments>& segments, const ListSizes& sizes,
    const ListBoundaries& shard_boundaries,
    const std::vector<NodeIds>& shard_holders, uint64_t segment_rows) {
  std::vector<TaskInput> tasks;
  for (size_t shard = 0; shard < shard_holders.size(); ++shard) {
    const ListBoundaries ranges =
        DivideIntoSegments(sizes, shard_boundaries[shard],
                           shard_boundaries[shard + 1], segment_rows);
    for (size_t i = 0; i + 1 < ranges.size(); ++i) {
      const uint64_t row_count = sizes.CountRows(ranges[i], ranges[i + 1]);
      if (row_count == 0) continue;
      TaskInput& task = tasks.emplace_back(
          MakeListRangeInput(segments, ranges[i], ranges[i + 1], row_count));
      task.shard_node_ids = shard_holders[shard];
    }
  }
  return tasks;
}

// Reads `segments` if `partition` is null.
Task<absl::StatusOr<Segments>> BuildListRanges(
    const Scope& scope, const ShardPlan& plan, const ListSizes& sizes,
    const Segments& segments, RowPartition* partition, uint64_t segment_rows) {
  const auto manifest = scope.term.GetManifest();
  const NodeIds workers = scope.term.GetNodes().GetLiveWorkers();
  const ZoneMap zones = scope.term.GetNodes().GetWorkerZones();
  BuildPlan build{.model = plan.model,
                  .max_segment_rows = segment_rows,
                  .partition = partition};
  Placement placement = co_await RunPlanning(
      scope.term, manifest->segments_size() + plan.holders.size(), [&] {
        build.inputs = PlanTasks(
            std::make_shared<const Segments>(segments), sizes, plan.boundaries,
            GetPresentHolders(*manifest, plan,
                              {workers.begin(), workers.end()}),
            segment_rows);
        return Placement(*manifest, zones);
      });
  co_return co_await BuildSegments(scope, std::move(build), placement);
}

std::vector<NodeIds> ChooseShardHolders(const proto::Manifest& manifest,
                                        const ListBoundaries& boundaries,
                                        const std::vector<uint64_t>& row_counts,
                                        const NodeIds& workers, ZoneMap zones) {
  const ShardLayout layout(manifest, boundaries);
  Placement placement(proto::Manifest(), std::move(zones));
  std::vector<NodeIds> holders(row_counts.size());
  for (size_t i = 0; i < holders.size(); ++i) {
    const PlacementGroup& shard = layout.GetShards()[i];
    if (shard.CountUnmarkedRows() < row_counts[i] / kMinFilledDivisor) continue;
    holders[i] = shard.GetHolders();
    placement.AddSegment(holders[i], row_counts[i]);
  }
  for (size_t i = 0; i < holders.size(); ++i) {
    if (!holders[i].empty()) continue;
    holders[i] = placement.ChooseHolders(
        {}, manifest.settings().replication_factor(), row_counts[i], workers);
    placement.AddSegment(holders[i], row_counts[i]);
  }
  return holders;
}

}  // namespace

proto::ShardMap ShardPlan::MakeShardMap() const {
  proto::ShardMap map;
  if (!HasShards()) return map;
  map.set_fingerprint(model.fingerprint());
  map.mutable_boundaries()->Add(boundaries.begin(), boundaries.end());
  return map;
}

bool IsShardingAutomatic(const proto::Manifest& manifest) {
  return manifest.settings().auto_compaction() ||
         !manifest.shard_map().boundaries().empty();
}

absl::StatusOr<ShardPlan> PlaceNewShards(const Term& term,
                                         const proto::ModelInfo& model,
                                         ListBoundaries boundaries) {
  if (boundaries.empty()) return ShardPlan{model};
  SIVF_ASSIGN_OR_RETURN(NodeIds workers, SelectWorkers(term));
  workers = OrderWorkersByShards(*term.GetManifest(), std::move(workers));
  std::vector<NodeIds> holders = SpreadShards(
      PlaceShards(boundaries.size() - 1, workers,
                  term.GetManifest()->settings().replication_factor()),
      workers, term.GetNodes().GetWorkerZones());
  return ShardPlan{model, std::move(boundaries), std::move(holders)};
}

Task<absl::StatusOr<ShardPlan>> PlaceCurrentShards(
    const Term& term, ListBoundaries boundaries,
    std::vector<uint64_t> row_counts) {
  SIVF_CO_ASSIGN_OR_RETURN(const NodeIds workers, SelectWorkers(term));
  const auto manifest = term.GetManifest();
  const ZoneMap zones = term.GetNodes().GetWorkerZones();
  std::vector<NodeIds> holders = co_await RunPlanning(
      term, manifest->segments_size() + row_counts.size(), [&] {
        return ChooseShardHolders(*manifest, boundaries, row_counts, workers,
                                  zones);
      });
  co_return ShardPlan{*FindModel(*manifest, manifest->current_fingerprint()),
                      std::move(boundaries), std::move(holders)};
}

Task<absl::StatusOr<Segments>> BuildShardSegments(const Scope& scope,
                                                  const ShardPlan& plan,
                                                  RowPartition& partition,
                                                  uint64_t segment_rows) {
  SIVF_CO_RETURN_IF_ERROR(co_await partition.PrepareRuns());
  const ListSizes sizes(partition.GetListRowCounts());
  SIVF_CO_RETURN_IF_ERROR(co_await partition.MergeRuns(std::max<uint64_t>(
      plan.holders.size(),
      sizes.CountRows(0, plan.model.list_count()) / segment_rows)));
  const Segments no_segments;
  co_return co_await BuildListRanges(scope, plan, sizes, no_segments,
                                     &partition, segment_rows);
}

Task<absl::StatusOr<Segments>> BuildShardSegments(const Scope& scope,
                                                  const ShardPlan& plan,
                                                  const Segments& segments,
                                                  uint64_t segment_rows) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const ListSizes sizes,
      co_await CountLiveListRows(scope, segments, plan.model));
  co_return co_await BuildListRanges(scope, plan, sizes, segments,
                                     /*partition=*/nullptr, segment_rows);
}

Task<absl::StatusOr<ListSizes>> CountLiveListRows(
    const Scope& scope, const Segments& segments,
    const proto::ModelInfo& model) {
  SIVF_CO_ASSIGN_OR_RETURN(const ListMeasurements lists,
                           co_await RetryStep(scope, [&] {
                             return MeasureLists(scope, segments, model);
                           }));
  co_return ListSizes(lists.row_counts);
}

}  // namespace sivf
