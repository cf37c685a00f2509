#include "controller/steps/partition_step.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/logging.h"
#include "controller/policy/shard_policy.h"
#include "controller/steps/planning.h"
#include "controller/steps/task_scheduler.h"
#include "controller/steps/worker_calls.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

// Every builder's request names every run, which favors large ones. A slow
// worker's tasks can move only if it has several.
constexpr uint64_t kMaxRunBytes = uint64_t{256} << 20;
constexpr uint64_t kMinRunsPerWorker = 4;

// Each build reads a piece of every run, so the pieces shrink as the rows grow.
// Below this size, reading one costs more than copying it in a merge. See
// journal/bug-import-reads-quadratic-pieces.md.
constexpr uint64_t kMinPieceBytes = uint64_t{32} << 10;
constexpr uint64_t kMinSavedReadCount = 1000;  // Per merge.
constexpr uint64_t kMergedRangesPerRun = 2;    // The files of a full run.

// The second task reads while the first assigns lists.
constexpr size_t kTasksPerWorker = 2;

// One join holds about 100 MB. Each sends one request to every holder of runs.
constexpr uint64_t kIdsPerJoin = 2'000'000;
constexpr int kMaxJoinAttempts = 10;

constexpr Duration kListTimeout = 10s;

uint64_t CountRows(const std::vector<TaskInput>& inputs) {
  uint64_t row_count = 0;
  for (const TaskInput& input : inputs) row_count += input.row_count;
  return row_count;
}

Task<absl::StatusOr<std::vector<TaskInput>>> GroupInputs(
    const Term& term, std::vector<TaskInput> inputs, uint64_t max_row_count) {
  SIVF_CO_ASSIGN_OR_RETURN(const NodeIds workers, SelectWorkers(term));
  co_return co_await RunPlanning(term, inputs.size(), [&] {
    const uint64_t share =
        CountRows(inputs) / (kMinRunsPerWorker * workers.size());
    return GroupByHolder(std::move(inputs), workers,
                         std::min(max_row_count, share));
  });
}

absl::StatusOr<Schedule> MakeSchedule(const Term& term, std::string_view name) {
  SIVF_ASSIGN_OR_RETURN(NodeIds workers, SelectWorkers(term));
  return Schedule{.name = name,
                  .tasks_per_node = kTasksPerWorker,
                  .shared_task_count = 0,
                  .helper_node_ids = std::move(workers)};
}

// Returns `node_id` if it is responsive, or else another worker.
absl::StatusOr<NodeId> ChooseWorker(const Term& term, const NodeId& node_id) {
  SIVF_ASSIGN_OR_RETURN(const NodeIds workers, SelectWorkers(term));
  return ContainsNode(workers, node_id) ? node_id : workers.front();
}

Task<absl::StatusOr<proto::PartitionRowsResponse>> CallPartitionRows(
    const Scope& scope, NodeId node_id, const TaskInput& input,
    proto::PartitionRowsRequest request) {
  AppendSources(input, *request.mutable_sources());
  const uint32_t list_count = request.model().list_count();
  SIVF_CO_ASSIGN_OR_RETURN(
      proto::PartitionRowsResponse response,
      co_await CallWorker(
          scope, node_id, kPartitionRows, std::move(request),
          EstimateTaskTimeout(scope, input.row_count, list_count)));
  // The rows of a list that was not counted would not be built.
  if (std::cmp_not_equal(response.list_row_counts_size(), list_count)) {
    co_return absl::InternalError(
        absl::StrFormat("node %s counted %d lists, expected %d", node_id,
                        response.list_row_counts_size(), list_count));
  }
  co_return response;
}

void AddListRowCounts(const proto::PartitionRowsResponse& response,
                      std::vector<uint64_t>& row_counts) {
  std::ranges::transform(row_counts, response.list_row_counts(),
                         row_counts.begin(), std::plus());
}

Task<absl::Status> CountSampledRows(const Scope& scope, NodeId node_id,
                                    const TaskInput& input,
                                    const proto::PartitionRowsRequest& request,
                                    ListMeasurements& lists) {
  SIVF_CO_ASSIGN_OR_RETURN(node_id, ChooseWorker(scope.term, node_id));
  SIVF_CO_ASSIGN_OR_RETURN(
      const proto::PartitionRowsResponse response,
      co_await CallPartitionRows(scope, node_id, input, request));
  co_return lists.AddRows(
      node_id,
      std::vector<uint64_t>(response.list_row_counts().begin(),
                            response.list_row_counts().end()),
      std::span(response.list_radii().data(), response.list_radii_size()));
}

