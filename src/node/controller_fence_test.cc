// A controller is paused at a random step of its jobs, and resumes after its
// successor has finished them.

#include "base/logging.h"
#include "node/maintained_collection.h"
#include "simulation/seed_range.h"

namespace sivf {
namespace {

constexpr uint64_t kDefaultSeedCount = 200;

void ResumeDeposedController(uint64_t seed) {
  MaintainedCollection collection({.seed = seed});
  SimulatedNodes& nodes = collection.GetNodes();
  // Short tasks make it likely that the next step is a proposal.
  nodes.GetExecutorDelays().background = {10us, 100us};
  const size_t controller_index = collection.FindController().value();
  collection.UpsertRows(0, 20);
  const std::vector job_ids = {
      collection.StartImport({collection.GenerateRows(10, 20)}),
      collection.Call(&Service::StartTraining, MaintainedCollection::kName, 2),
      collection.Call(&Service::StartCompaction, MaintainedCollection::kName,
                      true)};
  nodes.RunFor(nodes.GetRandom().GenerateDuration({0ms, 200ms}));

  nodes.PauseNode(controller_index);
  nodes.RunFor(10s);
  for (const auto& job_id : job_ids) ASSERT_OK(collection.WaitForJob(job_id));
  ASSERT_NE(collection.FindController().value(), controller_index);
  const auto get_manifest = [&] {
    return collection.GetCollection().GetLatestSnapshot().manifest;
  };
  const auto expected_manifest = get_manifest();
  nodes.ResumeNode(controller_index);
  EXPECT_FALSE(
      nodes.RunUntil([&] { return get_manifest() != expected_manifest; }, 5s))
      << "the deposed controller changed the manifest to "
      << get_manifest()->ShortDebugString();
  collection.VerifyRows();
}

// The parameter is the shard index.
using ControllerFenceSimulationTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(, ControllerFenceSimulationTest,
                         testing::Range(0, kSeedShardCount));

TEST_P(ControllerFenceSimulationTest, RejectsStaleCommandsUnderRandomFaults) {
  RunSeeds(kDefaultSeedCount, GetParam(), [](uint64_t seed, bool is_verbose) {
    SetMinimumSeverity(is_verbose ? Severity::kInfo : Severity::kFatal);
    ResumeDeposedController(seed);
  });
}

}  // namespace
}  // namespace sivf
