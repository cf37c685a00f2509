#include "controller/steps/install_step.h"

#include <map>
#include <utility>

#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"
#include "metadata/task_methods.h"

namespace sivf {
namespace {

using InstallTask = Task<absl::StatusOr<proto::InstallFilesResponse>>;

InstallTask InstallOnNode(const Scope& scope, const NodeId& node_id,
                          proto::InstallFilesRequest request) {
  uint64_t row_count = 0;
  for (const auto& segment : request.segments()) {
    row_count += segment.row_count();
  }
  for (const auto& model : request.models()) row_count += model.list_count();
  return CallWorker(scope, node_id, kInstallFiles, std::move(request),
                    EstimateTaskTimeout(scope, row_count, 0));
}

}  // namespace

Task<absl::StatusOr<Segments>> InstallSegments(const Scope& scope,
                                               std::vector<SegmentCopy> copies,
                                               InstallOptions options) {
  std::map<NodeId, proto::InstallFilesRequest> requests;
  Segments segments;
  for (auto& [segment, destinations] : copies) {
    for (const NodeId& node_id : destinations) {
      *requests[node_id].add_segments() = segment;
    }
    if (!destinations.empty()) {
      segment.mutable_node_ids()->Assign(destinations.begin(),
                                         destinations.end());
    }
    segments.push_back(std::move(segment));
  }
  std::vector<InstallTask> tasks;
  for (auto& [node_id, request] : requests) {
    if (options.model != nullptr &&
        FindModel(*scope.term.GetManifest(), options.model->fingerprint()) ==
            nullptr) {
      *request.add_models() = *options.model;
    }
    request.set_max_bytes_per_second(options.max_bytes_per_second);
    tasks.push_back(InstallOnNode(scope, node_id, std::move(request)));
  }
  SIVF_CO_RETURN_IF_ERROR(
      (co_await CollectResults(scope.term.GetLoop(), std::move(tasks)))
          .status());
  co_return segments;
}

Task<absl::Status> InstallModel(const Scope& scope,
                                const proto::ModelInfo& model) {
  proto::InstallFilesRequest request;
  *request.add_models() = model;
  std::vector<InstallTask> tasks;
  const NodeIds node_ids = scope.term.GetNodes().GetLiveNodes();
  for (const NodeId& node_id : node_ids) {
    tasks.push_back(InstallOnNode(scope, node_id, request));
  }
  const auto results =
      co_await WaitForAll(scope.term.GetLoop(), std::move(tasks));
  size_t copy_count = 0;
  absl::Status error;
  const NodeIds draining_ids = scope.term.GetNodes().GetDrainingNodes();
  for (size_t i = 0; i < results.size(); ++i) {
    copy_count += results[i].ok() && !ContainsNode(draining_ids, node_ids[i]);
    error.Update(results[i].status());
  }
  const size_t replication_factor =
      scope.term.GetManifest()->settings().replication_factor();
  if (copy_count >= replication_factor) co_return absl::OkStatus();
  error.Update(absl::UnavailableError("too few nodes are live"));
  co_return AddContext(
      error, absl::StrFormat("%d nodes stored the model, expected at least %d",
                             copy_count, replication_factor));
}

Task<absl::Status> InstallRecordFiles(const Scope& scope,
                                      std::vector<RecordFileCopy> copies) {
  std::map<NodeId, proto::InstallFilesRequest> requests;
  for (const auto& [file, destinations] : copies) {
    for (const NodeId& node_id : destinations) {
      *requests[node_id].add_record_files() = file;
    }
  }
  std::vector<InstallTask> tasks;
  for (auto& [node_id, request] : requests) {
    tasks.push_back(InstallOnNode(scope, node_id, std::move(request)));
  }
  co_return (co_await CollectResults(scope.term.GetLoop(), std::move(tasks)))
      .status();
}

}  // namespace sivf
