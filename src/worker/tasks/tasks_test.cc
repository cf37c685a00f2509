#include "worker/peer_methods.h"
#include "worker/test_support.h"

namespace sivf {
namespace {

using absl::StatusCode;
using testing::ElementsAre;
using testing::IsEmpty;

class TasksTest : public WorkerTest {
 protected:
  LogIndex SubmitImport() {
    proto::Command command;
    command.mutable_submit_job()->mutable_job()->set_kind(proto::Job::IMPORT);
    return Propose(command);
  }

  proto::StageImportPartRequest MakeStageRequest(LogIndex job_id,
                                                 const RowBatch& rows) {
    proto::StageImportPartRequest request;
    request.set_collection_id(collection_id_);
    request.set_job_id(job_id);
    request.mutable_rows()->mutable_ids()->Add(rows.ids.begin(),
                                               rows.ids.end());
    request.mutable_rows()->mutable_vectors()->assign(ViewAsBytes(rows.values));
    return request;
  }

  // Returns the source of all rows of the part.
  proto::RowSource StagePart(LogIndex job_id, size_t node,
                             const RowBatch& rows) {
    proto::RowSource source;
    source.mutable_part_range()->set_row_end(rows.ids.size());
    proto::ImportPartInfo& part = *source.mutable_part_range()->mutable_part();
    *part.mutable_file() =
        Call(node, kStageImportPart, MakeStageRequest(job_id, rows))
            .value()
            .file();
    part.set_node_id(SimulatedCluster::GetNodeId(node));
    part.set_row_count(rows.ids.size());
    return source;
  }

  std::vector<uint64_t> GetSegmentRowCounts() {
    std::vector<uint64_t> row_counts;
    const proto::Manifest manifest = GetManifest();
    for (const proto::SegmentInfo& segment : manifest.segments()) {
      row_counts.push_back(segment.row_count());
    }
    return row_counts;
  }

