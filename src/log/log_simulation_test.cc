// Runs the production classes under random faults. A failure names its seed;
// SIVF_FIRST_SEED=<seed> SIVF_SEED_COUNT=1 replays it and prints the faults.

#include <array>
#include <iostream>
#include <map>
#include <tuple>
#include <vector>

#include "base/test_support.h"
#include "log/log_fault_run.h"
#include "simulation/seed_range.h"

namespace sivf {
namespace {

constexpr uint64_t kDefaultSeedCount = 2000;
constexpr size_t kResumedLeaderCount = 4;
constexpr size_t kRoundCount = 3;

// Sequences of faults that random ones rarely form.
class DirectedFaultRun : public FaultRun {
 public:
  using FaultRun::FaultRun;

  // A deposed leader can only do harm between a replica's vote and the first
  // commit of its successor. Faults at random times miss those milliseconds.
  void RunWithResumedLeaders() {
    StartRequest();
    for (size_t i = 0; i < kResumedLeaderCount; ++i) {
      cluster_.RunFor(500ms);
      ASSERT_TRUE(cluster_.WaitUntilCaughtUp());
      ResumeLeaderDuringElection();
    }
    HealAndCheck();
  }

  // Leaders resign and replicas discard unsynced entries only while most disks
  // are full.
  void RunWithFullDisks() {
    StartRequest();
    for (size_t i = 0; i < kFaultCount; ++i) {
      for (const size_t node : GetCurrentNodes()) {
        const bool is_full = i % 2 == 1 && random_.GenerateBool(0.7);
        if (is_full) Trace("fill the disk of", node);
        cluster_.GetFileSystem(node).SetDiskFull(is_full);
      }
      RunForRandomDuration();
      if (random_.GenerateBool(0.4)) InjectFault();
      cluster_.RunFor(random_.GenerateDuration({0ms, 1500ms}));
    }
    HealAndCheck();
  }

  // After each replacement, the former process and one replica are cut off from
  // the new process and the other replica, and both sides get requests.
  void RunWithReplacedProcesses() {
    StartRequest();
    for (size_t i = 0; i < kRoundCount; ++i) {
      ASSERT_NO_FATAL_FAILURE(HealAndWaitForRepair());
      const auto [old_node, old_peer, new_peer] = ShuffleReplicas();
      if (random_.GenerateBool(0.3)) {
        Trace("isolate", old_peer);
        cluster_.IsolateNode(old_peer);
        RunForRandomDuration();
      }
      if (random_.GenerateBool(0.8)) cluster_.PauseNode(old_node);
      const size_t new_node = StartReplacement(old_node);
      if (random_.GenerateBool(0.3)) RestartNode();
      if (random_.GenerateBool(0.3)) {
        RestartAndWaitForElection(new_peer, new_node);
      } else {
        RunForRandomDuration();
      }
      Trace("partition the replacement and", new_peer);
      cluster_.HealPartitions();
      cluster_.PartitionNodes({new_node, new_peer});
      if (random_.GenerateBool()) {
        for (const size_t node : {new_node, new_peer}) {
          cluster_.GetStore().SetReachable(cluster_.GetHostName(node), false);
        }
      }
      cluster_.ResumeNode(old_node);
      cluster_.RunFor(2s);
    }
    HealAndCheck();
  }

