#include "segment/format/delete_bitmap.h"

#include <array>

#include "base/bytes.h"
#include "base/crc32c.h"
#include "base/test_support.h"

namespace sivf {
namespace {

constexpr absl::StatusCode kDataLoss = absl::StatusCode::kDataLoss;

TEST(DeleteBitmapTest, PreservesDeletionsThroughSerialization) {
  for (const size_t row_count : {1, 63, 64, 65, 1000}) {
    DeleteBitmap original(row_count);
    for (int pass = 0; pass < 2; ++pass) {
      for (size_t i = 0; i < row_count; i += 3) original.MarkDeleted(i);
    }
    EXPECT_EQ(original.GetDeletedCount(), (row_count + 2) / 3);
    ASSERT_OK_AND_ASSIGN(const DeleteBitmap parsed,
                         DeleteBitmap::Parse(original.Serialize(), row_count));
    EXPECT_EQ(parsed.GetDeletedCount(), original.GetDeletedCount());
    for (size_t i = 0; i < row_count; ++i) {
      EXPECT_EQ(parsed.IsDeleted(i), i % 3 == 0);
    }
  }
}

TEST(DeleteBitmapTest, RejectsEveryChangedByteAndTruncation) {
  const std::string bytes = DeleteBitmap(100).Serialize();
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string changed = bytes;
    changed[offset] ^= 1;
    EXPECT_THAT(DeleteBitmap::Parse(changed, 100),
                IsError(kDataLoss, "checksum"));
    EXPECT_THAT(DeleteBitmap::Parse(bytes.substr(0, offset), 100),
                IsError(kDataLoss, "bytes"));
  }
}

TEST(DeleteBitmapTest, RejectsAnotherRowCount) {
  EXPECT_THAT(DeleteBitmap::Parse(DeleteBitmap(100).Serialize(), 101),
              IsError(kDataLoss, "101 rows"));
}

TEST(DeleteBitmapTest, RejectsPositionsPastTheRowCount) {
  std::string bytes = DeleteBitmap(10).Serialize();
  bytes.resize(bytes.size() - sizeof(uint32_t));
  bytes.back() = 1;
  bytes += ViewAsBytes(std::array{ComputeTrailerChecksum(bytes)});
  EXPECT_THAT(DeleteBitmap::Parse(bytes, 10), IsError(kDataLoss, "10 rows"));
}

}  // namespace
}  // namespace sivf
