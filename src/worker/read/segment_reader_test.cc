#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

#include "metadata/candidate_encoding.h"
#include "worker/test_support.h"

namespace sivf {
namespace {

using absl::StatusCode;
using Results = std::vector<std::vector<Candidate>>;

class SegmentReaderTest : public WorkerTest {
 protected:
  static constexpr uint32_t kResultCount = 10;

  // The worker routes the queries.
  proto::ReadSegmentsRequest MakeScan(const RowBatch& queries,
                                      uint32_t probe_count, bool is_exact) {
    proto::ReadSegmentsRequest request = MakeRead();
    proto::ScanQueries& scan = *request.mutable_scan();
    scan.set_k(kResultCount);
    scan.set_is_exact(is_exact);
    scan.set_probe_count(probe_count);
    scan.mutable_vectors()->assign(ViewAsBytes(queries.values));
    return request;
  }

  proto::ReadSegmentsRequest MakeSharedScan(const RowBatch& queries,
                                            uint32_t probe_count,
                                            bool is_exact) {
    const Fingerprint fingerprint = GetManifest().current_fingerprint();
    const auto model =
        cluster_.RunTask(0, GetNode(0).worker->GetModel(
                                collection_id_, fingerprint, GetDeadline(0)));
    auto request = MakeScan(queries, probe_count, is_exact);
    request.mutable_scan()->set_fingerprint(fingerprint);
    request.mutable_scan()->mutable_list_counts()->Resize(queries.ids.size(),
                                                          probe_count);
    request.mutable_scan()->mutable_list_ids()->assign(ViewAsBytes(
        model.value()->SelectLists(queries.GetVectors(), probe_count)));
    return request;
  }

  // Returns the list to which each model assigns the row.
  std::vector<uint32_t> FindListIndexes(const proto::Manifest& manifest,
                                        RowId id) {
    std::vector<uint32_t> indexes;
    for (const proto::ModelInfo& info : manifest.models()) {
      const auto model = cluster_.RunTask(
          0, GetNode(0).worker->GetModel(collection_id_, info.fingerprint(),
                                         GetDeadline(0)));
      indexes.push_back(
          GetFirstListIndex(manifest, info.fingerprint()) +
          model.value()->AssignLists({expected_rows_.at(id), kDimension})[0]);
    }
    return indexes;
  }

  Results Scan(const proto::ReadSegmentsRequest& request,
               uint32_t expected_routing_count) {
    const proto::ScanResults scan =
        Call(kReplica, kReadSegments, request).value().scan();
    EXPECT_EQ(scan.routing_count(), expected_routing_count);
    auto candidates = DecodeCandidates(scan.candidates()).value();
    const proto::Manifest manifest = GetManifest();
    for (Candidate& row : candidates) {
      EXPECT_THAT(FindListIndexes(manifest, row.id),
                  testing::Contains(
                      std::exchange(row.list_index, Candidate::kUnknownList)));
    }
    Results results;
    auto next = candidates.begin();
    for (const uint32_t count : scan.candidate_counts()) {
      results.emplace_back(next, next + count);
      next += count;
    }
    return results;
  }

  Results SearchExpectedRows(const RowBatch& queries) {
    RowBatch rows{.dimension = kDimension};
    for (const auto& [id, vector] : expected_rows_) rows.AppendRow(id, vector);
    Results results;
    for (size_t query = 0; query < queries.ids.size(); ++query) {
      results.push_back(SearchByBruteForce(
          Metric::kL2, queries.GetVectors().GetRow(query), rows, kResultCount));
    }
    return results;
  }

  uint64_t CountLiveRows(proto::ReadSegmentsRequest request) {
    request.mutable_count();
    const auto counts = Call(kReplica, kReadSegments, request).value().counts();
    return std::reduce(counts.live_row_counts().begin(),
                       counts.live_row_counts().end());
  }

