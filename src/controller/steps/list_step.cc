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
  // The rows of a list that was not counted would not be rewritten.
  if (std::cmp_not_equal(response.list_row_counts_size(),
                         lists.row_counts.size()) ||
      response.list_radii_size() != response.list_row_counts_size()) {
    co_return absl::InternalError(
        absl::StrFormat("node %s counted %d lists and %d radii, expected %d",
                        node_id, response.list_row_counts_size(),
                        response.list_radii_size(), lists.row_counts.size()));
  }
  for (int i = 0; i < response.list_row_counts_size(); ++i) {
    const uint64_t row_count = response.list_row_counts(i);
    if (row_count == 0) continue;
    lists.row_counts[i] += row_count;
    lists.radii[i] += (response.list_radii(i) - lists.radii[i]) *
                      static_cast<double>(row_count) /
                      static_cast<double>(lists.row_counts[i]);
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<ListMeasurements>> MeasureLists(
    const Scope& scope, const Segments& segments,
    const proto::ModelInfo& model) {
  SIVF_CO_ASSIGN_OR_RETURN(const auto assignments,
                           AssignToHolders(scope.term, segments));
  ListMeasurements lists{std::vector<uint64_t>(model.list_count()),
                         std::vector<double>(model.list_count())};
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