  // One replica is excluded. Around its return, another is cut off, and the
  // third loses its disk or rolls it back to the time of the exclusion.
  void RunWithExcludedReplicas() {
    StartRequest();
    for (size_t i = 0; i < kRoundCount; ++i) {
      ASSERT_NO_FATAL_FAILURE(HealAndWaitForRepair());
      const auto [excluded, damaged, intact] = ShuffleReplicas();
      Trace("isolate", excluded);
      cluster_.IsolateNode(excluded);
      WaitForExclusion();
      SaveImages();
      if (random_.GenerateBool(0.7)) {
        Trace("heal");
        cluster_.HealPartitions();
        // The store's record would reveal a rollback, too.
        cluster_.GetStore().SetAvailable(random_.GenerateBool(0.3));
        cluster_.RunFor(random_.GenerateDuration({0ms, 200ms}));
        Trace("isolate", intact);
        cluster_.IsolateNode(intact);
        RunForRandomDuration();
        cluster_.HealPartitions();
        cluster_.IsolateNode(excluded);
      } else {
        RunForRandomDuration();
      }
      if (random_.GenerateBool()) {
        Trace("restart", intact);
        cluster_.RestartNode(intact, PickCrashMode());
      }
      RestartWithDamagedDisk(damaged);
      cluster_.GetStore().SetAvailable(true);
      cluster_.RunFor(2s);
    }
    HealAndCheck();
  }

  // One replica fails or lags in some way, and the other two are rolled back
  // at a random moment. The log must wait, or serve every acknowledged entry.
  void RunWithRolledBackPair() {
    StartRequest();
    ASSERT_NO_FATAL_FAILURE(HealAndWaitForRepair());
    const auto [third, first, second] = ShuffleReplicas();
    const auto degrade_third = [&] {
      Trace("degrade", third);
      if (random_.GenerateBool(0.3)) cluster_.IsolateNodeFromPeers(third);
      if (random_.GenerateBool(0.3)) cluster_.PauseNode(third);
      if (random_.GenerateBool(0.3)) cluster_.CrashNode(third, PickCrashMode());
      cluster_.GetFileSystem(third).SetSyncFailing(random_.GenerateBool(0.3));
      RunForRandomDuration();
    };
    degrade_third();
    SaveImages();
    if (random_.GenerateBool()) Heal();
    RunForRandomDuration();
    if (random_.GenerateBool()) degrade_third();
    if (random_.GenerateBool()) cluster_.CrashNode(third, PickCrashMode());
    for (const size_t node : {first, second}) {
      Trace("roll back", node);
      cluster_.CrashNode(node, PickCrashMode());
      cluster_.GetFileSystem(node).RestoreImage(disk_images_[node]);
    }
    for (const size_t node : {first, second}) cluster_.StartNode(node);
    // The reads and the state machines check whatever the log serves.
    cluster_.RunFor(2s);
    Heal();
    cluster_.RunFor(3s);
  }

 private:
  void HealAndWaitForRepair() {
    Heal();
    cluster_.RunFor(400ms);
    // A former process that still counts may lead until it stops.
    if (!IsRepaired()) StopFormerProcesses();
    for (int i = 0; i < 100 && !IsRepaired(); ++i) cluster_.RunFor(200ms);
    ASSERT_TRUE(IsRepaired());
  }

  // Returns before the first entry of the next epoch has reached the third
  // replica, if either node wins the election.
  void RestartAndWaitForElection(size_t node, size_t other_node) {
    const uint64_t epoch = cluster_.GetStoredRecord().epoch();
    Trace("restart", node);
    cluster_.RestartNode(node, PickCrashMode());
    const auto has_new_configuration = [&](size_t replica) {
      return cluster_.IsRunning(replica) &&
             !cluster_.GetLog(replica).GetStatus().is_stable;
    };
    std::ignore = cluster_.RunUntil(
        [&] {
          return cluster_.GetStoredRecord().epoch() > epoch &&
                 (has_new_configuration(node) ||
                  has_new_configuration(other_node));
        },
        2s);
  }

  void RunForRandomDuration() {
    cluster_.RunFor(random_.GenerateDuration(
        {0ms, random_.GenerateBool() ? 300ms : 5000ms}));
  }

  std::array<size_t, 3> ShuffleReplicas() {
    const std::vector<size_t> replicas =
        cluster_.GetReplicaIndexes(GetCurrentNodes()[0]);
    const size_t first = random_.GenerateIndex(3);
    const size_t step = 1 + random_.GenerateIndex(2);
    return {replicas[first], replicas[(first + step) % 3],
            replicas[(first + 2 * step) % 3]};
  }

