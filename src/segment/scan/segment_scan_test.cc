#include "segment/scan/segment_scan.h"

#include "base/test_support.h"
#include "datasets/catalog.h"
#include "segment/format/legacy_test_support.h"
#include "segment/test_support.h"

namespace sivf {
namespace {

Results SearchAllByBruteForce(Metric metric, const RowBatch& queries,
                              const RowBatch& rows, size_t k) {
  Results results;
  for (size_t i = 0; i < queries.ids.size(); ++i) {
    results.push_back(
        SearchByBruteForce(metric, queries.GetVectors().GetRow(i), rows, k));
  }
  return results;
}

// Takes a distribution, and whether the lists are long.
class ScanDistributionTest
    : public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  // Runs `check` on segments of every metric and of several dimensions.
  void ForEachCollection(absl::FunctionRef<void()> check) {
    const auto distribution =
        static_cast<Distribution>(std::get<int>(GetParam()));
    const size_t list_count = std::get<bool>(GetParam()) ? 2 : 40;
    for (const size_t dimension : {1, 2, 4, 8, 32, 100, 128, 300}) {
      rows_ = GenerateBatch(distribution, 3000, dimension, 1);
      queries_ = GenerateBatch(distribution, 20, dimension, 2);
      for (const Metric metric : kAllMetrics) {
        SCOPED_TRACE(absl::StrFormat("dimension=%d metric=%s", dimension,
                                     GetMetricName(metric)));
        metric_ = metric;
        segments_ =
            BuildSegments(MakeModel(metric, rows_, list_count), rows_, 3);
        check();
      }
    }
    // Rows of low rank need few axes. Repeated centroids get no rows.
    constexpr size_t kDimension = 120;
    rows_.dimension = queries_.dimension = kDimension;
    rows_.values = GenerateLowRankRows(distribution, 3000, kDimension, 1);
    queries_.values = GenerateLowRankRows(distribution, 20, kDimension, 2);
    RowBatch centroids = {.dimension = kDimension};
    for (size_t i = 0; i < 64; ++i) {
      centroids.AppendRow(i, rows_.GetVectors().GetRow(i % (list_count + 5)));
    }
    for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
      SCOPED_TRACE(
          absl::StrFormat("low rank, metric=%s", GetMetricName(metric)));
      metric_ = metric;
      segments_ = BuildSegments(MakeModel(metric, centroids, 64), rows_, 3);
      check();
    }
  }

  Metric metric_ = Metric::kL2;
  RowBatch rows_;
  RowBatch queries_;
  std::vector<SegmentPointer> segments_;
  TestSearch search_;
};

TEST_P(ScanDistributionTest, ExactScanEqualsBruteForce) {
  search_.precision = Precision::kExact;
  search_.is_live = [](RowId id) { return id % 3 != 0; };
  ForEachCollection([&] {
    RowBatch live_rows = {.dimension = rows_.dimension};
    for (const RowId id : rows_.ids) {
      if (search_.is_live(id))
        live_rows.AppendRow(id, rows_.GetVectors().GetRow(id));
    }
    const Results expected =
        SearchAllByBruteForce(metric_, queries_, live_rows, search_.k);
    // Only the larger batch is screened.
    for (const size_t query_count : {3, 20}) {
      search_.queries_per_call = query_count;
      EXPECT_EQ(search_.Run(segments_, queries_.GetVectors()).value(),
                expected);
    }
  });
}

TEST_P(ScanDistributionTest, QuantizationLosesLittleRecall) {
  ForEachCollection([&] {
    RowBatch far_queries =
        GenerateBatch(Distribution::kNormal, 20, rows_.dimension, 3);
    for (float& value : far_queries.values) value *= 1e6F;
    for (const RowBatch& queries : {queries_, far_queries}) {
      EXPECT_GE(ComputeRecall(
                    search_.Run(segments_, queries.GetVectors()).value(),
                    SearchAllByBruteForce(metric_, queries, rows_, search_.k)),
                0.99);
    }
  });
}

TEST_P(ScanDistributionTest, NeverOverestimatesAStoredVector) {
  search_.k = 1;
  search_.probe_count = 1;
  ForEachCollection([&] {
    if (metric_ == Metric::kDot) return;  // A row need not be its own best.
    const MatrixView stored = rows_.GetVectors().GetRows(0, 200);
    const Results results = search_.Run(segments_, stored).value();
    for (size_t i = 0; i < results.size(); ++i) {
      ASSERT_LE(results[i].at(0).key,
                ComputeDistance(metric_, stored.GetRow(i), stored.GetRow(i)));
    }
  });
}

