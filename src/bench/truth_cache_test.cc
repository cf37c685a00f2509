#include "bench/truth_cache.h"

#include <algorithm>

#include "base/test_support.h"
#include "base/thread_pool.h"
#include "bench/collection_setup.h"
#include "bench/query_source.h"
#include "datasets/embedding.h"
#include "simulation/memory_file_system.h"

namespace sivf {
namespace {

constexpr uint64_t kRowCount = 1003;

class TruthCacheTest : public testing::Test {
 protected:
  // Returns the truth of the rows [`begin`, `end`), which it reads twice.
  TruthIds CollectShare(uint64_t begin, uint64_t end,
                        uint64_t total_row_count = kRowCount) const {
    TruthCollector collector(dataset_);
    const DatasetReader reader(dataset_, kRowCount, &collector);
    for (int i = 0; i < 2; ++i) EXPECT_OK(reader.ReadRows(begin, end - begin));
    return collector.TakeIds(total_row_count);
  }

  const EmbeddingDataset dataset_{/*dimension=*/64, /*seed=*/1};
  ThreadPool pool_{"truth", 2};
  MemoryFileSystem file_system_;
  const TruthCache cache_{
      file_system_, "truth", {.name = "embedding"}, dataset_, kRowCount};
};

// The last two shares have 3 rows and none.
TEST_F(TruthCacheTest, MergedSharesEqualBruteForceOnceAllArePresent) {
  constexpr uint64_t kShareCount = 12;
  EXPECT_TRUE(absl::IsNotFound(cache_.ReadTruth(pool_).status()));
  for (uint64_t i = 0; i < kShareCount; ++i) {
    if (i == kShareCount - 1) {
      EXPECT_THAT(cache_.ReadTruth(pool_),
                  IsError(absl::StatusCode::kFailedPrecondition,
                          "embedding-64d-1003rows-seed1-share11-of12.ibin"));
    }
    const TruthIds share = CollectShare(std::min(100 * i, kRowCount),
                                        std::min(100 * (i + 1), kRowCount));
    EXPECT_LT(share.size(), kTruthQueryCount * kTruthDepth / 2);
    ASSERT_OK(cache_.WriteShare(share, i, kShareCount));
  }
  ASSERT_OK_AND_ASSIGN(const TruthIds merged, cache_.ReadTruth(pool_));
  EXPECT_EQ(merged, ComputeTruthIds(dataset_, kRowCount, pool_));
}

TEST_F(TruthCacheTest, RefusesShareThatMayOmitATrueNeighbor) {
  ASSERT_OK(cache_.WriteShare(CollectShare(0, 500), 0, 2));
  ASSERT_OK(cache_.WriteShare(
      CollectShare(500, kRowCount, /*total_row_count=*/1'000'000), 1, 2));
  EXPECT_THAT(cache_.ReadTruth(pool_),
              IsError(absl::StatusCode::kFailedPrecondition, "too few IDs"));
}

}  // namespace
}  // namespace sivf
