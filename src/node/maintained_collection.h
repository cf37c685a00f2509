// Test support: one collection on simulated nodes, and its expected rows.

#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/test_support.h"
#include "kernels/test_support.h"
#include "node/simulated_nodes.h"

namespace sivf {

// Calls go to a node that is not the first controller, so that a test can stop
// the controller or a third node while it waits for a call.
class MaintainedCollection {
 public:
  static constexpr const char* kName = "items";
  static constexpr size_t kDimension = 8;

  struct Options {
    uint64_t seed = 1;
    size_t node_count = 4;
    uint32_t segment_rows = 1000;
    bool auto_compaction = false;
    uint64_t min_tail_part_bytes = CoordinatorOptions().min_tail_part_bytes;
    uint64_t max_extra_list_count = CoordinatorOptions().max_extra_list_count;
    Duration recall_step_work = CoordinatorOptions().recall_step_work;
    ControllerOptions controller;
    SimulatedNodes::ZoneFunction get_zone;
    LogOptions log;
    WorkerOptions worker;
  };

  explicit MaintainedCollection(const Options& options)
      : nodes_(
            options.seed, options.node_count,
            {.log = options.log,
             .coordinator = {.queries_per_repetition = 16,
                             .min_tail_part_bytes = options.min_tail_part_bytes,
                             .max_extra_list_count =
                                 options.max_extra_list_count,
                             .recall_step_work = options.recall_step_work},
             .worker = options.worker,
             .controller = options.controller},
            options.get_zone),
        next_seed_(options.seed) {
    SIVF_CHECK(nodes_.WaitUntilReady());
    SIVF_CHECK(
        nodes_.RunUntil([&] { return FindController().has_value(); }, 1min));
    client_index_ = (*FindController() + 1) % options.node_count;
    proto::CollectionSettings settings;
    settings.set_dimension(kDimension);
    settings.set_segment_rows(options.segment_rows);
    settings.set_auto_compaction(options.auto_compaction);
    EXPECT_OK(Call(&Service::CreateCollection, kName, settings));
    SIVF_CHECK(nodes_.WaitUntilReady());
  }

  SimulatedNodes& GetNodes() { return nodes_; }
  size_t GetClientIndex() const { return client_index_; }
  void SetClientIndex(size_t node_index) { client_index_ = node_index; }
  const auto& GetExpectedRows() const { return expected_rows_; }

  std::optional<size_t> FindController() {
    const auto cluster = nodes_.GetService(client_index_).DescribeCluster();
    for (size_t i = 0; cluster.ok() && i < nodes_.GetNodeCount(); ++i) {
      if (cluster->controller_node_id == nodes_.GetNodeId(i)) return i;
    }
    return std::nullopt;
  }

  Collection& GetCollection() {
    auto& registry = nodes_.GetNode(client_index_).GetRegistry();
    return *registry.GetCollections().begin()->second;
  }

  // The reference is valid until the simulation advances.
  const proto::Manifest& GetManifest() {
    return *GetCollection().GetLatestSnapshot().manifest;
  }

  template <typename Method, typename... Args>
  auto Call(Method method, Args&&... args)
      -> decltype(std::declval<SimulatedNodes&>().Call(0, method, args...)) {
    return nodes_.Call(client_index_, method, std::forward<Args>(args)...);
  }

  // Returns new vectors for the IDs from `first_id`.
  RowBatch GenerateRows(RowId first_id, size_t row_count) {
    RowBatch rows{.dimension = kDimension,
                  .values = GenerateTestRows(Distribution::kNormal, row_count,
                                             kDimension, ++next_seed_)};
    while (rows.ids.size() < row_count) rows.ids.push_back(first_id++);
    return rows;
  }

  // Makes `rows` part of the expected contents.
  void ExpectRows(const RowBatch& rows) {
    for (size_t i = 0; i < rows.ids.size(); ++i) {
      const std::span<const float> vector = rows.GetVectors().GetRow(i);
      expected_rows_[rows.ids[i]].assign(vector.begin(), vector.end());
    }
  }

  void UpsertRows(const RowBatch& rows) {
    EXPECT_OK(nodes_.UpsertRows(client_index_, kName, rows));
    ExpectRows(rows);
  }

