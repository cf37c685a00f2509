// The probe rule's check for absent rows applies only to the queries near them.

#include <gtest/gtest.h>

#include <algorithm>
#include <span>
#include <vector>

#include "kernels/removed_row_keys.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

constexpr size_t kRowCount = 20'000;
constexpr size_t kDistantRowCount = 1000;

SearchOptions MakeOptions() { return {.k = 50, .timeout = 10s}; }

// A distant cluster of rows, which no query reaches, is deleted.
class RemovedNeighborsTest : public testing::Test {
 protected:
  RemovedNeighborsTest() {
    RowBatch distant_rows =
        collection_.GenerateRows(kRowCount, kDistantRowCount);
    for (float& value : distant_rows.values) value += 10;
    EXPECT_OK(collection_.WaitForJob(collection_.StartImport(
        {collection_.GenerateRows(0, kRowCount), distant_rows})));
    collection_.DeleteRows(kRowCount, kDistantRowCount);
  }

  std::vector<SearchResult> Search(
      MatrixView queries, const SearchOptions& options = MakeOptions()) {
    auto results = collection_.GetNodes().Search(collection_.GetClientIndex(),
                                                 MaintainedCollection::kName,
                                                 queries, options);
    EXPECT_OK(results);
    return std::move(results).value_or(std::vector<SearchResult>());
  }

  void DeleteHits(std::span<const Hit> hits) {
    std::vector<RowId> ids(hits.size());
    std::ranges::transform(hits, ids.begin(), &Hit::id);
    EXPECT_OK(collection_.Call(&Service::DeleteRows,
                               MaintainedCollection::kName, ids, std::nullopt));
  }

  MaintainedCollection collection_{{}};
};

TEST_F(RemovedNeighborsTest, DistantDeletesWidenQueriesOnlyOnceTheyArePurged) {
  const RowBatch queries = collection_.GenerateRows(0, 1000);
  Service& service =
      collection_.GetNodes().GetService(collection_.GetClientIndex());
  const auto count_widenings = [&] {
    const uint64_t previous_count = service.GetMetrics().widening_count;
    Search(queries.GetVectors());
    return service.GetMetrics().widening_count - previous_count;
  };
  const uint64_t stored_count = count_widenings();
  ASSERT_OK(collection_.Compact(/*is_full=*/true));
  const uint64_t purged_count = count_widenings();
  EXPECT_LT(2 * stored_count, purged_count);
}

// The search right after a delete scans an older snapshot, unless it has
// `allow_partial`.
TEST_F(RemovedNeighborsTest, FourthDeletedNeighborWidensAQueryOnEveryPath) {
  const RowBatch queries = collection_.GenerateRows(0, 100);
  size_t widened_count = 0;
  for (size_t i = 0; i < queries.ids.size(); ++i) {
    SCOPED_TRACE(i);
    const MatrixView query = queries.GetVectors().GetRows(i, 1);
    const SearchResult intact = Search(query).at(0);
    // These barely affect the rule's other decisions.
    const std::span last_hits =
        std::span(intact.hits).last(RemovedRowKeys::kMaxCount);
    DeleteHits(last_hits.subspan(1));
    collection_.GetNodes().RunFor(1s);
    const SearchResult thinned = Search(query).at(0);
    DeleteHits(last_hits.first(1));
    const SearchResult actual = Search(query).at(0);
    for (const bool is_per_segment : {false, true}) {
      SearchOptions options = MakeOptions();
      options.allow_partial = true;
      options.force_per_segment_routing = is_per_segment;
      const SearchResult expected = Search(query, options).at(0);
      ASSERT_EQ(actual.stats.probe_count, expected.stats.probe_count);
      ASSERT_EQ(actual.hits, expected.hits);
    }
    if (actual.stats.probe_count > thinned.stats.probe_count) ++widened_count;
  }
  EXPECT_GT(widened_count, 3);
}

}  // namespace
}  // namespace sivf
