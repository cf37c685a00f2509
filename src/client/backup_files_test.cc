// BackupWriter and BackupRowReader. tests/test_backup.py covers damaged files.

#include <gtest/gtest.h>

#include "api/http/response_encoding.h"
#include "attributes/test_support.h"
#include "base/test_support.h"
#include "base/thread_pool.h"
#include "client/backup_reader.h"
#include "client/backup_writer.h"
#include "simulation/memory_file_system.h"

namespace sivf {
namespace {

using testing::IsEmpty;

constexpr const char* kDirectory = "/backup";

RowBatch MakeRows(RowId begin, RowId end) {
  RowBatch rows{.dimension = 2};
  for (RowId id = begin; id < end; ++id) {
    // JSON needs six bytes for a control character.
    rows.AppendRow(
        id, std::vector{static_cast<float>(id), 1.0F},
        id % 2 == 0 ? "" : MakeRecord({{"name", std::string(id, '\1')}}));
  }
  return rows;
}

class BackupFilesTest : public testing::Test {
 protected:
  // Writes the rows 0 to 9, with an empty file among them.
  std::unique_ptr<BackupWriter> WriteParts() {
    auto writer = *BackupWriter::Create(file_system_, kDirectory);
    for (size_t index = 0; const RowBatch& rows :
                           {MakeRows(0, 4), MakeRows(4, 4), MakeRows(4, 10)}) {
      EXPECT_OK(writer->WritePart(kBackupRows, index++,
                                  EncodePartWithAttributes(rows, true)));
    }
    return writer;
  }

  static boost::json::object MakeManifest(uint64_t row_count) {
    return {{"row_count", row_count},
            {"settings", boost::json::object{{"dimension", 2}}}};
  }

  MemoryFileSystem file_system_;
};

TEST_F(BackupFilesTest, ReadsEveryRangeWithinItsSizeBoundAfterPowerLoss) {
  ASSERT_OK(WriteParts()->Complete(MakeManifest(10)));
  file_system_.LosePower(MemoryFileSystem::UnsyncedChanges::kDropAll);

  ASSERT_OK_AND_ASSIGN(const OpenedBackup backup,
                       OpenBackup(file_system_, kDirectory));
  ThreadPool pool("test", 2);
  ASSERT_OK_AND_ASSIGN(const BackupRowReader reader,
                       BackupRowReader::Open(backup, kBackupRows, pool,
                                             [](std::string_view) {}));
  ASSERT_EQ(reader.GetRowCount(), 10);
  for (RowId begin = 0; begin < 10; ++begin) {
    for (RowId end = begin + 1; end <= 10; ++end) {
      ASSERT_OK_AND_ASSIGN(const RowBatch rows,
                           reader.ReadRows(begin, end - begin));
      const std::string part = EncodePartWithAttributes(rows, true);
      EXPECT_EQ(part, EncodePartWithAttributes(MakeRows(begin, end), true));
    }
  }
  const size_t total_bytes =
      EncodePartWithAttributes(MakeRows(0, 10), true).size();
  EXPECT_EQ(*reader.CountPartRows(0, 4 * total_bytes), 10);
  const size_t first_file_rows = *reader.CountPartRows(0, 0);
  ASSERT_EQ(first_file_rows, 4);
  EXPECT_EQ(*reader.CountPartRows(4, 0), 6);
  for (size_t max_bytes = 0; max_bytes < 4 * total_bytes; ++max_bytes) {
    const size_t row_count = *reader.CountPartRows(0, max_bytes);
    if (row_count == first_file_rows) continue;
    EXPECT_LE(EncodePartWithAttributes(MakeRows(0, row_count), true).size(),
              max_bytes);
  }
}

TEST_F(BackupFilesTest, RefusesSecondWriterAndReaderBeforeCompletion) {
  const auto writer = WriteParts();
  EXPECT_THAT(
      BackupWriter::Create(file_system_, kDirectory).status(),
      IsError(absl::StatusCode::kAlreadyExists, "contains 'INCOMPLETE"));
  EXPECT_THAT(OpenBackup(file_system_, kDirectory).status(),
              IsError(absl::StatusCode::kNotFound, "incomplete"));
  EXPECT_OK(writer->Complete(MakeManifest(10)));
}

TEST_F(BackupFilesTest, RemovesItsFilesWhenRowsAreMissing) {
  EXPECT_THAT(WriteParts()->Complete(MakeManifest(11)),
              IsError(absl::StatusCode::kDataLoss, "10 rows, expected 11"));
  EXPECT_THAT(*file_system_.ListDirectory(kDirectory), IsEmpty());
}

TEST_F(BackupFilesTest, RemovesItsFilesWhenDiskIsFull) {
  auto writer = WriteParts();
  file_system_.SetDiskFull(true);
  EXPECT_THAT(writer->Complete(MakeManifest(10)),
              IsError(absl::StatusCode::kResourceExhausted, "backup.json"));
  writer.reset();
  EXPECT_THAT(*file_system_.ListDirectory(kDirectory), IsEmpty());
}

}  // namespace
}  // namespace sivf
