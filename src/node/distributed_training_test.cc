// Trainings whose sample exceeds each worker's memory, on simulated nodes.

#include <set>

#include "absl/strings/match.h"
#include "base/logging.h"
#include "controller/policy/training_policy.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

constexpr size_t kNodeCount = 5;
constexpr size_t kPartCount = 8;
constexpr size_t kPartRowCount = 500;
constexpr size_t kClusterCount = 16;

class DistributedTrainingTest : public testing::TestWithParam<uint64_t> {
 protected:
  DistributedTrainingTest()
      : collection_({.seed = GetParam(),
                     .node_count = kNodeCount,
                     .segment_rows = kPartRowCount,
                     .worker = {.max_training_sample_bytes = 4096}}) {
    SetMinimumSeverity(Severity::kError);
  }

  // Each part has its own clusters, so a model needs the rows of all workers.
  absl::Status ImportClusters() {
    std::vector<RowBatch> parts;
    for (size_t part = 0; part < kPartCount; ++part) {
      RowBatch& rows = parts.emplace_back(
          collection_.GenerateRows(part * kPartRowCount, kPartRowCount));
      for (size_t row = 0; row < kPartRowCount; ++row) {
        rows.values[(row * rows.dimension) + part] += row % 2 == 0 ? 50 : -50;
      }
    }
    return collection_.WaitForJob(collection_.StartImport(parts));
  }

  void VerifyModel() {
    const proto::ModelInfo info = *collection_.GetManifest().models().rbegin();
    EXPECT_EQ(info.trained_row_count(), kPartCount * kPartRowCount);
    SimulatedNodes& nodes = collection_.GetNodes();
    const size_t index = collection_.GetClientIndex();
    ASSERT_OK_AND_ASSIGN(
        const auto model,
        nodes.RunTask(index, nodes.GetNode(index).GetWorker().GetModel(
                                 collection_.GetCollection().GetId(),
                                 info.fingerprint(), MonotonicTime::max())));
    ASSERT_GT(model->GetListCount(), kClusterCount);
    // A cluster's own mean has a squared error of one per component.
    double error = 0;
    for (const auto& [id, vector] : collection_.GetExpectedRows()) {
      const ListId list = model->AssignLists({vector, vector.size()}).front();
      error += ComputeDistance(Metric::kL2, vector,
                               model->GetCentroids().GetRow(list));
    }
    EXPECT_LT(error / collection_.GetExpectedRows().size(),
              0.85 * MaintainedCollection::kDimension);
    collection_.VerifyRows();
  }

  std::string GetProgress() {
    const proto::Job* job = FindNextJob(collection_.GetManifest());
    return job == nullptr ? std::string() : job->progress();
  }

  [[nodiscard]] bool WaitForProgress(const std::string& text) {
    return collection_.GetNodes().RunUntil(
        [&] { return absl::StrContains(GetProgress(), text); }, 2min);
  }

  MaintainedCollection collection_;
};

TEST_P(DistributedTrainingTest, ImportsAndThenRetrainsWithoutALostWorker) {
  ASSERT_OK(ImportClusters());
  VerifyModel();
  SimulatedNodes& nodes = collection_.GetNodes();
  nodes.GetExecutorDelays().background = {100ms, 200ms};
  const auto job_id =
      collection_.Call(&Service::StartTraining, MaintainedCollection::kName, 0);
  ASSERT_OK(job_id);
  ASSERT_TRUE(WaitForProgress("round 4 of 12 on 5 workers"));
  // The seeds spread the failure over the stages of a round.
  nodes.RunFor(GetParam() * 340ms);
  nodes.CrashNode((collection_.GetClientIndex() + 1) % kNodeCount);

  ASSERT_TRUE(WaitForProgress("on 4 workers"));
  EXPECT_FALSE(absl::StrContains(GetProgress(), "round 1 "));
  nodes.GetExecutorDelays().background = {};
  ASSERT_OK(collection_.WaitForJob(job_id));
  VerifyModel();
}

TEST_P(DistributedTrainingTest, MovesTheRowsOfASlowWorker) {
  ASSERT_OK(ImportClusters());
  SimulatedNodes& nodes = collection_.GetNodes();
  nodes.GetExecutorDelays().background = {100ms, 200ms};
  const auto job_id =
      collection_.Call(&Service::StartTraining, MaintainedCollection::kName, 0);
  ASSERT_TRUE(WaitForProgress("round 2 of 12 on 5 workers"));
  auto& executor = dynamic_cast<SimulatedExecutor&>(
      nodes.GetContext((collection_.GetClientIndex() + 1) % kNodeCount)
          .background_executor);
  // Each stage of this worker would still end within its timeout.
  executor.SetExtraDelay(5s);

  ASSERT_TRUE(WaitForProgress("round 5 of 12 on 4 workers"));
  executor.SetExtraDelay(0s);
  nodes.GetExecutorDelays().background = {};
  ASSERT_OK(collection_.WaitForJob(job_id));
  VerifyModel();
}

INSTANTIATE_TEST_SUITE_P(Seeds, DistributedTrainingTest,
                         testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace sivf
