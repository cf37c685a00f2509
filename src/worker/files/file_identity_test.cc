// Files that have the contents of other files, and errors that the scrub meets.

#include "segment/format/legacy_test_support.h"
#include "worker/peer_methods.h"
#include "worker/test_support.h"

namespace sivf {
namespace {

class FileIdentityTest : public WorkerTest {
 protected:
  static constexpr size_t kFeaturesOffset = 14;

  std::string ReadFile(size_t node, const proto::FileReference& file) {
    return ReadWholeFile(cluster_.GetFileSystem(node), GetPath(file)).value();
  }

  void ReplaceFileAndStart(size_t node, const proto::FileReference& file,
                           const std::string& contents) {
    ASSERT_EQ(contents.size(), file.byte_count());
    cluster_.CrashNode(node, SimulatedCluster::CrashMode::kProcessKill);
    ASSERT_OK(WriteFileAtomically(cluster_.GetFileSystem(node), GetPath(file),
                                  contents));
    cluster_.StartNode(node);
  }

  proto::FileReference WriteSegment() {
    UpsertRows(0, 100);
    FlushTail(/*max_segment_rows=*/100);
    return GetManifest().segments(0).file();
  }

  // Rewrites all rows into one segment in the format of 0.1.0 and 0.2.0.
  void MergeWithoutSeed() {
    const proto::ModelInfo model_info = GetManifest().models(0);
    const LogIndex transaction_id = BeginTransaction();
    auto request =
        MakeTaskOnAllRows<proto::BuildSegmentsRequest>(transaction_id);
    *request.mutable_model() = model_info;
    request.set_max_segment_rows(expected_rows_.size());
    proto::CommitTransactions edit;
    *edit.mutable_added_segments() =
        Call(kBuilder, kBuildSegments, request).value().segments();
    proto::FileReference& file =
        *edit.mutable_added_segments(0)->mutable_file();

    RowBatch rows{kDimension};
    for (const auto& [id, vector] : expected_rows_) {
      rows.ids.push_back(id);
      rows.values.insert(rows.values.end(), vector.begin(), vector.end());
    }
    const auto model =
        RoutingModel::Parse(ReadFile(kBuilder, model_info.file()),
                            model_info.fingerprint())
            .value();
    cluster_.CrashNode(kBuilder, SimulatedCluster::CrashMode::kProcessKill);
    const std::string bytes = SerializeLegacySegment(*model, rows, /*seed=*/0);
    ASSERT_OK(WriteFileAtomically(cluster_.GetFileSystem(kBuilder),
                                  GetPath(file), bytes));
    file = GetFileKey(file).MakeReference(bytes.size(), ComputeCrc32c(bytes));
    cluster_.StartNode(kBuilder);
    cluster_.RunFor(5s);

    ASSERT_OK(InstallSegments(transaction_id, kReplica,
                              *edit.mutable_added_segments(), model_info));
    for (const SegmentId id : GetSegmentIds()) edit.add_removed_segment_ids(id);
    edit.set_flush_tail(true);
    Commit(transaction_id, edit);
  }
};

TEST_F(FileIdentityTest, SeedsTheChecksumsOfASegment) {
  EXPECT_NE(ReadFile(kBuilder, WriteSegment())[kFeaturesOffset] &
                kSeededChecksumFeature,
            0);
}

TEST_F(FileIdentityTest, NeverServesAPredecessorUnderASegmentsName) {
  // One list, so that files of the same IDs have the same size.
  UpsertRows(0, 1);
  FlushTail(/*max_segment_rows=*/100);
  for (const bool is_seeded : {false, true}) {
    const auto rewrite_rows = [&] {
      UpsertRows(0, 50);
      is_seeded ? MergeSegments(/*max_segment_rows=*/100) : MergeWithoutSeed();
      return GetManifest().segments(0).file();
    };
    const std::string predecessor = ReadFile(kReplica, rewrite_rows());
    ASSERT_EQ(predecessor[kFeaturesOffset] != 0, is_seeded);
    ReplaceFileAndStart(kReplica, rewrite_rows(), predecessor);
    cluster_.GetExecutorDelays().disk = {20ms, 20ms};
    size_t served_count = 0;
    for (int step = 0; step < 1000 && served_count < 20; ++step) {
      cluster_.RunFor(5ms);
      const auto rows = LookUpRows(kReplica, MakeRead());
      ASSERT_TRUE(!rows.ok() || *rows == expected_rows_) << is_seeded;
      served_count += rows.ok() ? 1 : 0;
    }
    EXPECT_GT(served_count, 0);
    cluster_.GetExecutorDelays() = {};
  }
}

TEST_F(FileIdentityTest, ReadsNoRowOfAnotherPartUnderAPartsName) {
  proto::Command command;
  command.mutable_submit_job()->mutable_job()->set_kind(proto::Job::IMPORT);
  const LogIndex job_id = Propose(command);
  const auto stage_part = [&](RowId id) {
    proto::StageImportPartRequest request;
    request.set_collection_id(collection_id_);
    request.set_job_id(job_id);
    request.mutable_rows()->add_ids(id);
    request.mutable_rows()->mutable_vectors()->assign(
        ViewAsBytes(GenerateRows(id, 1).values));
    return Call(kReplica, kStageImportPart, request).value().file();
  };
  const std::string other_part = ReadFile(kReplica, stage_part(1));
  auto read = MakeTask<proto::ReadRowsRequest>(job_id);
  *read.mutable_part()->mutable_file() = stage_part(2);
  read.mutable_part()->set_row_count(1);
  read.mutable_selection()->set_end(1);
  read.mutable_selection()->set_stratum_count(1);
  ASSERT_OK(Call(kReplica, kReadRows, read));
  ReplaceFileAndStart(kReplica, read.part().file(), other_part);
  cluster_.RunFor(5s);
  EXPECT_THAT(Call(kReplica, kReadRows, read),
              IsError(absl::StatusCode::kDataLoss, "lost part"));
}

TEST_F(FileIdentityTest, ScrubRepairsTheMediumFromThePageCache) {
  const proto::FileReference file = WriteSegment();
  const std::string contents = ReadFile(kReplica, file);
  options_.scrub_period = 5s;
  RestartAndWaitUntilReady(kReplica);
  cluster_.CrashNode(kBuilder);
  ASSERT_OK(cluster_.GetFileSystem(kReplica).CorruptByteOnMedium(
      GetPath(file), file.byte_count() / 2));
  cluster_.RunFor(15s);
  cluster_.CrashNode(kReplica);
  EXPECT_TRUE(ReadFile(kReplica, file) == contents);
}

TEST_F(FileIdentityTest, SegmentStaysServedWhileFileDescriptorsAreExhausted) {
  WriteSegment();
  options_.scrub_period = 5s;
  RestartAndWaitUntilReady(kReplica);
  cluster_.GetFileSystem(kReplica).SetDescriptorsExhausted(true);
  cluster_.RunFor(15s);
  ExpectRowsOnNode(kReplica);
}

}  // namespace
}  // namespace sivf
