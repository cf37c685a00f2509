// The work of searches while a retraining has segments of two models.

#include <gtest/gtest-spi.h>

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "base/logging.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

constexpr const char* kName = MaintainedCollection::kName;
constexpr size_t kRowCount = 8000;
constexpr size_t kQueryCount = 100;
constexpr uint32_t kK = 10;

// Means per query.
struct SearchMeasurement {
  double recall = 0;
  double scanned_row_count = 0;
};

class RetrainingSearchTest : public testing::Test {
 protected:
  RetrainingSearchTest() { SetMinimumSeverity(Severity::kError); }

  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(
        const std::string job_id,
        collection_.UploadParts(collection_.GetClientIndex(), {rows_}));
    ASSERT_OK(
        collection_.Call(&Service::CommitImport, job_id,
                         ImportOptions{.part_count = 1, .list_count = 96}));
    collection_.ExpectRows(rows_);
    ASSERT_OK(collection_.WaitForJob(job_id));
  }

  std::vector<SearchResult> Search(bool is_per_segment) {
    return collection_.GetNodes()
        .Search(collection_.GetClientIndex(), kName, queries_.GetVectors(),
                {.k = kK, .force_per_segment_routing = is_per_segment})
        .value();
  }

  SearchMeasurement MeasureSearches() {
    SearchMeasurement mean;
    for (size_t query = 0; const SearchResult& result : Search(false)) {
      for (const Hit& hit : collection_.FindNearestRows(
               queries_.GetVectors().GetRow(query++), kK)) {
        mean.recall +=
            std::ranges::count(result.hits, hit) / double{kK * kQueryCount};
      }
      mean.scanned_row_count +=
          result.stats.scanned_row_count / double{kQueryCount};
    }
    return mean;
  }

  double GetOldRowShare() {
    double row_count = 0;
    for (const auto& segment : collection_.GetManifest().segments()) {
      if (segment.fingerprint() == old_fingerprint_) {
        row_count += segment.row_count();
      }
    }
    return row_count / kRowCount;
  }

  absl::StatusOr<std::string> StartRetraining(uint32_t list_count) {
    old_fingerprint_ = collection_.GetManifest().current_fingerprint();
    return collection_.Call(&Service::StartTraining, kName, list_count);
  }

  [[nodiscard]] bool WaitForOldRowShare(double max_share) {
    return collection_.GetNodes().RunUntil(
        [&] { return GetOldRowShare() <= max_share; }, 10min);
  }

  MaintainedCollection collection_{
      {.segment_rows = 250,
       .auto_compaction = true,
       .controller = {.min_rewrite_step_bytes = 0}}};
  const RowBatch rows_ = collection_.GenerateRows(0, kRowCount);
  const RowBatch queries_ = collection_.GenerateRows(0, kQueryCount);
  std::string old_fingerprint_;
};

TEST_F(RetrainingSearchTest, OldModelIsNotProbedAsFarAsOneOfMoreLists) {
  const SearchMeasurement before = MeasureSearches();
  const auto job_id = StartRetraining(/*list_count=*/272);
  for (const double share : {0.99, 0.5, 0.2}) {
    SCOPED_TRACE(share);
    ASSERT_TRUE(WaitForOldRowShare(share));
    const SearchMeasurement during = MeasureSearches();
    ASSERT_GT(GetOldRowShare(), 0);
    EXPECT_GE(during.recall, 0.95);
    EXPECT_LT(during.scanned_row_count, 1.2 * before.scanned_row_count);
  }
  ASSERT_OK(collection_.WaitForJob(job_id));
  EXPECT_FALSE(collection_.GetManifest().calibration().has_previous());
  EXPECT_GE(MeasureSearches().recall, 0.95);
}

// A further round of a single query often has lists of only one model.
TEST_F(RetrainingSearchTest, WorkersRouteSingleQueries) {
  ASSERT_OK(StartRetraining(/*list_count=*/272));
  ASSERT_TRUE(WaitForOldRowShare(0.5));
  for (size_t i = 0; i < kQueryCount; ++i) {
    ASSERT_OK(collection_.GetNodes().Search(
        collection_.GetClientIndex(), kName,
        queries_.GetVectors().GetRows(i, 1),
        {.k = kK, .force_per_segment_routing = true}));
  }
}

// A known issue: each model has its own ranking, and its own requests.
TEST_F(RetrainingSearchTest, CoordinatorRanksTheListsOnce) {
  EXPECT_EQ(Search(false).front().stats.routing_count, 1);
  ASSERT_OK(StartRetraining(/*list_count=*/100));
  ASSERT_TRUE(WaitForOldRowShare(0.5));
  const auto routing_count = Search(false).front().stats.routing_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(routing_count, 1), "routing_count");
}

TEST_F(RetrainingSearchTest, NoCalibrationIsFittedOnTwoModels) {
  ASSERT_OK(StartRetraining(/*list_count=*/100));
  // The first pass then takes minutes.
  collection_.GetNodes().GetExecutorDelays().background = {1s, 2s};
  ASSERT_TRUE(WaitForOldRowShare(0));
  EXPECT_THAT(collection_.GetManifest().calibration().fingerprints(),
              testing::IsEmpty());
}

TEST_F(RetrainingSearchTest, WorkersSelectTheSameLists) {
  ASSERT_OK(StartRetraining(/*list_count=*/100));
  ASSERT_TRUE(WaitForOldRowShare(0.5));
  const std::vector<SearchResult> shared = Search(false);
  const LogIndex commit_index = collection_.GetManifest().commit_index();
  const std::vector<SearchResult> per_segment = Search(true);
  ASSERT_EQ(collection_.GetManifest().commit_index(), commit_index);
  for (size_t i = 0; i < kQueryCount; ++i) {
    EXPECT_TRUE(shared[i].hits == per_segment[i].hits);
    EXPECT_EQ(shared[i].stats.scanned_row_count,
              per_segment[i].stats.scanned_row_count);
  }
}

}  // namespace
}  // namespace sivf
