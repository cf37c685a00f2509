// Files that another process removes or changes under a running node. See
// journal/vanishing-files.md.

#include <optional>
#include <string>

#include "metadata/task_methods.h"
#include "node/maintained_collection.h"
#include "node/simulated_files.h"

namespace sivf {
namespace {

constexpr size_t kNodeCount = 3;

enum class FileFault : uint8_t { kRemove, kTruncate, kOverwrite, kReplace };

void ApplyFileFault(MemoryFileSystem& file_system, const std::string& path,
                    FileFault fault) {
  const std::string zeros(ReadWholeFile(file_system, path)->size(), '\0');
  const auto file =
      *file_system.OpenFile(path, FileSystem::OpenMode::kReadWrite);
  switch (fault) {
    case FileFault::kRemove:
      EXPECT_OK(file_system.RemovePath(path));
      break;
    case FileFault::kTruncate:
      EXPECT_OK(file->Truncate(zeros.size() / 2));
      break;
    case FileFault::kOverwrite:
      EXPECT_OK(file->WriteAt(0, zeros));
      break;
    case FileFault::kReplace:
      EXPECT_OK(WriteFileAtomically(file_system, path, zeros));
      break;
  }
}

class VanishingFilesSimulationTest : public testing::Test {
 protected:
  // Creates a model, segments with bitmaps, and rows that only the log holds.
  VanishingFilesSimulationTest() {
    collection_.UpsertRows(0, 600);
    EXPECT_OK(collection_.Compact());
    RowBatch replacements = collection_.GenerateRows(0, 30);
    for (RowId& id : replacements.ids) id *= 20;
    EXPECT_OK(collection_.WaitForJob(collection_.StartImport({replacements})));
    collection_.UpsertRows(1000, 10);
    nodes_.RunFor(10s);
  }

  // Returns how many files of the node have `text` in their path.
  size_t DamageFiles(size_t node_index, const std::string& text,
                     FileFault fault) {
    MemoryFileSystem& file_system = nodes_.GetFileSystem(node_index);
    size_t file_count = 0;
    for (const auto& [path, contents] : file_system.SaveImage()) {
      if (!contents.has_value() || path.find(text) == std::string::npos)
        continue;
      ApplyFileFault(file_system, path, fault);
      ++file_count;
    }
    return file_count;
  }

  bool WaitUntilUnready(size_t node_index) {
    return nodes_.RunUntil(
        [&] { return !nodes_.GetService(node_index).CheckReadiness().ok(); },
        3s);
  }

  void ExpectAllFiles(size_t node_index) {
    EXPECT_EQ(
        AuditFiles(nodes_, node_index, collection_.GetManifest()).missing_count,
        0);
  }

  void RestartAllNodes() {
    for (size_t i = 0; i < kNodeCount; ++i) nodes_.CrashNode(i);
    for (size_t i = 0; i < kNodeCount; ++i) nodes_.StartNode(i);
    ASSERT_TRUE(nodes_.WaitUntilReady());
  }

