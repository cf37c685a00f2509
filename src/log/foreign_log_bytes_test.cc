// Log files that contain bytes of other files, as after a misdirected write.

#include "base/bytes.h"
#include "base/crc32c.h"
#include "base/logging.h"
#include "base/test_support.h"
#include "log/history.h"
#include "log/log_files.h"
#include "simulation/memory_file_system.h"

namespace sivf::replication {
namespace {

constexpr CollectionId kOwnId = 7;
constexpr CollectionId kOtherId = 8;
constexpr size_t kFileBytes = 1 << 20;
constexpr const char* kFirstFile = "/7/log-000000000001";
constexpr const char* kCheckpoint = "/7/checkpoint";

// Each log has its own leader of epoch 1.
Configuration MakeConfiguration(CollectionId collection_id) {
  Configuration configuration;
  *configuration.mutable_position() = Position{1, 1}.ToProto();
  ExtendLineage(configuration, {1, 1}, /*previous_epoch=*/0, collection_id);
  return configuration;
}

// The records of all logs have equal sizes.
proto::LogFileRecord MakeRecord(CollectionId collection_id, LogIndex index) {
  proto::LogFileRecord record;
  record.mutable_state()->set_is_complete(true);
  *record.mutable_state()->mutable_committed_configuration() =
      MakeConfiguration(collection_id);
  *record.mutable_batch()->mutable_previous() =
      Position{index == 1 ? 0U : 1U, index - 1}.ToProto();
  proto::LogEntry& entry = *record.mutable_batch()->add_entries();
  entry.set_epoch(1);
  entry.set_payload(std::to_string(collection_id));
  return record;
}

// Appends a frame as release 0.4.0 wrote it.
void AppendLegacyFrame(auto message, std::string& file) {
  message.set_format_version(1);
  std::string body;
  ASSERT_TRUE(message.AppendToString(&body));
  const uint64_t fields[] = {file.size(), body.size(), ComputeCrc32c(body)};
  const uint32_t header[] = {static_cast<uint32_t>(body.size()),
                             ComputeCrc32c(body),
                             ComputeCrc32c(ViewAsBytes(fields))};
  file.append(ViewAsBytes(header)).append(body);
}

// Returns a file with one entry of each of `collection_ids`.
std::string EncodeLegacyFile(const std::vector<CollectionId>& collection_ids) {
  std::string file;
  LogIndex index = 0;
  for (const CollectionId id : collection_ids) {
    AppendLegacyFrame(MakeRecord(id, ++index), file);
  }
  return file;
}

std::string EncodeLegacyCheckpoint(CollectionId collection_id) {
  const auto checkpoint =
      Checkpoint::Create({1, 2}, MakeConfiguration(collection_id), "state");
  std::string file;
  AppendLegacyFrame(checkpoint.header, file);
  return file + checkpoint.data;
}

class ForeignLogBytesTest : public testing::Test {
 protected:
  ForeignLogBytesTest() {
    SetMinimumSeverity(Severity::kError);
    EXPECT_OK(file_system_.CreateDirectories("/7"));
  }

  LogFiles OpenFiles(CollectionId id) {
    return {file_system_, "/" + std::to_string(id), id, kFileBytes};
  }

  // Starts a file with the entries from `first_index` to `last_index`.
  LogFiles AppendEntries(CollectionId id, LogIndex first_index,
                         LogIndex last_index) {
    LogFiles files = OpenFiles(id);
    EXPECT_OK(files.Load({}));
    for (LogIndex index = first_index; index <= last_index; ++index) {
      EXPECT_OK(files.AppendRecord(MakeRecord(id, index)));
    }
    return files;
  }

  std::string ReadFile(const Path& path) {
    return ReadWholeFile(file_system_, path).value();
  }
  void WriteFile(const Path& path, std::string_view contents) {
    EXPECT_OK(WriteFileAtomically(file_system_, path, contents));
  }
  absl::StatusOr<StoredLog> LoadOwnLog() { return OpenFiles(kOwnId).Load({}); }