  void ResumeLeaderDuringElection() {
    const size_t leader = cluster_.GetReplicaIndexes(0)[0];
    const uint64_t epoch = cluster_.GetStoredRecord().epoch();
    Trace("pause leader", leader);
    cluster_.PauseNode(leader);
    ASSERT_TRUE(cluster_.RunUntil(
        [&] { return cluster_.GetStoredRecord().epoch() > epoch; }, 10s));
    cluster_.RunFor(random_.GenerateDuration({0ms, 15ms}));
    Trace("resume leader", leader);
    cluster_.ResumeNode(leader);
    StartAppend(leader);
  }
};

// The parameter is the shard index.
using LogSimulationTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(, LogSimulationTest,
                         testing::Range(0, kSeedShardCount));

TEST_P(LogSimulationTest, UpholdsInvariantsUnderRandomFaults) {
  Coverage coverage;
  const bool is_full_run = RunSeeds(
      kDefaultSeedCount, GetParam(), [&](uint64_t seed, bool is_verbose) {
        FaultRun(seed, is_verbose, coverage).Run();
      });
  for (const auto& [name, count] : std::map<std::string_view, size_t>{
           {"acknowledged appends", coverage.acknowledged_count},
           {"refused appends", coverage.refused_count},
           {"reads", coverage.read_count},
           {"replacements", coverage.replacement_count},
           {"replaced processes", coverage.replaced_process_count},
           {"exclusions", coverage.exclusion_count},
           {"damaged disks", coverage.damaged_disk_count},
           {"store regressions", coverage.store_regression_count},
           {"restored checkpoints", coverage.restore_count}}) {
    std::cout << name << ": " << count << '\n';
    EXPECT_TRUE(count > 0 || !is_full_run) << "no " << name;
  }
}

TEST_P(LogSimulationTest, FencesDeposedLeadersUnderRandomFaults) {
  Coverage coverage;
  RunSeeds(
      /*default_count=*/500, GetParam(), [&](uint64_t seed, bool is_verbose) {
        DirectedFaultRun(seed, is_verbose, coverage).RunWithResumedLeaders();
      });
}

TEST_P(LogSimulationTest, DiscardsNoCommittedEntryWhileDisksAreFull) {
  Coverage coverage;
  RunSeeds(
      /*default_count=*/200, GetParam(), [&](uint64_t seed, bool is_verbose) {
        DirectedFaultRun(seed, is_verbose, coverage).RunWithFullDisks();
      });
}

TEST_P(LogSimulationTest, FencesReplacedProcesses) {
  Coverage coverage;
  RunSeeds(
      /*default_count=*/200, GetParam(), [&](uint64_t seed, bool is_verbose) {
        DirectedFaultRun(seed, is_verbose, coverage).RunWithReplacedProcesses();
      });
}

TEST_P(LogSimulationTest, RetainsEntriesWhenADiskIsDamagedAroundAnExclusion) {
  Coverage coverage;
  RunSeeds(
      /*default_count=*/200, GetParam(), [&](uint64_t seed, bool is_verbose) {
        DirectedFaultRun(seed, is_verbose, coverage).RunWithExcludedReplicas();
      });
}

TEST_P(LogSimulationTest, LosesNoEntrySilentlyWhenTwoDisksAreRolledBack) {
  Coverage coverage;
  RunSeeds(
      /*default_count=*/200, GetParam(), [&](uint64_t seed, bool is_verbose) {
        DirectedFaultRun(seed, is_verbose, coverage).RunWithRolledBackPair();
      });
}

TEST_P(LogSimulationTest, ReplaysASeedIdentically) {
  Coverage coverage;
  const uint64_t seed = GetParam();
  EXPECT_EQ(FaultRun(seed, /*is_verbose=*/false, coverage).Run(),
            FaultRun(seed, /*is_verbose=*/false, coverage).Run());
}

}  // namespace
}  // namespace sivf
