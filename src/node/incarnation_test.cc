// Requests that overlap the drop and recreation of their collection.

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "metadata/manifest.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

using absl::StatusCode;

constexpr const char* kName = MaintainedCollection::kName;

class IncarnationSimulationTest : public testing::Test {
 protected:
  // Returns a node that is neither a log replica nor the client's node.
  size_t FindCoordinator() {
    const auto replica_ids =
        collection_.GetCollection().GetLog().GetStatus().replica_node_ids;
    size_t index = 0;
    while (index == collection_.GetClientIndex() ||
           std::ranges::count(replica_ids, nodes_.GetNodeId(index)) > 0) {
      ++index;
    }
    return index;
  }

  // Starts `task` on the coordinator, and stores its result in `status_`.
  template <typename T>
  void StartRequest(Task<absl::StatusOr<T>> task) {
    Spawn(
        nodes_.GetContext(coordinator_index_).loop, std::move(task),
        [this](const absl::StatusOr<T>& result) { status_ = result.status(); });
  }

  void RecreateCollection() {
    const proto::CollectionSettings settings =
        collection_.GetManifest().settings();
    ASSERT_OK(collection_.Call(&Service::DropCollection, kName));
    ASSERT_OK(collection_.Call(&Service::CreateCollection, kName, settings));
    // Until its replicas remove it, the dropped log tells a write's outcome.
    nodes_.RunFor(2s);
  }

  absl::Status ResumeRequest() {
    nodes_.HealPartitions();
    nodes_.ResumeNode(coordinator_index_);
    EXPECT_TRUE(nodes_.RunUntil([&] { return status_.has_value(); }, 2min));
    return status_.value_or(absl::OkStatus());
  }

  size_t CountStoredRows(RowId id) {
    return collection_.Call(&Service::GetRows, kName, std::vector{id})
        .value()
        .ids.size();
  }

  // Commits an upsert of row 7 while no packet reaches its coordinator.
  void CommitUnacknowledgedUpsert(std::optional<WriteIdentity> identity) {
    // The coordinator learns the log's leader.
    ASSERT_OK(nodes_.UpsertRows(coordinator_index_, kName,
                                collection_.GenerateRows(0, 1)));
    for (size_t i = 0; i < nodes_.GetNodeCount(); ++i) {
      if (i == coordinator_index_) continue;
      nodes_.GetNetwork().BlockLink(nodes_.GetNodeId(i),
                                    nodes_.GetNodeId(coordinator_index_));
    }
    const RowBatch rows = collection_.GenerateRows(7, 1);
    StartRequest(nodes_.GetService(coordinator_index_)
                     .UpsertRows(kName, rows.ids, MakeRequestRows(rows),
                                 std::move(identity)));
    nodes_.RunFor(100ms);
    nodes_.PauseNode(coordinator_index_);
    ASSERT_EQ(CountStoredRows(7), 1);
  }

  MaintainedCollection collection_{{.node_count = 6}};
  SimulatedNodes& nodes_ = collection_.GetNodes();
  const size_t coordinator_index_ = FindCoordinator();
  std::optional<absl::Status> status_;
};

TEST_F(IncarnationSimulationTest,
       AppliedUpsertIsNotRepeatedInTheNewCollection) {
  CommitUnacknowledgedUpsert(std::nullopt);
  collection_.DeleteRows(7, 1);
  RecreateCollection();
  EXPECT_THAT(ResumeRequest(),
              IsError(StatusCode::kUnavailable, "may have been applied"));
  EXPECT_EQ(CountStoredRows(7), 0);
}

TEST_F(IncarnationSimulationTest,
       AppliedUpsertOfASessionIsNotReportedAsRefused) {
  CommitUnacknowledgedUpsert(WriteIdentity{
      collection_.Call(&Service::CreateSession, kName).value(), 1});
  RecreateCollection();
  EXPECT_THAT(ResumeRequest(),
              IsError(StatusCode::kUnavailable, "may have been applied"));
}

TEST_F(IncarnationSimulationTest,
       NodeThatMissedARecreationDoesNotCallValidRequestsInvalid) {
  proto::CollectionSettings settings = collection_.GetManifest().settings();
  settings.set_dimension(settings.dimension() + 1);
  nodes_.IsolateNode(coordinator_index_);
  ASSERT_OK(collection_.Call(&Service::DropCollection, kName));
  ASSERT_OK(collection_.Call(&Service::CreateCollection, kName, settings));
  const WriteIdentity identity{
      collection_.Call(&Service::CreateSession, kName).value(), 1};
  const std::vector<RowId> ids = {7};
  ASSERT_OK(collection_.Call(&Service::DeleteRows, kName, ids, identity));
  RowBatch rows{settings.dimension()};
  rows.AppendRow(7, std::vector(settings.dimension(), 1.0F));

  const auto is_unavailable =
      IsError(StatusCode::kUnavailable, "cannot confirm");
  EXPECT_THAT(nodes_.Call(coordinator_index_, &Service::DeleteRows, kName, ids,
                          identity),
              is_unavailable);
  EXPECT_THAT(nodes_.UpsertRows(coordinator_index_, kName, rows),
              is_unavailable);
  EXPECT_THAT(
      nodes_.Search(coordinator_index_, kName, rows.GetVectors(), {.k = 1}),
      is_unavailable);
}

