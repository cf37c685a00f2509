// Tests of the tasks whose responses commits and recoveries rely on.

#include "worker/files/file_store.h"
#include "worker/test_support.h"

namespace sivf {
namespace {

class FileTasksTest : public WorkerTest {
 protected:
  // Builds a segment for an open transaction, and restarts kReplica with a
  // corrupt row in its copy, which loading does not verify.
  FileTasksTest() {
    UpsertRows(0, 1000);
    transaction_id_ = BeginTransaction();
    edit_ = BuildAndInstall(
        MakeTaskOnAllRows<proto::BuildSegmentsRequest>(transaction_id_),
        TrainModel(transaction_id_), /*max_segment_rows=*/1000);
    cluster_.CrashNode(kReplica);
    EXPECT_OK(cluster_.GetFileSystem(kReplica).CorruptByte(
        GetPath(GetFile()), GetFile().byte_count() / 8));
    cluster_.StartNode(kReplica);
    cluster_.RunFor(5s);
  }

  const proto::FileReference& GetFile() const {
    return edit_.added_segments(0).file();
  }

  absl::Status ConfirmSegment(size_t node) {
    auto segments = edit_.added_segments();
    return InstallSegments(transaction_id_, node, segments,
                           edit_.added_models(0));
  }

  std::string ReadFile(size_t node) {
    return ReadWholeFile(cluster_.GetFileSystem(node), GetPath(GetFile()))
        .value_or("");
  }

  LogIndex transaction_id_ = 0;
  proto::CommitTransactions edit_;
};

TEST_F(FileTasksTest, InstallRestoresACorruptCopyOfAnEarlierProcess) {
  ASSERT_OK(ConfirmSegment(kReplica));
  EXPECT_TRUE(ReadFile(kReplica) == ReadFile(kBuilder));
}

TEST_F(FileTasksTest, InstallsWaitOnlyOnceForASilentNodeWithALease) {
  std::vector<proto::ModelInfo> models(12);
  for (proto::ModelInfo& model : models) model = TrainModel(transaction_id_);
  cluster_.IsolateNodeFromPeers(1);
  cluster_.RunFor(10s);
  const MonotonicTime start_time = cluster_.GetTime();
  for (const proto::ModelInfo& model : models) {
    google::protobuf::RepeatedPtrField<proto::SegmentInfo> segments;
    ASSERT_OK(InstallSegments(transaction_id_, kReplica, segments, model));
  }
  EXPECT_LT((cluster_.GetTime() - start_time) / 1s, 10);
}

TEST_F(FileTasksTest, RepeatedInstallSucceedsAlthoughEachChunkTakesSeconds) {
  cluster_.GetExecutorDelays().disk = {6s, 6s};
  auto request = MakeTask<proto::InstallFilesRequest>(transaction_id_);
  *request.mutable_models() = edit_.added_models();
  *request.mutable_segments() = edit_.added_segments();
  for (int attempt = 0; attempt < 5; ++attempt) {
    cluster_.RunTask(0, StartCall(kReplica, kInstallFiles, request, 1h))
        .IgnoreError();
  }
  EXPECT_TRUE(ReadFile(kReplica) == ReadFile(kBuilder));
}

TEST_F(FileTasksTest, LoadedSegmentIsNotReportedIntactBeforeItsVerification) {
  // A task loads the segment, and reads none of its corrupt rows.
  auto load = MakeTask<proto::BuildBitmapsRequest>(transaction_id_);
  *load.add_targets()->mutable_segment() = edit_.added_segments(0);
  auto install = MakeTask<proto::InstallFilesRequest>(transaction_id_);
  *install.mutable_models() = edit_.added_models();
  ASSERT_OK(Call(kReplica, kInstallFiles, install));
  ASSERT_OK(Call(kReplica, kBuildBitmaps, load));

  auto request = MakeTask<proto::FindIntactFilesRequest>(transaction_id_);
  *request.add_files() = GetFile();
  EXPECT_EQ(Call(kReplica, kFindIntactFiles, request).value().nonces_size(), 0);
  EXPECT_EQ(Call(kBuilder, kFindIntactFiles, request).value().nonces_size(), 1);
}

TEST_F(FileTasksTest, FileIsDurableIfASyncSucceedsAfterAFailedOne) {
  const NodeContext& node = GetNode(1).context;
  MemoryFileSystem& disk = cluster_.GetFileSystem(1);
  FileStore store(node, Semaphore(node.loop, 1), collection_id_);
  const std::string contents = "contents";
  ASSERT_OK_AND_ASSIGN(
      const proto::FileReference file,
      cluster_.RunTask(1, store.CreateFile(proto::FileReference::SEGMENT,
                                           transaction_id_, contents)));
  disk.SetSyncFailing(true);
  ASSERT_FALSE(cluster_.RunTask(1, store.SyncDirectory()).ok());
  disk.ForgetDirectoryOperations();
  disk.SetSyncFailing(false);
  ASSERT_OK(cluster_.RunTask(1, store.SyncDirectory()));
  cluster_.CrashNode(1);
  EXPECT_EQ(ReadWholeFile(disk, GetPath(file)).value_or(""), contents);
}

TEST_F(FileTasksTest, DrainingNodeRefusesAnImportPartAndKeepsNoFile) {
  proto::Command command;
  command.mutable_submit_job()->mutable_job()->set_kind(proto::Job::IMPORT);
  proto::StageImportPartRequest request;
  request.set_collection_id(collection_id_);
  request.set_job_id(Propose(command));
  request.mutable_rows()->add_ids(1);
  request.mutable_rows()->mutable_vectors()->assign(
      ViewAsBytes(GenerateRows(1, 1).values));
  proto::NodeIntent intent;
  intent.set_node_id(SimulatedCluster::GetNodeId(1));
  intent.set_state(proto::NodeIntent::DRAINING);
  ASSERT_OK(cluster_.RunTask(
      0, GetNode(0).directory->GetCatalog().SetIntent(intent, GetDeadline(0))));

  EXPECT_THAT(Call(1, kStageImportPart, request),
              IsError(absl::StatusCode::kUnavailable, "draining"));
  EXPECT_THAT(ListFiles(1), testing::IsEmpty());
}

}  // namespace
}  // namespace sivf