TEST_P(ScanDistributionTest, KeepsEqualCandidatesHoweverTheWorkIsDivided) {
  search_.probe_count = 7;
  search_.k = 10;
  ForEachCollection([&] {
    const MatrixView queries = queries_.GetVectors();
    const Results expected = search_.Run(segments_, queries).value();
    RunOnEachInstructionSet(
        [&] { EXPECT_EQ(search_.Run(segments_, queries).value(), expected); });
    TestSearch divided = search_;
    divided.queries_per_call = 1;
    divided.segments_per_call = 2;
    std::ranges::reverse(segments_);
    EXPECT_EQ(divided.Run(segments_, queries).value(), expected);
    // Any key that admits k rows leaves the result unchanged.
    for (const std::vector<Candidate>& result : expected) {
      divided.max_keys.push_back(result.back().key);
    }
    EXPECT_EQ(divided.Run(segments_, queries).value(), expected);
  });
}

// A quantized key depends on the other rows of its segment. A merge may
// therefore lose only rows whose own key, after it, exceeds the k-th key.
TEST(SegmentScanTest, MergeChangesOnlyKeysAndNoExactCandidate) {
  const RowBatch rows = GenerateBatch(Distribution::kNormal, 250, 100, 1);
  const MatrixView queries = rows.GetVectors();
  for (const Metric metric : kAllMetrics) {
    const ModelPointer model = MakeModel(metric, rows, 3);
    const auto merged = BuildSegments(model, rows, 1);
    TestSearch search;
    search.probe_count = 2;
    const Results best_rows = search.Run(merged, queries).value();
    search.k = rows.ids.size();
    const Results all_rows = search.Run(merged, queries).value();
    search.precision = Precision::kExact;
    const Results expected =
        search.Run(BuildSegments(model, rows, 4), queries).value();

    EXPECT_EQ(search.Run(merged, queries).value(), expected);
    for (size_t i = 0; i < expected.size(); ++i) {
      std::vector<Candidate> prefix = all_rows[i];
      prefix.resize(std::min(prefix.size(), TestSearch().k));
      EXPECT_EQ(best_rows[i], prefix);
      TopK by_distance(search.k);
      for (const Candidate& row : all_rows[i]) {
        by_distance.Offer({row.distance, row.distance, row.id});
      }
      EXPECT_EQ(std::move(by_distance).TakeSorted(), expected[i]);
    }
  }
}

// Of the 3 segments, only the first has long lists.
TEST(SegmentScanTest, FindsClusteredNeighborsAtAnyKInLongAndShortLists) {
  const CatalogDataset catalog(/*dimension=*/96, /*seed=*/3);
  const RowBatch rows = catalog.GenerateRows(0, 20600);
  const RowBatch queries =
      catalog.GenerateRows(CatalogDataset::kFirstQueryId, 200);
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    const ModelPointer model = MakeModel(metric, rows, 4);
    auto segments = BuildSegments(model, catalog.GenerateRows(0, 20000), 1);
    for (const RowId first_id : {20000, 20300}) {
      segments.push_back(
          BuildSegments(model, catalog.GenerateRows(first_id, 300), 1).front());
    }
    TestSearch search;
    for (const size_t k : {1, 10, 1000}) {
      search.k = k;
      EXPECT_GE(
          ComputeRecall(search.Run(segments, queries.GetVectors()).value(),
                        SearchAllByBruteForce(metric, queries, rows, k)),
          0.98)
          << "k=" << k;
    }
  }
}

// The rows of two segments are unlike those from which the codec was derived.
TEST(SegmentScanTest, FindsNeighborsInSegmentsWithDifferentDistributions) {
  constexpr size_t kDimension = 128;
  const CatalogDataset catalog(kDimension, /*seed=*/3);
  const RowBatch clustered = catalog.GenerateRows(0, 12000);
  const RowBatch isotropic =
      GenerateBatch(Distribution::kNormal, 1000, kDimension, 1);
  RowBatch near_centroids = isotropic;
  for (size_t i = 0; i < isotropic.values.size(); ++i) {
    near_centroids.values[i] =
        clustered.values[i % (64 * kDimension)] + 1e-3F * isotropic.values[i];
  }
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    const ModelPointer model = MakeModel(metric, clustered, 64);
    RowBatch rows = {.dimension = kDimension};
    RowBatch queries = catalog.GenerateRows(CatalogDataset::kFirstQueryId, 60);
    std::vector<SegmentPointer> segments;
    for (RowBatch part : {clustered, isotropic, near_centroids}) {
      for (size_t i = 0; i < part.ids.size(); ++i) {
        part.ids[i] = rows.ids.size();
        rows.AppendRow(part.ids[i], part.GetVectors().GetRow(i));
        if (i < 20) queries.AppendRow(i, part.GetVectors().GetRow(i));
      }
      segments.push_back(BuildSegments(model, part, 1).front());
    }
    TestSearch search;
    search.k = 10;
    const Results results = search.Run(segments, queries.GetVectors()).value();
    EXPECT_GE(ComputeRecall(results, SearchAllByBruteForce(metric, queries,
                                                           rows, search.k)),
              0.99);
    search.segments_per_call = 1;
    EXPECT_EQ(search.Run(segments, queries.GetVectors()).value(), results);
  }
}

