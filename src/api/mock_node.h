// A real HTTP server in front of a mock Service, for tests.

#pragma once

#include <gmock/gmock.h>

#include <memory>
#include <string>
#include <thread>
#include <utility>

#include "api/http/http_server.h"
#include "rpc/asio_event_loop.h"

namespace sivf {

class MockService : public Service {
 public:
  using Identity = std::optional<WriteIdentity>;

  MOCK_METHOD(Result<CollectionDescription>, CreateCollection,
              (std::string, proto::CollectionSettings), (override));
  MOCK_METHOD(Result<std::string>, OpenCreationSession, (std::string),
              (override));
  MOCK_METHOD(Result<CollectionDescription>, CreateSessionCollection,
              (std::string, proto::CollectionSettings, std::string),
              (override));
  MOCK_METHOD(Result<CollectionDescription>, CreateRestoreTarget,
              (std::string, proto::CollectionSettings, std::string,
               std::string),
              (override));
  MOCK_METHOD(Result<CollectionIdentity>, GetCollectionId, (std::string),
              (override));
  MOCK_METHOD(Result<std::string>, StartSessionJob,
              (std::string, proto::Job, WriteIdentity), (override));
  MOCK_METHOD(Result<std::string>, OpenNodeSession, (NodeId), (override));
  MOCK_METHOD(Result<CollectionDescription>, DescribeCollection, (std::string),
              (override));
  MOCK_METHOD(Result<CollectionDescription>, UpdateCollection,
              (std::string, SettingsUpdate), (override));
  MOCK_METHOD(Task<absl::Status>, DropCollection, (std::string), (override));
  MOCK_METHOD(Task<absl::Status>, DropSessionCollection,
              (std::string, std::string), (override));
  MOCK_METHOD(Result<std::vector<std::string>>, ListCollections, (),
              (override));
  MOCK_METHOD(Result<std::string>, OpenAliasSession, (std::string), (override));
  MOCK_METHOD(Result<AliasDescription>, SetAlias,
              (AliasDescription, std::optional<std::string>), (override));
  MOCK_METHOD(Result<AliasDescription>, GetAlias, (std::string), (override));
  MOCK_METHOD(Task<absl::Status>, DeleteAlias,
              (std::string, std::optional<std::string>), (override));
  MOCK_METHOD(Result<std::vector<AliasDescription>>, ListAliases, (),
              (override));
  MOCK_METHOD(Result<RowCount>, CountRows,
              (std::string, std::optional<FilterExpression>), (override));
  MOCK_METHOD(Result<ScanPage>, ScanRows, (std::string, ScanRequest),
              (override));
  MOCK_METHOD(Result<std::string>, CreateSession, (std::string), (override));
  MOCK_METHOD(Result<LogIndex>, UpsertRows,
              (std::string, std::vector<RowId>, RequestVectors, Identity),
              (override));
  MOCK_METHOD(Result<LogIndex>, DeleteRows,
              (std::string, std::vector<RowId>, Identity), (override));
  MOCK_METHOD(Result<LogIndex>, EditRows, (std::string, EditRequest, Identity),
              (override));
  MOCK_METHOD(Result<StoredRows>, GetRows, (std::string, std::vector<RowId>),
              (override));
  MOCK_METHOD(Result<std::vector<SearchResult>>, Search,
              (std::string, SearchRequest), (override));
  MOCK_METHOD(Result<std::string>, StartCompaction, (std::string, bool),
              (override));
  MOCK_METHOD(Result<std::string>, StartTraining, (std::string, uint32_t),
              (override));
  MOCK_METHOD(Result<std::string>, StartImport, (std::string), (override));
  MOCK_METHOD(Result<std::string>, StartConditionalImport,
              (std::string, ImportConditions), (override));
  MOCK_METHOD(Task<absl::Status>, AddImportPart, (ImportPart), (override));
  MOCK_METHOD(Task<absl::Status>, CommitImport, (std::string, ImportOptions),
              (override));
  MOCK_METHOD(Result<BackupDescription>, StartBackup,
              (std::string, proto::BackupOptions), (override));
  MOCK_METHOD(Result<RowBatch>, ReadBackupPart, (std::string, uint32_t, bool),
              (override));
  MOCK_METHOD(Result<NodeAssignments>, SetNodeState, (proto::NodeIntent),
              (override));
  MOCK_METHOD(Result<std::vector<JobDescription>>, ListJobs, (std::string),
              (override));
  MOCK_METHOD(Task<absl::Status>, RenewJob, (std::string), (override));
  MOCK_METHOD(Task<absl::Status>, CompleteBackup, (std::string), (override));
  MOCK_METHOD(Task<absl::Status>, CancelJob, (std::string), (override));
  MOCK_METHOD(Result<JobDescription>, DescribeJob, (std::string, Duration),
              (override));
  MOCK_METHOD(bool, HasMemberDirectory, (uint64_t), (override));
  MOCK_METHOD(absl::StatusOr<ClusterDescription>, DescribeCluster, (),
              (override));
  MOCK_METHOD(Result<std::vector<CollectionRecovery>>, RecoverCluster, (bool),
              (override));
  MOCK_METHOD(Result<RecallResult>, MeasureRecall, (std::string, RecallRequest),
              (override));
  MOCK_METHOD(absl::Status, CheckReadiness, (), (override));
  MOCK_METHOD(Task<absl::Status>, CheckRestartSafety, (), (override));
  MOCK_METHOD(CoordinatorMetrics, GetMetrics, (), (override));
};

// Converts to a Task of any type that can be constructed from `value`.
template <typename Value>
struct ReadyResult {
  template <typename T>
  operator Task<T>() const {  // NOLINT(google-explicit-constructor)
    return [](T result) -> Task<T> { co_return result; }(value);
  }
  Value value;
};

// The action of a mock method that yields `value`.
template <typename Value>
auto Yield(Value value) {
  return [value](const auto&...) { return ReadyResult<Value>{value}; };
}

// Returns rows of the greatest dimension, of about 45 KB each as JSON.
inline StoredRows MakeWideRows(size_t row_count) {
  return {{.dimension = kMaxDimension,
           .ids = std::vector<RowId>(row_count),
           .values = std::vector<float>(row_count * kMaxDimension, 1.0F / 3)}};
}

// Serves on a free loopback port. An unexpected call fails the test.
class MockNode {
 public:
  explicit MockNode(const HttpLimits& limits = {},
                    const ApiSecurity& security = {})
      : server_(*HttpServer::Start("127.0.0.1:0", /*thread_count=*/1, loop_,
                                   service_, limits, security)),
        loop_thread_([this] { loop_.Run(); }) {}
  ~MockNode() { loop_.Stop(); }

  MockService& GetService() { return service_; }
  EventLoop& GetLoop() { return loop_; }
  uint16_t GetPort() const { return server_->GetPort(); }
  std::string GetEndpoint() const {
    return absl::StrFormat("http://127.0.0.1:%d", GetPort());
  }

 private:
  testing::StrictMock<MockService> service_;
  AsioEventLoop loop_;
  std::unique_ptr<HttpServer> server_;
  std::jthread loop_thread_;
};

}  // namespace sivf