Task<absl::Status> JoinIdRange(const Scope& scope, NodeId node_id,
                               const std::vector<proto::RunSet>& run_sets,
                               uint64_t index, uint64_t count) {
  // Lets the loop serve other events between the requests.
  co_await SleepFor(scope.term.GetLoop(),
                    1ms * std::min<uint64_t>(index, 1000));
  proto::JoinRunIdsRequest request;
  request.mutable_runs()->Add(run_sets.begin(), run_sets.end());
  const uint64_t width = UINT64_MAX / count;
  request.mutable_ids()->set_min_hash(index * width);
  request.mutable_ids()->set_max_hash(
      index + 1 == count ? UINT64_MAX : ((index + 1) * width) - 1);
  co_return (co_await CallWorker(scope, std::move(node_id), kJoinRunIds,
                                 std::move(request),
                                 EstimateTaskTimeout(scope, 0, 0)))
      .status();
}

}  // namespace

RowPartition::RowPartition(const Scope& scope, std::vector<TaskInput> inputs,
                           proto::ModelInfo model, bool may_repeat_ids)
    : scope_(scope),
      inputs_(std::move(inputs)),
      model_(std::move(model)),
      may_repeat_ids_(may_repeat_ids),
      list_row_counts_(model_.list_count()),
      mutex_(scope.term.GetLoop(), 1) {}

Task<absl::Status> RowPartition::PrepareRuns() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (error_.ok() && std::exchange(needs_check_, false)) {
    error_ = co_await RestoreRuns();
  }
  co_return error_;
}

void RowPartition::AppendSources(
    const proto::ListRange& lists,
    google::protobuf::RepeatedPtrField<proto::RowSource>& sources) const {
  // Builders start at different holders, which spreads their reads.
  const size_t first =
      uint64_t{lists.begin()} * run_sets_.size() / model_.list_count();
  for (size_t i = 0; i < run_sets_.size(); ++i) {
    proto::RowSource& source = *sources.Add();
    *source.mutable_runs() = run_sets_[(first + i) % run_sets_.size()];
    *source.mutable_lists() = lists;
  }
}

Task<absl::Status> RowPartition::MergeRuns(uint64_t segment_count) {
  const uint64_t row_bytes =
      scope_.term.GetManifest()->settings().dimension() * sizeof(float);
  std::map<NodeId, uint64_t> row_counts;
  for (size_t i = 0; i < runs_.size(); ++i) {
    row_counts[runs_[i].node_id] += inputs_[i].row_count;
  }
  Schedule schedule{.name = "merging partitioned rows"};
  std::vector<const proto::RunSet*> run_sets;
  for (const proto::RunSet& run_set : run_sets_) {
    const uint64_t row_count = row_counts[run_set.node_id()];
    const uint64_t read_count =
        std::min(row_count, segment_count * run_set.run_ids_size());
    if (read_count >= segment_count + kMinSavedReadCount &&
        row_count * row_bytes < read_count * kMinPieceBytes) {
      schedule.tasks.push_back({{run_set.node_id()}, row_count});
      run_sets.push_back(&run_set);
    }
  }
  if (run_sets.empty()) co_return absl::OkStatus();
  SIVF_CO_RETURN_IF_ERROR(co_await RunSchedule(
      scope_, std::move(schedule),
      [&](const Scope& scope, size_t index, const NodeId& node_id) {
        return MergeRunSet(scope, *run_sets[index], row_counts[node_id]);
      }));
  run_sets_ = GroupRunsByHolder(&Run::readable_run_id);
  co_return absl::OkStatus();
}