// Such a query differs from its neighbors mostly along the principal axes.
TEST(SegmentScanTest, FindsNeighborsOfScaledQueries) {
  const CatalogDataset catalog(/*dimension=*/128, /*seed=*/3);
  const RowBatch rows = catalog.GenerateRows(0, 12000);
  const auto segments =
      BuildSegments(MakeModel(Metric::kL2, rows, 64), rows, 1);
  std::vector<float> origin(rows.dimension);
  for (size_t i = 0; i < rows.values.size(); ++i) {
    origin[i % origin.size()] += rows.values[i] / rows.ids.size();
  }
  for (const float factor : {2, 4, 10}) {
    RowBatch queries = catalog.GenerateRows(CatalogDataset::kFirstQueryId, 40);
    for (size_t i = 0; i < queries.values.size(); ++i) {
      queries.values[i] =
          std::lerp(origin[i % origin.size()], queries.values[i], factor);
    }
    TestSearch search;
    EXPECT_GE(ComputeRecall(
                  search.Run(segments, queries.GetVectors()).value(),
                  SearchAllByBruteForce(Metric::kL2, queries, rows, search.k)),
              0.99)
        << "factor=" << factor;
  }
}

TEST(SegmentScanTest, FindsEachStoredVectorInAVeryLongList) {
  const RowBatch rows = GenerateBatch(Distribution::kNormal, 70000, 8, 1);
  const auto segments = BuildSegments(MakeModel(Metric::kL2, rows, 1), rows, 1);
  TestSearch search;
  search.k = 1;
  const Results results =
      search.Run(segments, rows.GetVectors().GetRows(0, 200)).value();
  for (RowId id = 0; id < results.size(); ++id)
    EXPECT_EQ(results[id].at(0).id, id);
}

INSTANTIATE_TEST_SUITE_P(
    AllDistributions, ScanDistributionTest,
    testing::Combine(testing::Range(0, static_cast<int>(Distribution::kCount)),
                     testing::Bool()));

// Exceeds the limits on the queries of an exact batch and on runs.
TEST(SegmentScanTest, KeepsEqualCandidatesPastTheScratchLimits) {
  for (const auto& [list_count, segment_count, query_count] :
       {std::tuple(2, 1, 100), std::tuple(300, 40, 1100)}) {
    const RowBatch rows = GenerateBatch(Distribution::kNormal, 50000, 24, 1);
    const RowBatch queries =
        GenerateBatch(Distribution::kNormal, query_count, 24, 2);
    const auto segments = BuildSegments(
        MakeModel(Metric::kL2, rows, list_count), rows, segment_count);
    TestSearch search;
    search.is_live = [](RowId id) { return id % 20 == 0; };
    const Results batched = search.Run(segments, queries.GetVectors()).value();
    TestSearch exact = search;
    exact.precision = Precision::kExact;
    EXPECT_GE(ComputeRecall(batched,
                            exact.Run(segments, queries.GetVectors()).value()),
              0.99);
    search.queries_per_call = 1;
    EXPECT_EQ(search.Run(segments, queries.GetVectors()).value(), batched);
    EXPECT_EQ(search.scanned_row_count, rows.ids.size());
  }
}

TEST(SegmentScanTest, ReturnsAllLiveRowsOfTheProbedListsWhenFewerThanK) {
  const RowBatch rows = GenerateBatch(Distribution::kNormal, 2000, 4096, 1);
  const ModelPointer model = MakeModel(Metric::kCosine, rows, 10);
  const MatrixView query = rows.GetVectors().GetRows(77, 1);
  const std::vector<ListId> probed = model->SelectLists(query, 3);
  const std::vector<ListId> list_ids = model->AssignLists(rows.GetVectors());
  const auto segments = BuildSegments(model, rows, 2);
  TestSearch search;
  search.probe_count = 3;
  search.is_live = [](RowId id) { return id % 41 == 0; };
  std::vector<RowId> expected;
  uint64_t probed_row_count = 0;
  for (const RowId id : rows.ids) {
    if (std::ranges::count(probed, list_ids[id]) == 0) continue;
    ++probed_row_count;
    if (search.is_live(id)) expected.push_back(id);
  }
  for (const Precision precision : {Precision::kQuantized, Precision::kExact}) {
    search.precision = precision;
    const Results results = search.Run(segments, query).value();
    std::vector<RowId> ids;
    for (const Candidate& candidate : results[0]) ids.push_back(candidate.id);
    EXPECT_THAT(ids, testing::UnorderedElementsAreArray(expected));
    EXPECT_EQ(search.scanned_row_count, probed_row_count);
  }
}

