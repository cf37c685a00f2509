// Test support: whole nodes in a simulation.

#pragma once

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "node/node.h"
#include "simulation/simulated_cluster.h"

namespace sivf {

// Returns `rows` in the form of a request.
inline RequestVectors MakeRequestVectors(MatrixView rows) {
  return {{rows.values.begin(), rows.values.end()},
          std::vector<uint32_t>(rows.GetRowCount(), rows.dimension),
          "vectors[#]"};
}

inline RequestVectors MakeRequestRows(const RowBatch& rows) {
  RequestVectors vectors = MakeRequestVectors(rows.GetVectors());
  vectors.attribute_records = rows.attribute_records;
  return vectors;
}

// A SimulatedCluster whose nodes run all roles. The blocking methods advance
// the simulation, and require that the node they call does not crash meanwhile.
class SimulatedNodes : public SimulatedCluster {
 public:
  // Returns the zone with which a node starts.
  using ZoneFunction = std::function<std::string(size_t node_index)>;

  SimulatedNodes(uint64_t seed, size_t node_count,
                 const NodeOptions& options = {},
                 const ZoneFunction& get_zone = nullptr)
      : SimulatedCluster(
            seed, node_count,
            [options, get_zone](size_t index, const NodeContext& context) {
              NodeOptions node_options = options;
              if (get_zone) node_options.registration.set_zone(get_zone(index));
              return CreateNode(index, context, node_options);
            }) {}

  Node& GetNode(size_t node_index) { return GetComponents<Node>(node_index); }

  Service& GetService(size_t node_index) {
    return GetNode(node_index).GetService();
  }

  // Returns whether all running nodes became ready within `timeout`.
  [[nodiscard]] bool WaitUntilReady(Duration timeout = 1min) {
    return RunUntil(
        [&] {
          for (size_t i = 0; i < GetNodeCount(); ++i) {
            if (IsRunning(i) && !GetService(i).CheckReadiness().ok()) {
              return false;
            }
          }
          return true;
        },
        timeout);
  }

  // Calls a Service method on a node and returns its result, as in
  // Call(0, &Service::DescribeCollection, "name").
  template <typename Method, typename... Args>
  auto Call(size_t node_index, Method method, Args&&... args) {
    return RunTask(node_index, (GetService(node_index).*
                                method)(std::forward<Args>(args)...));
  }

  absl::Status UpsertRows(size_t node_index, const std::string& name,
                          const RowBatch& rows) {
    return Call(node_index, &Service::UpsertRows, name, rows.ids,
                MakeRequestRows(rows), std::nullopt)
        .status();
  }

  absl::StatusOr<std::vector<SearchResult>> Search(
      size_t node_index, const std::string& name, MatrixView queries,
      const SearchOptions& options) {
    return Call(node_index, &Service::Search, name,
                SearchRequest{MakeRequestVectors(queries), options,
                              GetContext(node_index).loop.GetTime()});
  }

  // Returns the outcome of the job that a Start method yielded.
  absl::Status WaitForJob(size_t node_index,
                          const absl::StatusOr<std::string>& job_id) {
    SIVF_RETURN_IF_ERROR(job_id.status());
    SIVF_ASSIGN_OR_RETURN(
        const JobDescription job,
        Call(node_index, &Service::DescribeJob, *job_id, 10min));
    if (job.state == "succeeded" || job.state == "failed") return job.error;
    return absl::DeadlineExceededError("the job is at: " + job.progress);
  }

  absl::Status Compact(size_t node_index, const std::string& name,
                       bool is_full = false) {
    return WaitForJob(
        node_index, Call(node_index, &Service::StartCompaction, name, is_full));
  }

 private:
  static std::shared_ptr<Node> CreateNode(size_t node_index,
                                          const NodeContext& context,
                                          NodeOptions options) {
    options.registration.set_node_id(context.node_id);
    options.registration.set_rpc_address(GetAddress(node_index));
    options.registration.set_is_worker(true);
    options.registration.set_is_log_replica(true);
    options.registration.set_is_controller(true);
    return std::make_shared<Node>(context, options);
  }
};

}  // namespace sivf
