#include "coordinator/admission/search_cost.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "coordinator/admission/large_search_scheduler.h"

namespace sivf {
namespace {

// A million text embeddings on three small workers.
SearchShape MakeShape(const SearchOptions& options, size_t query_count = 1) {
  return {.collection_id = 1,
          .options = options,
          .query_count = query_count,
          .dimension = 768,
          .probe_count = options.probe_count == 0 ? 40 : options.probe_count,
          .list_count = 4096,
          .segment_row_count = 1'000'000,
          .worker_count = 3,
          .threads_per_worker = 2};
}

TEST(SearchCostTest, OnlyOrdinarySingleSearchesAreSmall) {
  const auto get_size_class = [](const SearchOptions& options,
                                 size_t query_count) {
    return SearchCostEstimator()
        .EstimateCost(MakeShape(options, query_count))
        .GetSizeClass();
  };
  EXPECT_EQ(get_size_class({.k = 50}, 1), 0);
  EXPECT_GT(get_size_class({.k = 50}, 100), 0);
  EXPECT_GT(get_size_class({.k = 50}, 1000), get_size_class({.k = 50}, 100));
  EXPECT_GT(get_size_class({.k = kMaxK}, 1), 0);
  EXPECT_GT(get_size_class({.probe_count = 4096, .is_exact = true}, 1), 0);
  EXPECT_GT(get_size_class({.compiled_filter = std::string(1 << 20, 'x')}, 1),
            0);
}

TEST(SearchCostTest, ChargesAttributesPerHitAndReadSegment) {
  const auto estimate_work = [](bool includes_attributes, size_t shard_count) {
    const SearchOptions options{.k = 100,
                                .includes_attributes = includes_attributes};
    SearchShape shape = MakeShape(options);
    shape.segment_count = 400;
    shape.shard_count = shard_count;
    return SearchCostEstimator().EstimateCost(shape).work;
  };
  EXPECT_GT(estimate_work(true, 1), 10 * estimate_work(false, 1));
  EXPECT_LT(5 * estimate_work(true, 400), estimate_work(true, 1));
}

TEST(SearchCostTest, FollowsTheScannedRowsOfSimilarSearchesOnly) {
  const SearchOptions filtered{.compiled_filter = "x"};
  const SearchOptions unfiltered;
  SearchCostEstimator estimator;
  for (const uint64_t row_count : {1'000'000, 10'000}) {
    estimator.RecordResults(
        MakeShape(filtered),
        std::vector<SearchResult>(200,
                                  {.stats = {.scanned_row_count = row_count}}));
    EXPECT_EQ(estimator.EstimateCost(MakeShape(filtered)).GetSizeClass() > 0,
              row_count > 10'000);
    EXPECT_EQ(estimator.EstimateCost(MakeShape(unfiltered)).GetSizeClass(), 0);
  }
}

TEST(SearchCostTest, ChargesManyClausesPerTailRow) {
  const auto estimate_cost = [](size_t clause_count) {
    const SearchOptions options{.compiled_filter = "x",
                                .filter_clause_count = clause_count};
    SearchShape shape = MakeShape(options);
    shape.tail_row_count = 19'000;
    return SearchCostEstimator().EstimateCost(shape);
  };
  EXPECT_EQ(estimate_cost(4).GetSizeClass(), 0);
  EXPECT_GT(estimate_cost(1000).work, 50ms);
}

TEST(SearchCostTest, BatchesWithLargeAttributesRunOneAtATimePerCollection) {
  const SearchOptions options{.k = 100, .includes_attributes = true};
  SearchShape shape = MakeShape(options, kMaxQueriesPerRequest);
  shape.max_attribute_record_bytes = kMaxAttributeRecordBytes;
  const SearchCost cost = SearchCostEstimator().EstimateCost(shape);
  LargeSearchScheduler scheduler(/*target_latency=*/1h);
  const MonotonicTime now{1h};
  for (const uint64_t id : {1, 2, 3}) {
    const CollectionId collection_id = id == 3 ? 2 : 1;
    ASSERT_TRUE(scheduler.AddSearch(
        id,
        {collection_id, id == 3 ? SearchCost{1ms, 1, 1'000'000} : cost, 1h,
         now + 1h},
        now));
  }
  EXPECT_EQ(scheduler.TakeStartedSearches(), (std::vector<uint64_t>{1, 3}));
  scheduler.RemoveSearch(1, /*is_complete=*/true, now + 1s);
  EXPECT_EQ(scheduler.TakeStartedSearches(), std::vector<uint64_t>{2});
}

TEST(SearchCostTest, BatchWithAttributesDoesNotDelaySingleSearches) {
  LargeSearchScheduler scheduler(/*target_latency=*/1h);
  const MonotonicTime now{1h};
  for (const uint64_t byte_count : {400'000'000, 40'000'000, 400'000}) {
    ASSERT_TRUE(scheduler.AddSearch(
        /*id=*/byte_count, {1, SearchCost{1ms, 1, byte_count}, 1h, now + 1h},
        now));
    EXPECT_EQ(scheduler.TakeStartedSearches().size(), 1);
  }
}

TEST(SearchCostTest, ManyClausesAreSmallIfManyTailRowsMatch) {
  SearchOptions options{.compiled_filter = "x", .filter_clause_count = 200};
  SearchShape shape = MakeShape(options);
  shape.tail_row_count = 100'000;
  shape.segment_row_count = 0;
  EXPECT_GT(SearchCostEstimator().EstimateCost(shape).GetSizeClass(), 0);
  options.tail_rows_per_match = 5;
  EXPECT_EQ(SearchCostEstimator().EstimateCost(shape).GetSizeClass(), 0);
}

}  // namespace
}  // namespace sivf
