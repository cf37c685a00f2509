// Backup jobs on simulated nodes: what they pin, and for how long.

#include <map>
#include <vector>

#include "metadata/job_edits.h"
#include "node/maintained_collection.h"
#include "node/simulated_files.h"

namespace sivf {
namespace {

constexpr Duration kIdleTimeout = 60s;

class BackupJobTest : public testing::Test {
 protected:
  using RowsById = std::map<RowId, std::vector<float>>;

  // Leaves rows that a delete bitmap hides, rows that the change history hides,
  // and a tail.
  explicit BackupJobTest(const LogOptions& log = {})
      : collection_({.log = log}) {
    collection_.UpsertRows(0, 3000);
    EXPECT_OK(collection_.Compact());
    EXPECT_OK(collection_.WaitForJob(
        collection_.StartImport({collection_.GenerateRows(900, 200)})));
    collection_.DeleteRows(1500, 700);
    collection_.UpsertRows(2900, 400);
  }

  absl::StatusOr<BackupDescription> StartBackup(uint32_t part_rows = 300) {
    proto::BackupOptions options;
    options.set_idle_timeout_ms(kIdleTimeout / 1ms);
    options.set_part_rows(part_rows);
    return collection_.Call(&Service::StartBackup, collection_.kName, options);
  }

  absl::StatusOr<RowsById> ReadAllParts(const BackupDescription& backup) {
    RowsById rows;
    for (uint32_t index = 0; index < backup.part_node_ids.size(); ++index) {
      SIVF_ASSIGN_OR_RETURN(const RowBatch part,
                            collection_.Call(&Service::ReadBackupPart,
                                             backup.job_id, index, false));
      for (size_t i = 0; i < part.ids.size(); ++i) {
        const std::span<const float> vector = part.GetVectors().GetRow(i);
        EXPECT_TRUE(
            rows.try_emplace(part.ids[i], vector.begin(), vector.end()).second);
      }
    }
    return rows;
  }

  void ReplaceAllSegments() {
    collection_.UpsertRows(0, 1000);
    collection_.DeleteRows(3000, 100);
    EXPECT_OK(collection_.WaitForJob(
        collection_.Call(&Service::StartTraining, collection_.kName, 7)));
    nodes_.RunFor(3 * Collection::kSnapshotRetention);
  }

  size_t CountUnassignedFiles() {
    size_t count = 0;
    for (size_t i = 0; i < nodes_.GetNodeCount(); ++i) {
      count +=
          AuditFiles(nodes_, i, collection_.GetManifest()).unassigned_count;
    }
    return count;
  }