// A failure leaves the runs unmerged. If the worker has merged them anyway,
// their first read fails, and they count as lost.
Task<absl::Status> RowPartition::MergeRunSet(const Scope& scope,
                                             const proto::RunSet& run_set,
                                             uint64_t row_count) {
  // The worker reads the ranges in order, so each of its files has few of them.
  const ListSizes sizes(list_row_counts_);
  const uint64_t range_count = kMergedRangesPerRun * run_set.run_ids_size();
  const ListBoundaries ranges = DivideIntoSegments(
      sizes, 0, model_.list_count(),
      1 + (sizes.CountRows(0, model_.list_count()) / range_count));
  TaskInput input{.row_count = row_count};
  for (size_t i = 0; i + 1 < ranges.size(); ++i) {
    proto::RowSource& source = input.sources.emplace_back();
    *source.mutable_runs() = run_set;
    source.mutable_lists()->set_begin(ranges[i]);
    source.mutable_lists()->set_end(ranges[i + 1]);
  }
  proto::PartitionRowsRequest request;
  *request.mutable_model() = model_;
  *request.mutable_replaced_runs() = run_set;
  const auto response = co_await CallPartitionRows(scope, run_set.node_id(),
                                                   input, std::move(request));
  if (!response.ok()) {
    LogWarning("collection %s: the runs of node %s stay unmerged: %s",
               scope.term.GetCollection()->GetName(), run_set.node_id(),
               GetMessage(response.status()));
    co_return scope.CheckActive();
  }
  for (Run& run : runs_) {
    if (run.node_id != run_set.node_id()) continue;
    run.readable_run_id = response->run_id();
  }
  co_return absl::OkStatus();
}

Task<absl::Status> RowPartition::RestoreRuns() {
  if (runs_.empty()) {
    const uint64_t row_bytes =
        scope_.term.GetManifest()->settings().dimension() * sizeof(float);
    SIVF_CO_ASSIGN_OR_RETURN(
        inputs_, co_await GroupInputs(scope_.term, std::move(inputs_),
                                      kMaxRunBytes / row_bytes));
    runs_.resize(inputs_.size());
  }
  Backoff backoff;
  for (int attempt = 1;; ++attempt) {
    co_await ForgetLostRuns();
    SIVF_CO_RETURN_IF_ERROR(scope_.CheckActive());
    SIVF_CO_RETURN_IF_ERROR(co_await CreateMissingRuns());
    absl::Status status;
    if (needs_join_) status = co_await JoinIds(GroupRunsByHolder(&Run::run_id));
    if (status.ok()) {
      needs_join_ = false;
      run_sets_ = GroupRunsByHolder(&Run::readable_run_id);
    }
    if (status.ok() || attempt == kMaxJoinAttempts) co_return status;
    co_await backoff.Wait(scope_.term.GetLoop());
  }
}

Task<> RowPartition::ForgetLostRuns() {
  std::vector<Task<absl::StatusOr<proto::RunSet>>> calls;
  for (const proto::RunSet& expected : GroupRunsByHolder(&Run::run_id)) {
    calls.push_back(CallWorker(scope_, expected.node_id(), kListRuns,
                               proto::ListRunsRequest(), kListTimeout));
  }
  std::set<uint64_t> run_ids;
  for (const absl::StatusOr<proto::RunSet>& found :
       co_await WaitForAll(scope_.term.GetLoop(), std::move(calls))) {
    if (!found.ok()) continue;
    run_ids.insert(found->run_ids().begin(), found->run_ids().end());
  }
  // A failing disk reveals its unreadable runs only one at a time, and each
  // costs the builders an attempt. So one loss discards all runs of the worker.
  std::set<NodeId> failed_ids;
  for (const Run& run : runs_) {
    if (!run.node_id.empty() && !(run_ids.contains(run.run_id) &&
                                  run_ids.contains(run.readable_run_id))) {
      failed_ids.insert(run.node_id);
    }
  }
  for (const NodeId& node_id : failed_ids) ++loss_counts_[node_id];
  for (Run& run : runs_) {
    if (failed_ids.contains(run.node_id)) run.node_id.clear();
  }
}

absl::StatusOr<NodeId> RowPartition::ChooseRunHolder(
    const NodeId& preferred_id) const {
  SIVF_ASSIGN_OR_RETURN(const NodeIds workers, SelectWorkers(scope_.term));
  return *std::ranges::min_element(workers, {}, [&](const NodeId& node_id) {
    const auto entry = loss_counts_.find(node_id);
    return std::pair(entry == loss_counts_.end() ? 0 : entry->second,
                     node_id != preferred_id);
  });
}

