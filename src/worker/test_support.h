// A simulated cluster of workers, in which the test acts as the controller.

#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/test_support.h"
#include "kernels/test_support.h"
#include "metadata/task_methods.h"
#include "metadata/worker_methods.h"
#include "simulation/simulated_cluster.h"
#include "worker/files/file_key.h"
#include "worker/worker.h"

namespace sivf {

// Reports several threads, so that scans are divided into shards.
class FourThreadExecutor final : public Executor {
 public:
  explicit FourThreadExecutor(Executor& executor) : executor_(executor) {}
  void Submit(Closure closure) override {
    executor_.Submit(std::move(closure));
  }
  size_t GetConcurrency() const override { return 4; }

 private:
  Executor& executor_;
};

// Nodes 0 to 2 store the log. Segments are built on kBuilder and copied to
// kReplica unless a test says otherwise.
class WorkerTest : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 4;
  static constexpr size_t kBuilder = 2;
  static constexpr size_t kReplica = 3;
  static constexpr size_t kDimension = 64;
  static constexpr uint32_t kListCount = 8;
  static constexpr Duration kTimeout = 60s;
  // Covers the snapshot retention and a garbage collection.
  static constexpr Duration kCleanupTime = 10s;

  struct Node {
    Node(const NodeContext& base, const WorkerOptions& options)
        : query_executor(base.query_executor),
          context{base.node_id,      base.data_directory,
                  base.loop,         base.transport,
                  base.store,        base.file_system,
                  query_executor,    base.background_executor,
                  base.disk_executor},
          directory(ClusterDirectory::Start(context, MakeRegistration(base))),
          registry(context, *directory),
          worker(Worker::Start(context, *directory, registry, options)) {}

    static proto::NodeRegistration MakeRegistration(const NodeContext& base) {
      proto::NodeRegistration registration;
      registration.set_node_id(base.node_id);
      return registration;
    }

    FourThreadExecutor query_executor;
    NodeContext context;
    std::unique_ptr<ClusterDirectory> directory;
    CollectionRegistry registry;
    std::unique_ptr<Worker> worker;
  };

  // The methods that generate or read rows require the default `dimension`.
  explicit WorkerTest(size_t dimension = kDimension) {
    proto::CatalogEntry entry;
    entry.set_name("products");
    entry.mutable_initial_settings()->set_dimension(dimension);
    entry.mutable_initial_settings()->set_replication_factor(2);
    for (size_t index = 0; index < kLogReplicaCount; ++index) {
      entry.add_initial_log_node_ids(SimulatedCluster::GetNodeId(index));
    }
    cluster_.RunFor(1s);
    collection_id_ =
        cluster_
            .RunTask(0, GetNode(0).directory->GetCatalog().CreateCollection(
                            entry, GetDeadline(0)))
            .value()
            .collection_id();
    cluster_.RunFor(1s);
  }

  Node& GetNode(size_t node) { return cluster_.GetComponents<Node>(node); }

  MonotonicTime GetDeadline(size_t node, Duration timeout = kTimeout) {
    return GetNode(node).context.loop.GetTime() + timeout;
  }

  std::shared_ptr<Collection> GetCollection() {
    return GetNode(0).registry.GetCollections().at(collection_id_);
  }

  proto::Manifest GetManifest() {
    return *GetCollection()->GetLatestSnapshot().manifest;
  }

  LogIndex GetLatestIndex() {
    return GetCollection()->GetLatestSnapshot().index;
  }

  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> StartCall(size_t node,
                                           Method<Request, Response> method,
                                           const Request& request,
                                           Duration timeout = kTimeout) {
    return GetNode(0).context.GetRpc().Call(SimulatedCluster::GetNodeId(node),
                                            method, request,
                                            GetDeadline(0, timeout));
  }

  template <typename Request, typename Response>
  absl::StatusOr<Response> Call(size_t node, Method<Request, Response> method,
                                const Request& request) {
    return cluster_.RunTask(0, StartCall(node, method, request));
  }

  LogIndex Propose(const proto::Command& command) {
    return cluster_
        .RunTask(0, GetCollection()->Propose(command, GetDeadline(0)))
        .value();
  }

  // Returns rows with the IDs [`first_id`, `first_id` + `count`).
  RowBatch GenerateRows(RowId first_id, size_t count) {
    RowBatch rows{kDimension, std::vector<RowId>(count),
                  GenerateTestRows(Distribution::kNormal, count, kDimension,
                                   next_seed_++)};
    for (RowId& id : rows.ids) id = first_id++;
    return rows;
  }

  void RecordRows(const RowBatch& rows) {
    for (size_t row = 0; row < rows.ids.size(); ++row) {
      const auto vector = rows.GetVectors().GetRow(row);
      expected_rows_[rows.ids[row]].assign(vector.begin(), vector.end());
    }
  }

