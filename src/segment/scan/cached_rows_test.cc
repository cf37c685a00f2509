#include <utility>
#include <vector>

#include "base/forwarding_file.h"
#include "base/test_support.h"
#include "segment/test_support.h"

namespace sivf {
namespace {

// Records the arguments of KeepCached.
class RecordingMapping final : public MappedFile {
 public:
  RecordingMapping(std::unique_ptr<MappedFile> mapping,
                   std::vector<std::string_view>& kept_ranges)
      : mapping_(std::move(mapping)), kept_ranges_(kept_ranges) {}

  std::string_view GetBytes() const override { return mapping_->GetBytes(); }
  void Prefetch(std::string_view /*bytes*/) const override {}
  bool IsCached(std::string_view /*bytes*/) const override { return true; }
  void KeepCached(std::string_view bytes) const override {
    kept_ranges_.push_back(bytes);
  }
  absl::Status Lock(std::string_view bytes) const override {
    return mapping_->Lock(bytes);
  }

 private:
  const std::unique_ptr<MappedFile> mapping_;
  std::vector<std::string_view>& kept_ranges_;
};

class RecordingFile final : public ForwardingFile {
 public:
  using ForwardingFile::ForwardingFile;

  absl::StatusOr<std::unique_ptr<MappedFile>> Map() const override {
    return std::make_unique<RecordingMapping>(ForwardingFile::Map().value(),
                                              kept_ranges);
  }

  mutable std::vector<std::string_view> kept_ranges;
};

TEST(CachedRowsTest, OnlyAScanAsksToKeepTheRecordsCached) {
  constexpr size_t kRowCount = 300;
  const RowBatch rows = GenerateBatch(Distribution::kNormal, kRowCount,
                                      /*dimension=*/8, /*seed=*/1);
  const ModelPointer model = MakeModel(Metric::kL2, rows, /*list_count=*/4);
  MemoryFileSystem file_system;
  RecordingFile file(
      file_system.OpenFile("segment", FileSystem::OpenMode::kCreate).value());
  ASSERT_OK(file.WriteAt(0, WriteSegmentFile(*model, rows).bytes));
  const SegmentPointer segment = Segment::Open(file, model).value();
  ASSERT_OK(segment->GetVector(0).status());
  EXPECT_THAT(file.kept_ranges, testing::IsEmpty());
  ASSERT_OK(TestSearch()
                .Run({&segment, 1}, rows.GetVectors().GetRows(0, 1))
                .status());
  EXPECT_THAT(file.kept_ranges,
              testing::ElementsAre(segment->GetRecords(0, kRowCount)));
}

}  // namespace
}  // namespace sivf
