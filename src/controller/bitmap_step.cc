#include "controller/bitmap_step.h"

#include <algorithm>
#include <utility>

#include "controller/worker_calls.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

// Omits the overriding segments that cannot affect a target, so that the worker
// does not read their IDs.
proto::BuildBitmapsRequest MakeRequest(const BitmapPlan& plan,
                                       const std::vector<size_t>& indexes) {
  proto::BuildBitmapsRequest request;
  for (const size_t index : indexes) {
    *request.add_targets()->mutable_segment() = plan.targets[index];
  }
  for (size_t i = 0; i < plan.overriding_segments.size(); ++i) {
    const proto::SegmentInfo& segment = plan.overriding_segments[i];
    const auto is_overridable = [&](size_t index) {
      return !plan.is_self_overriding || index < i;
    };
    if (std::ranges::none_of(indexes, [&](size_t index) {
          return is_overridable(index) &&
                 OverlapsIdRange(plan.targets[index], segment.min_row_id(),
                                 segment.max_row_id());
        })) {
      continue;
    }
    *request.add_overriding_segments() = segment;
    for (size_t target = 0; target < indexes.size(); ++target) {
      if (is_overridable(indexes[target])) continue;
      request.mutable_targets(target)->set_first_overriding_segment(
          request.overriding_segments_size());
    }
  }
  return request;
}

Task<absl::StatusOr<Segments>> TryReplaceBitmaps(const Scope& scope,
                                                 const BitmapPlan& plan) {
  SIVF_CO_ASSIGN_OR_RETURN(std::vector<SegmentCopy> copies,
                           co_await BuildBitmaps(scope, plan));
  const auto manifest = scope.term.GetManifest();
  Placement placement(*manifest);
  for (auto& [segment, destinations] : copies) {
    if (destinations.empty()) continue;
    SIVF_CO_ASSIGN_OR_RETURN(const NodeIds workers, SelectWorkers(scope.term));
    const size_t removed_count = std::erase_if(
        destinations,
        [&](const NodeId& id) { return !ContainsNode(workers, id); });
    destinations = placement.ChooseHolders(
        std::move(destinations), manifest->settings().replication_factor(),
        segment.row_count(), workers);
    if (removed_count > 0) {
      placement.AddSegment({destinations.back()}, segment.row_count());
    }
  }
  co_return co_await InstallSegments(scope, std::move(copies),
                                     {.model = plan.model});
}

}  // namespace

bool OverlapsIdRange(const proto::SegmentInfo& segment, RowId min_id,
                     RowId max_id) {
  return segment.min_row_id() <= max_id && min_id <= segment.max_row_id();
}

Task<absl::StatusOr<std::vector<SegmentCopy>>> BuildBitmaps(
    const Scope& scope, const BitmapPlan& plan) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto assignments,
                           AssignToHolders(scope.term, plan.targets));
  const Duration timeout =
      EstimateTaskTimeout(scope, CountUnmarkedRows(plan.targets), 0);
  std::vector<Task<absl::StatusOr<proto::BuildBitmapsResponse>>> tasks;
  for (const auto& [node_id, indexes] : assignments) {
    tasks.push_back(CallWorker(scope, node_id, kBuildBitmaps,
                               MakeRequest(plan, indexes), timeout));
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto responses,
      co_await CollectResults(scope.term.GetLoop(), std::move(tasks)));

  std::vector<SegmentCopy> copies(plan.targets.size());
  auto response = responses.begin();
  for (const auto& [node_id, indexes] : assignments) {
    SIVF_CHECK(std::cmp_equal(response->segments_size(), indexes.size()));
    for (size_t i = 0; i < indexes.size(); ++i) {
      const proto::SegmentInfo& target = plan.targets[indexes[i]];
      SegmentCopy& copy = copies[indexes[i]];
      copy.segment = response->segments(i);
      if (copy.segment.delete_bitmap().nonce() !=
          target.delete_bitmap().nonce()) {
        copy.destination_node_ids = GetHolders(target);
        copy.segment.clear_node_ids();
        copy.segment.add_node_ids(node_id);
      }
    }
    ++response;
  }
  co_return copies;
}

Task<absl::StatusOr<Segments>> ReplaceBitmaps(const Scope& scope,
                                              BitmapPlan plan) {
  co_return co_await RetryStep(scope,
                               [&] { return TryReplaceBitmaps(scope, plan); });
}

}  // namespace sivf
