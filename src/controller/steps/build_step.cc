#include "controller/steps/build_step.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <utility>

#include "controller/policy/calibration_policy.h"
#include "controller/steps/install_step.h"
#include "controller/steps/task_scheduler.h"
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
      : term_(scope.term),
        plan_(plan),
        placement_(placement),
        outputs_(plan.inputs.size()) {}

  // A TaskAttempt.
  Task<absl::Status> BuildInput(const Scope& scope, size_t index,
                                const NodeId& idle_node_id) {
    RowPartition* const partition = plan_.partition;
    if (partition != nullptr) {
      SIVF_CO_RETURN_IF_ERROR(co_await partition->PrepareRuns());
    }
    auto output =
        co_await TryBuildInput(scope, plan_.inputs[index], idle_node_id);
    if (partition != nullptr && absl::IsAborted(output.status())) {
      partition->ReportUnreadableRun();
    }
    SIVF_CO_ASSIGN_OR_RETURN(outputs_[index], std::move(output));
    co_return absl::OkStatus();
  }

  Segments JoinOutputs() {
    Segments segments;
    for (Segments& output : outputs_) {
      std::ranges::move(output, std::back_inserter(segments));
    }
    return segments;
  }

 private:
  size_t GetReplicationFactor() const {
    return term_.GetManifest()->settings().replication_factor();
  }

  // The holders of the first output are chosen before the build, so that one of
  // them builds and no copy is wasted.
  Task<absl::StatusOr<Segments>> TryBuildInput(const Scope& scope,
                                               const TaskInput& input,
                                               const NodeId& idle_node_id) {
    SIVF_CO_ASSIGN_OR_RETURN(const NodeIds workers, SelectWorkers(scope));
    const uint64_t reserved_row_count =
        std::min(input.row_count, plan_.max_segment_rows);
    NodeIds holders = input.shard_node_ids;
    std::erase_if(holders,
                  [&](const NodeId& id) { return !ContainsNode(workers, id); });
    holders = placement_.ChooseHolders(
        std::move(holders), GetReplicationFactor(), reserved_row_count, workers,
        input.local_node_ids);
    placement_.AddSegment(holders, reserved_row_count);
    auto response = co_await BuildOnNode(
        scope, ChooseBuilder(holders, input, idle_node_id), input);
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
        scope, copies,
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

  NodeId ChooseBuilder(NodeIds holders, const TaskInput& input,
                       const NodeId& idle_node_id) {
    // Each attempt would otherwise fail on the same full disk.
    if (NodeIds responsive = term_.GetNodes().SelectResponsive(holders, 1);
        !responsive.empty()) {
      holders = std::move(responsive);
    }
    if (ContainsNode(holders, idle_node_id)) return idle_node_id;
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
      const Scope& scope, const NodeId& node_id, const TaskInput& input) const {
    proto::BuildSegmentsRequest request;
    AppendSources(input, *request.mutable_sources());
    if (plan_.partition != nullptr) {
      plan_.partition->AppendSources(input.lists, *request.mutable_sources());
    }
    *request.mutable_model() = plan_.model;
    request.set_max_segment_rows(plan_.max_segment_rows);
    return CallWorker(
        scope, node_id, kBuildSegments, std::move(request),
        EstimateTaskTimeout(scope, input.row_count, plan_.model.list_count()));
  }

  Term& term_;
  const BuildPlan& plan_;
  Placement& placement_;
  std::vector<Segments> outputs_;
  std::map<NodeId, uint64_t> built_row_counts_;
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
  Schedule schedule{.name = "building segments",
                    .tasks_per_node = plan.pacing == Pacing::kPaced
                                          ? 1
                                          : kShardTasksPerWorker,
                    .shared_task_count = ChooseConcurrency(scope.term, plan),
                    .pacing = plan.pacing,
                    .repeats_slow_tasks = true};
  for (const TaskInput& input : plan.inputs) {
    schedule.tasks.push_back({input.shard_node_ids, input.row_count});
  }
  SIVF_CO_RETURN_IF_ERROR(co_await RunSchedule(
      scope, std::move(schedule),
      std::bind_front(&SegmentBuilder::BuildInput, &builder)));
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
