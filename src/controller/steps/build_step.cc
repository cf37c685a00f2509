#include "controller/steps/build_step.h"

#include <algorithm>
#include <map>
#include <utility>

#include "controller/policy/calibration_policy.h"
#include "controller/steps/install_step.h"
#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

// A second task overlaps one task's copying with another's computation. Small
// tasks mostly wait for round trips and syncs, so more of them run at once.
constexpr size_t kLargeTasksPerWorker = 2;
constexpr size_t kSmallTasksPerWorker = 8;
constexpr uint64_t kSmallTaskByteCount = uint64_t{16} << 20;

// The third task's output is being copied while two others build.
constexpr size_t kShardTasksPerWorker = 3;

// A sixth of a gigabit link. A builder of shards runs one paced task at a time.
constexpr uint64_t kPacedBytesPerSecond = 20'000'000;

// The state that the tasks of one BuildSegments call share.
class SegmentBuilder {
 public:
  SegmentBuilder(const Scope& scope, const BuildPlan& plan,
                 Placement& placement)
      : scope_(scope),
        plan_(plan),
        placement_(placement),
        pacer_(scope.term.GetLoop(), plan.pacing, plan.inputs.size()),
        outputs_(plan.inputs.size()) {}

  // Yields the first error of any input, and starts none after it.
  Task<absl::Status> BuildInputs(const std::vector<size_t>& indexes,
                                 size_t max_concurrency) {
    return RunConcurrently(
        scope_.term.GetLoop(), indexes.size(), max_concurrency,
        [this, &indexes](size_t i) { return BuildInput(indexes[i]); });
  }

  void ReportProgress(size_t finished_count) const {
    scope_.ReportProgress(absl::StrFormat("building segments: %d of %d done",
                                          finished_count, outputs_.size()));
  }

  Segments JoinOutputs() const {
    Segments segments;
    for (const Segments& output : outputs_) {
      segments.insert(segments.end(), output.begin(), output.end());
    }
    return segments;
  }

 private:
  Task<absl::Status> BuildInput(size_t index) {
    co_await pacer_.WaitForStart();
    SIVF_CO_RETURN_IF_ERROR(first_error_);
    auto output = co_await RetryStep(
        scope_, [&] { return TryBuildInput(plan_.inputs[index]); });
    first_error_.Update(output.status());
    SIVF_CO_RETURN_IF_ERROR(first_error_);
    outputs_[index] = *std::move(output);
    ReportProgress(++finished_count_);
    co_return absl::OkStatus();
  }

  size_t GetReplicationFactor() const {
    return scope_.term.GetManifest()->settings().replication_factor();
  }

  // The holders of the first output are chosen before the build, so that one of
  // them builds and no copy is wasted.
  Task<absl::StatusOr<Segments>> TryBuildInput(const TaskInput& input) {
    SIVF_CO_ASSIGN_OR_RETURN(const NodeIds workers, SelectWorkers(scope_.term));
    const uint64_t reserved_row_count =
        std::min(input.row_count, plan_.max_segment_rows);
    NodeIds holders = input.shard_node_ids;
    std::erase_if(holders,
                  [&](const NodeId& id) { return !ContainsNode(workers, id); });
    holders = placement_.ChooseHolders(
        std::move(holders), GetReplicationFactor(), reserved_row_count, workers,
        input.local_node_ids);
    placement_.AddSegment(holders, reserved_row_count);
    auto response = co_await BuildOnNode(ChooseBuilder(holders, input), input);
    placement_.RemoveSegment(holders, reserved_row_count);
    SIVF_CO_RETURN_IF_ERROR(response.status());

    std::vector<SegmentCopy> copies;
    for (const proto::SegmentInfo& segment : response->segments()) {
      copies.push_back(
          {segment,
           placement_.ChooseHolders(
               copies.empty() || !input.shard_node_ids.empty() ? holders
                                                               : NodeIds(),
               holders.size(), segment.row_count(), workers,
               GetHolders(segment))});
      placement_.AddSegment(copies.back().destination_node_ids,
                            segment.row_count());
    }
    auto segments = co_await InstallSegments(
        scope_, copies,
        {.model = &plan_.model,
         .max_bytes_per_second =
             plan_.pacing == Pacing::kPaced ? kPacedBytesPerSecond : 0});
    if (!segments.ok()) {
      for (const auto& [segment, destinations] : copies) {
        placement_.RemoveSegment(destinations, segment.row_count());
      }
    }
    co_return segments;
  }

