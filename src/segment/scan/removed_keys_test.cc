#include "base/test_support.h"
#include "segment/scan/segment_scan.h"
#include "segment/test_support.h"

namespace sivf {
namespace {

constexpr size_t kK = 40;
constexpr RowId kRemovalStride = 11;

// Accepts either the rows whose IDs are multiples of kRemovalStride, or the
// others.
class StrideFilter final : public RowFilter {
 public:
  // With `has_bitmap`, the position alone shows whether a row is live.
  StrideFilter(const Segment& segment, bool accepts_multiples, bool has_bitmap)
      : segment_(segment),
        accepts_multiples_(accepts_multiples),
        has_bitmap_(has_bitmap) {}

  bool MayBeLive(size_t segment_index, RowPosition position) const override {
    return !has_bitmap_ ||
           IsLive(segment_index, position, segment_.GetRowId(position).value());
  }

  bool IsLive(size_t /*segment_index*/, RowPosition /*position*/,
              RowId id) const override {
    return (id % kRemovalStride == 0) == accepts_multiples_;
  }

 private:
  const Segment& segment_;
  const bool accepts_multiples_;
  const bool has_bitmap_;
};

struct ScannedKeys {
  std::vector<double> live;  // Both ascend.
  std::vector<double> removed;
};

ScannedKeys ScanKeys(const Segment& segment, std::span<const float> vector,
                     const RowFilter& filter, Precision precision) {
  std::vector<ListId> list_ids(segment.GetModel().GetListCount());
  std::iota(list_ids.begin(), list_ids.end(), 0);
  TopK result(kK);
  ScanQuery query{.vector = vector,
                  .list_ids = list_ids,
                  .result = &result,
                  .removed_keys = RemovedRowKeys()};
  size_t corrupt_index = 0;
  EXPECT_OK(ScanSegments(std::array{&segment}, filter, {precision}, {&query, 1},
                         corrupt_index));
  ScannedKeys keys;
  for (const Candidate& row : std::move(result).TakeSorted()) {
    keys.live.push_back(row.key);
  }
  const RemovedRowKeys removed = query.removed_keys.value_or(RemovedRowKeys());
  keys.removed.assign(removed.GetKeys().begin(), removed.GetKeys().end());
  return keys;
}

TEST(RemovedKeysTest, AreTheLowestKeysOfRemovedRowsWithOrWithoutBitmap) {
  constexpr size_t kDimension = 32;
  constexpr size_t kQueryCount = 30;
  RowBatch rows = GenerateBatch(Distribution::kNormal, 3000, kDimension, 1);
  RowBatch queries =
      GenerateBatch(Distribution::kNormal, kQueryCount, kDimension, 2);
  // The first queries have an equal row and its duplicates.
  for (size_t copy = 0; copy < 60; ++copy) {
    rows.AppendRow(rows.ids.size(), queries.GetVectors().GetRow(copy % 3));
  }
  const SegmentPointer segment =
      BuildSegments(MakeModel(Metric::kL2, rows, 4), rows, 1).front();
  std::array<size_t, RemovedRowKeys::kMaxCount + 1> counts_by_size{};
  for (const Precision precision : {Precision::kQuantized, Precision::kExact}) {
    for (size_t i = 0; i < kQueryCount; ++i) {
      const std::span<const float> vector = queries.GetVectors().GetRow(i);
      for (const bool has_bitmap : {false, true}) {
        const auto scan_keys = [&](bool accepts_multiples) {
          return ScanKeys(*segment, vector,
                          StrideFilter(*segment, accepts_multiples, has_bitmap),
                          precision);
        };
        ScannedKeys actual = scan_keys(/*accepts_multiples=*/false);
        std::vector<double> expected =
            scan_keys(/*accepts_multiples=*/true).live;
        expected.resize(RemovedRowKeys::kMaxCount);
        const auto is_unneeded = [&](double key) {
          return key >= actual.live.back();
        };
        std::erase_if(expected, is_unneeded);
        std::erase_if(actual.removed, is_unneeded);
        EXPECT_EQ(actual.removed, expected)
            << "query=" << i << " has_bitmap=" << has_bitmap;
        ++counts_by_size.at(expected.size());
      }
    }
  }
  EXPECT_GT(counts_by_size[2], 0);
  EXPECT_GT(counts_by_size.back(), 0);
}

}  // namespace
}  // namespace sivf
