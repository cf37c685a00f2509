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

// Copies a model along a binomial tree: each node that has received it supplies
// one more node at a time. So the time is logarithmic in the node count, and a
// slow node delays only the node that it supplies.
class ModelDistribution {
 public:
  ModelDistribution(const Scope& scope, const proto::ModelInfo& model,
                    const NodeIds& node_ids)
      : scope_(scope),
        model_(model),
        node_ids_(node_ids),
        results_(node_ids.size()) {}

  // Yields the result of each node.
  Task<std::vector<absl::Status>> InstallOnAllNodes() {
    (co_await SupplyNodes(NodeIds(kRootCount))).IgnoreError();
    co_return std::move(results_);
  }

 private:
  // These nodes ask random members, until they reach one that has the model.
  static constexpr size_t kRootCount = 6;

  // Runs one sequence of copies per element of `source_ids`. Always yields OK.
  Task<absl::Status> SupplyNodes(NodeIds source_ids) {
    std::vector<Task<absl::Status>> tasks;
    for (NodeId& source_id : source_ids) {
      tasks.push_back(SupplyNextNode(std::move(source_id)));
    }
    co_await WaitForAll(scope_.term.GetLoop(), std::move(tasks));
    co_return absl::OkStatus();
  }

  Task<absl::Status> SupplyNextNode(NodeId source_id) {
    while (next_index_ < node_ids_.size()) {
      const size_t index = next_index_++;
      const NodeId& node_id = node_ids_[index];
      proto::InstallFilesRequest request;
      *request.add_models() = model_;
      request.set_model_source_node_id(source_id);
      results_[index] =
          (co_await InstallOnNode(scope_, node_id, std::move(request)))
              .status();
      if (!results_[index].ok()) continue;
      NodeIds source_ids = {node_id};
      if (!source_id.empty()) source_ids.push_back(source_id);
      co_return co_await SupplyNodes(std::move(source_ids));
    }
    co_return absl::OkStatus();
  }

  const Scope& scope_;
  const proto::ModelInfo& model_;
  const NodeIds& node_ids_;
  std::vector<absl::Status> results_;
  size_t next_index_ = 0;
};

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
  const NodeTracker& nodes = scope.term.GetNodes();
  NodeIds node_ids = nodes.GetLiveNodes();
  // A removed node may be refused the log, and would then never respond.
  std::erase_if(node_ids,
                [&](const NodeId& id) { return nodes.IsRemoved(id); });
  ModelDistribution distribution(scope, model, node_ids);
  const std::vector<absl::Status> results =
      co_await distribution.InstallOnAllNodes();
  size_t copy_count = 0;
  size_t full_disk_count = 0;
  absl::Status error;
  const NodeIds draining_ids = scope.term.GetNodes().GetDrainingNodes();
  for (size_t i = 0; i < results.size(); ++i) {
    copy_count += results[i].ok() && !ContainsNode(draining_ids, node_ids[i]);
    full_disk_count += absl::IsResourceExhausted(results[i]);
    error.Update(results[i]);
  }
  const size_t replication_factor =
      scope.term.GetManifest()->settings().replication_factor();
  if (scope.allows_fewer_holders && copy_count >= kMinReplicationFactor &&
      (scope.allows_fewer_workers ||
       copy_count + full_disk_count >= replication_factor)) {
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
