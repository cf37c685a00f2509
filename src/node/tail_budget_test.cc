// The memory limit of the tails, in a simulation.

#include <algorithm>
#include <numeric>
#include <string>
#include <vector>

#include "base/test_support.h"
#include "node/simulated_nodes.h"

namespace sivf {
namespace {

class TailBudgetTest : public testing::Test {
 protected:
  static constexpr size_t kDimension = 64;
  static constexpr size_t kBatchRowCount = 100;
  static constexpr uint64_t kLimitBytes = 400'000;  // About 10 batches.
  // A flush and the retention of its rows. One that is not requested is due
  // after 30 s.
  static constexpr Duration kMaxRefusal = 10s;

  TailBudgetTest() {
    SIVF_CHECK(nodes_.WaitUntilReady());
    proto::CollectionSettings settings;
    settings.set_dimension(kDimension);
    settings.set_auto_compaction(false);
    for (const char* name : {"items", "other"}) {
      EXPECT_OK(nodes_.Call(0, &Service::CreateCollection, name, settings));
    }
  }

  static RowBatch MakeBatch(size_t batch_index) {
    RowBatch rows{kDimension, std::vector<RowId>(kBatchRowCount),
                  std::vector<float>(kBatchRowCount * kDimension, 1)};
    std::iota(rows.ids.begin(), rows.ids.end(), batch_index * kBatchRowCount);
    return rows;
  }

  absl::Status UpsertBatch(const char* name, size_t batch_index) {
    return nodes_.UpsertRows(0, name, MakeBatch(batch_index));
  }

  // Returns OK if twice the limit was admitted.
  absl::Status UpsertUntilRefused(const std::string& name) {
    for (int i = 0; i < 21; ++i) {
      SIVF_RETURN_IF_ERROR(UpsertBatch(name.c_str(), i));
    }
    return absl::OkStatus();
  }

  // Creates collections with auto_compaction, and returns their names.
  std::vector<std::string> CreateCollections(int count, uint32_t list_count,
                                             uint32_t replication_factor = 2) {
    proto::CollectionSettings settings;
    settings.set_dimension(kDimension);
    settings.set_auto_compaction(true);
    settings.set_list_count(list_count);
    settings.set_replication_factor(replication_factor);
    std::vector<std::string> names;
    for (int i = 0; i < count; ++i) {
      names.push_back(absl::StrFormat("untrained-%d-%d-%d", list_count,
                                      replication_factor, i));
      EXPECT_OK(
          nodes_.Call(0, &Service::CreateCollection, names.back(), settings));
    }
    return names;
  }

  std::vector<std::string> CreateTrainedCollections(
      int count, uint32_t replication_factor = 2) {
    const std::vector<std::string> names =
        CreateCollections(count, /*list_count=*/1, replication_factor);
    for (const std::string& name : names) {
      EXPECT_OK(UpsertBatchWithRetries(name));
      EXPECT_OK(nodes_.Compact(0, name));
    }
    nodes_.RunFor(Collection::kSnapshotRetention + 1s);
    return names;
  }

  void DisableFlushes(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      EXPECT_OK(nodes_.Call(0, &Service::UpdateCollection, name,
                            SettingsUpdate{.auto_compaction = false}));
    }
  }

  // Retries each ResourceExhausted for up to `timeout`.
  absl::Status UpsertBatchWithRetries(const std::string& name,
                                      size_t batch_index = 0,
                                      Duration timeout = 1min) {
    absl::Status status = UpsertBatch(name.c_str(), batch_index);
    for (int i = 0; i < timeout / 1s && absl::IsResourceExhausted(status);
         ++i) {
      nodes_.RunFor(1s);
      status = UpsertBatch(name.c_str(), batch_index);
    }
    return status;
  }

  uint64_t CountStoredTailBytes() {
    uint64_t byte_count = 0;
    for (const auto& [id, collection] :
         nodes_.GetNode(0).GetRegistry().GetCollections()) {
      byte_count += collection->GetLatestSnapshot().tail.GetStoredByteCount();
    }
    return byte_count;
  }

  bool IsTrained(const std::string& name) {
    return std::ranges::any_of(
        nodes_.GetNode(0).GetRegistry().GetCollections(),
        [&](const auto& entry) {
          return entry.second->GetName() == name &&
                 entry.second->GetLatestSnapshot().manifest->models_size() > 0;
        });
  }

