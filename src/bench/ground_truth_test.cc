#include "bench/ground_truth.h"

#include "base/test_support.h"
#include "base/thread_pool.h"
#include "bench/query_source.h"
#include "bench/test_support.h"
#include "datasets/catalog.h"
#include "simulation/memory_file_system.h"

namespace sivf {
namespace {

// More than one chunk, and no multiple of a block of the scan.
constexpr uint64_t kRowCount = 17'003;
constexpr MonotonicTime kWriteTime(1h);
constexpr RequestInterval kBeforeWrites = {kWriteTime - 2s, kWriteTime - 1s};
constexpr RequestInterval kAfterWrites = {kWriteTime + 1s, kWriteTime + 2s};

class GroundTruthTest : public testing::Test {
 protected:
  Answer SearchTruthQuery(size_t index, size_t k = kHitCount) const {
    return collection_.Search(
        catalog_.GenerateRow(CatalogDataset::kFirstQueryId + index), k);
  }

  void ApplyWrites(int count) {
    for (int i = 0; i < count; ++i) {
      const uint64_t number = history_.StartWrite(kWriteTime);
      collection_.ApplyWrite(history_.GetPlan().GetWrite(number));
      history_.AcknowledgeWrite(number, /*snapshot_version=*/1, kWriteTime);
    }
  }

  const CatalogDataset catalog_{/*dimension=*/16, /*seed=*/2};
  ThreadPool pool_{"test", 2};
  ModelCollection collection_{catalog_, kRowCount};
  WriteHistory history_{WritePlan(kRowCount), {}};
  const TruthIds ids_ = ComputeTruthIds(catalog_, kRowCount, pool_);
};

TEST_F(GroundTruthTest, IdsEqualBruteForce) {
  ASSERT_EQ(ids_.size(), kTruthQueryCount * kTruthDepth);
  for (const size_t index : {0, 500, 999}) {
    const Answer expected = SearchTruthQuery(index, kTruthDepth);
    for (size_t rank = 0; rank < kTruthDepth; ++rank) {
      EXPECT_EQ(ids_[(index * kTruthDepth) + rank], expected.hits[rank].id);
    }
  }
}

TEST_F(GroundTruthTest, RecallCountsMissedRows) {
  const GroundTruth truth(catalog_, history_, ids_);
  Answer answer = SearchTruthQuery(3, kHitCount + 5);
  answer.hits.erase(answer.hits.begin(), answer.hits.begin() + 5);
  EXPECT_EQ(truth.MeasureRecall({3, kBeforeWrites, answer}).GetRecall(), 0.9);
}

TEST_F(GroundTruthTest, RecallOmitsTheRowsThatExtraRowsDisplace) {
  const GroundTruth truth(catalog_, history_, ids_);
  Answer answer = SearchTruthQuery(3);
  answer.hits[0].id = kFirstExtraRowId;
  const RecallCount count = truth.MeasureRecall({3, kBeforeWrites, answer});
  EXPECT_EQ(count.expected_count, kHitCount - 1);
  EXPECT_EQ(count.found_count, kHitCount - 2);
}

TEST_F(GroundTruthTest, RecallIsRelativeToTheWritesBeforeTheSearch) {
  GroundTruth truth(catalog_, history_, ids_);
  const Answer old_answer = SearchTruthQuery(3);
  for (int round = 0; round < 2; ++round) {
    ApplyWrites(5000);
    truth.IncludeWrites(pool_);
  }
  const Answer new_answer = SearchTruthQuery(3);
  EXPECT_EQ(truth.MeasureRecall({3, kBeforeWrites, old_answer}).found_count,
            kHitCount);
  EXPECT_EQ(truth.MeasureRecall({3, kAfterWrites, new_answer}).found_count,
            kHitCount);
  EXPECT_LT(truth.MeasureRecall({3, kAfterWrites, old_answer}).GetRecall(),
            0.9);
}

TEST_F(GroundTruthTest, RecallStaysExactWhenWritesOutnumberLoadedRows) {
  GroundTruth truth(catalog_, history_, ids_);
  ApplyWrites(80'000);
  truth.IncludeWrites(pool_);
  EXPECT_EQ(
      truth.MeasureRecall({8, kAfterWrites, SearchTruthQuery(8)}).GetRecall(),
      1);
}

TEST_F(GroundTruthTest, FileIsReadBackUnlessItIsOfAnotherDataset) {
  constexpr absl::StatusCode kInvalid = absl::StatusCode::kInvalidArgument;
  MemoryFileSystem files;
  ASSERT_OK(WriteTruthFile(files, "/cache/truth.ibin", ids_));
  ASSERT_OK_AND_ASSIGN(const TruthIds ids,
                       ReadTruthFile(files, "/cache/truth.ibin", kRowCount));
  EXPECT_EQ(ids, ids_);
  EXPECT_THAT(ReadTruthFile(files, "/cache/truth.ibin", 1000),
              IsError(kInvalid, "expected IDs below 1000"));
  ASSERT_OK(WriteTruthFile(files, "/short.ibin", {1, 2, 3}));
  EXPECT_THAT(ReadTruthFile(files, "/short.ibin", kRowCount),
              IsError(kInvalid, "(20 bytes) is not an .ibin file"));
}

}  // namespace
}  // namespace sivf