TEST(SegmentScanTest, ReturnsTheLowestIdsOfIdenticalVectors) {
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    RowBatch rows = GenerateBatch(Distribution::kNormal, 1000, 128, 1);
    const auto vector = GenerateTestRows(Distribution::kNormal, 1, 128, 2);
    for (RowId id = 5099; id >= 5000; --id) rows.AppendRow(id, vector);
    const Results results =
        TestSearch()
            .Run(BuildSegments(MakeModel(metric, rows, 8), rows, 3),
                 {vector, 128})
            .value();
    for (size_t i = 0; i < 50; ++i) EXPECT_EQ(results[0].at(i).id, 5000 + i);
  }
}

TEST(SegmentScanTest, ReadsOneOfManyIdenticalRowsAndSkipsTheDeadOnes) {
  RowBatch rows = GenerateBatch(Distribution::kNormal, 500, 16, 1);
  const auto vector = GenerateTestRows(Distribution::kNormal, 1, 16, 2);
  for (RowId id = 1000; id < 31000; ++id) rows.AppendRow(id, vector);
  const auto segments = BuildSegments(MakeModel(Metric::kL2, rows, 4), rows, 2);
  for (const float offset : {0.0F, 0.01F}) {
    std::vector<float> query = vector;
    query[0] += offset;
    TestSearch search;
    search.is_live = [](RowId id) { return id < 1000 || id >= 20000; };
    const Results results = search.Run(segments, {query, 16}).value();
    for (size_t i = 0; i < search.k; ++i) {
      EXPECT_EQ(results[0].at(i).id, 20000 + i);
    }
    EXPECT_LE(search.read_row_count, 502);
  }
}

TEST(SegmentScanTest, OffersAnEqualRowOnlyInTheCallThatProbesItsList) {
  const RowBatch rows = GenerateBatch(Distribution::kNormal, 200, 8, 1);
  const ModelPointer model = MakeModel(Metric::kL2, rows, 4);
  const SegmentPointer segment = BuildSegments(model, rows, 1).front();
  TestSearch filter;
  filter.call_segments = {segment.get()};
  for (ListId list_id = 0; list_id < 4; ++list_id) {
    TopK result(1);
    // Row 2 is the centroid of list 2.
    ScanQuery query = {rows.GetVectors().GetRow(2), {&list_id, 1}, &result};
    size_t corrupt_index = 0;
    ASSERT_OK(ScanSegments(filter.call_segments, filter, {}, {&query, 1},
                           corrupt_index));
    EXPECT_EQ(result.GetCandidates()[0].id == 2, list_id == 2);
    EXPECT_EQ(result.GetCandidates()[0].list_index, list_id);
  }
}

TEST(SegmentScanTest, ScansLegacyAndCurrentSegmentsInOneCall) {
  const RowBatch rows = GenerateBatch(Distribution::kNormal, 400, 24, 1);
  RowBatch legacy_rows = GenerateBatch(Distribution::kNormal, 400, 24, 2);
  for (RowId& id : legacy_rows.ids) id += 400;
  const ModelPointer model = MakeModel(Metric::kCosine, rows, 4);
  std::vector<SegmentPointer> segments = BuildSegments(model, rows, 2);
  segments.insert(
      segments.begin() + 1,
      OpenSegment(SerializeLegacySegment(*model, legacy_rows, 0), model)
          .value());
  EXPECT_GE(MeasureRecall(segments, legacy_rows, 10), 0.99);
  TestSearch search;
  const Results expected = search.Run(segments, rows.GetVectors()).value();
  EXPECT_EQ(search.scanned_row_count, 800);
  search.segments_per_call = 1;
  EXPECT_EQ(search.Run(segments, rows.GetVectors()).value(), expected);
}

TEST(SegmentScanTest, OrdersCloseRowsAtALargeOffset) {
  const ModelPointer model = MakeModel(Metric::kL2, {2, {0}, {0, 0}}, 1);
  const auto segments =
      BuildSegments(model, {2, {1, 2}, {10002, 0, 10000.5, 0}}, 1);
  const std::vector<float> query = {10000, 0};
  EXPECT_EQ(TestSearch().Run(segments, {query, 2}).value(),
            (Results{{{0.25, 0.25, 2}, {4, 4, 1}}}));
}

}  // namespace
}  // namespace sivf
