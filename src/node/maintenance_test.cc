// The controller's jobs and background work, on whole nodes in a simulation.

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/policy/compaction_policy.h"
#include "controller/policy/placement.h"
#include "metadata/import_parts.h"
#include "metadata/manifest.h"
#include "metadata/probe_inputs.h"
#include "node/maintained_collection.h"
#include "probing/probe_rule.h"

namespace sivf {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr const char* kName = MaintainedCollection::kName;

std::vector<uint64_t> GetRowCounts(const proto::Manifest& manifest) {
  std::vector<uint64_t> row_counts;
  for (const auto& segment : manifest.segments()) {
    row_counts.push_back(segment.row_count());
  }
  return row_counts;
}

std::set<std::string> GetFingerprints(const proto::Manifest& manifest) {
  std::set<std::string> fingerprints;
  for (const auto& segment : manifest.segments()) {
    fingerprints.insert(segment.fingerprint());
  }
  return fingerprints;
}

std::map<NodeId, int> CountCopies(const proto::Manifest& manifest) {
  std::map<NodeId, int> copy_counts;
  for (const auto& segment : manifest.segments()) {
    for (const NodeId& holder : segment.node_ids()) ++copy_counts[holder];
  }
  return copy_counts;
}

bool HasNoTransaction(const proto::Manifest& manifest) {
  return manifest.transactions().empty();
}

// Leaves three segments with deleted and replaced rows, and a tail.
void WriteSegmentsAndTail(MaintainedCollection& collection) {
  for (const RowId first_id : {0, 400, 800}) {
    collection.UpsertRows(first_id, 400);
    EXPECT_OK(collection.Compact());
  }
  collection.DeleteRows(350, 100);
  collection.UpsertRows(1100, 200);
}

// Returns a node that is neither the controller nor the client.
size_t GetThirdNode(MaintainedCollection& collection) {
  return (collection.GetClientIndex() + 1) %
         collection.GetNodes().GetNodeCount();
}

TEST(CompactionTest, MovesAnyNumberOfRowsIntoSegments) {
  for (const size_t row_count : {0, 1, 2, 2500}) {
    SCOPED_TRACE(row_count);
    MaintainedCollection collection({});
    if (row_count > 0) collection.UpsertRows(0, row_count);
    ASSERT_OK(collection.Compact(/*is_full=*/true));
    EXPECT_EQ(collection.GetManifest().segments_size(),
              (row_count + 999) / 1000);
    EXPECT_EQ(CountUnmarkedRows(collection.GetManifest()), row_count);
    collection.VerifyRows();
  }
}

TEST(CompactionTest, DoesNotWaitForAPollingInterval) {
  MaintainedCollection collection({});
  WriteSegmentsAndTail(collection);
  collection.GetNodes().GetExecutorDelays().background = {100us, 1ms};
  const MonotonicTime start_time = collection.GetNodes().GetTime();
  ASSERT_OK(collection.Compact());
  EXPECT_LT(collection.GetNodes().GetTime() - start_time, 100ms);
}

TEST(CompactionTest, FullDropsDeletedRowsKeepsTheModelAndIsIdempotent) {
  MaintainedCollection collection({});
  WriteSegmentsAndTail(collection);
  const auto fingerprints = GetFingerprints(collection.GetManifest());
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  const proto::Manifest manifest = collection.GetManifest();
  EXPECT_EQ(GetFingerprints(manifest), fingerprints);
  EXPECT_THAT(GetRowCounts(manifest), SizeIs(2));
  EXPECT_EQ(CountUnmarkedRows(manifest), 1200);
  collection.VerifyRows();

  ASSERT_OK(collection.Compact(/*is_full=*/true));
  EXPECT_EQ(collection.GetManifest().last_segment_id(),
            manifest.last_segment_id());

  collection.DeleteRows(0, 1300);
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  EXPECT_THAT(GetRowCounts(collection.GetManifest()), IsEmpty());
}

TEST(CompactionTest, FailsWhenReplicationFactorExceedsTheWorkers) {
  MaintainedCollection collection({});
  collection.UpsertRows(0, 10);
  ASSERT_OK(collection.Call(&Service::UpdateCollection, kName,
                            SettingsUpdate{.replication_factor = 4}));
  collection.GetNodes().CrashNode(GetThirdNode(collection));
  EXPECT_THAT(collection.Compact(),
              IsError(absl::StatusCode::kUnavailable,
                      "3 workers are live, but replication_factor is 4"));
  collection.VerifyRows();
}

TEST(TrainingTest, SwapsAllSegmentsInOneCommitWhileRowsAreFlushed) {
  MaintainedCollection collection({.segment_rows = 50'000});
  WriteSegmentsAndTail(collection);
  ASSERT_OK(collection.Call(&Service::UpdateCollection, kName,
                            SettingsUpdate{.auto_compaction = true}));
  collection.GetNodes().GetExecutorDelays().background = {1s, 2s};
  const auto job_id = collection.Call(&Service::StartTraining, kName, 7);
  const std::string old_fingerprint =
      collection.GetManifest().current_fingerprint();
  ASSERT_TRUE(collection.WaitForManifest(
      [](const auto& manifest) { return manifest.segments_size() == 4; },
      1min));

  const LogIndex flushed_index = collection.GetManifest().flushed_index();
  for (RowId id = 1000; id < 31'000; id += 10'000) {
    collection.UpsertRows(id, 10'000);
  }
  ASSERT_TRUE(collection.WaitForManifest(
      [&](const proto::Manifest& manifest) {
        if (manifest.current_fingerprint() != old_fingerprint) return true;
        EXPECT_THAT(GetFingerprints(manifest), ElementsAre(old_fingerprint));
        return false;
      },
      10min));
  const proto::Manifest manifest = collection.GetManifest();
  EXPECT_GT(manifest.flushed_index(), flushed_index);
  ASSERT_THAT(manifest.models(), SizeIs(1));
  EXPECT_EQ(manifest.models(0).list_count(), 7);
  collection.GetNodes().GetExecutorDelays() = {};
  EXPECT_OK(collection.WaitForJob(job_id));
  collection.VerifyRows();
}

TEST(TrainingTest, SucceedsWithoutLiveRows) {
  MaintainedCollection collection({});
  const auto train = [&] {
    return collection.WaitForJob(
        collection.Call(&Service::StartTraining, kName, 0));
  };
  EXPECT_OK(train());
  WriteSegmentsAndTail(collection);
  collection.DeleteRows(0, 1300);
  EXPECT_OK(train());
  EXPECT_THAT(GetRowCounts(collection.GetManifest()), IsEmpty());
}

TEST(ImportTest, CutsPartsIntoFullSegmentsAndBalancesTheirCopies) {
  MaintainedCollection collection({});
  ASSERT_OK(collection.WaitForJob(
      collection.StartImport({collection.GenerateRows(0, 3500),
                              collection.GenerateRows(3500, 4500)})));
  const proto::Manifest manifest = collection.GetManifest();
  EXPECT_EQ(GetRowCounts(manifest), std::vector<uint64_t>(8, 1000));
  for (const auto& [node_id, count] : CountCopies(manifest)) {
    EXPECT_EQ(count, 4) << node_id;
  }
  collection.VerifyRows();
}

TEST(ImportTest, ReplacesRowsInSegmentsTheTailAndEarlierParts) {
  MaintainedCollection collection({});
  WriteSegmentsAndTail(collection);
  ASSERT_OK(collection.WaitForJob(collection.StartImport(
      {collection.GenerateRows(300, 950), collection.GenerateRows(200, 1000),
       collection.GenerateRows(700, 600), collection.GenerateRows(1299, 1)})));
  collection.VerifyRows();
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  collection.VerifyRows();
}

TEST(ImportTest, CentroidsBecomeCurrentOnlyIfThereIsNoModel) {
  MaintainedCollection collection({});
  const RowBatch first = collection.GenerateRows(0, 5);
  const RowBatch second = collection.GenerateRows(0, 9);
  RowId first_id = 0;
  for (const RowBatch& centroids : {first, second, second, first}) {
    ASSERT_OK(collection.WaitForJob(collection.StartImport(
        {collection.GenerateRows(first_id += 80, 100)}, centroids)));
    const proto::Manifest& manifest = collection.GetManifest();
    EXPECT_EQ(FindModel(manifest, manifest.current_fingerprint())->list_count(),
              5);
  }
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  EXPECT_THAT(GetRowCounts(collection.GetManifest()), SizeIs(2));
  EXPECT_THAT(GetFingerprints(collection.GetManifest()), SizeIs(2));
  collection.VerifyRows();
}

TEST(ImportTest, ReplacesRowsOfSegmentsWhoseHolderIsDown) {
  MaintainedCollection collection({.node_count = 3});
  WriteSegmentsAndTail(collection);
  collection.GetNodes().CrashNode(GetThirdNode(collection));
  ASSERT_OK(collection.WaitForJob(
      collection.StartImport({collection.GenerateRows(100, 1100)})));
  collection.VerifyRows();
}

TEST(ImportTest, PublishesNothingOnlyWhenBothCopiesOfAPartAreLost) {
  for (const auto& [lost_count, restarts] :
       {std::pair(1, false), {1, true}, {2, false}, {2, true}}) {
    MaintainedCollection collection({.node_count = 5});
    WriteSegmentsAndTail(collection);
    SimulatedNodes& nodes = collection.GetNodes();
    const RowBatch rows = collection.GenerateRows(0, 2000);
    ASSERT_OK_AND_ASSIGN(
        const std::string job_id,
        collection.UploadParts(GetThirdNode(collection), {rows}));
    nodes.RunFor(1s);
    const NodeIds holders =
        GetPartHolders(collection.GetManifest().jobs().rbegin()->parts(0));
    std::vector<size_t> victims;
    for (size_t i = 0; i < nodes.GetNodeCount(); ++i) {
      if (ContainsNode(holders, SimulatedNodes::GetNodeId(i))) {
        victims.push_back(i);
      } else {
        collection.SetClientIndex(i);
      }
    }
    ASSERT_THAT(victims, SizeIs(2));
    victims.resize(lost_count);
    for (const size_t victim : victims) {
      nodes.CrashNode(victim);
      nodes.GetFileSystem(victim).Wipe();
      // The segments and the log are repaired before the next loss.
      if (lost_count == 2) nodes.RunFor(90s);
    }
    // A victim that restarted earlier would fetch the part from the other.
    for (const size_t victim : victims) {
      if (restarts) nodes.StartNode(victim);
    }
    const bool are_lost_on_live_nodes = restarts && lost_count == 2;
    if (are_lost_on_live_nodes) ASSERT_TRUE(nodes.WaitUntilReady());
    ASSERT_OK(collection.Call(&Service::CommitImport, job_id,
                              ImportOptions{.part_count = 1}));
    if (lost_count == 1) {
      EXPECT_OK(collection.WaitForJob(job_id));
      collection.ExpectRows(rows);
    } else {
      EXPECT_THAT(collection.WaitForJob(job_id),
                  IsError(absl::StatusCode::kDataLoss,
                          are_lost_on_live_nodes ? "lost part 0 of the import"
                                                 : "part 0 of the import"));
    }
    collection.VerifyRows();
  }
}

TEST(ImportTest, AbandonedUploadBlocksNoJobAndFailsAfterAnHour) {
  MaintainedCollection collection({});
  const auto job_id = collection.UploadParts(collection.GetClientIndex(),
                                             {collection.GenerateRows(0, 10)});
  const MonotonicTime start_time = collection.GetNodes().GetTime();
  WriteSegmentsAndTail(collection);
  collection.GetNodes().RunFor(55min);
  EXPECT_THAT(collection.WaitForJob(job_id),
              IsError(absl::StatusCode::kDeadlineExceeded, "for 3600 s"));
  EXPECT_EQ((collection.GetNodes().GetTime() - start_time + 1s) / 1min, 60);
}

TEST(ImportTest, CancelledJobPublishesNothingAndReleasesItsLocks) {
  MaintainedCollection collection({});
  WriteSegmentsAndTail(collection);
  collection.GetNodes().GetExecutorDelays().background = {100ms, 200ms};
  ASSERT_OK_AND_ASSIGN(
      const std::string job_id,
      collection.UploadParts(collection.GetClientIndex(),
                             {collection.GenerateRows(100, 1100)}));
  ASSERT_OK(collection.Call(&Service::CommitImport, job_id,
                            ImportOptions{.part_count = 1}));
  ASSERT_TRUE(collection.WaitForManifest(std::not_fn(HasNoTransaction), 1min));
  ASSERT_OK(collection.Call(&Service::CancelJob, job_id));
  EXPECT_FALSE(collection.WaitForJob(job_id).ok());
  EXPECT_TRUE(collection.WaitForManifest(HasNoTransaction, 1s));
  collection.VerifyRows();
}

// Returns the recall@50 of unseen queries at the default nprobe.
double MeasureRecall(MaintainedCollection& collection) {
  const RowBatch queries = collection.GenerateRows(0, 1000);
  const auto results = collection.GetNodes().Search(
      collection.GetClientIndex(), kName, queries.GetVectors(), {.k = 50});
  double match_count = 0;
  for (size_t i = 0; i < queries.ids.size(); ++i) {
    for (const Hit& hit :
         collection.FindNearestRows(queries.GetVectors().GetRow(i), 50)) {
      match_count += std::ranges::count(results.value()[i].hits, hit);
    }
  }
  return match_count / 50 / queries.ids.size();
}

double MeasureRecallAfterImport(uint64_t seed, size_t copy_count) {
  MaintainedCollection collection({.seed = seed, .segment_rows = 10'000});
  const size_t distinct_count = 20'000 / copy_count;
  std::vector<RowBatch> parts(copy_count,
                              collection.GenerateRows(0, distinct_count));
  for (RowId next_id = 0; RowBatch & part : parts) {
    for (RowId& id : part.ids) id = next_id++;
  }
  EXPECT_OK(collection.WaitForJob(collection.StartImport(parts)));
  return MeasureRecall(collection);
}

TEST(CalibrationTest, UnseenQueriesReachTheTargetWithoutExcessLists) {
  // With 20 copies of each row, the recall varies by about 0.003 between seeds.
  for (const auto& [copy_count, seed_count] : {std::pair(1, 1), {20, 4}}) {
    double recall_sum = 0;
    for (int seed = 1; seed <= seed_count; ++seed) {
      const double recall = MeasureRecallAfterImport(seed, copy_count);
      EXPECT_GE(recall, 0.95) << "copy_count=" << copy_count;
      recall_sum += recall;
    }
    EXPECT_LE(recall_sum / seed_count, 0.985) << "copy_count=" << copy_count;
  }
}

TEST(CalibrationTest, EqualImportsYieldEqualModelsAndLevelsOnAnyCluster) {
  MaintainedCollection first({.seed = 1, .node_count = 3});
  MaintainedCollection second({.seed = 2, .node_count = 5});
  const RowBatch rows = first.GenerateRows(0, 6000);
  ASSERT_OK(first.WaitForJob(first.StartImport({rows})));
  ASSERT_OK(second.WaitForJob(second.StartImport({rows})));

  const proto::Manifest expected = first.GetManifest();
  const proto::Manifest actual = second.GetManifest();
  EXPECT_EQ(actual.current_fingerprint(), expected.current_fingerprint());
  EXPECT_THAT(actual.calibration().center(),
              testing::ElementsAreArray(expected.calibration().center()));
  EXPECT_THAT(
      actual.calibration().stored_row_levels(),
      testing::ElementsAreArray(expected.calibration().stored_row_levels()));
}

TEST(CalibrationTest, JobDoesNotWaitForABackgroundCalibration) {
  MaintainedCollection collection({.segment_rows = 8000});
  collection.UpsertRows(0, 8000);
  ASSERT_OK(collection.Compact());
  collection.GetNodes().GetExecutorDelays().query = {100ms, 200ms};
  collection.DeleteRows(0, 3000);
  const auto is_calibration = [](const proto::Transaction& transaction) {
    return !transaction.locks_tail() && transaction.segment_ids().empty();
  };
  ASSERT_TRUE(collection.WaitForManifest(
      [&](const auto& manifest) {
        return std::ranges::any_of(manifest.transactions(), is_calibration);
      },
      5min));

  const auto job_id =
      collection.StartImport({collection.GenerateRows(8000, 1000)});
  ASSERT_TRUE(collection.WaitForManifest(
      [](const auto& manifest) { return manifest.segments_size() == 2; },
      5min));
  EXPECT_EQ(collection.GetManifest().calibration().row_count(), 8000);
  ASSERT_OK(collection.WaitForJob(job_id));
  EXPECT_EQ(collection.GetManifest().calibration().row_count(), 6000);
}

TEST(CalibrationTest, NewModelHasRaisedLevelsUntilItIsCalibrated) {
  constexpr EffortLevel kMinRaisedLevel = 24;
  MaintainedCollection collection({.segment_rows = 8000});
  collection.UpsertRows(0, 8000);
  for (const uint32_t list_count : {8, 128}) {
    const auto job_id =
        collection.Call(&Service::StartTraining, kName, list_count);
    ASSERT_TRUE(collection.WaitForManifest(
        [&](const proto::Manifest& manifest) {
          return manifest.models_size() == 1 &&
                 manifest.models(0).list_count() == list_count;
        },
        1min));
    const proto::Manifest provisional = collection.GetManifest();
    ASSERT_OK(collection.WaitForJob(job_id));
    for (size_t bucket = 0; bucket < kBucketKs.size(); ++bucket) {
      EXPECT_GE(GetEffortLevels(provisional).GetLevel({bucket}),
                kMinRaisedLevel)
          << "list_count=" << list_count;
    }
    EXPECT_THAT(collection.GetManifest().calibration().stored_row_levels(),
                testing::AllOf(SizeIs(kBucketKs.size()),
                               testing::Each(testing::Lt(kMinRaisedLevel))))
        << "list_count=" << list_count;
  }
}

// A fault can stall a calibration for long enough that this happens.
TEST(CalibrationTest, KeepsRecallWhenMostRowsAreReplacedDuringMeasurement) {
  constexpr size_t kRowCount = 8000;
  for (const size_t replaced_count : {4000, 7000, 7800, 7980}) {
    MaintainedCollection collection({.segment_rows = kRowCount});
    const auto job_id =
        collection.StartImport({collection.GenerateRows(0, kRowCount)});
    ASSERT_TRUE(collection.WaitForManifest(
        [](const auto& manifest) { return manifest.segments_size() > 0; },
        1min));
    collection.UpsertRows(0, replaced_count);
    ASSERT_OK(collection.WaitForJob(job_id));
    ASSERT_OK(collection.Compact(/*is_full=*/true));
    EXPECT_GE(MeasureRecall(collection), 0.95)
        << "replaced_count=" << replaced_count;
  }
}

TEST(BackgroundWorkTest, BoundsTailSegmentsAndHistoryUnderContinuousWrites) {
  MaintainedCollection collection(
      {.segment_rows = 100'000, .auto_compaction = true});
  SimulatedNodes& nodes = collection.GetNodes();
  std::set<uint32_t> list_counts;
  for (RowId first_id = 0; first_id < 300'000; first_id += 2000) {
    collection.UpsertRows(first_id, 2500);
    collection.DeleteRows(first_id / 2, 200);
    nodes.RunFor(5s);
    const Snapshot snapshot = collection.GetCollection().GetLatestSnapshot();
    ASSERT_LT(snapshot.tail.GetRowCount(), 25'000);
    ASSERT_LE(snapshot.manifest->segments_size(), 12);
    ASSERT_LT(snapshot.changes.CountChanges(0), 100'000);
    for (const auto& model : snapshot.manifest->models()) {
      list_counts.insert(model.list_count());
    }
  }
  EXPECT_THAT(list_counts,
              SizeIs(2));  // The first training and one retraining.
  EXPECT_GT(2 * collection.GetManifest().calibration().row_count(),
            CountUnmarkedRows(collection.GetManifest()));
  collection.VerifyRows();
}

TEST(BackgroundWorkTest, RewritesSegmentsAfterManyDeletesOnlyIfAutomatic) {
  MaintainedCollection collection({.segment_rows = 4000});
  collection.UpsertRows(0, 4000);
  ASSERT_OK(collection.Compact());
  collection.DeleteRows(0, 1500);
  collection.UpsertRows(5000, 1);
  collection.GetNodes().RunFor(5min);
  EXPECT_THAT(GetRowCounts(collection.GetManifest()), ElementsAre(4000));
  EXPECT_EQ(CountUnmarkedRows(collection.GetManifest()), 2500);

  ASSERT_OK(collection.Call(&Service::UpdateCollection, kName,
                            SettingsUpdate{.auto_compaction = true}));
  collection.GetNodes().RunFor(5s);
  EXPECT_THAT(GetRowCounts(collection.GetManifest()),
              ::testing::UnorderedElementsAre(2500, 1));
  collection.VerifyRows();
}

TEST(RepairTest, MovesSegmentsAndLogReplicaOnlyAfterTheRepairDelay) {
  MaintainedCollection collection({});
  ASSERT_OK(collection.WaitForJob(
      collection.StartImport({collection.GenerateRows(0, 8000)})));
  SimulatedNodes& nodes = collection.GetNodes();
  const auto is_log_replica = [&](size_t node_index) {
    return std::ranges::count(
               collection.GetCollection().GetLog().GetStatus().replica_node_ids,
               nodes.GetNodeId(node_index)) > 0;
  };
  size_t victim = 0;
  while (victim == collection.GetClientIndex() || !is_log_replica(victim)) {
    ++victim;
  }
  const auto copy_counts = CountCopies(collection.GetManifest());
  for (int absence = 0; absence < 2; ++absence) {
    nodes.CrashNode(victim);
    nodes.RunFor(50s);
    nodes.StartNode(victim);
    nodes.RunFor(20s);
  }
  EXPECT_EQ(CountCopies(collection.GetManifest()), copy_counts);
  EXPECT_TRUE(is_log_replica(victim));

  nodes.CrashNode(victim);
  nodes.RunFor(70s);
  EXPECT_FALSE(
      CountCopies(collection.GetManifest()).contains(nodes.GetNodeId(victim)));
  EXPECT_FALSE(is_log_replica(victim));
  size_t second_victim = 0;
  while (second_victim == victim ||
         second_victim == collection.GetClientIndex()) {
    ++second_victim;
  }
  nodes.CrashNode(second_victim);
  collection.VerifyRows();
}

TEST(RepairTest, MovesSegmentsOfAnUnreachableNodeThatKeepsItsLease) {
  for (const bool is_controller : {false, true}) {
    MaintainedCollection collection({});
    ASSERT_OK(collection.WaitForJob(
        collection.StartImport({collection.GenerateRows(0, 4000)})));
    SimulatedNodes& nodes = collection.GetNodes();
    const size_t victim = is_controller ? collection.FindController().value()
                                        : GetThirdNode(collection);
    const auto count_victim_copies = [&] {
      return CountCopies(collection.GetManifest())[nodes.GetNodeId(victim)];
    };
    nodes.IsolateNodeFromPeers(victim);
    nodes.RunFor(60s);
    EXPECT_EQ(count_victim_copies(), 2);
    nodes.RunFor(20s);
    EXPECT_EQ(count_victim_copies(), 0);
    collection.VerifyRows();
  }
}

TEST(RepairTest, FollowsReplicationFactorInBothDirections) {
  MaintainedCollection collection({});
  WriteSegmentsAndTail(collection);
  for (const uint32_t replication_factor : {4, 2, 3}) {
    ASSERT_OK(collection.Call(
        &Service::UpdateCollection, kName,
        SettingsUpdate{.replication_factor = replication_factor}));
    collection.GetNodes().RunFor(5s);
    for (const auto& segment : collection.GetManifest().segments()) {
      EXPECT_EQ(segment.node_ids_size(), replication_factor);
    }
    collection.VerifyRows();
  }
}

TEST(RepairTest, FollowsAReplicationFactorThatIsLoweredDuringAFlush) {
  for (Duration delay = 0ms; delay < 400ms; delay += 20ms) {
    MaintainedCollection collection({});
    ASSERT_OK(collection.Call(&Service::UpdateCollection, kName,
                              SettingsUpdate{.replication_factor = 3}));
    collection.UpsertRows(0, 500);
    const auto job_id =
        collection.Call(&Service::StartCompaction, kName, /*is_full=*/false);
    collection.GetNodes().RunFor(delay);
    ASSERT_OK(collection.Call(&Service::UpdateCollection, kName,
                              SettingsUpdate{.replication_factor = 2}));
    ASSERT_OK(collection.WaitForJob(job_id));
    ASSERT_TRUE(collection.WaitForManifest(
        [](const auto& manifest) {
          return manifest.segments(0).node_ids_size() == 2;
        },
        5min))
        << "delay_ms=" << delay / 1ms;
  }
}

// Long delays give proposals an unknown outcome, and let them apply later.
TEST(UnreliableNetworkTest, JobsFinishAndLeakNoTransaction) {
  for (uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    MaintainedCollection collection({.seed = seed, .auto_compaction = true});
    WriteSegmentsAndTail(collection);
    const std::vector job_ids = {
        collection.StartImport({collection.GenerateRows(700, 1100)}),
        collection.Call(&Service::StartTraining, kName, 0),
        collection.Call(&Service::StartCompaction, kName, true)};
    SimulatedNodes& nodes = collection.GetNodes();
    nodes.GetNetwork().GetConditions() = {.loss_probability = 0.02,
                                          .duplication_probability = 0.1,
                                          .long_delay_probability = 0.3,
                                          .long_delay = {1s, 20s}};
    nodes.RunFor(90s);
    nodes.GetNetwork().GetConditions() = {};
    for (const auto& job_id : job_ids) EXPECT_OK(collection.WaitForJob(job_id));
    nodes.RunFor(2min);
    EXPECT_TRUE(HasNoTransaction(collection.GetManifest()));
    collection.VerifyRows();
  }
}

enum class JobKind : uint8_t { kFullCompaction, kTraining, kImport };
enum class Fault : uint8_t {
  kCrash,
  kRestart,
  kPause,
  kPartition,
  kPeerPartition
};

class JobFaultTest
    : public ::testing::TestWithParam<
          std::tuple<JobKind, Fault, /*is_on_controller=*/bool>> {
 protected:
  static absl::StatusOr<std::string> StartJob(
      MaintainedCollection& collection) {
    WriteSegmentsAndTail(collection);
    switch (std::get<JobKind>(GetParam())) {
      case JobKind::kFullCompaction:
        return collection.Call(&Service::StartCompaction, kName, true);
      case JobKind::kTraining:
        return collection.Call(&Service::StartTraining, kName, 5);
      case JobKind::kImport:
        return collection.StartImport({collection.GenerateRows(300, 1000),
                                       collection.GenerateRows(1250, 600)},
                                      collection.GenerateRows(0, 5));
    }
  }

  static void InjectFault(SimulatedNodes& nodes, size_t victim) {
    switch (std::get<Fault>(GetParam())) {
      case Fault::kCrash:
        return nodes.CrashNode(victim);
      case Fault::kRestart:
        return nodes.RestartNode(victim);
      case Fault::kPause:
        return nodes.PauseNode(victim);
      case Fault::kPartition:
        return nodes.IsolateNode(victim);
      case Fault::kPeerPartition:
        return nodes.IsolateNodeFromPeers(victim);
    }
  }
};

// A run depends only on its seed. So a first run without a fault measures the
// time until the job's last edit, and later runs inject the fault within it.
TEST_P(JobFaultTest, FinishesWithTheExpectedRowsAfterAFaultAtAnyStep) {
  constexpr int kStepCount = 12;
  Duration duration{};
  for (int step = -1; step <= kStepCount && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    MaintainedCollection collection({});
    SimulatedNodes& nodes = collection.GetNodes();
    const size_t victim = std::get<bool>(GetParam())
                              ? collection.FindController().value()
                              : GetThirdNode(collection);
    const auto job_id = StartJob(collection);
    if (step < 0) {
      const MonotonicTime start_time = nodes.GetTime();
      ASSERT_TRUE(collection.WaitForManifest(
          [](const proto::Manifest& manifest) {
            const proto::Job& job = *manifest.jobs().rbegin();
            return job.is_published() || IsFinished(job);
          },
          1min));
      duration = nodes.GetTime() - start_time;
      continue;
    }
    nodes.RunFor(duration * step / (kStepCount - 1));
    InjectFault(nodes, victim);
    const MonotonicTime fault_time = nodes.GetTime();
    collection.DeleteRows(0, 50);
    collection.UpsertRows(40, 20);
    EXPECT_OK(collection.WaitForJob(job_id));
    EXPECT_LT((nodes.GetTime() - fault_time) / 1s, 20);
    collection.VerifyRows();

    // A deposed controller that continues its procedure must change nothing.
    const uint64_t last_segment_id = collection.GetManifest().last_segment_id();
    nodes.ResumeNode(victim);
    nodes.HealPartitions();
    nodes.RunFor(15s);
    EXPECT_EQ(collection.GetManifest().last_segment_id(), last_segment_id);
    EXPECT_TRUE(HasNoTransaction(collection.GetManifest()));
    collection.VerifyRows();
  }
}

INSTANTIATE_TEST_SUITE_P(
    AllJobs, JobFaultTest,
    ::testing::Combine(::testing::Values(JobKind::kFullCompaction,
                                         JobKind::kTraining, JobKind::kImport),
                       ::testing::Values(Fault::kCrash, Fault::kRestart,
                                         Fault::kPause, Fault::kPartition,
                                         Fault::kPeerPartition),
                       ::testing::Bool()));

TEST(ImportUploadTest, RetainsNoManifestPerPart) {
  MaintainedCollection collection({});
  const std::vector parts(50, collection.GenerateRows(0, 1));
  ASSERT_OK(collection.UploadParts(collection.GetClientIndex(), parts));
  EXPECT_EQ(collection.GetManifest().jobs(0).parts_size(), 50);
  EXPECT_LT(collection.GetCollection().GetRetainedManifests().size(), 10);
}

}  // namespace
}  // namespace sivf
