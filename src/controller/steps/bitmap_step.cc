#include "controller/steps/bitmap_step.h"

#include <algorithm>
#include <set>
#include <utility>

#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

proto::BuildBitmapsRequest MakeRequest(const BitmapPlan& plan,
                                       const std::vector<size_t>& indexes) {
  proto::BuildBitmapsRequest request;
  for (const size_t index : indexes) {
    proto::BuildBitmapsRequest::Target& target = *request.add_targets();
    *target.mutable_segment() = plan.targets[index];
    if (plan.is_self_overriding) target.set_first_overriding_segment(index + 1);
  }
  request.mutable_overriding_segments()->Add(plan.overriding_segments.begin(),
                                             plan.overriding_segments.end());
  request.set_max_bytes_per_second(plan.max_bytes_per_second);
  request.set_import_job_id(plan.import_job_id);
  request.set_skipped_record_file_count(plan.skipped_record_file_count);
  request.set_last_edit_index(plan.last_edit_index);
  request.set_replaces_no_rows(plan.replaces_no_rows);
  request.set_is_count_only(plan.is_count_only);
  return request;
}

Duration EstimateRecordReadTime(const Scope& scope, const BitmapPlan& plan) {
  constexpr Duration kTimePerFile = 5s;
  const auto manifest = scope.term.GetManifest();
  const proto::Job* job = FindJob(*manifest, plan.import_job_id);
  if (job == nullptr) return {};
  // Each file of edits takes about as long as a fold.
  const Duration fold_time =
      EstimateTaskTimeout(scope, CountUnmarkedRows(plan.targets), 0);
  Duration time{};
  for (const proto::ImportRecordFile& file : job->import_record().files()) {
    time += plan.last_edit_index != 0 && file.last_edit_index() != 0
                ? fold_time
                : kTimePerFile;
  }
  return time;
}

Task<absl::StatusOr<Segments>> TryReplaceBitmaps(const Scope& scope,
                                                 const BitmapPlan& plan) {
  SIVF_CO_ASSIGN_OR_RETURN(std::vector<SegmentCopy> copies,
                           co_await BuildBitmaps(scope, plan));
  const auto manifest = scope.term.GetManifest();
  Placement placement(*manifest, scope.term.GetNodes().GetWorkerZones());
  NodeIds workers;
  for (auto& [segment, destinations] : copies) {
    if (destinations.empty()) continue;
    if (workers.empty()) {
      SIVF_CO_ASSIGN_OR_RETURN(workers, SelectWorkers(scope));
    }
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

// This many attempts omit a full builder and a full holder. The files of all
// stay until the transaction ends, so further ones would only take more space.
constexpr size_t kMaxFullDiskCount = 3;

Task<absl::StatusOr<Segments>> RecordFullDisk(
    Task<absl::StatusOr<Segments>> attempt, std::vector<absl::Status>& errors) {
  absl::StatusOr<Segments> result = co_await attempt;
  if (absl::IsResourceExhausted(result.status())) {
    errors.push_back(result.status());
  }
  co_return result;
}

Task<absl::StatusOr<Segments>> TrySelectSegments(const Scope& scope,
                                                 const Segments& segments,
                                                 const IdRanges& ids) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto assignments,
                           AssignToHolders(scope.term, segments));
  const Duration timeout =
      EstimateTaskTimeout(scope, CountUnmarkedRows(segments), 0);
  std::vector<Task<absl::StatusOr<proto::FindSegmentsWithIdsResponse>>> tasks;
  for (const auto& [node_id, indexes] : assignments) {
    proto::FindSegmentsWithIdsRequest request;
    for (const size_t index : indexes) {
      request.add_segment_ids(segments[index].segment_id());
    }
    request.mutable_id_bounds()->Add(ids.GetBounds().begin(),
                                     ids.GetBounds().end());
    tasks.push_back(CallWorker(scope, node_id, kFindSegmentsWithIds,
                               std::move(request), timeout));
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto responses,
      co_await CollectResults(scope.term.GetLoop(), std::move(tasks)));
  std::set<SegmentId> found_ids;
  for (const proto::FindSegmentsWithIdsResponse& response : responses) {
    found_ids.insert(response.segment_ids().begin(),
                     response.segment_ids().end());
  }
  Segments selected;
  for (const proto::SegmentInfo& segment : segments) {
    if (found_ids.contains(segment.segment_id())) selected.push_back(segment);
  }
  co_return selected;
}

}  // namespace

Task<absl::StatusOr<Segments>> SelectSegmentsWithIds(const Scope& scope,
                                                     const Segments& segments,
                                                     const IdRanges& ids) {
  Segments candidates;
  for (const proto::SegmentInfo& segment : segments) {
    if (ids.Overlaps(segment.min_row_id(), segment.max_row_id())) {
      candidates.push_back(segment);
    }
  }
  co_return co_await RetryStep(
      scope, [&] { return TrySelectSegments(scope, candidates, ids); });
}

Task<absl::StatusOr<std::vector<SegmentCopy>>> BuildBitmaps(
    const Scope& scope, const BitmapPlan& plan) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto assignments,
                           AssignToHolders(scope.term, plan.targets));
  const Duration timeout =
      EstimateTaskTimeout(scope, CountUnmarkedRows(plan.targets), 0) +
      EstimateRecordReadTime(scope, plan);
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
  SIVF_CHECK(!plan.is_count_only);
  std::vector<absl::Status> disk_errors;
  Scope step = scope;
  step.check_inputs = [&] {
    return scope.allows_fewer_holders && disk_errors.size() >= kMaxFullDiskCount
               ? disk_errors.back()
               : scope.CheckActive();
  };
  co_return co_await RetryStep(step, [&] {
    return RecordFullDisk(TryReplaceBitmaps(scope, plan), disk_errors);
  });
}

}  // namespace sivf