  proto::BuildSegmentsRequest MakeBuildRequest(uint64_t max_segment_rows) {
    const LogIndex transaction_id = BeginTransaction();
    auto request =
        MakeTaskOnAllRows<proto::BuildSegmentsRequest>(transaction_id);
    *request.mutable_model() = TrainModel(transaction_id);
    request.set_max_segment_rows(max_segment_rows);
    return request;
  }
};

TEST_F(TasksTest, MergesRemoteSegmentsAndTailIntoSegmentsOfEqualSize) {
  for (const RowId first_id : {0, 800}) {
    UpsertRows(first_id, 1000);
    FlushTail(/*max_segment_rows=*/300);
  }
  DeleteRows(0, 100);
  FoldChangesIntoBitmaps();
  DeleteRows(1000, 200);
  UpsertRows(500, 10);
  MergeSegments(/*max_segment_rows=*/500, /*builder=*/1);
  EXPECT_THAT(GetSegmentRowCounts(), ElementsAre(500, 500, 500));
  ExpectRowsOnNode(1);
  ExpectRowsOnNode(kReplica);
}

TEST_F(TasksTest, RewritesEqualRowsWithChecksumSeedWhenOneHolderIsPaused) {
  UpsertRows(0, 10'000);
  FlushTail(/*max_segment_rows=*/10'000);
  UpsertRows(10'000, 1);
  FlushTail(/*max_segment_rows=*/1);
  DeleteRows(10'000, 1);
  cluster_.PauseNode(kBuilder);  // Reads fail over to kReplica.
  MergeSegments(/*max_segment_rows=*/10'000, /*builder=*/1);
  EXPECT_THAT(GetSegmentRowCounts(), ElementsAre(10'000));
  ExpectRowsOnNode(1);
}

TEST_F(TasksTest, BuildsNothingWhenNoRowIsLive) {
  UpsertRows(0, 100);
  FlushTail(/*max_segment_rows=*/100);
  DeleteRows(0, 100);
  MergeSegments(/*max_segment_rows=*/100);
  EXPECT_THAT(GetSegmentIds(), IsEmpty());
  EXPECT_FALSE(TrainModel(BeginTransaction()).has_file());
}

TEST_F(TasksTest, ImportReplacesRowsOfSegmentsTailAndEarlierParts) {
  UpsertRows(0, 1000);
  FlushTail(/*max_segment_rows=*/500);
  UpsertRows(1000, 100);
  const LogIndex job_id = SubmitImport();
  const LogIndex transaction_id = BeginTransaction();
  auto build = MakeTask<proto::BuildSegmentsRequest>(transaction_id);
  for (const auto& [node, first_id] :
       {std::pair<size_t, RowId>{1, 900}, {kBuilder, 1150}}) {
    const RowBatch rows = GenerateRows(first_id, 300);
    *build.add_sources() = StagePart(job_id, node, rows);
    RecordRows(rows);
  }
  const auto imported =
      BuildAndInstall(build, GetManifest().models(0), 150).added_segments();

  auto bitmaps = MakeBitmapTask(transaction_id);
  bitmaps.set_find_hidden_tail_ids(true);
  for (const proto::SegmentInfo& segment : imported) {
    *bitmaps.add_overriding_segments() = segment;
    auto& target = *bitmaps.add_targets();
    *target.mutable_segment() = segment;
    target.set_first_overriding_segment(bitmaps.overriding_segments_size());
  }
  const proto::CommitTransactions edit = BuildAndInstallBitmaps(bitmaps);
  EXPECT_EQ(edit.hidden_tail_ids_size(), 100);
  EXPECT_FALSE(edit.updated_segments(0).has_delete_bitmap());
  EXPECT_EQ(edit.updated_segments(1).deleted_row_count(), 100);
  Commit(transaction_id, edit);
  ExpectRowsOnNode(kBuilder);
  ExpectRowsOnNode(kReplica);
}

TEST_F(TasksTest, KeepsBitmapThatWouldNotChange) {
  UpsertRows(0, 100);
  FlushTail(/*max_segment_rows=*/100);
  DeleteRows(0, 10);
  FoldChangesIntoBitmaps();
  const uint64_t nonce = GetManifest().segments(0).delete_bitmap().nonce();
  DeleteRows(0, 10);
  FoldChangesIntoBitmaps();
  EXPECT_EQ(GetManifest().segments(0).delete_bitmap().nonce(), nonce);
  ExpectRowsOnNode(kReplica);
}

TEST_F(TasksTest, SamplesLiveRowsOfAllSourcesInProportion) {
  UpsertRows(0, 4000);
  FlushTail(/*max_segment_rows=*/50);
  DeleteRows(0, 2000);
  UpsertRows(4000, 2000);
  const RowBatch part_rows = GenerateRows(6000, 2000);
  const proto::RowSource part = StagePart(SubmitImport(), kReplica, part_rows);
  RecordRows(part_rows);
  auto request =
      MakeTaskOnAllRows<proto::SampleRowsRequest>(BeginTransaction());
  *request.add_sources() = part;
  request.set_row_count(90);
  std::map<RowId, int> counts_by_range;
  for (const auto& [id, vector] :
       MakeRowMap(Call(1, kSampleRows, request).value().rows())) {
    EXPECT_EQ(vector, expected_rows_.at(id));
    ++counts_by_range[id / 2000];
  }
  for (const RowId range : {1, 2, 3})
    EXPECT_NEAR(counts_by_range[range], 30, 1);
  request.set_row_count(100'000);
  EXPECT_TRUE(MakeRowMap(Call(1, kSampleRows, request).value().rows()) ==
              expected_rows_);
}

TEST_F(TasksTest, UsesRowsAsCentroidsWhenListCountIsZero) {
  const RowBatch centroids = GenerateRows(0, 20);
  const LogIndex job_id = SubmitImport();
  auto request = MakeTask<proto::BuildModelRequest>(job_id);
  *request.add_sources() = StagePart(job_id, kReplica, centroids);
  ASSERT_OK_AND_ASSIGN(const auto response, Call(1, kBuildModel, request));
  EXPECT_EQ(response.model().fingerprint(),
            RoutingModel::Create(Metric::kL2, centroids.GetVectors())
                .value()
                ->GetFingerprint());
  EXPECT_EQ(response.model().trained_row_count(), 0);
}

TEST_F(TasksTest, FailsWithDataLossWhenPartIsCorruptOrMissing) {
  const LogIndex job_id = SubmitImport();
  auto request = MakeTask<proto::BuildModelRequest>(job_id);
  *request.add_sources() = StagePart(job_id, kReplica, GenerateRows(0, 20));
  const Path path = GetPath(request.sources(0).part_range().part().file());
  MemoryFileSystem& disk = cluster_.GetFileSystem(kReplica);
  ASSERT_OK(disk.CorruptByte(path, 1000));
  EXPECT_THAT(Call(1, kBuildModel, request),
              IsError(StatusCode::kDataLoss, "row 3 has checksum"));
  ASSERT_OK(disk.CorruptByte(path, 8));
  EXPECT_THAT(Call(1, kBuildModel, request),
              IsError(StatusCode::kDataLoss, "version 252"));
  ASSERT_OK(disk.RemovePath(path));
  EXPECT_THAT(Call(1, kBuildModel, request),
              IsError(StatusCode::kDataLoss, "repeat the import"));
}

TEST_F(TasksTest, LeavesNoFileWhenDiskFillsDuringBuild) {
  UpsertRows(0, 10'000);
  const auto request = MakeBuildRequest(/*max_segment_rows=*/100);
  auto call = StartCall(kReplica, kBuildSegments, request);
  ASSERT_TRUE(cluster_.RunUntil([&] { return ListFiles(kReplica).size() > 40; },
                                kTimeout));
  cluster_.GetFileSystem(kReplica).SetDiskFull(true);
  EXPECT_THAT(cluster_.RunTask(0, std::move(call)),
              IsError(StatusCode::kResourceExhausted, ""));
  EXPECT_THAT(ListFiles(kReplica), ElementsAre(testing::EndsWith(".model")));
  cluster_.GetFileSystem(kReplica).SetDiskFull(false);
  EXPECT_OK(Call(kReplica, kBuildSegments, request));
}

TEST_F(TasksTest, FailsWhenSyncFails) {
  UpsertRows(0, 100);
  const auto request = MakeBuildRequest(/*max_segment_rows=*/100);
  ASSERT_OK(Call(kReplica, kBuildSegments, request));
  cluster_.GetFileSystem(kReplica).SetSyncFailing(true);
  EXPECT_FALSE(Call(kReplica, kBuildSegments, request).ok());
}

TEST_F(TasksTest, StopsBuildSoonAfterItsTransactionEnds) {
  UpsertRows(0, 10'000);
  const auto request = MakeBuildRequest(/*max_segment_rows=*/10);
  size_t max_file_count = 0;
  absl::Status status;
  Spawn(GetNode(0).context.loop, StartCall(kReplica, kBuildSegments, request),
        [&](const auto& response) { status = response.status(); });
  cluster_.RunFor(300ms);
  AbortTransaction(request.scope().owner_id());
  ASSERT_TRUE(cluster_.RunUntil(
      [&] {
        max_file_count = std::max(max_file_count, ListFiles(kReplica).size());
        return !status.ok();
      },
      kTimeout));
  EXPECT_THAT(status, IsError(StatusCode::kAborted, "owner_id"));
  EXPECT_THAT(max_file_count, testing::AllOf(testing::Gt(1), testing::Lt(300)));
}

TEST_F(TasksTest, LimitsCopyRate) {
  UpsertRows(0, 10'000);
  FlushTail(/*max_segment_rows=*/1000);
  auto request = MakeTask<proto::InstallFilesRequest>(BeginTransaction());
  *request.mutable_segments() = GetManifest().segments();
  request.set_max_bytes_per_second(request.segments(0).file().byte_count());
  const MonotonicTime start_time = cluster_.GetTime();
  ASSERT_OK(Call(1, kInstallFiles, request));
  EXPECT_GT(cluster_.GetTime() - start_time, 8s);
  EXPECT_LT(cluster_.GetTime() - start_time, 11s);
}

TEST_F(TasksTest, RefusesInvalidRequests) {
  UpsertRows(0, 100);
  FlushTail(/*max_segment_rows=*/100);
  const auto is_invalid = [](const std::string& message) {
    return IsError(StatusCode::kInvalidArgument, message);
  };
  const LogIndex job_id = SubmitImport();
  auto stage = MakeStageRequest(job_id, GenerateRows(0, 2));
  stage.mutable_rows()->add_ids(7);
  EXPECT_THAT(Call(1, kStageImportPart, stage), is_invalid("for 3 rows"));
  stage.mutable_rows()->mutable_vectors()->append(kDimension * 4, '\xff');
  EXPECT_THAT(Call(1, kStageImportPart, stage), is_invalid("vector of ID 7"));

  auto sample = MakeTask<proto::SampleRowsRequest>(job_id);
  sample.add_sources();
  EXPECT_THAT(Call(1, kSampleRows, sample), is_invalid("expected the tail"));
  sample.set_row_count(UINT64_MAX);
  EXPECT_THAT(Call(1, kSampleRows, sample), is_invalid("row_count"));
  EXPECT_THAT(
      Call(1, kBuildSegments, MakeTask<proto::BuildSegmentsRequest>(job_id)),
      is_invalid("max_segment_rows"));

  auto rows = MakeTask<proto::ReadRowsRequest>(job_id);
  rows.set_segment_id(1);
  rows.mutable_selection()->set_end(101);
  EXPECT_THAT(Call(kReplica, kReadRows, rows), is_invalid("within 100 rows"));
  proto::ReadFileRequest file;
  file.set_collection_id(collection_id_);
  *file.mutable_file() = GetManifest().segments(0).file();
  file.set_byte_count(UINT64_MAX);
  EXPECT_THAT(Call(kReplica, kReadFile, file), is_invalid("byte_count"));
}

}  // namespace
}  // namespace sivf