Task<absl::Status> RowPartition::CreateMissingRuns() {
  std::vector<size_t> indexes;
  for (size_t i = 0; i < runs_.size(); ++i) {
    if (runs_[i].node_id.empty()) indexes.push_back(i);
  }
  if (indexes.empty()) co_return absl::OkStatus();
  if (runs_[indexes.front()].is_counted) {
    LogWarning("collection %s: partitioning the rows of %d lost runs again",
               scope_.term.GetCollection()->GetName(), indexes.size());
  }
  needs_join_ = may_repeat_ids_;
  SIVF_CO_ASSIGN_OR_RETURN(Schedule schedule,
                           MakeSchedule(scope_.term, "partitioning rows"));
  schedule.repeats_slow_tasks = true;
  for (const size_t i : indexes) {
    schedule.tasks.push_back({inputs_[i].local_node_ids, inputs_[i].row_count});
  }
  co_return co_await RunSchedule(
      scope_, std::move(schedule),
      [&](const Scope& scope, size_t index, const NodeId& node_id) {
        return CreateRun(scope, indexes[index], node_id);
      });
}

Task<absl::Status> RowPartition::CreateRun(const Scope& scope, size_t index,
                                           NodeId node_id) {
  SIVF_CO_ASSIGN_OR_RETURN(node_id, ChooseRunHolder(node_id));
  proto::PartitionRowsRequest request;
  *request.mutable_model() = model_;
  request.set_indexes_ids(may_repeat_ids_);
  SIVF_CO_ASSIGN_OR_RETURN(
      const proto::PartitionRowsResponse response,
      co_await CallPartitionRows(scope, node_id, inputs_[index],
                                 std::move(request)));
  // Rows only die, so a later run has a subset of the first one's.
  if (!runs_[index].is_counted) AddListRowCounts(response, list_row_counts_);
  runs_[index] = {std::move(node_id), response.run_id(), /*is_counted=*/true};
  co_return absl::OkStatus();
}

Task<absl::Status> RowPartition::JoinIds(std::vector<proto::RunSet> run_sets) {
  scope_.ReportProgress("removing repeated IDs");
  SIVF_CO_ASSIGN_OR_RETURN(const NodeIds workers, SelectWorkers(scope_.term));
  const uint64_t count = (CountRows(inputs_) / kIdsPerJoin) + 1;
  co_return co_await RunConcurrently(
      scope_.term.GetLoop(), count, workers.size(), [&](size_t index) {
        return JoinIdRange(scope_, workers[index % workers.size()], run_sets,
                           index, count);
      });
}

std::vector<proto::RunSet> RowPartition::GroupRunsByHolder(
    uint64_t Run::* id) const {
  std::map<NodeId, proto::RunSet> by_holder;
  std::set<uint64_t> added_ids;
  for (const Run& run : runs_) {
    if (run.node_id.empty() || !added_ids.insert(run.*id).second) continue;
    by_holder[run.node_id].add_run_ids(run.*id);
  }
  std::vector<proto::RunSet> run_sets;
  for (auto& [node_id, run_set] : by_holder) {
    run_sets.emplace_back(std::move(run_set)).set_node_id(node_id);
  }
  return run_sets;
}

Task<absl::StatusOr<ListMeasurements>> SampleLists(
    const Scope& scope, std::vector<TaskInput> inputs,
    const proto::ModelInfo& model, double fraction) {
  SIVF_CO_ASSIGN_OR_RETURN(
      inputs, co_await GroupInputs(scope.term, std::move(inputs), UINT64_MAX));
  SIVF_CO_ASSIGN_OR_RETURN(Schedule schedule,
                           MakeSchedule(scope.term, "sampling the new lists"));
  for (const TaskInput& input : inputs) {
    schedule.tasks.push_back({input.local_node_ids, input.row_count});
  }
  proto::PartitionRowsRequest request;
  *request.mutable_model() = model;
  request.set_sample_fraction(fraction);
  ListMeasurements lists(model.list_count());
  SIVF_CO_RETURN_IF_ERROR(co_await RunSchedule(
      scope, std::move(schedule),
      [&](const Scope& attempt, size_t index, const NodeId& node_id) {
        return CountSampledRows(attempt, node_id, inputs[index], request,
                                lists);
      }));
  co_return lists;
}

}  // namespace sivf
