#include "worker/files/part_file.h"

#include "base/test_support.h"
#include "simulation/memory_file_system.h"

namespace sivf {
namespace {

std::string SerializeThreeRows() {
  proto::Rows rows;
  for (const RowId id : {7, 8, 9}) rows.add_ids(id);
  rows.add_attribute_records("first");
  rows.add_attribute_records("second");
  const std::vector<float> values = {1, 2, 3};
  return SerializePartFile(rows, {values, 1});
}

absl::StatusOr<RowBatch> ReadPartRows(std::string_view contents,
                                      IndexRange positions,
                                      uint32_t checksum_seed = 0) {
  MemoryFileSystem file_system;
  const auto file = *file_system.OpenFile("p", FileSystem::OpenMode::kCreate);
  SIVF_RETURN_IF_ERROR(file->WriteAt(0, contents));
  SIVF_ASSIGN_OR_RETURN(const PartFile part,
                        PartFile::Open(*file, 3, 1, checksum_seed));
  RowBatch rows;
  SIVF_RETURN_IF_ERROR(part.ReadRows(positions, rows));
  return rows;
}

TEST(PartFileTest, ReadsTheAttributesOfARange) {
  ASSERT_OK_AND_ASSIGN(const RowBatch rows,
                       ReadPartRows(SerializeThreeRows(), {1, 3}));
  EXPECT_THAT(rows.ids, testing::ElementsAre(8, 9));
  EXPECT_THAT(rows.attribute_records, testing::ElementsAre("second"));
}

TEST(PartFileTest, StoresFloat16OnlyIfThatIsLossless) {
  constexpr uint32_t kSeed = 5;
  std::vector<size_t> byte_counts;
  for (const float last_value : {0.125F, 0.1F}) {
    const std::vector<float> values = {1, -2, last_value};
    const std::span view(values);
    const std::vector<PartRow> rows = {{7, view.subspan(0, 1)},
                                       {8, view.subspan(1, 1), "record"},
                                       {9, view.subspan(2, 1)}};
    const std::string contents = SerializePartFile(rows, 1, kSeed);
    byte_counts.push_back(contents.size());
    ASSERT_OK_AND_ASSIGN(const RowBatch read,
                         ReadPartRows(contents, {0, 3}, kSeed));
    EXPECT_EQ(read.values, values);
    EXPECT_THAT(read.attribute_records, testing::ElementsAre("", "record"));
  }
  EXPECT_EQ(byte_counts[1] - byte_counts[0], 3 * 2);
}

TEST(PartFileTest, NoCorruptByteChangesAnAttribute) {
  const std::string valid = SerializeThreeRows();
  for (size_t offset = 0; offset < valid.size(); ++offset) {
    std::string contents = valid;
    contents[offset] ^= 1;
    // A range read does not use the offsets of its inner rows.
    if (const auto rows = ReadPartRows(contents, {0, 3}); rows.ok()) {
      EXPECT_THAT(rows->attribute_records,
                  testing::ElementsAre("first", "second"))
          << "offset=" << offset;
    }
  }
}

}  // namespace
}  // namespace sivf
