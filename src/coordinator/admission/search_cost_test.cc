#include "coordinator/admission/search_cost.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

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

}  // namespace
}  // namespace sivf
