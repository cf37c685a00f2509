#include "worker/transfer_pacer.h"

#include "worker/test_support.h"

namespace sivf {
namespace {

// Node 1 holds no segment. All times are virtual.
class TransferPacerTest : public WorkerTest {
 protected:
  static constexpr size_t kRowCount = 20'000;
  static constexpr double kMaxBytesPerSecond =
      4.0 * TransferPacer::kBytesPerSecondAndThread;

  TransferPacerTest() {
    UpsertRows(0, kRowCount);
    FlushTail(/*max_segment_rows=*/kRowCount / 2);
  }

  // They suffice for a worker that has been running for 20 s.
  void SendScans(bool is_background = false) {
    constexpr int kScanCount = 20 * TransferPacer::kMinScansPerSecond;
    proto::ReadSegmentsRequest request = MakeRead();
    request.clear_segment_ids();
    proto::ScanQueries& scan = *request.mutable_scan();
    scan.set_k(1);
    scan.set_probe_count(1);
    scan.set_is_background(is_background);
    scan.set_vectors(std::string(kDimension * sizeof(float), '\0'));
    for (int i = 0; i < kScanCount; ++i) {
      ASSERT_OK(Call(1, kReadSegments, request));
    }
  }

  // Returns the bytes per second at which node 1 copies all segments.
  double MeasureCopyRate(bool is_growth) {
    auto request = MakeTask<proto::InstallFilesRequest>(BeginTransaction());
    request.mutable_scope()->set_is_growth(is_growth);
    *request.mutable_segments() = GetManifest().segments();
    const MonotonicTime start_time = cluster_.GetTime();
    EXPECT_OK(Call(1, kInstallFiles, request));
    return static_cast<double>(request.segments(0).file().byte_count() +
                               request.segments(1).file().byte_count()) /
           ((cluster_.GetTime() - start_time) / 1.0s);
  }
};

TEST_F(TransferPacerTest, LimitsTheCopiesOfASearchedWorker) {
  SendScans();
  EXPECT_LT(MeasureCopyRate(/*is_growth=*/true), 1.1 * kMaxBytesPerSecond);
}

TEST_F(TransferPacerTest, LimitsTheListRangesThatASearchedWorkerReads) {
  auto request = MakeTask<proto::BuildSegmentsRequest>(BeginTransaction());
  for (const SegmentId segment_id : GetSegmentIds()) {
    proto::RowSource& source = *request.add_sources();
    source.set_segment_id(segment_id);
    source.mutable_lists()->set_end(kListCount);
  }
  request.mutable_scope()->set_is_growth(true);
  *request.mutable_model() = GetManifest().models(0);
  request.set_max_segment_rows(kRowCount);
  SendScans();
  const MonotonicTime start_time = cluster_.GetTime();
  ASSERT_OK(Call(1, kBuildSegments, request));
  EXPECT_LT(kRowCount * kDimension * sizeof(float) /
                ((cluster_.GetTime() - start_time) / 1.0s),
            1.1 * kMaxBytesPerSecond);
}

TEST_F(TransferPacerTest, DoesNotLimitAFlush) {
  SendScans();
  EXPECT_GT(MeasureCopyRate(/*is_growth=*/false), 2 * kMaxBytesPerSecond);
}

TEST_F(TransferPacerTest, DoesNotLimitAWorkerThatOnlyAudits) {
  SendScans(/*is_background=*/true);
  EXPECT_GT(MeasureCopyRate(/*is_growth=*/true), 2 * kMaxBytesPerSecond);
}

}  // namespace
}  // namespace sivf