TEST_F(IncarnationSimulationTest,
       NodeThatMissedARecreationDoesNotRefuseASessionOfAnAlias) {
  const AliasDescription alias{"shop", kName};
  const std::optional<std::string> no_session;
  ASSERT_OK(collection_.Call(&Service::SetAlias, alias, no_session));
  ASSERT_OK(
      nodes_.Call(coordinator_index_, &Service::CreateSession, alias.alias));
  nodes_.IsolateNode(coordinator_index_);
  RecreateCollection();
  ASSERT_OK(collection_.Call(&Service::SetAlias, alias, no_session));
  const WriteIdentity identity{
      collection_.Call(&Service::CreateSession, alias.alias).value(), 1};
  const std::vector<RowId> ids = {7};

  // The node reaches its peers before the store.
  nodes_.GetNetwork().UnblockAllLinks();
  StartRequest(nodes_.GetService(coordinator_index_)
                   .DeleteRows(alias.alias, ids, identity));
  nodes_.RunFor(3s);
  const absl::Status status = ResumeRequest();
  EXPECT_TRUE(status.ok() || absl::IsUnavailable(status)) << status;
  EXPECT_OK(collection_.Call(&Service::DeleteRows, alias.alias, ids, identity));
}

TEST_F(IncarnationSimulationTest,
       PausedSearchDoesNotAnswerFromTheNewCollection) {
  collection_.UpsertRows(0, 100);
  ASSERT_OK(collection_.Compact());
  const RowBatch query = collection_.GenerateRows(0, 1);
  // The search pins its snapshot, and then waits for its scans.
  auto& delays = nodes_.GetExecutorDelays();
  const DurationRange query_delay = std::exchange(delays.query, {500ms, 500ms});
  StartRequest(
      nodes_.GetService(coordinator_index_)
          .Search(kName,
                  {MakeRequestVectors(query.GetVectors()),
                   {.timeout = 1min},
                   nodes_.GetContext(coordinator_index_).loop.GetTime()}));
  nodes_.RunFor(100ms);
  nodes_.PauseNode(coordinator_index_);
  delays.query = query_delay;
  RecreateCollection();
  EXPECT_THAT(ResumeRequest(),
              IsError(StatusCode::kNotFound, "dropped during the request"));
}

TEST_F(IncarnationSimulationTest, NodeWithStaleCatalogReadsTheNewCollection) {
  nodes_.PauseNode(coordinator_index_);
  RecreateCollection();
  StartRequest(nodes_.GetService(coordinator_index_).GetRows(kName, {7}));
  EXPECT_OK(ResumeRequest());
}

TEST_F(IncarnationSimulationTest, HandlesOfTheOldCollectionAreRefused) {
  const auto create_handles = [&] {
    return std::pair(collection_.Call(&Service::CreateSession, kName).value(),
                     collection_.Call(&Service::StartImport, kName).value());
  };
  const auto [session_id, job_id] = create_handles();
  RecreateCollection();
  const auto [new_session_id, new_job_id] = create_handles();

  EXPECT_THAT(
      collection_.Call(&Service::DeleteRows, kName, std::vector<RowId>{1},
                       WriteIdentity{session_id, 1}),
      IsError(StatusCode::kInvalidArgument, "open a new session"));
  const auto is_unknown_job = IsError(StatusCode::kNotFound, job_id);
  EXPECT_THAT(collection_.Call(
                  &Service::AddImportPart,
                  ImportPart{job_id, 0, false, collection_.GenerateRows(0, 1)}),
              is_unknown_job);
  EXPECT_THAT(collection_.Call(&Service::ReadBackupPart, job_id, 0, false),
              is_unknown_job);
  EXPECT_THAT(collection_.Call(&Service::CancelJob, job_id), is_unknown_job);
  EXPECT_THAT(
      collection_.Call(&Service::DropSessionCollection, kName, session_id),
      IsError(StatusCode::kNotFound, "another collection"));
  EXPECT_OK(
      collection_.Call(&Service::DropSessionCollection, kName, new_session_id));
  EXPECT_THAT(collection_.Call(&Service::DescribeCollection, kName),
              IsError(StatusCode::kNotFound, "does not exist"));
}

}  // namespace
}  // namespace sivf
