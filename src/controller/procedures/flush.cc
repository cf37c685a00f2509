#include "controller/procedures/flush.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "controller/policy/shards.h"
#include "controller/policy/training_policy.h"
#include "controller/steps/build_step.h"
#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"
#include "metadata/state_limits.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

// With 65,536 lists, assigning this many rows takes about 30 ms of one core.
constexpr uint64_t kMinRowsPerAssignment = 1000;

// Keeps the IDs and lists of one task well within a message.
constexpr int kMaxRowsPerMessage = 1'000'000;

Task<absl::StatusOr<proto::AssignedTailRows>> AssignPartition(
    const Scope& scope, TaskPacer& pacer, NodeId node_id,
    proto::AssignTailRowsRequest request, Duration timeout) {
  co_await pacer.WaitForStart();
  co_return co_await CallWorker(scope, std::move(node_id), kAssignTailRows,
                                std::move(request), timeout);
}

// Every node has the tail, so each worker assigns a share of it.
Task<absl::StatusOr<std::vector<proto::AssignedTailRows>>> TryAssignTail(
    const Scope& scope, const proto::ModelInfo& model, uint64_t row_count,
    Pacing pacing) {
  SIVF_CO_ASSIGN_OR_RETURN(const NodeIds workers, SelectWorkers(scope));
  proto::AssignTailRowsRequest request;
  request.set_max_index(scope.owner_id);
  *request.mutable_model() = model;
  request.set_partition_count(
      std::max(std::min(workers.size(), row_count / kMinRowsPerAssignment),
               (row_count / kMaxRowsPerMessage) + 1));
  TaskPacer pacer(scope.term.GetLoop(), pacing, request.partition_count());
  std::vector<Task<absl::StatusOr<proto::AssignedTailRows>>> tasks;
  for (uint32_t i = 0; i < request.partition_count(); ++i) {
    request.set_partition_index(i);
    tasks.push_back(AssignPartition(
        scope, pacer, workers[i % workers.size()], request,
        EstimateTaskTimeout(scope, row_count, model.list_count())));
  }
  co_return co_await CollectResults(scope.term.GetLoop(), std::move(tasks));
}

// Returns the inputs with which each shard's holder builds from its own tail.
// A shard that receives rows also rewrites its segments among `absorbed`, and
// `edit` removes those.
std::vector<TaskInput> SplitByShard(
    const std::vector<proto::AssignedTailRows>& partitions,
    const ShardLayout& layout, const Segments& absorbed,
    proto::CommitTransactions& edit) {
  std::vector<TaskInput> inputs;
  std::vector<std::optional<size_t>> input_indexes(layout.GetShards().size());
  for (const proto::AssignedTailRows& partition : partitions) {
    for (int row = 0; row < partition.ids_size(); ++row) {
      const size_t shard = layout.FindListShard(partition.list_ids(row));
      std::optional<size_t>& index = input_indexes[shard];
      if (!index || inputs[*index].row_count == kMaxRowsPerMessage) {
        index = inputs.size();
        inputs.push_back(
            {.sources = {proto::RowSource()},
             .shard_node_ids = layout.GetShards()[shard].GetHolders()});
      }
      TaskInput& input = inputs[*index];
      auto& rows = *input.sources.front().mutable_assigned_tail_rows();
      rows.set_max_index(partition.max_index());
      rows.add_ids(partition.ids(row));
      rows.add_list_ids(partition.list_ids(row));
      ++input.row_count;
    }
  }
  for (const proto::SegmentInfo& segment : absorbed) {
    const std::optional<size_t> shard = layout.FindSegmentShard(segment);
    const auto index = shard ? input_indexes[*shard] : std::nullopt;
    if (!index) continue;
    inputs[*index].sources.emplace_back().set_segment_id(segment.segment_id());
    inputs[*index].row_count += CountUnmarkedRows(segment);
    edit.add_removed_segment_ids(segment.segment_id());
  }
  return inputs;
}

Task<absl::StatusOr<std::vector<TaskInput>>> PlanFlushTasks(
    const Transaction& transaction, const TaskInput& tail,
    const proto::ModelInfo& model, Pacing pacing,
    proto::CommitTransactions& edit) {
  const Scope& scope = transaction.GetScope();
  const auto manifest = scope.term.GetManifest();
  const ShardLayout layout(*manifest);
  if (layout.GetShards().empty() ||
      manifest->current_fingerprint() != model.fingerprint()) {
    co_return std::vector{tail};
  }
  SIVF_CO_ASSIGN_OR_RETURN(
      const auto partitions, co_await RetryStep(scope, [&] {
        return TryAssignTail(scope, model, tail.row_count, pacing);
      }));
  // `tail.row_count` also counts rows that follow the transaction.
  for (const proto::AssignedTailRows& partition : partitions) {
    edit.set_new_row_count(edit.new_row_count() + partition.ids_size());
  }
  co_return co_await RunOn(
      scope.term.GetLoop(), scope.term.GetContext().executor, [&] {
        return SplitByShard(partitions, layout, transaction.GetSegments(),
                            edit);
      });
}

// Returns whether the tail approaches a node's memory budget or its own limit.
bool AreWritesAtRisk(const Term& term) {
  // The limit counts more overhead per row than the stored bytes do.
  constexpr uint64_t kLimitDivisor = 4;
  const Snapshot& snapshot = term.GetCollection()->GetLatestSnapshot();
  return IsFlushRequested(*snapshot.manifest) ||
         snapshot.tail.GetStoredByteCount() >=
             GetStateLimits(*snapshot.manifest).max_tail_bytes() /
                 kLimitDivisor;
}

}  // namespace

Task<absl::Status> FlushTail(const Transaction& transaction,
                             FlushOptions options) {
  Scope scope = transaction.GetScope();
  scope.reclaims_space = true;
  scope.allows_fewer_holders = true;
  const auto manifest = scope.term.GetManifest();
  scope.allows_fewer_workers = AreWritesAtRisk(scope.term);
  const TaskInput input = MakeTailInput(
      transaction.GetId(),
      scope.term.GetCollection()->GetLatestSnapshot().tail.GetRowCount());
  proto::CommitTransactions edit;
  edit.set_flush_tail(true);
  edit.set_allows_fewer_holders(true);
  if (options.publishes_job) edit.set_job_id(scope.job_id);
  if (input.row_count == 0) co_return co_await transaction.Commit(edit);

  std::optional<proto::ModelInfo> model;
  if (manifest->current_fingerprint().empty()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        model, co_await BuildModel(
                   scope, input,
                   ChooseListCount(manifest->settings(), options.list_count,
                                   input.row_count)));
    if (!model.has_value()) {
      co_return absl::AbortedError("the sampled tail rows were deleted");
    }
    AddModelToEdit(*manifest, *model, edit);
    edit.set_current_fingerprint(model->fingerprint());
  } else {
    model = *FindModel(*manifest, manifest->current_fingerprint());
  }
  SIVF_CO_ASSIGN_OR_RETURN(std::vector<TaskInput> inputs,
                           co_await PlanFlushTasks(transaction, input, *model,
                                                   options.pacing, edit));
  Placement placement(*manifest, scope.term.GetNodes().GetWorkerZones());
  SIVF_CO_ASSIGN_OR_RETURN(
      Segments segments,
      co_await BuildSegments(
          scope,
          {std::move(inputs), *model, manifest->settings().segment_rows(),
           options.pacing},
          placement));
  transaction.AddSegments(std::move(segments), edit);
  co_return co_await transaction.Commit(std::move(edit));
}

}  // namespace sivf
