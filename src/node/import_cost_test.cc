// The disk space, the reads and the slow workers of imports, in a simulation.

#include <algorithm>
#include <memory>
#include <numeric>
#include <string>
#include <vector>

#include "controller/policy/shards.h"
#include "metadata/manifest.h"
#include "node/maintained_collection.h"
#include "node/simulated_files.h"

namespace sivf {
namespace {

// Uploads all parts through one node. Each repeats `repeated_count` IDs of the
// one before it.
absl::StatusOr<std::string> StartImport(MaintainedCollection& collection,
                                        size_t part_count,
                                        size_t part_row_count,
                                        size_t list_count,
                                        size_t repeated_count = 0) {
  std::vector<RowBatch> parts;
  parts.reserve(part_count);
  for (size_t i = 0; i < part_count; ++i) {
    parts.push_back(collection.GenerateRows(i * part_row_count,
                                            part_row_count + repeated_count));
  }
  return collection.StartImport(parts, collection.GenerateRows(0, list_count));
}

bool HasSegments(const proto::Manifest& manifest) {
  return !manifest.segments().empty();
}

size_t CountRunOpens(SimulatedNodes& nodes) {
  size_t count = 0;
  for (size_t i = 0; i < nodes.GetNodeCount(); ++i) {
    count += nodes.GetFileSystem(i).GetOpenCount(".run");
  }
  return count;
}

constexpr size_t kMergingNodeCount = 3;

// Starts an import with 4 runs per worker, and over 400 segments with rows of
// nearly each run.
std::unique_ptr<MaintainedCollection> StartImportWithManySegments(
    uint64_t seed) {
  auto collection = std::make_unique<MaintainedCollection>(
      MaintainedCollection::Options{.seed = seed,
                                    .node_count = kMergingNodeCount,
                                    .segment_rows = 36,
                                    .auto_compaction = true});
  EXPECT_OK(StartImport(*collection, /*part_count=*/24, /*part_row_count=*/600,
                        /*list_count=*/2048, /*repeated_count=*/10));
  return collection;
}

TEST(ImportCostTest, BuildOpensAboutOneRunFilePerWorker) {
  const auto collection = StartImportWithManySegments(/*seed=*/1);

  ASSERT_TRUE(collection->WaitForManifest(HasSegments, 10min));

  const size_t segment_count = collection->GetManifest().segments_size();
  EXPECT_GT(segment_count, 400);
  EXPECT_LT(CountRunOpens(collection->GetNodes()),
            segment_count * kMergingNodeCount * 5 / 4);
  collection->VerifyRows();
}

TEST(ImportCostTest, KeepsTheLastRowOfEachIdAfterAFaultInOrAfterAMerge) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(absl::StrFormat("seed %d", seed));
    const auto collection = StartImportWithManySegments(seed);
    SimulatedNodes& nodes = collection->GetNodes();
    // The merges open about 130 files.
    const size_t open_count = seed % 2 == 0 ? 30 : 500;
    ASSERT_TRUE(nodes.RunUntil(
        [&] { return CountRunOpens(nodes) >= open_count; }, 10min));

    const size_t victim =
        (collection->GetClientIndex() + 1) % kMergingNodeCount;
    if (seed % 3 == 0) nodes.RestartNode(victim);
    if (seed % 3 == 1) nodes.PauseNode(victim);
    if (seed % 3 == 2) nodes.IsolateNodeFromPeers(victim);
    nodes.RunFor(nodes.GetRandom().GenerateDuration({1s, 10s}));
    nodes.HealPartitions();
    nodes.ResumeNode(victim);

    ASSERT_TRUE(collection->WaitForManifest(HasSegments, 10min));
    ASSERT_TRUE(nodes.WaitUntilReady());
    collection->VerifyRows();
  }
}

// Returns the simulated time until the publication, if each background closure
// takes 1 s, or `slow_factor` seconds on one worker.
Duration MeasureImportTime(int slow_factor) {
  constexpr size_t kNodeCount = 8;
  MaintainedCollection collection(
      {.node_count = kNodeCount, .segment_rows = 32, .auto_compaction = true});
  SimulatedNodes& nodes = collection.GetNodes();
  EXPECT_OK(StartImport(collection, /*part_count=*/16, /*part_row_count=*/120,
                        /*list_count=*/256));
  EXPECT_TRUE(nodes.RunUntil([&] { return CountRunOpens(nodes) > 0; }, 10min));
  nodes.GetExecutorDelays().background = {1s, 1s};
  const size_t slow_index = (collection.GetClientIndex() + 1) % kNodeCount;
  dynamic_cast<SimulatedExecutor&>(
      nodes.GetContext(slow_index).background_executor)
      .SetExtraDelay((slow_factor - 1) * 1s);
  const MonotonicTime start_time = nodes.GetTime();
  EXPECT_TRUE(collection.WaitForManifest(HasSegments, 1h));
  const Duration time = nodes.GetTime() - start_time;
  // No other worker has replaced the slow one as a holder.
  const ShardLayout layout(collection.GetManifest());
  for (const PlacementGroup& shard : layout.GetShards()) {
    for (const proto::SegmentInfo* segment : shard.segments) {
      EXPECT_THAT(GetHolders(*segment),
                  testing::UnorderedElementsAreArray(shard.GetHolders()));
    }
  }
  collection.VerifyRows();
  return time;
}

TEST(ImportCostTest, IdleWorkersRepeatTheTasksOfASlowOne) {
  const Duration expected = MeasureImportTime(/*slow_factor=*/1);
  EXPECT_LT(MeasureImportTime(/*slow_factor=*/4), expected * 8 / 5);
}

TEST(ImportCostTest, PeakDiskSpaceIsBoundedOnEachWorker) {
  constexpr size_t kNodeCount = 12;
  constexpr size_t kPartCount = 250;
  MaintainedCollection collection(
      {.node_count = kNodeCount, .segment_rows = 50, .auto_compaction = true});
  SimulatedNodes& nodes = collection.GetNodes();
  ASSERT_OK(StartImport(collection, kPartCount, /*part_row_count=*/8,
                        /*list_count=*/256));
  uint64_t row_bytes = 0;
  for (const auto& part : collection.GetManifest().jobs(0).parts()) {
    row_bytes += part.file().byte_count();
  }

  // The segments come on top of these.
  std::vector<uint64_t> peak_bytes(kNodeCount);
  while (!HasSegments(collection.GetManifest())) {
    for (size_t i = 0; i < kNodeCount; ++i) {
      uint64_t byte_count = 0;
      for (const auto& [name, contents] : ReadWorkerFiles(nodes, i)) {
        if (name.ends_with(".part") || name.ends_with(".run")) {
          byte_count += contents.size();
        }
      }
      peak_bytes[i] = std::max(peak_bytes[i], byte_count);
    }
    nodes.RunFor(20ms);
  }

  const uint64_t total_bytes =
      std::reduce(peak_bytes.begin(), peak_bytes.end());
  EXPECT_GT(total_bytes, row_bytes * 5 / 2);
  EXPECT_LT(total_bytes, row_bytes * 7 / 2);
  EXPECT_LT(std::ranges::max(peak_bytes), 2 * total_bytes / kNodeCount);
}

}  // namespace
}  // namespace sivf
