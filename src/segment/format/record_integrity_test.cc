// Records that are well-formed but not the segment's, or change during a read.

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/temporary_directory.h"
#include "base/test_support.h"
#include "segment/format/legacy_test_support.h"
#include "segment/test_support.h"

namespace sivf {
namespace {

constexpr auto kDataLoss = absl::StatusCode::kDataLoss;
constexpr size_t kRowCount = 8;
constexpr size_t kDimension = 19;
constexpr size_t kRecordsOffset = 2 * kSectionAlignment;
constexpr size_t kRecordByteCount =
    SegmentHeader{.dimension = kDimension}.GetRecordByteCount();

// Uses real files, because only their mappings show later writes. The model has
// one list. Files with the seed 0 have version 1.
class RecordIntegrityTest : public testing::Test {
 protected:
  std::unique_ptr<File> WriteFile(const RowBatch& rows, uint32_t seed) {
    std::unique_ptr<File> file =
        GetPosixFileSystem()
            .OpenFile(directory_.GetPath() / std::to_string(++file_count_),
                      FileSystem::OpenMode::kCreate)
            .value();
    ThreadPool pool("writer", 1);
    EXPECT_OK(
        seed == 0
            ? file->WriteAt(0, SerializeLegacySegment(*model_, rows, seed))
            : WriteSegment(*model_, rows, {}, pool, *file, seed).status());
    return file;
  }

  void ExpectForeignRecordIsRejected(const RowBatch& foreign_rows,
                                     uint32_t foreign_seed, uint32_t seed) {
    const std::unique_ptr<File> file = WriteFile(rows_, seed);
    const SegmentPointer segment = Segment::Open(*file, model_, seed).value();
    std::string record(kRecordByteCount, '\0');
    ASSERT_OK(
        WriteFile(foreign_rows, foreign_seed)->ReadAt(kRecordsOffset, record));
    ASSERT_OK(file->WriteAt(kRecordsOffset, record));
    EXPECT_THAT(segment->GetVector(0), IsError(kDataLoss, "position 0"));
    for (const auto precision : {Precision::kQuantized, Precision::kExact}) {
      TestSearch search;
      search.precision = precision;
      EXPECT_THAT(search.Run({&segment, 1}, rows_.GetVectors()),
                  IsError(kDataLoss, "position 0"));
    }
  }

  const TemporaryDirectory directory_;
  size_t file_count_ = 0;
  const RowBatch rows_ =
      GenerateBatch(Distribution::kNormal, kRowCount, kDimension, 1);
  RowBatch other_rows_ =
      GenerateBatch(Distribution::kNormal, kRowCount, kDimension, 2);
  const ModelPointer model_ = MakeModel(Metric::kL2, rows_, 1);
};

TEST_F(RecordIntegrityTest, SeedRevealsAnotherFilesRecordWithTheSameId) {
  ExpectForeignRecordIsRejected(other_rows_, /*foreign_seed=*/7, /*seed=*/8);
  ExpectForeignRecordIsRejected(other_rows_, /*foreign_seed=*/0, /*seed=*/8);
}

TEST_F(RecordIntegrityTest, RejectsAnotherFilesRecordWithoutASeed) {
  ExpectForeignRecordIsRejected(other_rows_, /*foreign_seed=*/0, /*seed=*/0);
  for (RowId& id : other_rows_.ids) id += 100;
  ExpectForeignRecordIsRejected(other_rows_, /*foreign_seed=*/0, /*seed=*/0);
}

TEST_F(RecordIntegrityTest, DetectsTheSameFlippedBitInAnyTwoComponents) {
  for (const uint32_t seed : {0, 7}) {
    const std::unique_ptr<File> file = WriteFile(rows_, seed);
    const SegmentPointer segment = Segment::Open(*file, model_, seed).value();
    const std::string intact(ViewAsBytes(segment->GetVector(0).value()));
    for (size_t first = 0; first < kDimension; ++first) {
      for (size_t second = 0; second < first; ++second) {
        std::string bytes = intact;
        bytes[first * sizeof(float)] ^= 1;
        bytes[second * sizeof(float)] ^= 1;
        ASSERT_OK(file->WriteAt(kRecordsOffset + sizeof(RowId), bytes));
        ASSERT_THAT(segment->GetVector(0), IsError(kDataLoss, "position 0"))
            << "seed=" << seed << " first=" << first << " second=" << second;
      }
    }
  }
}

TEST_F(RecordIntegrityTest, ScanOfEvictedRowsYieldsTheSameCandidates) {
  const RowBatch rows =
      GenerateBatch(Distribution::kNormal, 4000, kDimension, 3);
  const std::unique_ptr<File> file = WriteFile(rows, 7);
  ASSERT_OK(file->Sync());
  const SegmentPointer segment = Segment::Open(*file, model_, 7).value();
  const Results expected =
      TestSearch().Run({&segment, 1}, rows_.GetVectors()).value();
  const std::string_view bytes = segment->GetFileBytes();
  ASSERT_EQ(
      madvise(const_cast<char*>(bytes.data()), bytes.size(), MADV_DONTNEED), 0);
  const int descriptor =
      open((directory_.GetPath() / "1").c_str(), O_RDONLY | O_CLOEXEC);
  ASSERT_EQ(posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED), 0);
  close(descriptor);
  // A new thread checks the page cache in its first batch.
  ThreadPool pool("query", 1);
  pool.Submit([&] {
    EXPECT_EQ(TestSearch().Run({&segment, 1}, rows_.GetVectors()).value(),
              expected);
    EXPECT_TRUE(segment->IsRowCached(
        segment->FindRow(expected[0][0].id).value().value()));
  });
}

TEST_F(RecordIntegrityTest, OpenRejectsAFileWithAnotherSeed) {
  EXPECT_THAT(Segment::Open(*WriteFile(rows_, 7), model_, 8),
              IsError(kDataLoss, "another segment"));
}

TEST_F(RecordIntegrityTest, RowThatChangesAfterItsVerificationIsNotUsed) {
  const std::unique_ptr<File> file = WriteFile(rows_, 0);
  const SegmentPointer segment = Segment::Open(*file, model_).value();
  const auto vector = segment->GetVector(0).value();
  TestSearch search;
  search.precision = Precision::kExact;
  const MatrixView queries = rows_.GetVectors().GetRows(0, 2);
  const Results expected = search.Run({&segment, 1}, queries).value();

  // The first call is between the first row's distances to the two queries.
  search.is_live = [&](RowId /*id*/) {
    return file->WriteAt(kRecordsOffset + sizeof(RowId), "AAAA").ok();
  };
  EXPECT_TRUE(search.Run({&segment, 1}, queries).value() == expected);
  EXPECT_EQ(ViewAsBytes(vector), ViewAsBytes(rows_.GetVectors().GetRow(0)));
}

}  // namespace
}  // namespace sivf
