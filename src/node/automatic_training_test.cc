// Automatic retraining of a model whose rows were all equal.

#include <algorithm>
#include <string>

#include "base/logging.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

constexpr size_t kRowCount = 20'000;  // The least for a retraining.

class AutomaticTrainingTest : public testing::Test {
 protected:
  AutomaticTrainingTest() { SetMinimumSeverity(Severity::kError); }

  void SetUp() override {
    std::ranges::fill(zero_rows_.values, 0);
    ASSERT_OK(collection_.WaitForJob(collection_.StartImport({zero_rows_})));
  }

  size_t CountAutomaticJobs() {
    return std::ranges::count_if(collection_.GetManifest().jobs(),
                                 &proto::Job::is_automatic);
  }

  MaintainedCollection collection_{
      {.segment_rows = kRowCount, .auto_compaction = true}};
  RowBatch zero_rows_ = collection_.GenerateRows(0, kRowCount);
};

TEST_F(AutomaticTrainingTest, RowsFlushedDuringATrainingAreNewerThanItsModel) {
  SimulatedNodes& nodes = collection_.GetNodes();
  // Delays the training's first closure until the new rows are flushed.
  nodes.GetExecutorDelays().background = {20s, 20s};
  const auto job_id = collection_.Call(&Service::StartTraining,
                                       MaintainedCollection::kName, 100);
  nodes.RunFor(2s);
  nodes.GetExecutorDelays().background = {};

  const std::string fingerprint =
      collection_.GetManifest().current_fingerprint();
  collection_.UpsertRows(kRowCount, 3 * kRowCount / 2);
  ASSERT_TRUE(collection_.WaitForManifest(
      [](const proto::Manifest& manifest) {
        return manifest.added_row_count() > 2 * kRowCount;
      },
      1min));
  ASSERT_EQ(collection_.GetManifest().current_fingerprint(), fingerprint);
  ASSERT_OK(collection_.WaitForJob(job_id));

  EXPECT_TRUE(collection_.WaitForManifest(
      [](const proto::Manifest& manifest) {
        return manifest.models_size() == 1 &&
               manifest.models(0).trained_row_count() > 2 * kRowCount;
      },
      2min));
}

TEST_F(AutomaticTrainingTest, RewrittenEqualRowsAreRetrainedOnlyOnce) {
  collection_.UpsertRows(zero_rows_);
  ASSERT_OK(collection_.Compact());

  EXPECT_FALSE(collection_.GetNodes().RunUntil(
      [&] { return CountAutomaticJobs() > 1; }, 1min));
  EXPECT_EQ(CountAutomaticJobs(), 1);
}

}  // namespace
}  // namespace sivf