  void UpsertRows(RowId first_id, size_t row_count) {
    UpsertRows(GenerateRows(first_id, row_count));
  }

  void DeleteRows(RowId first_id, size_t row_count) {
    std::vector<RowId> ids;
    while (ids.size() < row_count) {
      ids.push_back(first_id++);
      expected_rows_.erase(ids.back());
    }
    EXPECT_OK(Call(&Service::DeleteRows, kName, ids, std::nullopt));
  }

  absl::Status Compact(bool is_full = false) {
    return nodes_.Compact(client_index_, kName, is_full);
  }

  absl::Status WaitForJob(const absl::StatusOr<std::string>& job_id) {
    return nodes_.WaitForJob(client_index_, job_id);
  }

  // Uploads the parts through `node_index`, which then holds them.
  absl::StatusOr<std::string> UploadParts(
      size_t node_index, const std::vector<RowBatch>& parts,
      const std::optional<RowBatch>& centroids = std::nullopt) {
    SIVF_ASSIGN_OR_RETURN(std::string job_id,
                          Call(&Service::StartImport, kName));
    for (uint32_t i = 0; i < parts.size(); ++i) {
      SIVF_RETURN_IF_ERROR(nodes_.Call(node_index, &Service::AddImportPart,
                                       ImportPart{job_id, i, false, parts[i]}));
    }
    if (centroids.has_value()) {
      SIVF_RETURN_IF_ERROR(
          nodes_.Call(node_index, &Service::AddImportPart,
                      ImportPart{job_id, 0, true, *centroids}));
    }
    return job_id;
  }

  // Starts an import, and expects its rows from now on.
  absl::StatusOr<std::string> StartImport(
      const std::vector<RowBatch>& parts,
      const std::optional<RowBatch>& centroids = std::nullopt) {
    SIVF_ASSIGN_OR_RETURN(std::string job_id,
                          UploadParts(client_index_, parts, centroids));
    SIVF_RETURN_IF_ERROR(Call(&Service::CommitImport, job_id,
                              ImportOptions{static_cast<uint32_t>(parts.size()),
                                            centroids.has_value()}));
    for (const RowBatch& part : parts) ExpectRows(part);
    return job_id;
  }

  // Returns the `k` nearest expected rows by brute force.
  std::vector<Hit> FindNearestRows(std::span<const float> query,
                                   size_t k) const {
    std::vector<Hit> hits;
    for (const auto& [id, vector] : expected_rows_) {
      hits.push_back({id, ComputeDistance(Metric::kL2, query, vector)});
    }
    k = std::min(k, hits.size());
    std::ranges::partial_sort(hits, hits.begin() + k, {}, [](const Hit& hit) {
      return std::pair(hit.distance, hit.id);
    });
    hits.resize(k);
    return hits;
  }

  // Compares the row count and an exact search of up to kMaxK rows with the
  // expected rows.
  void VerifyRows() {
    const RowBatch query = GenerateRows(0, 1);
    ASSERT_OK_AND_ASSIGN(const auto results,
                         nodes_.Search(client_index_, kName, query.GetVectors(),
                                       {.k = kMaxK,
                                        .probe_count = kMaxListCount,
                                        .timeout = 30s,
                                        .is_exact = true}));
    const std::vector<Hit> expected = FindNearestRows(query.values, kMaxK);
    EXPECT_EQ(results[0].hits.size(), expected.size());
    EXPECT_TRUE(results[0].hits == expected);
    ASSERT_OK_AND_ASSIGN(const auto description,
                         Call(&Service::DescribeCollection, kName));
    EXPECT_EQ(description.row_count, expected_rows_.size());
  }

  // Returns whether `condition` holds for the manifest within `timeout`.
  [[nodiscard]] bool WaitForManifest(
      absl::FunctionRef<bool(const proto::Manifest&)> condition,
      Duration timeout) {
    return nodes_.RunUntil([&] { return condition(GetManifest()); }, timeout);
  }

 private:
  SimulatedNodes nodes_;
  size_t client_index_ = 0;
  uint64_t next_seed_;
  std::map<RowId, std::vector<float>> expected_rows_;
};

}  // namespace sivf