  void UpsertRows(RowId first_id, size_t count) {
    const RowBatch rows = GenerateRows(first_id, count);
    proto::Command command;
    proto::WriteRows& write = *command.mutable_write_rows();
    write.mutable_upsert_ids()->Add(rows.ids.begin(), rows.ids.end());
    write.mutable_upsert_vectors()->assign(ViewAsBytes(rows.values));
    Propose(command);
    RecordRows(rows);
  }

  void DeleteRows(RowId first_id, size_t count) {
    proto::Command command;
    for (RowId id = first_id; id < first_id + count; ++id) {
      command.mutable_write_rows()->add_delete_ids(id);
      expected_rows_.erase(id);
    }
    Propose(command);
  }

  // Locks the tail and all segments.
  LogIndex BeginTransaction() {
    proto::Command command;
    command.mutable_begin_transaction()->set_lock_tail(true);
    command.mutable_begin_transaction()->set_lock_all_segments(true);
    return Propose(command);
  }

  void AbortTransaction(LogIndex transaction_id) {
    proto::Command command;
    command.mutable_abort_transaction()->set_transaction_id(transaction_id);
    Propose(command);
  }

  void Commit(LogIndex transaction_id, proto::CommitTransactions edit) {
    edit.add_transaction_ids(transaction_id);
    edit.set_confirmation_index(GetLatestIndex());
    for (auto* segments :
         {edit.mutable_added_segments(), edit.mutable_updated_segments()}) {
      for (auto& segment : *segments) segment.set_base_index(transaction_id);
    }
    proto::Command command;
    *command.mutable_commit_transactions() = std::move(edit);
    Propose(command);
  }

  template <typename Request>
  Request MakeTask(LogIndex owner_id) {
    Request request;
    request.mutable_scope()->set_collection_id(collection_id_);
    request.mutable_scope()->set_owner_id(owner_id);
    request.mutable_scope()->set_min_index(GetLatestIndex());
    return request;
  }

  // Returns a task whose sources are all segments and the tail.
  template <typename Request>
  Request MakeTaskOnAllRows(LogIndex transaction_id) {
    auto request = MakeTask<Request>(transaction_id);
    for (const SegmentId segment_id : GetSegmentIds()) {
      request.add_sources()->set_segment_id(segment_id);
    }
    request.add_sources()->set_tail_max_index(transaction_id);
    return request;
  }

  proto::ModelInfo TrainModel(LogIndex transaction_id) {
    auto request = MakeTaskOnAllRows<proto::BuildModelRequest>(transaction_id);
    request.set_list_count(kListCount);
    request.set_seed(next_seed_++);
    return Call(kBuilder, kBuildModel, request).value().model();
  }

  // Copies `segments` to `node` and adds it to their holders.
  absl::Status InstallSegments(
      LogIndex owner_id, size_t node,
      google::protobuf::RepeatedPtrField<proto::SegmentInfo>& segments,
      const proto::ModelInfo& model) {
    auto request = MakeTask<proto::InstallFilesRequest>(owner_id);
    *request.mutable_segments() = segments;
    *request.add_models() = model;
    SIVF_RETURN_IF_ERROR(Call(node, kInstallFiles, request).status());
    for (proto::SegmentInfo& segment : segments) {
      segment.add_node_ids(SimulatedCluster::GetNodeId(node));
    }
    return absl::OkStatus();
  }

  // Returns the edit that adds the segments of `request`, once built on
  // `builder` and copied to kReplica.
  proto::CommitTransactions BuildAndInstall(proto::BuildSegmentsRequest request,
                                            const proto::ModelInfo& model,
                                            uint64_t max_segment_rows,
                                            size_t builder = kBuilder) {
    *request.mutable_model() = model;
    request.set_max_segment_rows(max_segment_rows);
    proto::CommitTransactions edit;
    *edit.mutable_added_segments() =
        Call(builder, kBuildSegments, request).value().segments();
    EXPECT_OK(InstallSegments(request.scope().owner_id(), kReplica,
                              *edit.mutable_added_segments(), model));
    *edit.add_added_models() = model;
    edit.set_current_fingerprint(model.fingerprint());
    return edit;
  }

  // Moves the tail into segments of a newly trained model.
  void FlushTail(uint64_t max_segment_rows) {
    const LogIndex transaction_id = BeginTransaction();
    auto request = MakeTask<proto::BuildSegmentsRequest>(transaction_id);
    request.add_sources()->set_tail_max_index(transaction_id);
    auto edit =
        BuildAndInstall(request, TrainModel(transaction_id), max_segment_rows);
    edit.set_flush_tail(true);
    Commit(transaction_id, edit);
  }

