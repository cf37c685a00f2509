#include "controller/steps/install_step.h"

#include <algorithm>
#include <map>
#include <utility>

#include "controller/steps/worker_calls.h"
#include "metadata/manifest.h"
#include "metadata/task_methods.h"
#include "metadata/transaction_edits.h"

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

// Removes `node_id` from the holders of those `segments` that were to be
// installed. Returns false if that leaves one with too few.
bool RemoveHolder(const NodeId& node_id, const std::vector<SegmentCopy>& copies,
                  Segments& segments) {
  for (size_t i = 0; i < segments.size(); ++i) {
    if (!ContainsNode(copies[i].destination_node_ids, node_id)) continue;
    auto& holders = *segments[i].mutable_node_ids();
    holders.erase(std::ranges::find(holders, node_id));
    if (std::cmp_less(holders.size(), kMinReplicationFactor)) return false;
  }
  return true;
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
  // A worker that failed recently is a destination only for lack of another.
  NodeIds optional_ids;
  for (auto& [node_id, request] : requests) {
    if (scope.allows_fewer_holders &&
        scope.term.GetNodes().SelectResponsive({node_id}, 0).empty()) {
      optional_ids.push_back(node_id);
    }
    if (options.model != nullptr &&
        FindModel(*scope.term.GetManifest(), options.model->fingerprint()) ==
            nullptr) {
      *request.add_models() = *options.model;
    }
    request.set_max_bytes_per_second(options.max_bytes_per_second);
    tasks.push_back(InstallOnNode(scope, node_id, std::move(request)));
  }
  const auto results =
      co_await WaitForAll(scope.term.GetLoop(), std::move(tasks));
  auto result = results.begin();
  for (const auto& [node_id, request] : requests) {
    const absl::Status& status = (result++)->status();
    const bool is_omitted = absl::IsResourceExhausted(status) &&
                            ContainsNode(optional_ids, node_id) &&
                            RemoveHolder(node_id, copies, segments);
    if (!is_omitted) SIVF_CO_RETURN_IF_ERROR(status);
  }
  co_return segments;
}

Task<absl::Status> InstallModel(const Scope& scope,
                                const proto::ModelInfo& model) {
  proto::InstallFilesRequest request;
  *request.add_models() = model;
  std::vector<InstallTask> tasks;
  const NodeTracker& nodes = scope.term.GetNodes();
  NodeIds node_ids = nodes.GetLiveNodes();
  // A removed node may be refused the log, and would then never respond.
  std::erase_if(node_ids,
                [&](const NodeId& id) { return nodes.IsRemoved(id); });
  for (const NodeId& node_id : node_ids) {
    tasks.push_back(InstallOnNode(scope, node_id, request));
  }
  const auto results =
      co_await WaitForAll(scope.term.GetLoop(), std::move(tasks));
  size_t copy_count = 0;
  size_t full_disk_count = 0;
  absl::Status error;
  const NodeIds draining_ids = scope.term.GetNodes().GetDrainingNodes();
  for (size_t i = 0; i < results.size(); ++i) {
    copy_count += results[i].ok() && !ContainsNode(draining_ids, node_ids[i]);
    full_disk_count += absl::IsResourceExhausted(results[i].status());
    error.Update(results[i].status());
  }
  const size_t replication_factor =
      scope.term.GetManifest()->settings().replication_factor();
  if (scope.allows_fewer_holders && copy_count >= kMinReplicationFactor &&
      copy_count + full_disk_count >= replication_factor) {
    co_return absl::OkStatus();
  }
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
