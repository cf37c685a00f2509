#include "simulation/memory_file_system.h"

#include <set>

#include "base/test_support.h"

namespace sivf {
namespace {

using absl::StatusCode;
using testing::ElementsAre;
using enum FileSystem::OpenMode;
using enum MemoryFileSystem::UnsyncedChanges;

std::string ReadOrAbsent(FileSystem& file_system, const Path& path) {
  return ReadWholeFile(file_system, path).value_or("absent");
}

std::unique_ptr<File> CreateFile(FileSystem& file_system, const Path& path,
                                 std::string_view contents) {
  std::unique_ptr<File> file = *file_system.OpenFile(path, kCreate);
  EXPECT_OK(file->WriteAt(0, contents));
  return file;
}

// Returns the contents that "/f" can have after `prepare` and a power loss.
std::set<std::string> CollectOutcomes(
    const std::function<void(MemoryFileSystem&)>& prepare) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    MemoryFileSystem file_system(seed);
    prepare(file_system);
    file_system.LosePower();
    outcomes.insert(ReadOrAbsent(file_system, "/f"));
  }
  return outcomes;
}

TEST(MemoryFileSystemTest, PowerLossDropsTearsOrKeepsAnUnsyncedWrite) {
  EXPECT_THAT(CollectOutcomes([](FileSystem& file_system) {
                CreateFile(file_system, "/f", "ab");
              }),
              ElementsAre("", "a", "ab", "absent"));
}

TEST(MemoryFileSystemTest, SyncingAFileDoesNotSyncItsDirectoryEntry) {
  EXPECT_THAT(CollectOutcomes([](FileSystem& file_system) {
                EXPECT_OK(CreateFile(file_system, "/f", "ab")->Sync());
              }),
              ElementsAre("ab", "absent"));
}

TEST(MemoryFileSystemTest, AtomicWriteIsDurableAndItsRemovalIsNot) {
  EXPECT_THAT(CollectOutcomes([](FileSystem& file_system) {
                EXPECT_OK(WriteFileAtomically(file_system, "/f", "old"));
                EXPECT_OK(WriteFileAtomically(file_system, "/f", "new"));
                EXPECT_OK(file_system.RemovePath("/f"));
              }),
              ElementsAre("absent", "new"));
}

TEST(MemoryFileSystemTest, RenameIsDurableOnceTheTargetDirectoryIsSynced) {
  EXPECT_THAT(CollectOutcomes([](FileSystem& file_system) {
                EXPECT_OK(file_system.CreateDirectories("/d"));
                EXPECT_OK(CreateFile(file_system, "/d/f", "ab")->Sync());
                EXPECT_OK(file_system.RenameFile("/d/f", "/f"));
                EXPECT_OK(file_system.SyncDirectory("/"));
              }),
              ElementsAre("ab"));
}

TEST(MemoryFileSystemTest, WriteIsLostAfterAFailedSyncDespiteALaterOne) {
  MemoryFileSystem file_system;
  std::unique_ptr<File> file = CreateFile(file_system, "/f", "ab");
  ASSERT_OK(file_system.SyncDirectory("/"));
  file_system.SetSyncFailing(true);
  EXPECT_THAT(file->Sync(), IsError(StatusCode::kUnavailable, "/f"));
  file_system.SetSyncFailing(false);
  EXPECT_OK(file->Sync());
  EXPECT_EQ(ReadOrAbsent(file_system, "/f"), "ab");
  file.reset();
  file_system.LosePower(kDropAll);
  EXPECT_EQ(ReadOrAbsent(file_system, "/f"), "");
}

TEST(MemoryFileSystemTest, AtomicWriteOnAFullDiskChangesNothing) {
  MemoryFileSystem file_system;
  ASSERT_OK(WriteFileAtomically(file_system, "/f", "old"));
  const MemoryFileSystem::Image expected = file_system.SaveImage();
  file_system.SetDiskFull(true);
  EXPECT_THAT(WriteFileAtomically(file_system, "/f", "new"),
              IsError(StatusCode::kResourceExhausted, "/f"));
  EXPECT_EQ(file_system.SaveImage(), expected);
}

TEST(MemoryFileSystemTest, CorruptionRollbackAndWipeAreDurable) {
  MemoryFileSystem file_system;
  const auto read_after_power_loss = [&] {
    file_system.LosePower(kDropAll);
    return ReadOrAbsent(file_system, "/f");
  };
  ASSERT_OK(WriteFileAtomically(file_system, "/f", "ab"));
  const MemoryFileSystem::Image image = file_system.SaveImage();
  ASSERT_OK(file_system.CorruptByte("/f", 1));
  EXPECT_EQ(read_after_power_loss(), "a\x9d");
  file_system.Wipe();
  EXPECT_EQ(read_after_power_loss(), "absent");
  file_system.RestoreImage(image);
  EXPECT_EQ(read_after_power_loss(), "ab");
}

}  // namespace
}  // namespace sivf
