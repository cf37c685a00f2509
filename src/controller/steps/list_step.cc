#include "controller/steps/list_step.h"

#include <utility>

#include "controller/steps/task_input.h"
#include "controller/steps/worker_calls.h"
#include "metadata/task_methods.h"

namespace sivf {

namespace {

// Adds each response as it arrives: those of 1,000 workers would take 768 MiB
// with 65,536 lists.
Task<absl::Status> AddMeasurements(const Scope& scope, NodeId node_id,
                                   proto::CountListRowsRequest request,
                                   ListMeasurements& lists) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const proto::CountListRowsResponse response,
      co_await CallWorker(scope, node_id, kCountListRows, std::move(request),
                          EstimateTaskTimeout(scope, 0, 0)));
  co_return lists.AddRows(
      node_id,
      std::vector<uint64_t>(response.list_row_counts().begin(),
                            response.list_row_counts().end()),
      std::span(response.list_radii().data(), response.list_radii_size()));
}

}  // namespace

absl::Status ListMeasurements::AddRows(
    const NodeId& node_id, std::span<const uint64_t> added_row_counts,
    std::span<const float> added_radii) {
  // The rows of a list that was not counted would not be rewritten.
  if (added_row_counts.size() != row_counts.size() ||
      added_radii.size() != row_counts.size()) {
    return absl::InternalError(absl::StrFormat(
        "node %s counted %d lists and %d radii, expected %d", node_id,
        added_row_counts.size(), added_radii.size(), row_counts.size()));
  }
  for (size_t i = 0; i < row_counts.size(); ++i) {
    if (added_row_counts[i] == 0) continue;
    row_counts[i] += added_row_counts[i];
    radii[i] += (added_radii[i] - radii[i]) *
                static_cast<double>(added_row_counts[i]) /
                static_cast<double>(row_counts[i]);
  }
  return absl::OkStatus();
}

Task<absl::StatusOr<ListMeasurements>> MeasureLists(
    const Scope& scope, const Segments& segments,
    const proto::ModelInfo& model) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto assignments,
                           AssignToHolders(scope.term, segments));
  ListMeasurements lists(model.list_count());
  std::vector<Task<absl::Status>> tasks;
  for (const auto& [node_id, indexes] : assignments) {
    proto::CountListRowsRequest request;
    *request.mutable_model() = model;
    for (const size_t index : indexes) {
      request.add_segment_ids(segments[index].segment_id());
    }
    tasks.push_back(AddMeasurements(scope, node_id, std::move(request), lists));
  }
  for (const absl::Status& status :
       co_await WaitForAll(scope.term.GetLoop(), std::move(tasks))) {
    SIVF_CO_RETURN_IF_ERROR(status);
  }
  co_return lists;
}

}  // namespace sivf