  NodeId ChooseBuilder(NodeIds holders, const TaskInput& input) {
    // Each attempt would otherwise fail on the same full disk.
    if (NodeIds responsive =
            scope_.term.GetNodes().SelectResponsive(holders, 1);
        !responsive.empty()) {
      holders = std::move(responsive);
    }
    if (!input.shard_node_ids.empty()) return holders.front();
    const NodeId& builder =
        *std::ranges::min_element(holders, {}, [&](const NodeId& node_id) {
          return std::pair(built_row_counts_[node_id],
                           !ContainsNode(input.local_node_ids, node_id));
        });
    built_row_counts_[builder] += input.row_count;
    return builder;
  }

  Task<absl::StatusOr<proto::BuildSegmentsResponse>> BuildOnNode(
      const NodeId& node_id, const TaskInput& input) const {
    proto::BuildSegmentsRequest request;
    AppendSources(input, *request.mutable_sources());
    *request.mutable_model() = plan_.model;
    request.set_max_segment_rows(plan_.max_segment_rows);
    return CallWorker(
        scope_, node_id, kBuildSegments, std::move(request),
        EstimateTaskTimeout(scope_, input.row_count, plan_.model.list_count()));
  }

  const Scope& scope_;
  const BuildPlan& plan_;
  Placement& placement_;
  TaskPacer pacer_;
  std::vector<Segments> outputs_;
  std::map<NodeId, uint64_t> built_row_counts_;
  size_t finished_count_ = 0;
  absl::Status first_error_;
};

size_t ChooseConcurrency(const Term& term, const BuildPlan& plan) {
  const uint64_t row_byte_count =
      term.GetManifest()->settings().dimension() * sizeof(float);
  const bool are_small =
      std::ranges::all_of(plan.inputs, [&](const TaskInput& input) {
        return input.row_count * row_byte_count <= kSmallTaskByteCount;
      });
  return std::max<size_t>(term.GetNodes().GetLiveWorkers().size(), 1) *
         (are_small ? kSmallTasksPerWorker : kLargeTasksPerWorker);
}

}  // namespace

void AddModelToEdit(const proto::Manifest& manifest,
                    const proto::ModelInfo& model,
                    proto::CommitTransactions& edit) {
  *edit.add_added_models() = model;
  const auto& calibrated = manifest.calibration().fingerprints();
  if (std::ranges::find(calibrated, model.fingerprint()) == calibrated.end()) {
    *edit.mutable_calibration() =
        MakeProvisionalCalibration(manifest, model.list_count());
  }
}

Task<absl::StatusOr<Segments>> BuildSegments(const Scope& scope, BuildPlan plan,
                                             Placement& placement) {
  SegmentBuilder builder(scope, plan, placement);
  builder.ReportProgress(0);
  // Each builder of shards has its own queue, so a slow one idles no other. The
  // inputs that any worker may build share the queue with the empty name.
  std::map<NodeId, std::vector<size_t>> queues;
  for (size_t i = 0; i < plan.inputs.size(); ++i) {
    const NodeIds& holders = plan.inputs[i].shard_node_ids;
    queues[holders.empty() ? NodeId() : holders.front()].push_back(i);
  }
  const size_t shard_concurrency =
      plan.pacing == Pacing::kPaced ? 1 : kShardTasksPerWorker;
  std::vector<Task<absl::Status>> tasks;
  for (const auto& [node_id, indexes] : queues) {
    tasks.push_back(builder.BuildInputs(
        indexes, node_id.empty() ? ChooseConcurrency(scope.term, plan)
                                 : shard_concurrency));
  }
  for (const absl::Status& status :
       co_await WaitForAll(scope.term.GetLoop(), std::move(tasks))) {
    SIVF_CO_RETURN_IF_ERROR(status);
  }
  co_return builder.JoinOutputs();
}

Placement MakePlacementWithout(const Term& term, const Segments& replaced) {
  const auto manifest = term.GetManifest();
  Placement placement(*manifest, term.GetNodes().GetWorkerZones());
  for (const proto::SegmentInfo& segment : replaced) {
    placement.RemoveSegment(GetHolders(segment), segment.row_count());
  }
  return placement;
}

}  // namespace sivf