  // Rewrites all rows on `builder` with the first model.
  void MergeSegments(uint64_t max_segment_rows, size_t builder = kBuilder) {
    const LogIndex transaction_id = BeginTransaction();
    auto edit = BuildAndInstall(
        MakeTaskOnAllRows<proto::BuildSegmentsRequest>(transaction_id),
        GetManifest().models(0), max_segment_rows, builder);
    for (const SegmentId id : GetSegmentIds()) edit.add_removed_segment_ids(id);
    edit.set_flush_tail(true);
    Commit(transaction_id, edit);
  }

  // Returns the edit that gives `targets` new bitmaps on both holders.
  proto::CommitTransactions BuildAndInstallBitmaps(
      const proto::BuildBitmapsRequest& request) {
    const auto response = Call(kBuilder, kBuildBitmaps, request).value();
    auto install = MakeTask<proto::InstallFilesRequest>(0);
    *install.mutable_scope() = request.scope();
    *install.mutable_segments() = response.segments();
    EXPECT_OK(Call(kReplica, kInstallFiles, install));
    proto::CommitTransactions edit;
    for (const proto::SegmentInfo& segment : response.segments()) {
      *(segment.segment_id() == 0 ? edit.add_added_segments()
                                  : edit.add_updated_segments()) = segment;
    }
    *edit.mutable_hidden_tail_ids() = response.hidden_tail_ids();
    return edit;
  }

  proto::BuildBitmapsRequest MakeBitmapTask(LogIndex transaction_id) {
    auto request = MakeTask<proto::BuildBitmapsRequest>(transaction_id);
    const proto::Manifest manifest = GetManifest();
    for (const proto::SegmentInfo& segment : manifest.segments()) {
      *request.add_targets()->mutable_segment() = segment;
    }
    return request;
  }

  void FoldChangesIntoBitmaps() {
    const LogIndex transaction_id = BeginTransaction();
    Commit(transaction_id,
           BuildAndInstallBitmaps(MakeBitmapTask(transaction_id)));
  }

  std::vector<SegmentId> GetSegmentIds() {
    std::vector<SegmentId> segment_ids;
    const proto::Manifest manifest = GetManifest();
    for (const proto::SegmentInfo& segment : manifest.segments()) {
      segment_ids.push_back(segment.segment_id());
    }
    return segment_ids;
  }

  // Returns a request for all segments of the latest snapshot.
  proto::ReadSegmentsRequest MakeRead() {
    proto::ReadSegmentsRequest request;
    request.set_collection_id(collection_id_);
    request.set_snapshot_index(GetLatestIndex());
    for (const SegmentId id : GetSegmentIds()) request.add_segment_ids(id);
    return request;
  }

  using RowMap = std::map<RowId, std::vector<float>>;

  static RowMap MakeRowMap(const proto::Rows& rows) {
    const auto values = CopyFromBytes<float>(rows.vectors());
    RowMap map;
    for (int row = 0; row < rows.ids_size(); ++row) {
      const auto vector = MatrixView{values, kDimension}.GetRow(row);
      EXPECT_TRUE(
          map.try_emplace(rows.ids(row), vector.begin(), vector.end()).second)
          << "ID " << rows.ids(row) << " is repeated";
    }
    return map;
  }

  // Returns the live segment rows with IDs below 10,000.
  absl::StatusOr<RowMap> LookUpRows(size_t node,
                                    proto::ReadSegmentsRequest request) {
    for (RowId id = 0; id < 10'000; ++id)
      request.mutable_look_up()->add_ids(id);
    SIVF_ASSIGN_OR_RETURN(const auto response,
                          Call(node, kReadSegments, request));
    return MakeRowMap(response.rows());
  }

  // Expects that the segments on `node` hold exactly `expected_rows_`.
  void ExpectRowsOnNode(size_t node) {
    ASSERT_OK_AND_ASSIGN(const RowMap rows, LookUpRows(node, MakeRead()));
    EXPECT_EQ(rows.size(), expected_rows_.size()) << "node " << node;
    EXPECT_TRUE(rows == expected_rows_) << "node " << node;
  }

  Path GetDirectory() const {
    return Path("/data/files") / std::to_string(collection_id_);
  }

  Path GetPath(const proto::FileReference& file) const {
    return GetDirectory() / GetFileKey(file).GetFileName();
  }

  std::vector<std::string> ListFiles(size_t node) {
    return cluster_.GetFileSystem(node)
        .ListDirectory(GetDirectory())
        .value_or(std::vector<std::string>());
  }

  void RestartAndWaitUntilReady(size_t node) {
    cluster_.RestartNode(node);
    cluster_.RunFor(5s);
    EXPECT_OK(GetNode(node).worker->CheckReadiness(collection_id_));
  }

  // Applies to the nodes that start afterwards.
  WorkerOptions options_;
  SimulatedCluster cluster_{/*seed=*/1, kNodeCount,
                            [this](size_t, const NodeContext& context) {
                              return std::make_shared<Node>(context, options_);
                            }};
  CollectionId collection_id_ = 0;
  RowMap expected_rows_;
  uint64_t next_seed_ = 1;
};

}  // namespace sivf
