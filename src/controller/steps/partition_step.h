// The step that orders rows by the lists of a model on the workers that store
// them. The builder of a shard then reads its rows with one request per worker.

#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/semaphore.h"
#include "controller/steps/list_step.h"
#include "controller/steps/task_input.h"
#include "controller/term.h"

namespace sivf {

// The runs of some import parts or segments. A run has one copy, and is created
// again from its sources, on another worker, if that is lost. Use it on the
// event loop.
class RowPartition {
 public:
  // Each of `inputs` has one source. If `may_repeat_ids`, they are the parts of
  // an import in order, and the runs have only the last row of each ID. Retains
  // `scope`.
  RowPartition(const Scope& scope, std::vector<TaskInput> inputs,
               proto::ModelInfo model, bool may_repeat_ids);

  // Yields OK once every input has a run that is not known to be lost. After an
  // error, every call yields it.
  Task<absl::Status> PrepareRuns();

  // Merges the runs of each worker on which `segment_count` builds would read
  // many small pieces. Requires a successful PrepareRuns, and no running build.
  Task<absl::Status> MergeRuns(uint64_t segment_count);

  // Makes the next PrepareRuns ask the holders for their runs.
  void ReportUnreadableRun() { needs_check_ = true; }

  // Both require a successful PrepareRuns. The counts are upper bounds.
  const std::vector<uint64_t>& GetListRowCounts() const {
    return list_row_counts_;
  }
  void AppendSources(
      const proto::ListRange& lists,
      google::protobuf::RepeatedPtrField<proto::RowSource>& sources) const;

 private:
  struct Run {
    NodeId node_id;  // Empty if the run does not exist.
    uint64_t run_id = 0;
    bool is_counted = false;
    // The run that has its rows. After a merge, `run_id` serves only joins.
    uint64_t readable_run_id = run_id;
  };

  Task<absl::Status> RestoreRuns();
  Task<> ForgetLostRuns();
  Task<absl::Status> CreateMissingRuns();
  // Returns one of the workers that have lost runs least often.
  absl::StatusOr<NodeId> ChooseRunHolder(const NodeId& preferred_id) const;
  Task<absl::Status> CreateRun(const Scope& scope, size_t index,
                               NodeId node_id);
  Task<absl::Status> JoinIds(std::vector<proto::RunSet> run_sets);
  Task<absl::Status> MergeRunSet(const Scope& scope,
                                 const proto::RunSet& run_set,
                                 uint64_t row_count);
  std::vector<proto::RunSet> GroupRunsByHolder(uint64_t Run::* id) const;

  const Scope& scope_;
  std::vector<TaskInput> inputs_;  // Grouped, once `runs_` has one for each.
  const proto::ModelInfo model_;
  const bool may_repeat_ids_;
  std::vector<Run> runs_;
  std::vector<proto::RunSet> run_sets_;  // Of the last complete set of runs.
  std::vector<uint64_t> list_row_counts_;
  std::map<NodeId, int> loss_counts_;  // How often each worker lost runs.
  Semaphore mutex_;
  bool needs_check_ = true;
  bool needs_join_ = false;
  absl::Status error_;
};

// Measures the lists of `model` on a sample of `inputs`, each of which has one
// source. A live row is in the sample with the probability `fraction`.
Task<absl::StatusOr<ListMeasurements>> SampleLists(
    const Scope& scope, std::vector<TaskInput> inputs,
    const proto::ModelInfo& model, double fraction);

}  // namespace sivf