  MaintainedCollection collection_;
  SimulatedNodes& nodes_ = collection_.GetNodes();
};

TEST(BackupDrainTest, RemovalWaitsForABackupThatHasNoOtherHolder) {
  MaintainedCollection collection({.node_count = 5, .segment_rows = 10});
  SimulatedNodes& nodes = collection.GetNodes();
  collection.UpsertRows(0, 1000);
  ASSERT_OK(collection.Compact());
  proto::BackupOptions options;
  options.set_idle_timeout_ms(10min / 1ms);
  options.set_part_rows(1000);
  ASSERT_OK_AND_ASSIGN(
      const BackupDescription backup,
      collection.Call(&Service::StartBackup, collection.kName, options));
  const auto count_segments_after_drain = [&](size_t offset) {
    proto::NodeIntent intent;
    intent.set_node_id(nodes.GetNodeId((collection.GetClientIndex() + offset) %
                                       nodes.GetNodeCount()));
    intent.set_state(proto::NodeIntent::DRAINING);
    EXPECT_OK(collection.Call(&Service::SetNodeState, intent));
    nodes.RunFor(30s);
    return collection.Call(&Service::SetNodeState, intent)
        .value()
        .segment_count;
  };
  EXPECT_EQ(count_segments_after_drain(1), 0);
  EXPECT_GT(count_segments_after_drain(2), 0);
  ASSERT_OK(collection.Call(&Service::CancelJob, backup.job_id));
  EXPECT_EQ(count_segments_after_drain(2), 0);
}

class CheckpointedBackupTest : public BackupJobTest {
 protected:
  CheckpointedBackupTest() : BackupJobTest({.file_bytes = 4096}) {}
};

TEST_F(CheckpointedBackupTest, DrainWaitsIfTheOtherHoldersHaveLostTheirPins) {
  proto::BackupOptions options;
  options.set_idle_timeout_ms(10min / 1ms);
  options.set_part_rows(1000);
  ASSERT_OK_AND_ASSIGN(
      const BackupDescription backup,
      collection_.Call(&Service::StartBackup, collection_.kName, options));
  ReplaceAllSegments();
  // A checkpoint must follow the replacement, or a replay restores the pins.
  for (int i = 0; i < 8; ++i) {
    collection_.UpsertRows(0, 1000);
    nodes_.RunFor(1s);
  }
  // An idle log releases its entries, which a node could otherwise replay too.
  nodes_.RunFor(70s);
  const size_t drained_index =
      (collection_.GetClientIndex() + 1) % nodes_.GetNodeCount();
  for (size_t index = 0; index < nodes_.GetNodeCount(); ++index) {
    if (index == drained_index) continue;
    nodes_.CrashNode(index);
    nodes_.StartNode(index);
    nodes_.RunFor(10s);
  }
  ASSERT_TRUE(collection_.GetCollection().GetPins().empty());

  proto::NodeIntent intent;
  intent.set_node_id(nodes_.GetNodeId(drained_index));
  intent.set_state(proto::NodeIntent::DRAINING);
  ASSERT_OK(collection_.Call(&Service::SetNodeState, intent));
  nodes_.RunFor(30s);
  EXPECT_GT(
      collection_.Call(&Service::SetNodeState, intent).value().segment_count,
      0);
  ASSERT_OK(collection_.Call(&Service::CancelJob, backup.job_id));
  EXPECT_EQ(
      collection_.Call(&Service::SetNodeState, intent).value().segment_count,
      0);
}

TEST_F(BackupJobTest, RefusesPartRowsThatYieldTooManyParts) {
  for (RowId id = 10'000; id < 110'000; id += 10'000) {
    collection_.UpsertRows(id, 10'000);
  }
  const int job_count = collection_.GetManifest().jobs_size();
  EXPECT_THAT(StartBackup(/*part_rows=*/1).status(),
              IsError(absl::StatusCode::kInvalidArgument,
                      "part_rows is 1, expected at least 2"));
  EXPECT_EQ(collection_.GetManifest().jobs_size(), job_count);
  EXPECT_OK(StartBackup(/*part_rows=*/2));
}

TEST_F(BackupJobTest, IgnoresLaterWritesToItsRows) {
  const RowsById expected_rows = collection_.GetExpectedRows();
  ASSERT_OK_AND_ASSIGN(const BackupDescription backup, StartBackup());

  collection_.UpsertRows(0, 100);
  collection_.DeleteRows(2800, 200);

  ASSERT_OK_AND_ASSIGN(const RowsById rows, ReadAllParts(backup));
  EXPECT_TRUE(rows == expected_rows);
}

TEST_F(BackupJobTest, ReadsItsSnapshotAfterRetrainingAndLossOfNode) {
  const RowsById expected_rows = collection_.GetExpectedRows();
  const std::string fingerprint =
      collection_.GetManifest().current_fingerprint();
  ASSERT_OK_AND_ASSIGN(const BackupDescription backup, StartBackup());
  EXPECT_EQ(backup.row_count, expected_rows.size());

  ReplaceAllSegments();
  nodes_.CrashNode(*collection_.FindController());

  ASSERT_OK_AND_ASSIGN(const RowsById rows, ReadAllParts(backup));
  EXPECT_TRUE(rows == expected_rows);
  ASSERT_OK_AND_ASSIGN(
      const RowBatch centroids,
      collection_.Call(&Service::ReadBackupPart, backup.job_id, 0, true));
  ASSERT_OK_AND_ASSIGN(
      const auto model,
      RoutingModel::Create(Metric::kL2, centroids.GetVectors()));
  EXPECT_EQ(model->GetFingerprint(), fingerprint);
}

TEST_F(BackupJobTest, RestartedHoldersServeTheReplacedSegmentsOfTheirPins) {
  const RowsById expected_rows = collection_.GetExpectedRows();
  ASSERT_OK_AND_ASSIGN(const BackupDescription backup, StartBackup());
  ReplaceAllSegments();
  for (size_t index = 0; index < nodes_.GetNodeCount(); ++index) {
    ASSERT_OK(collection_.Call(&Service::RenewJob, backup.job_id));
    nodes_.CrashNode(index);
    nodes_.StartNode(index);
    ASSERT_TRUE(nodes_.WaitUntilReady());
  }

  ASSERT_OK_AND_ASSIGN(const RowsById rows, ReadAllParts(backup));
  EXPECT_TRUE(rows == expected_rows);
}

TEST_F(BackupJobTest, LastsWhilePartsAreRequestedAndThenFreesItsFiles) {
  ASSERT_OK_AND_ASSIGN(const BackupDescription backup, StartBackup());
  ReplaceAllSegments();
  for (int i = 0; i < 5; ++i) {
    ASSERT_OK(ReadAllParts(backup));
    nodes_.RunFor(kIdleTimeout - 1s);
  }
  EXPECT_GT(CountUnassignedFiles(), 0);

  nodes_.RunFor(kIdleTimeout / 2);

  EXPECT_THAT(ReadAllParts(backup).status(),
              IsError(absl::StatusCode::kInvalidArgument,
                      "no part was requested for 60000 ms"));
  EXPECT_EQ(CountUnassignedFiles(), 0);
}

TEST_F(BackupJobTest, RefusesPartWhoseSegmentHasNoHolderLeft) {
  ASSERT_OK_AND_ASSIGN(const BackupDescription backup, StartBackup());
  ReplaceAllSegments();
  for (size_t i = 0; i < nodes_.GetNodeCount(); ++i) {
    if (i != collection_.GetClientIndex()) nodes_.CrashNode(i);
  }
  EXPECT_THAT(ReadAllParts(backup).status(),
              IsError(absl::StatusCode::kUnavailable, "no holder returned"));
}

TEST_F(BackupJobTest, LimitsBackupsAndStillRunsOtherJobs) {
  for (size_t i = 0; i < kMaxUnfinishedBackupCount; ++i) {
    ASSERT_OK(StartBackup());
  }
  EXPECT_THAT(StartBackup().status(),
              IsError(absl::StatusCode::kResourceExhausted, "8 unfinished"));
  EXPECT_OK(collection_.Compact(/*is_full=*/true));
}

}  // namespace
}  // namespace sivf
