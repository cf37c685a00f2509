// Tests of reconciliation, scrubbing and garbage collection.

#include <algorithm>

#include "base/logging.h"
#include "metadata/manifest.h"
#include "metadata/unloaded_segment.h"
#include "quarantine/quarantine.h"
#include "worker/files/file_store.h"
#include "worker/test_support.h"

namespace sivf {
namespace {

using absl::StatusCode;
using testing::Contains;
using testing::IsEmpty;

class FileLifecycleTest : public WorkerTest {
 protected:
  // Two segments with bitmaps, each larger than a transfer chunk.
  FileLifecycleTest() {
    UpsertRows(0, 10'000);
    FlushTail(/*max_segment_rows=*/5000);
    DeleteRows(4990, 20);
    FoldChangesIntoBitmaps();
    cluster_.RunFor(kCleanupTime);
  }

  void ExpectExactlyAssignedFiles() {
    const proto::Manifest manifest = GetManifest();
    for (size_t node = 0; node < kNodeCount; ++node) {
      std::vector<std::string> names;
      const auto add = [&](const proto::FileReference& file) {
        if (file.byte_count() > 0) names.push_back(GetPath(file).filename());
      };
      for (const auto& model : manifest.models()) add(model.file());
      for (const proto::SegmentInfo& segment : manifest.segments()) {
        if (!IsHolder(segment, SimulatedCluster::GetNodeId(node))) continue;
        add(segment.file());
        add(segment.delete_bitmap());
      }
      EXPECT_THAT(ListFiles(node), testing::UnorderedElementsAreArray(names))
          << "node " << node;
    }
  }

  std::string ReadFile(size_t node, const proto::FileReference& file) {
    return ReadWholeFile(cluster_.GetFileSystem(node), GetPath(file)).value();
  }

  // In a segment, this byte belongs to a row that loading does not verify.
  void CorruptMiddleByte(size_t node, const proto::FileReference& file) {
    ASSERT_OK(cluster_.GetFileSystem(node).CorruptByte(GetPath(file),
                                                       file.byte_count() / 2));
  }

  // Returns the edit that moves the second copy of all segments to `node`.
  proto::CommitTransactions CopySegments(LogIndex transaction_id, size_t node) {
    proto::CommitTransactions edit;
    *edit.mutable_updated_segments() = GetManifest().segments();
    EXPECT_OK(InstallSegments(transaction_id, node,
                              *edit.mutable_updated_segments(),
                              GetManifest().models(0)));
    for (proto::SegmentInfo& segment : *edit.mutable_updated_segments()) {
      segment.mutable_node_ids()->DeleteSubrange(1, 1);
    }
    return edit;
  }
};

TEST_F(FileLifecycleTest, KeepsOutputOfEachTaskAcrossPowerLoss) {
  const auto expect_durable_files = [&](size_t node) {
    MemoryFileSystem& disk = cluster_.GetFileSystem(node);
    std::map<Path, std::string> files;
    for (const std::string& name : ListFiles(node)) {
      files[name] = ReadWholeFile(disk, GetDirectory() / name).value();
    }
    cluster_.CrashNode(node, SimulatedCluster::CrashMode::kProcessKill);
    disk.LosePower(MemoryFileSystem::UnsyncedChanges::kDropAll);
    for (const auto& [name, contents] : files) {
      EXPECT_TRUE(ReadWholeFile(disk, GetDirectory() / name).value_or("") ==
                  contents)
          << name;
    }
    RestartAndWaitUntilReady(node);
  };
  DeleteRows(0, 10);
  const LogIndex transaction_id = BeginTransaction();
  TrainModel(transaction_id);
  expect_durable_files(kBuilder);
  BuildAndInstall(
      MakeTaskOnAllRows<proto::BuildSegmentsRequest>(transaction_id),
      GetManifest().models(0), /*max_segment_rows=*/1000);
  expect_durable_files(kBuilder);
  expect_durable_files(kReplica);
  BuildAndInstallBitmaps(MakeBitmapTask(transaction_id));
  expect_durable_files(kBuilder);
}

TEST_F(FileLifecycleTest, RefillsWipedDiskOnceAnotherHolderReturns) {
  cluster_.CrashNode(kReplica);
  cluster_.GetFileSystem(kReplica).Wipe();
  cluster_.PauseNode(kBuilder);
  cluster_.StartNode(kReplica);
  cluster_.RunFor(20s);
  EXPECT_THAT(GetNode(kReplica).worker->CheckReadiness(collection_id_),
              IsError(StatusCode::kUnavailable, "segment 1"));
  cluster_.ResumeNode(kBuilder);
  cluster_.RunFor(kCleanupTime);
  EXPECT_OK(GetNode(kReplica).worker->CheckReadiness(collection_id_));
  ExpectRowsOnNode(kReplica);
  ExpectExactlyAssignedFiles();
}

TEST_F(FileLifecycleTest, LoadsModelOnFullDiskAndStoresItOnceSpaceReturns) {
  constexpr size_t kNodeWithoutSegments = 1;
  MemoryFileSystem& disk = cluster_.GetFileSystem(kNodeWithoutSegments);
  cluster_.CrashNode(kNodeWithoutSegments);
  ASSERT_OK(disk.RemovePath(GetPath(GetManifest().models(0).file())));
  disk.SetDiskFull(true);
  cluster_.StartNode(kNodeWithoutSegments);
  cluster_.RunFor(kCleanupTime);
  EXPECT_OK(
      GetNode(kNodeWithoutSegments).worker->CheckReadiness(collection_id_));
  disk.SetDiskFull(false);
  cluster_.RunFor(kCleanupTime);
  ExpectExactlyAssignedFiles();
}

TEST_F(FileLifecycleTest, ConvergesAfterDiskRollback) {
  const MemoryFileSystem::Image image =
      cluster_.GetFileSystem(kReplica).SaveImage();
  DeleteRows(0, 100);
  MergeSegments(/*max_segment_rows=*/3000);
  cluster_.RunFor(kCleanupTime);
  cluster_.CrashNode(kReplica);
  cluster_.GetFileSystem(kReplica).RestoreImage(image);
  RestartAndWaitUntilReady(kReplica);
  ExpectRowsOnNode(kReplica);
  cluster_.RunFor(kCleanupTime);
  ExpectExactlyAssignedFiles();
}

TEST_F(FileLifecycleTest, RepairsCorruptRowAfterRestartBeforeItIsReady) {
  const proto::FileReference file = GetManifest().segments(0).file();
  CorruptMiddleByte(kReplica, file);
  RestartAndWaitUntilReady(kReplica);
  EXPECT_TRUE(ReadFile(kReplica, file) == ReadFile(kBuilder, file));
}

TEST_F(FileLifecycleTest, RefusesAndRepairsSegmentThatFailsChecksumInRead) {
  const proto::FileReference file = GetManifest().segments(0).file();
  CorruptMiddleByte(kReplica, file);
  EXPECT_THAT(LookUpRows(kReplica, MakeRead()),
              IsError(StatusCode::kUnavailable, "corrupt"));
  cluster_.RunFor(1s);
  ExpectRowsOnNode(kReplica);
  EXPECT_TRUE(ReadFile(kReplica, file) == ReadFile(kBuilder, file));
}

TEST_F(FileLifecycleTest, UnloadsCorruptSegmentThatWasReadBefore) {
  ExpectRowsOnNode(kReplica);
  const proto::SegmentInfo segment = GetManifest().segments(0);
  CorruptMiddleByte(kReplica, segment.file());
  cluster_.GetExecutorDelays().disk = {1s, 1s};
  EXPECT_THAT(LookUpRows(kReplica, MakeRead()),
              IsError(StatusCode::kUnavailable, "corrupt"));
  EXPECT_EQ(ParseUnloadedSegmentId(LookUpRows(kReplica, MakeRead()).status()),
            segment.segment_id());
}

TEST_F(FileLifecycleTest, MergesFromOtherHolderWhenLocalCopyIsCorrupt) {
  CorruptMiddleByte(kBuilder, GetManifest().segments(0).file());
  MergeSegments(/*max_segment_rows=*/10'000);
  ExpectRowsOnNode(kReplica);
}

TEST_F(FileLifecycleTest, ReplacesFileOfAnotherSegmentAtLoad) {
  const proto::Manifest manifest = GetManifest();
  ASSERT_OK(WriteFileAtomically(
      cluster_.GetFileSystem(kReplica), GetPath(manifest.segments(0).file()),
      ReadFile(kReplica, manifest.segments(1).file())));
  RestartAndWaitUntilReady(kReplica);
  ExpectRowsOnNode(kReplica);
}

TEST_F(FileLifecycleTest, KeepsCorruptCopyUntilVerifiedCopyReplacesIt) {
  const proto::FileReference file = GetManifest().segments(0).delete_bitmap();
  CorruptMiddleByte(kReplica, file);
  ASSERT_OK(cluster_.GetFileSystem(kBuilder).CorruptByte(GetPath(file), 0));
  const std::string corrupt_contents = ReadFile(kReplica, file);
  cluster_.RestartNode(kReplica);
  cluster_.RunFor(kCleanupTime);
  EXPECT_THAT(LookUpRows(kReplica, MakeRead()),
              IsError(StatusCode::kUnavailable, "bitmap"));
  EXPECT_TRUE(ReadFile(kReplica, file) == corrupt_contents);
  ASSERT_OK(cluster_.GetFileSystem(kBuilder).CorruptByte(GetPath(file), 0));
  cluster_.RunFor(2s);
  ExpectRowsOnNode(kReplica);
}

TEST_F(FileLifecycleTest, FetchesFromSecondHolderWhenFirstCopyIsCorrupt) {
  CorruptMiddleByte(kBuilder, GetManifest().segments(0).file());
  CorruptMiddleByte(kReplica, GetManifest().segments(1).file());
  for (int attempt = 0; attempt < 4; ++attempt) {  // The order is random.
    const LogIndex transaction_id = BeginTransaction();
    CopySegments(transaction_id, 1);
    ExpectRowsOnNode(1);
    AbortTransaction(transaction_id);
    cluster_.RunFor(kCleanupTime);
  }
}

TEST_F(FileLifecycleTest, ScrubRepairsEveryKindOfFileWithoutReads) {
  options_.scrub_period = 20s;
  RestartAndWaitUntilReady(kReplica);
  const proto::Manifest manifest = GetManifest();
  const std::vector files = {manifest.models(0).file(),
                             manifest.segments(0).file(),
                             manifest.segments(1).delete_bitmap()};
  for (const auto& file : files) CorruptMiddleByte(kReplica, file);
  ASSERT_OK(cluster_.GetFileSystem(kReplica).RemovePath(
      GetPath(manifest.segments(1).file())));
  cluster_.RunFor(25s);
  for (const auto& file : files) {
    EXPECT_TRUE(ReadFile(kReplica, file) == ReadFile(kBuilder, file));
  }
  ExpectExactlyAssignedFiles();
}

TEST_F(FileLifecycleTest, InstallsOneFileFromConcurrentRequests) {
  auto request = MakeTask<proto::InstallFilesRequest>(BeginTransaction());
  *request.mutable_segments() = GetManifest().segments();
  std::vector<Task<absl::StatusOr<proto::InstallFilesResponse>>> calls;
  for (int i = 0; i < 4; ++i)
    calls.push_back(StartCall(1, kInstallFiles, request));
  for (auto& call : calls) EXPECT_OK(cluster_.RunTask(0, std::move(call)));
  ExpectRowsOnNode(1);
}

TEST_F(FileLifecycleTest, KeepsSegmentInTransitAndRemovesSourceAfterMove) {
  const LogIndex transaction_id = BeginTransaction();
  CopySegments(transaction_id, 1);
  const std::vector<std::string> names = ListFiles(1);
  cluster_.RestartNode(1);
  cluster_.RunFor(kCleanupTime);
  EXPECT_EQ(ListFiles(1), names);
  Commit(transaction_id, CopySegments(transaction_id, 1));
  cluster_.RunFor(kCleanupTime);
  ExpectRowsOnNode(1);
  ExpectExactlyAssignedFiles();
}

TEST_F(FileLifecycleTest, KeepsMovedSegmentWhileReplayingOlderManifests) {
  const size_t node = cluster_.AddNode();
  cluster_.RunFor(1s);
  // The replay takes several messages to get from here to the move.
  const LogIndex old_index = GetLatestIndex();
  for (int i = 0; i < 3; ++i) UpsertRows(10'000, 10'000);
  const LogIndex transaction_id = BeginTransaction();
  Commit(transaction_id, CopySegments(transaction_id, node));
  const std::vector<std::string> names = ListFiles(node);
  cluster_.RestartNode(node);
  const auto get_applied_index = [&] {
    const auto& collections = GetNode(node).registry.GetCollections();
    return collections.empty()
               ? 0
               : collections.at(collection_id_)->GetLatestSnapshot().index;
  };
  ASSERT_TRUE(cluster_.RunUntil(
      [&] { return get_applied_index() >= old_index; }, kTimeout));
  cluster_.IsolateNode(node);
  cluster_.RunFor(2 * kCleanupTime);
  ASSERT_LT(get_applied_index(), transaction_id);
  EXPECT_EQ(ListFiles(node), names);
}

TEST_F(FileLifecycleTest, WarnsOnlyAboutLoadsThatItWillRetry) {
  constexpr const char* kWarning = "retrying after an error";
  SetMinimumSeverity(Severity::kWarning);
  UpsertRows(0, 100);
  FlushTail(/*max_segment_rows=*/5000);
  // The replay takes several messages to get from the new model to its removal.
  for (int i = 0; i < 2; ++i) UpsertRows(0, 10'000);
  MergeSegments(/*max_segment_rows=*/5000);
  cluster_.RunFor(kCleanupTime);

  // The replayed manifests name files that all nodes have deleted. The pause
  // makes their loads fail only after the replay.
  testing::internal::CaptureStderr();
  cluster_.PauseNode(kReplica);
  cluster_.AddNode();
  cluster_.RunFor(2s);
  cluster_.ResumeNode(kReplica);
  cluster_.RunFor(kCleanupTime);
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::Not(testing::HasSubstr(kWarning)));

  cluster_.CrashNode(kReplica);
  cluster_.GetFileSystem(kReplica).Wipe();
  CorruptMiddleByte(kBuilder, GetManifest().segments(0).file());
  testing::internal::CaptureStderr();
  cluster_.StartNode(kReplica);
  cluster_.RunFor(kCleanupTime);
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::HasSubstr(kWarning));
}

TEST_F(FileLifecycleTest, RemovesOutputsOnlyAfterTheirOwnerEnds) {
  const LogIndex transaction_id = BeginTransaction();
  const auto edit = BuildAndInstall(
      MakeTaskOnAllRows<proto::BuildSegmentsRequest>(transaction_id),
      TrainModel(transaction_id), /*max_segment_rows=*/10'000);
  cluster_.RunFor(kCleanupTime);
  EXPECT_THAT(ListFiles(kReplica),
              Contains(GetPath(edit.added_segments(0).file()).filename()));
  AbortTransaction(transaction_id);
  cluster_.RunFor(kCleanupTime);
  ExpectExactlyAssignedFiles();
}

TEST_F(FileLifecycleTest, LeavesNoFileAfterCrashesDuringBuilds) {
  const LogIndex transaction_id = BeginTransaction();
  auto request = MakeTaskOnAllRows<proto::BuildSegmentsRequest>(transaction_id);
  *request.mutable_model() = GetManifest().models(0);
  request.set_max_segment_rows(100);
  for (const auto mode : {SimulatedCluster::CrashMode::kPowerLoss,
                          SimulatedCluster::CrashMode::kProcessKill}) {
    const size_t file_count = ListFiles(kReplica).size();
    (void)StartCall(kReplica, kBuildSegments, request);
    ASSERT_TRUE(cluster_.RunUntil(
        [&] { return ListFiles(kReplica).size() > file_count + 20; },
        kTimeout));
    ASSERT_THAT(ListFiles(kReplica), Contains(testing::EndsWith(".tmp")));
    cluster_.RestartNode(kReplica, mode);
    cluster_.RunFor(kCleanupTime);
  }
  AbortTransaction(transaction_id);
  cluster_.RunFor(kCleanupTime);
  ExpectExactlyAssignedFiles();
}

TEST_F(FileLifecycleTest, KeepsFileWhoseOwnerIsNotAppliedYet) {
  const FileKey key{.nonce = 1, .owner_id = GetLatestIndex() + 1};
  ASSERT_OK(WriteFileAtomically(cluster_.GetFileSystem(1),
                                GetDirectory() / key.GetFileName(), "rows"));
  cluster_.RunFor(kCleanupTime);
  EXPECT_THAT(ListFiles(1), Contains(key.GetFileName()));
  DeleteRows(0, 1);
  cluster_.RunFor(kCleanupTime);
  ExpectExactlyAssignedFiles();
}

TEST_F(FileLifecycleTest, RefusedFileEvictsAMissedDropFromADiskWithFreeSpace) {
  constexpr size_t kFileBytes = size_t{1} << 20;
  MemoryFileSystem& disk = cluster_.GetFileSystem(kReplica);
  ASSERT_OK(disk.CreateDirectories("/data/files/1"));
  ASSERT_OK(WriteFileAtomically(disk, "/data/files/1/rows",
                                std::string(4 * kFileBytes, 'x')));
  const Quarantine quarantine(disk, "/data");
  ASSERT_OK(quarantine.SetAside(
      {.collection_id = 1, .cause = proto::QuarantineRecord::MISSED_DROP}));
  ASSERT_OK(disk.RemovePath("/data/files/1"));
  disk.SetCapacity(32 * kFileBytes);
  cluster_.RunFor(kCleanupTime);
  ASSERT_THAT(quarantine.ListEntries().value(), testing::SizeIs(1));

  const NodeContext& node = cluster_.GetContext(kReplica);
  FileStore store(node, Semaphore(node.loop, 1), /*collection_id=*/2);
  const std::string contents(disk.GetDiskSpace("/data")->available_bytes, 'y');
  const auto create_file = [&] {
    return cluster_.RunTask(kReplica,
                            store.CreateFile(proto::FileReference::SEGMENT,
                                             /*owner_id=*/1, contents));
  };
  EXPECT_THAT(create_file(), IsError(StatusCode::kResourceExhausted, "space"));
  EXPECT_THAT(quarantine.ListEntries().value(), IsEmpty());
  EXPECT_OK(create_file());
}

TEST_F(FileLifecycleTest, RemovesDirectoryOnTombstoneAlsoAfterDowntime) {
  const LogIndex transaction_id = BeginTransaction();
  auto request = MakeTaskOnAllRows<proto::BuildSegmentsRequest>(transaction_id);
  *request.mutable_model() = GetManifest().models(0);
  request.set_max_segment_rows(10);
  cluster_.CrashNode(kReplica);
  (void)StartCall(kBuilder, kBuildSegments, request);
  cluster_.RunFor(300ms);
  ASSERT_OK(cluster_.RunTask(
      0, GetNode(0).registry.DropCollection(GetCollection(), GetDeadline(0))));
  cluster_.StartNode(kReplica);
  cluster_.RunFor(kCleanupTime);
  for (size_t node = 0; node < kNodeCount; ++node) {
    EXPECT_THAT(
        cluster_.GetFileSystem(node).ListDirectory("/data/files").value(),
        IsEmpty());
    MemoryFileSystem& disk = cluster_.GetFileSystem(node);
    EXPECT_THAT(disk.ListDirectory("/data/histories").value(), IsEmpty());
    EXPECT_THAT(Quarantine(disk, "/data").ListEntries().value(),
                testing::SizeIs(node == kReplica ? 1 : 0));
  }
}

}  // namespace
}  // namespace sivf