  // An exact scan of one query then takes several time slices.
  void StoreManyRows() {
    constexpr size_t kRowsPerWrite = 10'000;
    for (RowId id = 0; id < 8 * kRowsPerWrite; id += kRowsPerWrite) {
      UpsertRows(id, kRowsPerWrite);
    }
    FlushTail(/*max_segment_rows=*/16'000);
  }
};

TEST_F(SegmentReaderTest, ReturnsEqualResultsWithEveryKindOfRouting) {
  UpsertRows(0, 2000);
  FlushTail(/*max_segment_rows=*/400);
  DeleteRows(100, 700);
  const RowBatch queries = GenerateRows(0, 100);
  for (const bool is_exact : {false, true}) {
    const Results shared = Scan(MakeSharedScan(queries, 3, is_exact), 0);
    auto request = MakeScan(queries, 3, is_exact);
    EXPECT_EQ(Scan(request, /*expected_routing_count=*/1), shared);
    request.mutable_scan()->set_disable_memoization(true);
    EXPECT_EQ(Scan(request, /*expected_routing_count=*/5), shared);
  }
  EXPECT_EQ(Scan(MakeSharedScan(queries, kListCount, true), 0),
            SearchExpectedRows(queries));
}

TEST_F(SegmentReaderTest, ReturnsEqualResultsForQueriesAloneAndInABatch) {
  constexpr size_t kQueryCount = 37;
  UpsertRows(0, 2000);
  FlushTail(/*max_segment_rows=*/400);
  const RowBatch queries = GenerateRows(5000, kQueryCount);
  const Results batch = Scan(MakeSharedScan(queries, 3, /*is_exact=*/false), 0);
  ASSERT_EQ(batch.size(), kQueryCount);
  for (size_t i = 0; i < kQueryCount; ++i) {
    RowBatch query{.dimension = kDimension};
    query.AppendRow(i, queries.GetVectors().GetRow(i));
    EXPECT_EQ(Scan(MakeSharedScan(query, 3, /*is_exact=*/false), 0),
              Results{batch[i]})
        << "query=" << i;
  }
}

TEST_F(SegmentReaderTest, RoutesOncePerFingerprintWhenFingerprintsDiffer) {
  for (const RowId first_id : {0, 1000}) {
    UpsertRows(first_id, 1000);
    FlushTail(/*max_segment_rows=*/500);
  }
  const RowBatch queries = GenerateRows(0, 5);
  EXPECT_EQ(Scan(MakeScan(queries, /*probe_count=*/1000, true), 2),
            SearchExpectedRows(queries));
  EXPECT_THAT(Call(kReplica, kReadSegments, MakeSharedScan(queries, 2, true)),
              IsError(StatusCode::kFailedPrecondition, "fingerprint"));
}

TEST_F(SegmentReaderTest, EqualsBruteForceWhenDividedIntoShardsAndSteps) {
  StoreManyRows();
  DeleteRows(15'000, 2000);
  for (const size_t query_count : {1, 2, 70}) {
    const RowBatch queries = GenerateRows(0, query_count);
    const Results expected = SearchExpectedRows(queries);
    auto request = MakeSharedScan(queries, kListCount, true);
    EXPECT_EQ(Scan(request, 0), expected);
    EXPECT_THAT(
        Call(kReplica, kReadSegments, request)->scan().scanned_row_counts(),
        testing::Each(80'000));
    request = MakeScan(queries, kListCount, true);
    EXPECT_EQ(Scan(request, 1), expected);
    request.mutable_scan()->set_disable_memoization(true);
    EXPECT_EQ(Scan(request, 5), expected);
  }
}

TEST_F(SegmentReaderTest, AnswersSmallScanWhileLargeScanRuns) {
  StoreManyRows();
  cluster_.GetExecutorDelays().query = {10ms, 10ms};
  const auto small = MakeSharedScan(GenerateRows(0, 1), 1, false);
  const auto large = MakeSharedScan(GenerateRows(0, 64), kListCount, true);
  bool is_large_finished = false;
  Spawn(GetNode(0).context.loop, StartCall(kReplica, kReadSegments, large),
        [&](const auto& response) { is_large_finished = response.ok(); });
  cluster_.RunFor(30ms);
  EXPECT_OK(Call(kReplica, kReadSegments, small));
  EXPECT_FALSE(is_large_finished);
  EXPECT_TRUE(cluster_.RunUntil([&] { return is_large_finished; }, kTimeout));
}

TEST_F(SegmentReaderTest, CalibratesOnlyLargeCollectionsInTheBackground) {
  options_.min_background_calibration_row_count = 2000;
  UpsertRows(0, 1999);
  FlushTail(/*max_segment_rows=*/400);
  RestartAndWaitUntilReady(kReplica);
  const auto uses_query_threads = [&](bool is_calibration) {
    auto request = MakeScan(GenerateRows(0, 1), 3, /*is_exact=*/false);
    request.mutable_scan()->set_is_calibration(is_calibration);
    const DurationRange previous_delay =
        std::exchange(cluster_.GetExecutorDelays().query, {1s, 1s});
    const MonotonicTime start_time = cluster_.GetTime();
    EXPECT_OK(Call(kReplica, kReadSegments, request));
    cluster_.GetExecutorDelays().query = previous_delay;
    return cluster_.GetTime() - start_time >= 1s;
  };
  EXPECT_TRUE(uses_query_threads(/*is_calibration=*/true));
  UpsertRows(1999, 1);
  FlushTail(/*max_segment_rows=*/400);
  EXPECT_FALSE(uses_query_threads(/*is_calibration=*/true));
  EXPECT_TRUE(uses_query_threads(/*is_calibration=*/false));
}

TEST_F(SegmentReaderTest, RefusesExcessScansAndDropsExpiredOnes) {
  options_.max_queued_scan_bytes_per_thread = 1 << 20;
  StoreManyRows();
  RestartAndWaitUntilReady(kReplica);
  cluster_.GetExecutorDelays().query = {100ms, 100ms};
  const auto small = MakeSharedScan(GenerateRows(0, 1), 1, false);
  const auto large = MakeSharedScan(GenerateRows(0, 64), kListCount, true);
  // Each would run for 4 s, and together they fill the queue.
  for (int i = 0; i < 32; ++i) {
    (void)StartCall(kReplica, kReadSegments, large, /*timeout=*/50ms);
  }
  cluster_.RunFor(20ms);
  EXPECT_THAT(Call(kReplica, kReadSegments, small),
              IsError(StatusCode::kResourceExhausted, "queued scans"));
  cluster_.RunFor(300ms);
  EXPECT_OK(Call(kReplica, kReadSegments, small));
}

TEST_F(SegmentReaderTest, ReportsItsTimeIncludingTheQueue) {
  StoreManyRows();
  const auto scan = MakeSharedScan(GenerateRows(0, 1), 1, false);
  ASSERT_OK_AND_ASSIGN(auto response, Call(kReplica, kReadSegments, scan));
  EXPECT_LT(response.worker_time_us(), 100'000);
  cluster_.GetExecutorDelays().query = {100ms, 100ms};
  ASSERT_OK_AND_ASSIGN(response, Call(kReplica, kReadSegments, scan));
  EXPECT_GE(response.worker_time_us(), 100'000);
}

TEST_F(SegmentReaderTest, ReadsEarlierSnapshotAfterBitmapsAndMergeReplaceIt) {
  UpsertRows(0, 1000);
  FlushTail(/*max_segment_rows=*/300);
  std::vector<std::pair<proto::ReadSegmentsRequest, RowMap>> snapshots;
  const auto record = [&] {
    snapshots.emplace_back(MakeRead(), expected_rows_);
  };
  record();
  DeleteRows(0, 100);
  record();
  FoldChangesIntoBitmaps();
  record();
  DeleteRows(50, 500);
  record();
  FoldChangesIntoBitmaps();
  MergeSegments(/*max_segment_rows=*/1000);
  record();
  cluster_.RunFor(2s);
  for (const auto& [request, rows] : snapshots) {
    EXPECT_TRUE(LookUpRows(kReplica, request).value() == rows);
    EXPECT_EQ(CountLiveRows(request), rows.size());
  }
  cluster_.RunFor(kCleanupTime);
  EXPECT_THAT(LookUpRows(kReplica, snapshots.front().first),
              IsError(StatusCode::kOutOfRange, "snapshot"));
}

TEST_F(SegmentReaderTest, CountsEachChangedRowOnceAcrossRepeatedCounts) {
  UpsertRows(0, 1000);
  FlushTail(/*max_segment_rows=*/100);
  const auto first_snapshot = MakeRead();
  EXPECT_EQ(CountLiveRows(MakeRead()), 1000);
  DeleteRows(0, 10);
  EXPECT_EQ(CountLiveRows(MakeRead()), 990);
  UpsertRows(5, 10);
  DeleteRows(2000, 10);
  EXPECT_EQ(CountLiveRows(MakeRead()), 985);
  EXPECT_EQ(CountLiveRows(first_snapshot), 1000);
  DeleteRows(10, 500);
  EXPECT_EQ(CountLiveRows(MakeRead()), 490);
  FoldChangesIntoBitmaps();
  DeleteRows(505, 10);
  EXPECT_EQ(CountLiveRows(MakeRead()), 485);

  auto request = MakeRead();
  request.mutable_count()->set_includes_lists(true);
  const auto counts = Call(kReplica, kReadSegments, request).value().counts();
  EXPECT_EQ(counts.list_row_counts_size(), kListCount);
  EXPECT_EQ(std::reduce(counts.list_row_counts().begin(),
                        counts.list_row_counts().end()),
            1000);
}

TEST_F(SegmentReaderTest, LooksUpEachIdOnlyInItsListedSegment) {
  UpsertRows(0, 200);
  FlushTail(/*max_segment_rows=*/100);
  auto request = MakeRead();
  request.mutable_list_ids()->set_limit(200);
  request.mutable_list_ids()->set_max_id(149);
  const proto::ListedRows listed =
      Call(kReplica, kReadSegments, request).value().listed_rows();
  ASSERT_EQ(listed.ids_size(), 150);

  proto::LookUpRows& lookup = *request.mutable_look_up();
  *lookup.mutable_ids() = listed.ids();
  *lookup.mutable_segment_ids() = listed.segment_ids();
  EXPECT_EQ(Call(kReplica, kReadSegments, request).value().rows().ids_size(),
            150);
  lookup.set_segment_ids(0, GetManifest().last_segment_id() + 1);
  EXPECT_EQ(Call(kReplica, kReadSegments, request).value().rows().ids_size(),
            149);
  lookup.mutable_segment_ids()->RemoveLast();
  EXPECT_EQ(Call(kReplica, kReadSegments, request).status().code(),
            StatusCode::kInvalidArgument);
}

TEST_F(SegmentReaderTest, RefusesSegmentThatIsNotLoaded) {
  UpsertRows(0, 100);
  FlushTail(/*max_segment_rows=*/100);
  EXPECT_THAT(LookUpRows(/*node=*/1, MakeRead()),
              IsError(StatusCode::kUnavailable, "segment 1"));
}

TEST_F(SegmentReaderTest, RefusesInvalidRequests) {
  UpsertRows(0, 100);
  FlushTail(/*max_segment_rows=*/100);
  using Request = proto::ReadSegmentsRequest;
  const Request valid = MakeSharedScan(GenerateRows(0, 1), 2, false);
  const auto expect_refusal = [&](const std::string& message, auto edit) {
    Request request = valid;
    edit(request, *request.mutable_scan());
    EXPECT_THAT(Call(kReplica, kReadSegments, request),
                IsError(StatusCode::kInvalidArgument, message));
  };
  expect_refusal("operation", [](auto& read, auto&) { read.clear_scan(); });
  expect_refusal("repeats", [](auto& read, auto&) { read.add_segment_ids(1); });
  expect_refusal("segment 7",
                 [](auto& read, auto&) { read.add_segment_ids(7); });
  expect_refusal("k is 0", [](auto&, auto& scan) { scan.set_k(0); });
  expect_refusal("exceed", [](auto&, auto& scan) { scan.set_k(UINT32_MAX); });
  expect_refusal("probe_count is 0",
                 [](auto&, auto& scan) { scan.set_probe_count(0); });
  expect_refusal("list_ids has 8 bytes",
                 [](auto&, auto& scan) { scan.set_list_counts(0, 3); });
  expect_refusal("list_counts has 2 elements",
                 [](auto&, auto& scan) { scan.add_list_counts(0); });
  expect_refusal("max_keys 2", [](auto&, auto& scan) {
    scan.mutable_max_keys()->Resize(2, 0);
  });
  expect_refusal("vectors has 3 bytes",
                 [](auto&, auto& scan) { scan.set_vectors("abc"); });
  expect_refusal("non-finite", [](auto&, auto& scan) {
    scan.mutable_vectors()->assign(ViewAsBytes(std::vector(kDimension, NAN)));
  });
  for (const std::vector<ListId>& list_ids :
       {std::vector<ListId>{1, 1}, {0, kListCount}}) {
    expect_refusal("distinct list IDs below 8", [&](auto&, auto& scan) {
      scan.mutable_list_ids()->assign(ViewAsBytes(list_ids));
    });
  }
  EXPECT_OK(Call(kReplica, kReadSegments, valid));
}

}  // namespace
}  // namespace sivf