  MemoryFileSystem file_system_;
};

TEST_F(ForeignLogBytesTest, LoadsNoEntryOfAnyRangeOfAnotherCollection) {
  constexpr LogIndex kEntryCount = 6;
  AppendEntries(kOtherId, 1, kEntryCount);
  const LogFiles files = AppendEntries(kOwnId, 1, kEntryCount);
  const std::string own = ReadFile(kFirstFile);
  const std::string other = ReadFile("/8/log-000000000001");
  const size_t size = own.size() / 2;
  for (size_t offset = 0; offset + size <= own.size(); ++offset) {
    WriteFile(kFirstFile,
              std::string(own).replace(offset, size, other, offset, size));
    EXPECT_FALSE(files.VerifyFileAfter(0).ok()) << "offset " << offset;
    ASSERT_OK_AND_ASSIGN(const StoredLog stored, LoadOwnLog());
    EXPECT_TRUE(!stored.state.is_complete() || stored.has_invalid_end);
    for (LogIndex index = 1; index <= stored.log.GetLastIndex(); ++index) {
      EXPECT_EQ(stored.log.GetEntry(index)->payload(), "7")
          << "offset " << offset;
    }
  }
}

TEST_F(ForeignLogBytesTest, ScrubDetectsAnotherFileOfTheSameLog) {
  AppendEntries(kOwnId, 1, 2);
  const LogFiles files = AppendEntries(kOwnId, 3, 4);
  ASSERT_OK(files.VerifyFileAfter(0));
  WriteFile(kFirstFile, ReadFile("/7/log-000000000002"));
  EXPECT_THAT(files.VerifyFileAfter(0).status(),
              IsError(absl::StatusCode::kDataLoss, "offset 0"));
}

TEST_F(ForeignLogBytesTest, IgnoresTheCheckpointOfAnotherCollection) {
  const auto checkpoint = Checkpoint::Create({1, 2}, {}, "state");
  ASSERT_OK(OpenFiles(kOtherId).WriteCheckpoint(checkpoint));
  AppendEntries(kOwnId, 3, 4);
  WriteFile(kCheckpoint, ReadFile("/8/checkpoint"));
  EXPECT_FALSE(OpenFiles(kOwnId).VerifyCheckpoint().ok());
  ASSERT_OK_AND_ASSIGN(const StoredLog stored, LoadOwnLog());
  EXPECT_FALSE(stored.checkpoint.has_value());
  EXPECT_FALSE(stored.state.is_complete());
}

TEST_F(ForeignLogBytesTest, ContinuesLegacyFiles) {
  WriteFile(kFirstFile, EncodeLegacyFile({kOwnId, kOwnId, kOwnId}));
  WriteFile(kCheckpoint, EncodeLegacyCheckpoint(kOwnId));
  const LogFiles files = AppendEntries(kOwnId, 4, 5);
  EXPECT_OK(files.VerifyCheckpoint());
  EXPECT_OK(files.VerifyFileAfter(0));
  ASSERT_OK_AND_ASSIGN(const StoredLog stored, LoadOwnLog());
  EXPECT_TRUE(stored.checkpoint.has_value());
  EXPECT_EQ(stored.log.GetLastIndex(), 5);
  EXPECT_TRUE(stored.state.is_complete());
}

TEST_F(ForeignLogBytesTest, RefusesLegacyBytesOfAnotherLineage) {
  const auto is_refused = IsError(absl::StatusCode::kDataLoss, "another log");
  WriteFile(kFirstFile, EncodeLegacyFile({kOtherId, kOwnId, kOwnId}));
  EXPECT_THAT(LoadOwnLog().status(), is_refused);
  WriteFile(kFirstFile, EncodeLegacyFile({kOwnId, kOtherId, kOwnId}));
  EXPECT_THAT(LoadOwnLog().status(), is_refused);
  WriteFile(kFirstFile, EncodeLegacyFile({kOwnId, kOwnId, kOwnId}));
  WriteFile(kCheckpoint, EncodeLegacyCheckpoint(kOtherId));
  EXPECT_THAT(LoadOwnLog().status(), is_refused);
}

TEST_F(ForeignLogBytesTest, MergesNoLegacyRecordAfterCorruptBytes) {
  WriteFile(kFirstFile, EncodeLegacyFile({kOwnId, kOwnId, kOwnId}));
  WriteFile(kCheckpoint, EncodeLegacyCheckpoint(kOwnId));
  ASSERT_OK(file_system_.CorruptByte(kFirstFile, 0));
  ASSERT_OK_AND_ASSIGN(const StoredLog stored, LoadOwnLog());
  EXPECT_EQ(stored.log.GetLastIndex(), 2);
  EXPECT_FALSE(stored.state.is_complete());
}

TEST_F(ForeignLogBytesTest, IgnoresLegacyRecordsAfterAPresentOne) {
  AppendEntries(kOwnId, 1, 1);
  WriteFile("/7/log-000000000002", EncodeLegacyFile({kOwnId, kOwnId}));
  ASSERT_OK_AND_ASSIGN(const StoredLog stored, LoadOwnLog());
  EXPECT_EQ(stored.log.GetLastIndex(), 1);
  EXPECT_TRUE(stored.has_invalid_end);
}

}  // namespace
}  // namespace sivf::replication
