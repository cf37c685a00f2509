#include "log/log_files.h"

#include "base/logging.h"
#include "base/test_support.h"
#include "simulation/memory_file_system.h"

namespace sivf::replication {
namespace {

constexpr CollectionId kCollectionId = 7;
constexpr const char* kFirstFile = "/log/log-000000000001";

class LogFilesTest : public ::testing::Test {
 protected:
  LogFilesTest() { SetMinimumSeverity(Severity::kError); }

  // Loses power, then loads the files.
  StoredLog Reopen(size_t file_bytes = 1 << 20) {
    files_.reset();
    file_system_.LosePower(MemoryFileSystem::UnsyncedChanges::kDropAll);
    files_.emplace(file_system_, "/log", kCollectionId, file_bytes);
    return files_->Load({}).value();
  }

  absl::Status AppendEntry(Position previous, Epoch epoch) {
    proto::LogFileRecord record;
    record.mutable_state()->set_is_complete(true);
    record.mutable_state()->set_promised_epoch(epoch);
    *record.mutable_batch()->mutable_previous() = previous.ToProto();
    proto::LogEntry& entry = *record.mutable_batch()->add_entries();
    entry.set_epoch(epoch);
    entry.set_payload("payload");
    return files_->AppendRecord(record);
  }

  // Writes the entries 1 to `count` of epoch 1, one per record.
  void AppendEntries(LogIndex count) {
    for (LogIndex index = 0; index < count; ++index) {
      ASSERT_OK(AppendEntry({index == 0 ? 0U : 1U, index}, 1));
    }
  }

  size_t GetFileSize() {
    return ReadWholeFile(file_system_, kFirstFile).value().size();
  }

  MemoryFileSystem file_system_;
  std::optional<LogFiles> files_;
};

TEST_F(LogFilesTest, LoadsMissingDirectoryAsEmptyAndIncomplete) {
  const StoredLog stored = Reopen();
  EXPECT_EQ(stored.log.GetLastIndex(), 0);
  EXPECT_FALSE(stored.state.is_complete());
}

TEST_F(LogFilesTest, LaterRecordReplacesConflictingSuffix) {
  Reopen();
  AppendEntries(3);
  ASSERT_OK(AppendEntry({1, 1}, 2));
  const StoredLog stored = Reopen();
  EXPECT_EQ(stored.log.GetLast(), (Position{2, 2}));
  EXPECT_EQ(stored.state.promised_epoch(), 2);
}

TEST_F(LogFilesTest, FileCheckReportsAFileThatWasOverwrittenInPlace) {
  for (const bool appends_afterwards : {false, true}) {
    ASSERT_OK(file_system_.RemovePath("/log"));
    ASSERT_OK(file_system_.SyncDirectory("/"));
    Reopen();
    AppendEntries(3);
    const auto overwrite_file = [&](const std::string& bytes) {
      ASSERT_OK_AND_ASSIGN(
          const auto file,
          file_system_.OpenFile(kFirstFile, FileSystem::OpenMode::kReadWrite));
      ASSERT_OK(file->WriteAt(0, bytes));
    };
    overwrite_file(ReadWholeFile(file_system_, kFirstFile).value());
    EXPECT_OK(files_->CaptureFileCheck(0)());
    overwrite_file(std::string(GetFileSize(), '\0'));
    if (appends_afterwards) {
      ASSERT_OK(AppendEntry({1, 3}, 1));
    }
    EXPECT_THAT(files_->CaptureFileCheck(0)(),
                IsError(absl::StatusCode::kDataLoss, "log-000000000001"));
  }
}

TEST_F(LogFilesTest, IgnoresTornLastRecord) {
  Reopen();
  AppendEntries(3);
  ASSERT_OK(file_system_.CorruptByte(kFirstFile, GetFileSize() - 1));
  const StoredLog stored = Reopen();
  EXPECT_EQ(stored.log.GetLastIndex(), 2);
  EXPECT_TRUE(stored.state.is_complete());
}

TEST_F(LogFilesTest, DetectsCorruptionOfEveryByteOfAnEarlierRecord) {
  Reopen();
  AppendEntries(1);
  const size_t start_offset = GetFileSize();
  ASSERT_OK(AppendEntry({1, 1}, 1));
  const size_t end_offset = GetFileSize();
  ASSERT_OK(AppendEntry({1, 2}, 1));
  for (size_t offset = start_offset; offset < end_offset; ++offset) {
    ASSERT_OK(file_system_.CorruptByte(kFirstFile, offset));
    const StoredLog stored = Reopen();
    EXPECT_EQ(stored.log.GetLastIndex(), 1) << "offset " << offset;
    EXPECT_FALSE(stored.state.is_complete()) << "offset " << offset;
    ASSERT_OK(file_system_.CorruptByte(kFirstFile, offset));
  }
}

TEST_F(LogFilesTest, RewritesRecordAfterFailedSync) {
  Reopen();
  AppendEntries(1);
  file_system_.SetSyncFailing(true);
  EXPECT_FALSE(AppendEntry({1, 1}, 1).ok());
  file_system_.SetSyncFailing(false);
  ASSERT_OK(AppendEntry({1, 1}, 1));
  EXPECT_EQ(Reopen().log.GetLastIndex(), 2);
}

TEST_F(LogFilesTest, LoadMakesRecordOfFailedSyncDurable) {
  Reopen();
  AppendEntries(1);
  file_system_.SetSyncFailing(true);
  EXPECT_FALSE(AppendEntry({1, 1}, 1).ok());
  file_system_.SetSyncFailing(false);
  files_.emplace(file_system_, "/log", kCollectionId, 1);
  ASSERT_EQ(files_->Load({})->log.GetLastIndex(), 2);
  EXPECT_EQ(Reopen().log.GetLastIndex(), 2);
}

TEST_F(LogFilesTest, ContinuesFromCheckpointUnlessItIsCorrupt) {
  Reopen(/*file_bytes=*/1);
  AppendEntries(5);
  ASSERT_OK(files_->WriteCheckpoint(Checkpoint::Create({1, 3}, {}, "state")));
  ASSERT_OK(files_->RemoveFilesUpTo(3));
  ASSERT_OK(file_system_.SyncDirectory("/log"));
  EXPECT_EQ(file_system_.ListDirectory("/log")->size(), 3);
  StoredLog stored = Reopen();
  EXPECT_EQ(stored.checkpoint.value_or(Checkpoint()).data, "state");
  EXPECT_EQ(stored.log.GetLastIndex(), 5);

  const size_t size = ReadWholeFile(file_system_, "/log/checkpoint")->size();
  ASSERT_OK(file_system_.CorruptByte("/log/checkpoint", size - 1));
  stored = Reopen();
  EXPECT_FALSE(stored.checkpoint.has_value());
  EXPECT_EQ(stored.log.GetLastIndex(), 0);
  EXPECT_FALSE(stored.state.is_complete());
}

TEST_F(LogFilesTest, RefusesUnknownFormatVersion) {
  Reopen();
  Checkpoint checkpoint = Checkpoint::Create({1, 3}, {}, "state");
  checkpoint.header.set_format_version(3);
  ASSERT_OK(files_->WriteCheckpoint(checkpoint));
  EXPECT_THAT(files_->Load({}).status(),
              IsError(absl::StatusCode::kFailedPrecondition,
                      "format version 3, expected 1 or 2"));
}

}  // namespace
}  // namespace sivf::replication
