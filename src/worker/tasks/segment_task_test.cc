#include "segment/format/segment_format.h"
#include "worker/test_support.h"

namespace sivf {
namespace {

// The smallest collection whose segments can have a wide projection.
class WideSegmentTest : public WorkerTest {
 protected:
  static constexpr size_t kWideDimension = 384;
  static constexpr size_t kWideListCount = 256;
  static constexpr size_t kRowCount = 20'000;
  static constexpr size_t kRowsPerWrite = 1000;

  WideSegmentTest() : WorkerTest(kWideDimension) {
    for (RowId id = 0; id < kRowCount;) {
      proto::Command command;
      proto::WriteRows& write = *command.mutable_write_rows();
      write.mutable_upsert_vectors()->assign(ViewAsBytes(
          GenerateQuarterRankRows(kRowsPerWrite, kWideDimension, id)));
      for (size_t i = 0; i < kRowsPerWrite; ++i) write.add_upsert_ids(id++);
      Propose(command);
    }
  }

  SegmentFeatures BuildAndReadFeatures(
      const proto::BuildSegmentsRequest& request) {
    const Path path = GetPath(
        Call(kBuilder, kBuildSegments, request).value().segments(0).file());
    const std::string bytes =
        ReadWholeFile(cluster_.GetFileSystem(kBuilder), path).value();
    return CopyFromBytes<SegmentHeader>(bytes.substr(0, sizeof(SegmentHeader)))
        .front()
        .features;
  }
};

TEST_F(WideSegmentTest, WritesAWideProjection) {
  const LogIndex transaction_id = BeginTransaction();
  auto training = MakeTaskOnAllRows<proto::BuildModelRequest>(transaction_id);
  training.set_list_count(kWideListCount);
  auto request = MakeTaskOnAllRows<proto::BuildSegmentsRequest>(transaction_id);
  *request.mutable_model() =
      Call(kBuilder, kBuildModel, training).value().model();
  request.set_max_segment_rows(kRowCount);

  EXPECT_NE(BuildAndReadFeatures(request) & kWideProjectionFeature, 0);
}

}  // namespace
}  // namespace sivf
