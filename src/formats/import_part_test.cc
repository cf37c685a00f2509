#include "formats/import_part.h"

#include "base/test_support.h"
#include "formats/test_files.h"

namespace sivf {
namespace {

RowBatch MakeRows() {
  return {.dimension = 2, .ids = {7, ~RowId{0}}, .values = {1, 2, 3, 4}};
}

TEST(ImportPartTest, RoundTripsRows) {
  ASSERT_OK_AND_ASSIGN(
      const RowBatch rows,
      DecodeImportPart(EncodeImportPart(MakeRows(), true), true));
  EXPECT_EQ(rows.dimension, 2);
  EXPECT_EQ(rows.ids, MakeRows().ids);
  EXPECT_EQ(rows.values, MakeRows().values);
}

TEST(ImportPartTest, CentroidPartIsAnFbinFile) {
  const std::string fbin =
      MakeBytes<uint32_t>({2, 2}) + MakeBytes(MakeRows().values);
  EXPECT_EQ(EncodeImportPart(MakeRows(), false), fbin);
  ASSERT_OK_AND_ASSIGN(const RowBatch rows, DecodeImportPart(fbin, false));
  EXPECT_THAT(rows.ids, testing::ElementsAre(0, 0));
}

TEST(ImportPartTest, RefusesEverySizeButTheDeclaredOne) {
  const std::string valid = EncodeImportPart(MakeRows(), true);
  for (size_t size = 0; size < 2 * valid.size(); ++size) {
    EXPECT_EQ(DecodeImportPart((valid + valid).substr(0, size), true).ok(),
              size == valid.size())
        << "size=" << size;
  }
  EXPECT_FALSE(DecodeImportPart(MakeBytes<uint32_t>({1, 0}), false).ok());
}

}  // namespace
}  // namespace sivf
