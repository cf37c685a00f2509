#include "codec/codec.h"

#include <cstring>

#include "base/test_support.h"
#include "base/thread_pool.h"
#include "codec/test_support.h"
#include "kernels/test_support.h"

namespace sivf {
namespace {

constexpr size_t kDimension = 72;
constexpr size_t kTrainedRowCount = 4096;

std::shared_ptr<const Codec> TrainOnOneList(MatrixView rows,
                                            Executor* executor = nullptr) {
  return Codec::Train(Metric::kL2, rows.GetRows(0, 1), rows,
                      std::vector<ListId>(rows.GetRowCount()), executor);
}

TEST(CodecTest, TrainsAndEncodesEqualBitsOnEveryInstructionSetAndExecutor) {
  const auto values =
      GenerateQuarterRankRows(kTrainedRowCount, kDimension, /*seed=*/1);
  const MatrixView rows = {values, kDimension};
  const auto expected_codec = TrainOnOneList(rows);
  ASSERT_FALSE(expected_codec->GetParts().basis.IsIdentity());
  const EncodedList expected_list = EncodeList(*expected_codec, 0, rows);
  ThreadPool pool("codec", 2);
  RunOnEachInstructionSet([&] {
    const auto codec = TrainOnOneList(rows, &pool);
    EXPECT_TRUE(codec->Serialize() == expected_codec->Serialize());
    const EncodedList list = EncodeList(*codec, 0, rows, &pool);
    EXPECT_TRUE(list.bytes == expected_list.bytes);
    EXPECT_EQ(list.row_order, expected_list.row_order);
  });
}

TEST(CodecTest, DropsAxesWithoutVariance) {
  const auto values = GenerateLowRankRows(
      Distribution::kNormal, kTrainedRowCount, kDimension, /*seed=*/1);
  EXPECT_EQ(
      TrainOnOneList({values, kDimension})->GetParts().basis.GetAxisCount(),
      kPointPadding);
}

TEST(CodecTest, ParsesItsSerializationAndRefusesEveryOtherLength) {
  for (const size_t row_count : {size_t{1}, kTrainedRowCount}) {
    const auto values = GenerateQuarterRankRows(row_count, kDimension, 1);
    const MatrixView centroid = MatrixView{values, kDimension}.GetRows(0, 1);
    const auto codec = TrainOnOneList({values, kDimension});
    const std::string bytes = codec->Serialize();
    ASSERT_OK_AND_ASSIGN(const auto parsed,
                         Codec::Parse(bytes, Metric::kL2, centroid));
    EXPECT_EQ(parsed->GetId(), codec->GetId());
    EXPECT_TRUE(parsed->Serialize() == bytes);
    for (size_t size = 0; size < bytes.size(); size += 97) {
      EXPECT_THAT(Codec::Parse(bytes.substr(0, size), Metric::kL2, centroid),
                  IsError(absl::StatusCode::kDataLoss, "bytes left"));
    }
    EXPECT_THAT(Codec::Parse(bytes + 'x', Metric::kL2, centroid),
                IsError(absl::StatusCode::kDataLoss, "1 bytes after"));
    EXPECT_THAT(Codec::Parse(bytes, Metric::kL2, {centroid.values, 8}),
                IsError(absl::StatusCode::kDataLoss, "dimension 72"));
  }
}

TEST(CodecTest, KeepsListsWithinTheirBytesPerRow) {
  constexpr size_t kRowCount = 500;
  for (const auto [dimension, max_byte_count] :
       {std::pair<size_t, size_t>{128, 59}, {768, 165}}) {
    const auto values =
        GenerateTestRows(Distribution::kNormal, kRowCount, dimension, 1);
    const MatrixView rows = {values, dimension};
    EXPECT_LE(EncodeList(*TrainOnOneList(rows), 0, rows).bytes.size(),
              max_byte_count * kRowCount);
  }
}

TEST(ListCodesTest, RefusesInconsistentCounts) {
  constexpr size_t kRowCount = 200;
  const auto values = GenerateTestRows(Distribution::kNormal, kRowCount, 8, 1);
  const auto codec = TrainOnOneList({values, 8});
  const std::string bytes = EncodeList(*codec, 0, {values, 8}).bytes;
  EXPECT_OK(ValidateListCodes(*codec, bytes, kRowCount));
  EXPECT_THAT(ValidateListCodes(*codec, bytes, kRowCount - 1),
              IsError(absl::StatusCode::kDataLoss, "200 rows"));
  EXPECT_THAT(ValidateListCodes(*codec, bytes.substr(0, 7), kRowCount),
              IsError(absl::StatusCode::kDataLoss, "7 bytes"));

  ListHeader header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  const auto validate_incremented = [&](size_t offset) {
    std::string changed = bytes;
    ++changed[offset];
    return ValidateListCodes(*codec, changed, kRowCount);
  };
  EXPECT_THAT(
      validate_incremented(sizeof(header) + offsetof(LocalList, fine_count)),
      IsError(absl::StatusCode::kDataLoss, "local list 0"));
  EXPECT_THAT(
      validate_incremented(
          ListLayout(*codec, header).fine_codes +
          kFineRowsWordIndex * header.fine_count * sizeof(uint32_t) + 3),
      IsError(absl::StatusCode::kDataLoss, "fine list 0"));
}

}  // namespace
}  // namespace sivf
