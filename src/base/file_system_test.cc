// Holds the POSIX file system and its simulation to one contract.

#include "base/file_system.h"

#include "base/temporary_directory.h"
#include "base/test_support.h"
#include "simulation/memory_file_system.h"

namespace sivf {
namespace {

using absl::StatusCode;
using testing::ElementsAre;
using Contents = absl::StatusOr<std::string>;
using enum FileSystem::OpenMode;

class FileSystemTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    ASSERT_OK(file_system_.CreateDirectories(directory_ / ""));
  }

  const TemporaryDirectory root_;
  MemoryFileSystem memory_;
  FileSystem& file_system_ = GetParam() ? memory_ : GetPosixFileSystem();
  const Path directory_ = root_.GetPath() / "a" / "b";
  const Path path_ = directory_ / "file";
};

TEST_P(FileSystemTest, WritesExtendAndTruncateAFile) {
  ASSERT_OK_AND_ASSIGN(const auto file, file_system_.OpenFile(path_, kCreate));
  ASSERT_OK(file->WriteAt(2, "cdef"));
  ASSERT_OK(file->WriteAt(0, "a"));
  ASSERT_OK(file->Truncate(4));
  ASSERT_OK(file->Sync());
  EXPECT_EQ(ReadWholeFile(file_system_, path_),
            Contents(std::string("a\0cd", 4)));
  std::string buffer(3, ' ');
  EXPECT_THAT(file->ReadAt(2, buffer),
              IsError(StatusCode::kDataLoss, path_.string()));
  ASSERT_OK(file_system_.OpenFile(path_, kCreate));
  EXPECT_EQ(ReadWholeFile(file_system_, path_), Contents(""));
  EXPECT_EQ((*file->Map())->GetBytes(), "");
}

TEST_P(FileSystemTest, UncachedReadsNeedNoAlignment) {
  std::string contents((size_t{3} << 20) + 77, '\0');
  for (size_t i = 0; i < contents.size(); ++i) {
    contents[i] = static_cast<char>(i % 251);
  }
  ASSERT_OK(WriteFileAtomically(file_system_, path_, contents));
  EXPECT_TRUE(ReadWholeFile(file_system_, path_, kReadUncached) ==
              Contents(contents));
  ASSERT_OK_AND_ASSIGN(const auto file,
                       file_system_.OpenFile(path_, kReadUncached));
  std::string buffer(5000, ' ');
  ASSERT_OK(file->ReadAt(4095, buffer));
  EXPECT_TRUE(buffer == contents.substr(4095, buffer.size()));
  EXPECT_THAT(file->ReadAt(contents.size() - 1, buffer),
              IsError(StatusCode::kDataLoss, path_.string()));
}

TEST_P(FileSystemTest, VersionRevealsTruncationReplacementAndRemoval) {
  ASSERT_OK_AND_ASSIGN(const auto file, file_system_.OpenFile(path_, kCreate));
  ASSERT_OK(file->WriteAt(0, "abc"));
  ASSERT_OK_AND_ASSIGN(const FileVersion written, file->GetVersion());
  EXPECT_EQ(file_system_.GetFileVersion(path_).value(), written);
  ASSERT_OK(file->Truncate(1));
  EXPECT_EQ(file_system_.GetFileVersion(path_).value().byte_count, 1);
  ASSERT_OK(WriteFileAtomically(file_system_, path_, "abc"));
  EXPECT_NE(file_system_.GetFileVersion(path_).value().inode_number,
            written.inode_number);
  ASSERT_OK(file_system_.RemovePath(path_));
  EXPECT_THAT(file_system_.GetFileVersion(path_),
              IsError(StatusCode::kNotFound, path_.string()));
}

TEST_P(FileSystemTest, ReportsMissingPathsAndReadOnlyFiles) {
  const auto is_not_found = IsError(StatusCode::kNotFound, path_.string());
  EXPECT_THAT(file_system_.OpenFile(path_, kRead), is_not_found);
  EXPECT_THAT(file_system_.OpenFile(path_, kReadWrite), is_not_found);
  EXPECT_THAT(file_system_.OpenFile(path_ / "x", kCreate), is_not_found);
  EXPECT_THAT(file_system_.RenameFile(path_, directory_ / "x"), is_not_found);
  EXPECT_THAT(file_system_.ListDirectory(path_), is_not_found);
  EXPECT_THAT(file_system_.SyncDirectory(path_), is_not_found);
  EXPECT_OK(file_system_.RemovePath(path_));
  ASSERT_OK(WriteFileAtomically(file_system_, path_, "a"));
  EXPECT_THAT((*file_system_.OpenFile(path_, kRead))->WriteAt(0, "b"),
              IsError(StatusCode::kUnavailable, path_.string()));
  EXPECT_THAT(file_system_.CreateDirectories(path_),
              IsError(StatusCode::kUnavailable, path_.string()));
}

TEST_P(FileSystemTest, MappingIsAlignedAndOutlivesItsFile) {
  ASSERT_OK(WriteFileAtomically(file_system_, path_, "old"));
  ASSERT_OK_AND_ASSIGN(const auto mapping,
                       (*file_system_.OpenFile(path_, kRead))->Map());
  ASSERT_OK(WriteFileAtomically(file_system_, path_, "new"));
  EXPECT_EQ(ReadWholeFile(file_system_, path_), Contents("new"));
  EXPECT_EQ(mapping->GetBytes(), "old");
  EXPECT_EQ(reinterpret_cast<uintptr_t>(mapping->GetBytes().data()) % 64, 0);
}

TEST_P(FileSystemTest, ListsAndRemovesOnlyTheNamedTree) {
  for (const char* name : {"x0", "x/y", "x.z"}) {
    ASSERT_OK(file_system_.CreateDirectories(directory_ / name));
  }
  EXPECT_THAT(*file_system_.ListDirectory(directory_),
              ElementsAre("x", "x.z", "x0"));
  ASSERT_OK(file_system_.RemovePath(directory_ / "x"));
  EXPECT_THAT(*file_system_.ListDirectory(directory_),
              ElementsAre("x.z", "x0"));
  EXPECT_FALSE(file_system_.ListDirectory(directory_ / "x/y").ok());
}

INSTANTIATE_TEST_SUITE_P(Implementations, FileSystemTest, testing::Bool(),
                         [](const auto& test) {
                           return test.param ? "Memory" : "Posix";
                         });

}  // namespace
}  // namespace sivf