  MaintainedCollection collection_{
      {.node_count = kNodeCount, .segment_rows = 100}};
  SimulatedNodes& nodes_ = collection_.GetNodes();
};

TEST_F(VanishingFilesSimulationTest, NodeIsUnreadyUntilEachKindIsRestored) {
  using enum FileFault;
  for (const std::string extension : {".segment", ".bitmap", ".model"}) {
    for (const FileFault fault : {kRemove, kTruncate, kOverwrite, kReplace}) {
      SCOPED_TRACE(testing::Message() << extension << static_cast<int>(fault));
      ASSERT_GT(DamageFiles(0, extension, fault), 0);
      nodes_.GetFileSystem(0).SetDiskFull(true);
      nodes_.RunFor(3s);
      EXPECT_THAT(nodes_.GetService(0).CheckReadiness(),
                  IsError(absl::StatusCode::kUnavailable, extension));
      nodes_.GetFileSystem(0).SetDiskFull(false);
      ASSERT_TRUE(nodes_.WaitUntilReady(10s));
      ExpectAllFiles(0);
    }
  }
  collection_.VerifyRows();
}

TEST_F(VanishingFilesSimulationTest, LogFilesOfAllReplicasAreRewritten) {
  using enum FileFault;
  RowId id = 2000;
  for (const std::string name : {"/log-", "/checkpoint"}) {
    for (const FileFault fault : {kRemove, kTruncate, kReplace}) {
      SCOPED_TRACE(testing::Message() << name << static_cast<int>(fault));
      for (size_t i = 0; i < kNodeCount; ++i) {
        ASSERT_GT(DamageFiles(i, name, fault), 0);
      }
      // This write extends a truncated file beyond its former size.
      collection_.UpsertRows(id++, 1);
      EXPECT_TRUE(WaitUntilUnready(0));
      nodes_.RunFor(2s);
      ASSERT_TRUE(nodes_.WaitUntilReady(10s));
      ASSERT_NO_FATAL_FAILURE(RestartAllNodes());
      collection_.VerifyRows();
    }
  }
}

TEST_F(VanishingFilesSimulationTest, RemovingAllDirectoriesAtOnceLosesNoRow) {
  for (size_t i = 0; i < kNodeCount; ++i) {
    ASSERT_OK(nodes_.GetFileSystem(i).RemovePath("/data"));
  }
  EXPECT_TRUE(WaitUntilUnready(0));
  nodes_.RunFor(2s);
  ASSERT_TRUE(nodes_.WaitUntilReady(10s));
  EXPECT_OK(nodes_.GetFileSystem(0).GetFileVersion("/data/catalog"));
  ASSERT_NO_FATAL_FAILURE(RestartAllNodes());
  collection_.VerifyRows();
}

TEST_F(VanishingFilesSimulationTest, ImportFailsIfAPartIsReplacedByAnother) {
  ASSERT_OK_AND_ASSIGN(
      const std::string job_id,
      collection_.UploadParts(0, {collection_.GenerateRows(2000, 10),
                                  collection_.GenerateRows(3000, 10)}));
  std::optional<std::string> first_part;
  for (size_t node = 0; node < nodes_.GetNodeCount(); ++node) {
    MemoryFileSystem& file_system = nodes_.GetFileSystem(node);
    for (const auto& [path, contents] : file_system.SaveImage()) {
      if (!path.ends_with(".part")) continue;
      if (!first_part.has_value()) first_part = contents;
      ASSERT_OK(WriteFileAtomically(file_system, path, *first_part));
    }
  }
  ASSERT_OK(collection_.Call(&Service::CommitImport, job_id, ImportOptions{2}));
  EXPECT_THAT(collection_.WaitForJob(job_id),
              IsError(absl::StatusCode::kDataLoss, "repeat the import"));
  collection_.VerifyRows();
}

TEST_F(VanishingFilesSimulationTest, NodeConfirmsOnlyFilesThatAreOnItsDisk) {
  proto::InstallFilesRequest request;
  request.mutable_scope()->set_collection_id(
      collection_.GetCollection().GetId());
  request.mutable_scope()->set_is_read_only(true);
  *request.mutable_models() = collection_.GetManifest().models();
  for (const proto::SegmentInfo& segment :
       collection_.GetManifest().segments()) {
    if (IsHolder(segment, "n0")) *request.add_segments() = segment;
  }
  ASSERT_OK(nodes_.GetFileSystem(0).RemovePath("/data/files"));
  const NodeContext& context = nodes_.GetContext(0);
  ASSERT_OK(
      nodes_.RunTask(0, context.GetRpc().Call("n0", kInstallFiles, request,
                                              context.loop.GetTime() + 1min)));
  ExpectAllFiles(0);
}

TEST_F(VanishingFilesSimulationTest, LossMakesOpenTransactionsConfirmAgain) {
  proto::Command command;
  command.mutable_begin_transaction();
  nodes_.PauseNode(collection_.FindController().value());
  const size_t node_index = collection_.GetClientIndex();
  ASSERT_OK_AND_ASSIGN(
      const LogIndex transaction_id,
      nodes_.RunTask(
          node_index,
          collection_.GetCollection().Propose(
              command, nodes_.GetContext(node_index).loop.GetTime() + 1min)));
  ASSERT_GT(DamageFiles(node_index, ".segment", FileFault::kRemove), 0);
  EXPECT_TRUE(collection_.WaitForManifest(
      [&](const proto::Manifest& manifest) {
        return manifest.restart_index() > transaction_id;
      },
      3s));
}

}  // namespace
}  // namespace sivf
