// Imports into shards, and rewrites in steps, on simulated nodes.

#include <algorithm>
#include <numeric>
#include <set>
#include <string>
#include <vector>

#include "controller/policy/compaction_policy.h"
#include "controller/policy/rewrite_policy.h"
#include "controller/policy/shard_policy.h"
#include "metadata/import_parts.h"
#include "metadata/manifest.h"
#include "node/maintained_collection.h"
#include "node/simulated_files.h"
#include "simulation/seed_range.h"

namespace sivf {
namespace {

using ::testing::SizeIs;

constexpr const char* kName = MaintainedCollection::kName;
constexpr size_t kNodeCount = 4;
constexpr size_t kSegmentRows = 25;
// Makes 16 shards. VerifyRows compares all rows, and no calibration searches.
constexpr size_t kRowCount = 960;
constexpr uint32_t kListCount = 128;
constexpr size_t kPartRowCount = 60;

// A step takes a tenth of the rows, as in a large collection.
MaintainedCollection::Options MakeOptions(uint64_t seed = 1) {
  MaintainedCollection::Options options{.seed = seed,
                                        .node_count = kNodeCount,
                                        .segment_rows = kSegmentRows,
                                        .auto_compaction = true};
  options.controller.min_rewrite_step_bytes = 0;
  return options;
}

// Each part repeats the last `repeated_count` IDs of the one before it.
std::vector<RowBatch> GenerateParts(MaintainedCollection& collection,
                                    RowId first_id, size_t row_count,
                                    size_t repeated_count = 0) {
  std::vector<RowBatch> parts;
  for (size_t offset = 0; offset < row_count; offset += kPartRowCount) {
    parts.push_back(collection.GenerateRows(first_id + offset,
                                            kPartRowCount + repeated_count));
  }
  return parts;
}

// Uploads `parts` through all nodes in turn, and expects their rows.
absl::StatusOr<std::string> StartImport(MaintainedCollection& collection,
                                        const std::vector<RowBatch>& parts) {
  SIVF_ASSIGN_OR_RETURN(std::string job_id,
                        collection.Call(&Service::StartImport, kName));
  for (uint32_t i = 0; i < parts.size(); ++i) {
    SIVF_RETURN_IF_ERROR(
        collection.GetNodes().Call(i % kNodeCount, &Service::AddImportPart,
                                   ImportPart{job_id, i, false, parts[i]}));
    collection.ExpectRows(parts[i]);
  }
  SIVF_RETURN_IF_ERROR(collection.Call(
      &Service::CommitImport, job_id,
      ImportOptions{.part_count = static_cast<uint32_t>(parts.size()),
                    .list_count = kListCount}));
  return job_id;
}

void ImportTestRows(MaintainedCollection& collection) {
  ASSERT_OK(collection.WaitForJob(
      StartImport(collection, GenerateParts(collection, 0, kRowCount))));
}

bool IsInServingLayout(const proto::Manifest& manifest) {
  const ShardLayout layout(manifest);
  return !layout.GetShards().empty() && layout.GetUnshardedSegments().empty();
}

bool IsLastJobPublished(const proto::Manifest& manifest) {
  const proto::Job& job = *manifest.jobs().rbegin();
  return job.is_published() || IsFinished(job);
}

size_t CountFiles(SimulatedNodes& nodes, std::string_view extension) {
  size_t count = 0;
  for (size_t i = 0; i < nodes.GetNodeCount(); ++i) {
    count += std::ranges::count_if(
        ReadWorkerFiles(nodes, i),
        [&](const auto& file) { return file.first.ends_with(extension); });
  }
  return count;
}

uint64_t CountRowFileBytes(SimulatedNodes& nodes) {
  uint64_t byte_count = 0;
  for (size_t i = 0; i < nodes.GetNodeCount(); ++i) {
    for (const auto& [name, contents] : ReadWorkerFiles(nodes, i)) {
      if (name.ends_with(".segment") || name.ends_with(".run")) {
        byte_count += contents.size();
      }
    }
  }
  return byte_count;
}

// Returns a node that is neither the client's nor the first controller.
size_t GetThirdNode(MaintainedCollection& collection) {
  return (collection.GetClientIndex() + 1) % kNodeCount;
}

TEST(DirectImportTest, PublishesTheServingLayoutAndRemovesPartsAndRuns) {
  MaintainedCollection collection(MakeOptions());
  const auto job_id =
      StartImport(collection, GenerateParts(collection, 0, kRowCount));
  for (const auto& part : collection.GetManifest().jobs(0).parts()) {
    EXPECT_THAT(GetPartHolders(part), SizeIs(2));
  }
  ASSERT_TRUE(collection.WaitForManifest(IsLastJobPublished, 1min));
  EXPECT_TRUE(IsInServingLayout(collection.GetManifest()));
  EXPECT_THAT(ShardLayout(collection.GetManifest()).GetShards(), SizeIs(16));
  const SegmentId expected_id = collection.GetManifest().last_segment_id();
  SimulatedNodes& nodes = collection.GetNodes();
  nodes.RunFor(2s);
  EXPECT_EQ(CountFiles(nodes, ".part") + CountFiles(nodes, ".run"), 0);

  ASSERT_OK(collection.WaitForJob(job_id));
  nodes.RunFor(1min);
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  EXPECT_EQ(collection.GetManifest().last_segment_id(), expected_id);
  collection.VerifyRows();
}

TEST(DirectImportTest, KeepsTheLastRowOfEachIdInAnyShard) {
  MaintainedCollection collection(MakeOptions());
  std::vector<RowBatch> parts = GenerateParts(collection, 0, kRowCount, 15);
  std::fill_n(parts[3].ids.begin(), 10, 7);
  ASSERT_OK(collection.WaitForJob(StartImport(collection, parts)));
  for (const proto::SegmentInfo& segment :
       collection.GetManifest().segments()) {
    EXPECT_EQ(segment.deleted_row_count(), 0);
  }
  collection.VerifyRows();

  // The repeats are within parts whose ID ranges are disjoint.
  parts = GenerateParts(collection, 10'000, 120);
  std::fill_n(parts[1].ids.begin(), 40, parts[1].ids.back());
  ASSERT_OK(collection.WaitForJob(StartImport(collection, parts)));
  collection.VerifyRows();
}

TEST(DirectImportTest, LaterImportUsesThePresentShardsAndReplacesRows) {
  MaintainedCollection collection(MakeOptions());
  ImportTestRows(collection);
  const ListBoundaries expected =
      ShardLayout(collection.GetManifest()).GetBoundaries();
  collection.UpsertRows(930, 60);
  const auto job_id =
      StartImport(collection, GenerateParts(collection, 840, 240));
  collection.UpsertRows(1060, 10);
  collection.DeleteRows(860, 10);
  ASSERT_TRUE(collection.WaitForManifest(IsLastJobPublished, 1min));
  EXPECT_TRUE(IsInServingLayout(collection.GetManifest()));
  EXPECT_EQ(ShardLayout(collection.GetManifest()).GetBoundaries(), expected);
  ASSERT_OK(collection.WaitForJob(job_id));
  collection.VerifyRows();
}

TEST(DirectImportTest, ConcurrentPartsShareLogEntries) {
  constexpr uint32_t kPartCount = 64;
  MaintainedCollection collection(MakeOptions());
  ASSERT_OK_AND_ASSIGN(const std::string job_id,
                       collection.Call(&Service::StartImport, kName));
  const LogIndex first_index =
      collection.GetCollection().GetLatestSnapshot().index;
  SimulatedNodes& nodes = collection.GetNodes();
  const size_t client = collection.GetClientIndex();
  std::vector<Task<absl::Status>> uploads;
  for (uint32_t i = 0; i < kPartCount; ++i) {
    const RowBatch rows = collection.GenerateRows(i, 1);
    collection.ExpectRows(rows);
    uploads.push_back(
        nodes.GetService(client).AddImportPart({job_id, i, false, rows}));
  }
  for (const absl::Status& status : nodes.RunTask(
           client,
           WaitForAll(nodes.GetContext(client).loop, std::move(uploads)))) {
    EXPECT_OK(status);
  }
  EXPECT_LT(collection.GetCollection().GetLatestSnapshot().index - first_index,
            kPartCount * 3 / 4);
  ASSERT_OK(collection.Call(&Service::CommitImport, job_id,
                            ImportOptions{kPartCount}));
  ASSERT_OK(collection.WaitForJob(job_id));
  collection.VerifyRows();
}

TEST(DirectImportTest, MovesTheTasksOfASlowWorker) {
  MaintainedCollection collection(MakeOptions());
  ImportTestRows(collection);
  SimulatedNodes& nodes = collection.GetNodes();
  auto& executor = dynamic_cast<SimulatedExecutor&>(
      nodes.GetContext(GetThirdNode(collection)).background_executor);
  const auto job_id =
      StartImport(collection, GenerateParts(collection, kRowCount, kRowCount));
  // No task of this worker ends within its timeout of a minute.
  executor.SetExtraDelay(2min);
  const MonotonicTime start_time = nodes.GetTime();
  ASSERT_TRUE(collection.WaitForManifest(IsLastJobPublished, 10min));
  EXPECT_LT((nodes.GetTime() - start_time) / 1s, 60);
  executor.SetExtraDelay(0s);
  ASSERT_OK(collection.WaitForJob(job_id));
  collection.VerifyRows();
}

enum class JobKind : uint8_t { kImport, kTraining, kShuffle, kFullCompaction };

// Leaves work for a job of `kind`, and starts it.
absl::StatusOr<std::string> PrepareAndStartJob(MaintainedCollection& collection,
                                               JobKind kind) {
  if (kind == JobKind::kImport) {
    return StartImport(collection, GenerateParts(collection, 0, kRowCount, 5));
  }
  const auto update_settings = [&](SettingsUpdate update) {
    EXPECT_OK(collection.Call(&Service::UpdateCollection, kName, update));
  };
  if (kind == JobKind::kShuffle) update_settings({.auto_compaction = false});
  ImportTestRows(collection);
  update_settings({.auto_compaction = false});
  collection.DeleteRows(100, 100);
  // The files of the import disappear.
  collection.GetNodes().RunFor(3s);
  return kind == JobKind::kTraining
             ? collection.Call(&Service::StartTraining, kName, kListCount + 1)
             : collection.Call(&Service::StartCompaction, kName, true);
}

class RewriteStepTest : public testing::TestWithParam<JobKind> {};

TEST_P(RewriteStepTest, CommitsSmallStepsWithinAFifthMoreDisk) {
  MaintainedCollection collection(MakeOptions());
  SimulatedNodes& nodes = collection.GetNodes();
  const auto job_id = PrepareAndStartJob(collection, GetParam());
  std::set<SegmentId> last_ids;
  int max_locked_count = 0;
  double max_disk_ratio = 0;
  while (!IsFinished(*collection.GetManifest().jobs().rbegin())) {
    nodes.RunFor(collection.GetManifest().transactions().empty() ? 100ms
                                                                 : 30ms);
    const proto::Manifest& manifest = collection.GetManifest();
    last_ids.insert(manifest.last_segment_id());
    for (const proto::Transaction& transaction : manifest.transactions()) {
      // The first transaction only counts rows.
      if (last_ids.size() == 1) continue;
      max_locked_count =
          std::max(max_locked_count, transaction.segment_ids_size());
    }
    if (manifest.transactions().empty()) continue;
    // Segments of a few rows consist mostly of headers, so the manifest's own
    // bytes are the reference.
    max_disk_ratio =
        std::max(max_disk_ratio, static_cast<double>(CountRowFileBytes(nodes)) /
                                     (2.0 * CountStoredBytes(manifest)));
  }
  ASSERT_OK(collection.WaitForJob(job_id));
  EXPECT_GT(last_ids.size(), kStepsPerRewrite);
  EXPECT_GT(max_disk_ratio, 1);
  RecordProperty("max_disk_ratio", absl::StrCat(max_disk_ratio));
  EXPECT_LE(max_disk_ratio, 1.2);
  const proto::Manifest& manifest = collection.GetManifest();
  EXPECT_THAT(manifest.models(), SizeIs(1));
  EXPECT_TRUE(IsInServingLayout(manifest));
  EXPECT_EQ(CountUnmarkedRows(manifest), kRowCount - 100);
  const ShardLayout layout(manifest);
  EXPECT_TRUE(std::ranges::none_of(layout.GetShards(), HasOverlappingSegments));
  collection.VerifyRows();
}

TEST_P(RewriteStepTest, KeepsItsStepsAfterAFailover) {
  SegmentId expected_id = 0;
  for (const bool has_failover : {false, true}) {
    MaintainedCollection collection(MakeOptions());
    const auto job_id = PrepareAndStartJob(collection, GetParam());
    const SegmentId first_id = collection.GetManifest().last_segment_id();
    std::string fingerprint;
    if (has_failover) {
      ASSERT_TRUE(collection.WaitForManifest(
          [&](const proto::Manifest& manifest) {
            return manifest.last_segment_id() >
                   first_id + (expected_id - first_id) * 2 / 3;
          },
          10min));
      fingerprint = collection.GetManifest().current_fingerprint();
      collection.GetNodes().RestartNode(collection.FindController().value());
    }
    ASSERT_OK(collection.WaitForJob(job_id));
    collection.VerifyRows();
    const proto::Manifest& manifest = collection.GetManifest();
    if (!has_failover) {
      expected_id = manifest.last_segment_id();
      continue;
    }
    EXPECT_EQ(manifest.current_fingerprint(), fingerprint);
    EXPECT_LE(manifest.last_segment_id() - first_id,
              (expected_id - first_id) * 5 / 4);
  }
}

TEST_P(RewriteStepTest, WaitsForRepairBetweenSteps) {
  MaintainedCollection::Options options = MakeOptions();
  options.controller.repair_delay = 3s;
  MaintainedCollection collection(options);
  const auto job_id = PrepareAndStartJob(collection, GetParam());
  const SegmentId first_id = collection.GetManifest().last_segment_id();
  ASSERT_TRUE(collection.WaitForManifest(
      [&](const auto& manifest) {
        return manifest.last_segment_id() > first_id;
      },
      1min));
  const size_t victim = GetThirdNode(collection);
  collection.GetNodes().CrashNode(victim);
  EXPECT_TRUE(collection.WaitForManifest(
      [&](const proto::Manifest& manifest) {
        return std::ranges::none_of(
            manifest.segments(), [&](const auto& segment) {
              return IsHolder(segment, SimulatedNodes::GetNodeId(victim));
            });
      },
      20s));
  EXPECT_FALSE(IsLastJobPublished(collection.GetManifest()));
  ASSERT_OK(collection.WaitForJob(job_id));
  collection.VerifyRows();
}

TEST_P(RewriteStepTest, FinishesWhileWritesFillTheHistoryDuringEveryStep) {
  MaintainedCollection::Options options = MakeOptions();
  options.controller.state_limits.set_max_change_count(400);
  // Only the aborts divide the work.
  options.controller.min_rewrite_step_bytes = UINT32_MAX;
  MaintainedCollection collection(options);
  SimulatedNodes& nodes = collection.GetNodes();
  const auto job_id = PrepareAndStartJob(collection, GetParam());
  std::vector<RowId> absent_ids(100);
  std::iota(absent_ids.begin(), absent_ids.end(), 1'000'000);
  const MonotonicTime deadline = nodes.GetTime() + 4h;
  std::set<LogIndex> slowed_ids;
  while (!IsLastJobPublished(collection.GetManifest())) {
    ASSERT_LT(nodes.GetTime(), deadline);
    // The first steps take far longer than the history lasts.
    const auto& transactions = collection.GetManifest().transactions();
    if (!transactions.empty())
      slowed_ids.insert(transactions[0].transaction_id());
    nodes.GetExecutorDelays().background = slowed_ids.size() < 30
                                               ? DurationRange{2s, 3s}
                                               : DurationRange{100us, 1ms};
    const auto status =
        collection.Call(&Service::DeleteRows, kName, absent_ids, std::nullopt)
            .status();
    ASSERT_TRUE(status.ok() || absl::IsResourceExhausted(status)) << status;
    nodes.RunFor(500ms);
  }
  ASSERT_OK(collection.WaitForJob(job_id));
  EXPECT_TRUE(IsInServingLayout(collection.GetManifest()));
  collection.VerifyRows();
}

INSTANTIATE_TEST_SUITE_P(Rewrites, RewriteStepTest,
                         testing::Values(JobKind::kTraining, JobKind::kShuffle,
                                         JobKind::kFullCompaction));

TEST(RewriteTest, CancelledTrainingKeepsItsStepsAndAllRows) {
  MaintainedCollection collection(MakeOptions());
  const auto job_id = PrepareAndStartJob(collection, JobKind::kTraining);
  ASSERT_TRUE(collection.WaitForManifest(
      [](const auto& manifest) { return manifest.models_size() == 2; }, 1min));
  ASSERT_OK(collection.Call(&Service::CancelJob, *job_id));
  collection.UpsertRows(50, 100);
  ASSERT_OK(collection.Compact());
  EXPECT_THAT(collection.GetManifest().models(), SizeIs(2));
  collection.VerifyRows();
  ASSERT_OK(collection.WaitForJob(
      collection.Call(&Service::StartTraining, kName, kListCount)));
  EXPECT_TRUE(IsInServingLayout(collection.GetManifest()));
  collection.VerifyRows();
}

// Injects one fault into `victim`, and ends it after a random time.
void InjectFault(MaintainedCollection& collection, size_t victim,
                 bool may_wipe) {
  SimulatedNodes& nodes = collection.GetNodes();
  Random& random = nodes.GetRandom();
  const Duration duration = random.GenerateDuration({100ms, 15s});
  const auto kind = random.GenerateIndex(5);
  if (kind == 0) {
    nodes.PauseNode(victim);
  } else if (kind == 1) {
    nodes.IsolateNodeFromPeers(victim);
  } else {
    nodes.CrashNode(victim, kind == 2 && may_wipe
                                ? SimulatedCluster::CrashMode::kPowerLoss
                                : SimulatedCluster::CrashMode::kProcessKill);
    if (kind == 3 && may_wipe) nodes.GetFileSystem(victim).Wipe();
  }
  nodes.RunFor(duration);
  nodes.HealPartitions();
  nodes.ResumeNode(victim);
  if (!nodes.IsRunning(victim)) nodes.StartNode(victim);
  ASSERT_TRUE(nodes.WaitUntilReady());
}

// The faults hit any node but the client's, between and within the commits. The
// rows are compared after each.
void RunJobUnderFaults(uint64_t seed) {
  constexpr int kFaultCount = 5;
  const auto kind = static_cast<JobKind>(seed % 4);
  SCOPED_TRACE(absl::StrFormat("seed %d, JobKind %d", seed, seed % 4));
  MaintainedCollection collection(MakeOptions(seed));
  SimulatedNodes& nodes = collection.GetNodes();
  Random& random = nodes.GetRandom();
  const auto job_id = PrepareAndStartJob(collection, kind);
  ASSERT_OK(collection.Call(&Service::UpdateCollection, kName,
                            SettingsUpdate{.auto_compaction = true}));
  for (int fault = 0; fault < kFaultCount; ++fault) {
    if (kind != JobKind::kImport) {
      // Most of a rewrite's time passes between its steps.
      nodes.RunFor(random.GenerateDuration({0s, 15s}));
      (void)collection.WaitForManifest(
          [](const auto& manifest) { return !manifest.transactions().empty(); },
          8s);
    }
    nodes.RunFor(random.GenerateDuration({0ms, 400ms}));
    collection.UpsertRows(random.GenerateIndex(kRowCount), 8);
    collection.DeleteRows(random.GenerateIndex(kRowCount), 8);
    const size_t victim = (collection.GetClientIndex() + 1 +
                           random.GenerateIndex(kNodeCount - 1)) %
                          kNodeCount;
    // A part has two copies, which are not repaired.
    ASSERT_NO_FATAL_FAILURE(InjectFault(
        collection, victim, kind != JobKind::kImport || fault == 0));
    if (kind != JobKind::kImport) collection.VerifyRows();
  }
  ASSERT_OK(collection.WaitForJob(job_id));
  collection.VerifyRows();
  EXPECT_THAT(collection.GetManifest().models(), SizeIs(1));
  EXPECT_TRUE(collection.WaitForManifest(IsInServingLayout, 5min));
  nodes.RunFor(10s);
  EXPECT_EQ(CountFiles(nodes, ".part") + CountFiles(nodes, ".run"), 0);
}

class RewriteSimulationTest : public testing::TestWithParam<int> {};

TEST_P(RewriteSimulationTest, KeepsEveryRowUnderRandomFaults) {
  RunSeeds(40, GetParam(),
           [](uint64_t seed, bool /*is_verbose*/) { RunJobUnderFaults(seed); });
}

INSTANTIATE_TEST_SUITE_P(Shards, RewriteSimulationTest,
                         testing::Range(0, kSeedShardCount));

}  // namespace
}  // namespace sivf
