#include "client/file_row_reader.h"

#include "base/test_support.h"
#include "formats/test_files.h"

namespace sivf {
namespace {

using testing::ElementsAre;

constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;

class FileRowReaderTest : public testing::Test {
 protected:
  Path WriteBytes(std::string_view name, std::string_view shape,
                  std::string_view data) {
    return files_.WriteFile(name, MakeNpy("|u1", shape, data));
  }

  TestFiles files_;
  const Path empty_ = WriteBytes("empty.npy", "(0,)", "");
  const Path first_ = WriteBytes("first.npy", "(2, 1)", "\1\2");
  const Path second_ = WriteBytes("second.npy", "(3, 1)", "\3\4\5");
};

TEST_F(FileRowReaderTest, ReadsAcrossFilesWithConsecutiveIds) {
  ASSERT_OK_AND_ASSIGN(
      const auto reader,
      FileRowReader::Open({empty_, first_, empty_, second_}, {}, 10));
  ASSERT_OK_AND_ASSIGN(const RowBatch rows, reader.ReadRows(1, 3));
  EXPECT_THAT(rows.values, ElementsAre(2, 3, 4));
  EXPECT_THAT(rows.ids, ElementsAre(11, 12, 13));
  EXPECT_THAT(reader.DescribeRow(2), testing::EndsWith("second.npy: row 0"));
}

TEST_F(FileRowReaderTest, PairsIdFilesWithVectorFiles) {
  ASSERT_OK_AND_ASSIGN(
      const auto reader,
      FileRowReader::Open(
          {first_, empty_, second_},
          {WriteBytes("ids.npy", "(2,)", "\7\6"), empty_, second_}, 0));
  ASSERT_OK_AND_ASSIGN(const RowBatch rows, reader.ReadRows(0, 5));
  EXPECT_THAT(rows.ids, ElementsAre(7, 6, 3, 4, 5));
}

TEST_F(FileRowReaderTest, RefusesInconsistentFiles) {
  EXPECT_THAT(FileRowReader::Open({first_, second_}, {first_}, 0),
              IsError(kInvalid, "1 ID files for 2 vector files"));
  EXPECT_THAT(FileRowReader::Open({first_}, {second_}, 0),
              IsError(kInvalid, "second.npy has 3 IDs, expected 2"));
  EXPECT_THAT(FileRowReader::Open(
                  {first_, WriteBytes("wide.npy", "(2,)", "12")}, {}, 0),
              IsError(kInvalid, "wide.npy has dimension 2, expected 1"));
  EXPECT_THAT(FileRowReader::Open({empty_}, {}, 0),
              IsError(kInvalid, "no rows"));
}

TEST_F(FileRowReaderTest, AcceptsIdsUpToTheGreatest) {
  EXPECT_OK(FileRowReader::Open({first_}, {}, ~RowId{0} - 1));
  EXPECT_THAT(FileRowReader::Open({first_}, {}, ~RowId{0}),
              IsError(kInvalid, "exceed the greatest ID"));
}

TEST_F(FileRowReaderTest, RefusesAFileThatIsGivenTwice) {
  const Path link = first_.parent_path() / "latest.npy";
  std::filesystem::create_symlink(first_, link);
  EXPECT_THAT(FileRowReader::Open({first_, second_, link}, {}, 0),
              IsError(kInvalid, "latest.npy is the same file as"));
}

TEST_F(FileRowReaderTest, RefusesToReadAReplacedFile) {
  const Path ids = WriteBytes("ids.npy", "(2,)", "\7\6");
  for (const Path& path : {first_, ids}) {
    ASSERT_OK_AND_ASSIGN(const auto reader,
                         FileRowReader::Open({first_}, {ids}, 0));
    ASSERT_OK(reader.ReadRows(0, 1));
    std::filesystem::rename(WriteBytes("new.npy", "(2, 1)", "\2\1"), path);
    EXPECT_THAT(reader.ReadRows(1, 1),
                IsError(kInvalid, path.string() + " was modified or replaced"));
  }
}

}  // namespace
}  // namespace sivf