  SimulatedNodes nodes_{/*seed=*/1,
                        /*node_count=*/3,
                        {.coordinator = {.max_tail_bytes = kLimitBytes}}};
};

TEST_F(TailBudgetTest, RefusesOverwritesUntilReplacedTailsExpire) {
  for (int round = 0; round < 4; ++round) {
    absl::Status status = UpsertBatch("items", 0);
    ASSERT_OK(status);
    for (int i = 0; i < 20 && status.ok(); ++i)
      status = UpsertBatch("items", 0);
    EXPECT_THAT(status,
                IsError(absl::StatusCode::kResourceExhausted, "tails occupy"));
    nodes_.RunFor(Collection::kSnapshotRetention + 1s);
  }
}

TEST_F(TailBudgetTest, RefusesOnlyUpsertsOfTheLargeTailUntilItsFlush) {
  absl::Status status;
  for (int i = 0; i < 20 && status.ok(); ++i) status = UpsertBatch("items", i);
  EXPECT_THAT(status,
              IsError(absl::StatusCode::kResourceExhausted, "tails occupy"));
  EXPECT_OK(UpsertBatch("other", 0));
  EXPECT_OK(nodes_.Call(0, &Service::DeleteRows, "items", std::vector<RowId>{1},
                        std::nullopt));
  ASSERT_OK(nodes_.Compact(0, "items"));
  nodes_.RunFor(Collection::kSnapshotRetention + 1s);
  EXPECT_OK(UpsertBatch("items", 0));
}

TEST_F(TailBudgetTest, TrainsALoneTailAtTheLimitAndAdmitsEveryUpsert) {
  const std::string name = CreateCollections(1, /*list_count=*/0).front();
  for (int i = 0; i < 30; ++i) {
    ASSERT_OK(UpsertBatchWithRetries(name, i));
    ASSERT_LT(CountStoredTailBytes(), 1.2 * kLimitBytes);
  }
}

TEST_F(TailBudgetTest, RefusalFlushesTailsWhoseFlushIsNotDue) {
  const std::vector<std::string> names = CreateTrainedCollections(12);
  for (size_t i = 0; i < 48; ++i) {
    ASSERT_OK(UpsertBatchWithRetries(names[i % names.size()], i, kMaxRefusal));
  }
}

TEST_F(TailBudgetTest, LoadContinuesWithFewerWorkersThanTheReplicationFactor) {
  const std::vector<std::string> names = {
      CreateTrainedCollections(1, /*replication_factor=*/3).front(),
      CreateCollections(1, /*list_count=*/0, /*replication_factor=*/3).front()};
  nodes_.CrashNode(2);
  nodes_.RunFor(15s);
  for (const std::string& name : names) {
    for (int i = 0; i < 30; ++i) ASSERT_OK(UpsertBatchWithRetries(name, i));
  }
  nodes_.StartNode(2);
  nodes_.RunFor(30s);
  for (const auto& [id, collection] :
       nodes_.GetNode(0).GetRegistry().GetCollections()) {
    for (const proto::SegmentInfo& segment :
         collection->GetLatestSnapshot().manifest->segments()) {
      EXPECT_EQ(segment.node_ids_size(), 3);
    }
  }
}

TEST_F(TailBudgetTest, TrainedTailsThatCannotBeFlushedStarveNoOther) {
  const std::string name = CreateTrainedCollections(1).front();
  const std::vector<std::string> blocked_names =
      CreateTrainedCollections(8, /*replication_factor=*/3);
  DisableFlushes(blocked_names);
  nodes_.CrashNode(2);
  nodes_.RunFor(15s);
  for (const std::string& blocked_name : blocked_names) {
    EXPECT_THAT(UpsertUntilRefused(blocked_name),
                IsError(absl::StatusCode::kResourceExhausted,
                        "auto_compaction is off"));
  }
  EXPECT_LT(CountStoredTailBytes(), 1.4 * kLimitBytes);
  for (int i = 0; i < 20; ++i) {
    ASSERT_OK(UpsertBatchWithRetries(name, i, kMaxRefusal));
  }
}

TEST_F(TailBudgetTest, BulkLoadsThatCannotBeFlushedLeaveRoomForSmallUpserts) {
  const std::vector<std::string> names =
      CreateCollections(40, /*list_count=*/0, /*replication_factor=*/3);
  ASSERT_OK(UpsertBatch(names[0].c_str(), 0));
  DisableFlushes(names);
  nodes_.CrashNode(2);
  nodes_.RunFor(15s);
  absl::Status status;
  for (const std::string& name : names) status = UpsertBatch(name.c_str(), 1);
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
  const RowBatch row{kDimension, {1}, std::vector<float>(kDimension, 1)};
  for (const std::string& name : names) {
    EXPECT_OK(nodes_.UpsertRows(0, name, row));
  }
}

TEST_F(TailBudgetTest, RefusalRepeatsAFailedFirstTrainingSoon) {
  const std::string name =
      CreateCollections(1, /*list_count=*/0, /*replication_factor=*/3).front();
  const auto delays = nodes_.GetExecutorDelays();
  nodes_.GetExecutorDelays().background = {3s, 3s};
  ASSERT_FALSE(UpsertUntilRefused(name).ok());
  nodes_.RunFor(1s);
  ASSERT_OK_AND_ASSIGN(const std::vector<JobDescription> jobs,
                       nodes_.Call(0, &Service::ListJobs, name));
  ASSERT_EQ(jobs.size(), 1);
  ASSERT_OK(nodes_.Call(0, &Service::CancelJob, jobs.front().job_id));
  nodes_.GetExecutorDelays() = delays;
  EXPECT_OK(UpsertBatchWithRetries(name, 0, 2 * kMaxRefusal));
}

TEST_F(TailBudgetTest, BoundsTheTailDuringTheFirstImport) {
  const std::string name = CreateCollections(1, /*list_count=*/0).front();
  ASSERT_OK_AND_ASSIGN(const std::string job_id,
                       nodes_.Call(0, &Service::StartImport, name));
  ASSERT_OK(nodes_.Call(0, &Service::AddImportPart,
                        ImportPart{.job_id = job_id, .rows = MakeBatch(100)}));
  const auto delays = nodes_.GetExecutorDelays();
  nodes_.GetExecutorDelays().background = {10s, 10s};
  ASSERT_OK(nodes_.Call(0, &Service::CommitImport, job_id,
                        ImportOptions{.part_count = 1}));
  EXPECT_THAT(UpsertUntilRefused(name),
              IsError(absl::StatusCode::kResourceExhausted, "first import"));
  EXPECT_LT(CountStoredTailBytes(), 1.2 * kLimitBytes);
  nodes_.GetExecutorDelays() = delays;
  EXPECT_OK(UpsertBatchWithRetries(name));
}

TEST_F(TailBudgetTest, TailsWhoseFlushStallsStarveNoOther) {
  const std::vector<std::string> names = CreateTrainedCollections(13);
  nodes_.GetExecutorDelays().background = {50s, 50s};
  for (const std::string& name : names) UpsertUntilRefused(name).IgnoreError();
  ASSERT_FALSE(UpsertBatch(names.back().c_str(), 0).ok());
  EXPECT_OK(UpsertBatchWithRetries(names.back(), 0, 25s));
  EXPECT_THAT(UpsertBatch(names.front().c_str(), 0),
              IsError(absl::StatusCode::kResourceExhausted, "flush is slow"));
}

TEST_F(TailBudgetTest,
       BoundsManyUntrainedTailsAndAdmitsEveryUpsertAfterRetries) {
  for (const uint32_t list_count : {0, 1000}) {
    for (const std::string& name : CreateCollections(40, list_count)) {
      ASSERT_OK(UpsertBatchWithRetries(name));
      ASSERT_LT(CountStoredTailBytes(), 2.2 * kLimitBytes);
    }
  }
}

TEST_F(TailBudgetTest, RefusesUpsertsIntoUntrainedTailsWhileTrainingsAreSlow) {
  const std::vector<std::string> names =
      CreateCollections(40, /*list_count=*/0);
  const auto delays = nodes_.GetExecutorDelays();
  nodes_.GetExecutorDelays().background = {10s, 10s};
  absl::Status status;
  for (const std::string& name : names) status = UpsertBatch(name.c_str(), 0);
  EXPECT_THAT(status,
              IsError(absl::StatusCode::kResourceExhausted, "tails occupy"));
  nodes_.GetExecutorDelays() = delays;
  EXPECT_OK(UpsertBatchWithRetries(names.back()));
}

TEST_F(TailBudgetTest, OneRefusalTrainsABacklogOfUntrainedTails) {
  const std::vector<std::string> names =
      CreateCollections(60, /*list_count=*/0);
  // An earlier release proposes its writes without this limit.
  proto::Command command;
  proto::WriteRows& write = *command.mutable_write_rows();
  for (RowId id = 0; id < kBatchRowCount; ++id) write.add_upsert_ids(id);
  write.mutable_upsert_vectors()->resize(kBatchRowCount * kDimension *
                                         sizeof(float));
  for (const auto& [id, collection] :
       nodes_.GetNode(0).GetRegistry().GetCollections()) {
    if (!collection->GetName().starts_with("untrained")) continue;
    ASSERT_OK(nodes_.RunTask(
        0, collection->Propose(command,
                               nodes_.GetContext(0).loop.GetTime() + 5s)));
  }
  ASSERT_TRUE(absl::IsResourceExhausted(UpsertBatch(names[0].c_str(), 0)));
  nodes_.RunFor(1min);
  EXPECT_OK(UpsertBatch(names[0].c_str(), 0));
}

TEST_F(TailBudgetTest, AdmitsASmallUpsertWhileTrainingsAreSlow) {
  const std::vector<std::string> names =
      CreateCollections(40, /*list_count=*/0);
  nodes_.GetExecutorDelays().background = {10s, 10s};
  for (const std::string& name : names) {
    UpsertBatch(name.c_str(), 0).IgnoreError();
  }
  EXPECT_FALSE(UpsertBatch(names.back().c_str(), 0).ok());
  const RowBatch row{kDimension, {1}, std::vector<float>(kDimension, 1)};
  EXPECT_OK(nodes_.UpsertRows(0, names.back(), row));
}

TEST_F(TailBudgetTest, TailsThatCannotBeFlushedRefuseNoUpsertIntoOthers) {
  const std::vector<std::string> blocked_names =
      CreateCollections(40, /*list_count=*/1, /*replication_factor=*/3);
  const std::vector<std::string> names =
      CreateCollections(40, /*list_count=*/0);
  DisableFlushes(blocked_names);
  nodes_.CrashNode(2);
  nodes_.RunFor(15s);
  absl::Status status;
  for (const std::string& name : blocked_names) {
    status = UpsertBatch(name.c_str(), 0);
  }
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
  for (const std::string& name : names) ASSERT_OK(UpsertBatchWithRetries(name));
}

TEST_F(TailBudgetTest, TrainsNoTailWithListCountBecauseOfOtherTails) {
  const std::string fixed_name =
      CreateCollections(1, /*list_count=*/1000).front();
  for (int i = 0; i < 5; ++i) ASSERT_OK(UpsertBatch(fixed_name.c_str(), i));
  for (const std::string& name : CreateCollections(20, /*list_count=*/0)) {
    ASSERT_OK(UpsertBatchWithRetries(name));
  }
  nodes_.RunFor(10s);
  EXPECT_FALSE(IsTrained(fixed_name));
}

TEST_F(TailBudgetTest, AcknowledgesRetryOfAppliedWriteAtTheLimit) {
  const auto session_id = nodes_.Call(0, &Service::CreateSession, "items");
  ASSERT_OK(session_id);
  const std::vector<float> values(kDimension, 1);
  const auto upsert_row = [&](size_t node_index, uint64_t sequence_number) {
    return nodes_
        .Call(node_index, &Service::UpsertRows, "items", std::vector<RowId>{1},
              MakeRequestVectors(MatrixView{values, kDimension}),
              WriteIdentity{*session_id, sequence_number})
        .status();
  };
  ASSERT_OK(upsert_row(0, 1));
  absl::Status status;
  for (int i = 0; i < 20 && status.ok(); ++i) status = UpsertBatch("items", i);
  nodes_.RunFor(1s);
  for (const size_t node_index : {0, 1, 2}) {
    EXPECT_OK(upsert_row(node_index, 1));
    EXPECT_THAT(upsert_row(node_index, 2),
                IsError(absl::StatusCode::kResourceExhausted, "tails occupy"));
  }
}

}  // namespace
}  // namespace sivf
