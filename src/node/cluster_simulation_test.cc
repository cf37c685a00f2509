// Whole nodes under random faults, with clients that write, import, compact,
// train, back up and read. SIVF_FIRST_SEED=<seed> SIVF_SEED_COUNT=1 replays a
// seed and prints its faults and the nodes' messages.

#include <optional>
#include <string_view>
#include <utility>

#include "base/logging.h"
#include "node/simulated_clients.h"
#include "node/simulated_faults.h"
#include "node/simulated_files.h"
#include "node/simulated_limits.h"
#include "node/simulated_recreation.h"
#include "simulation/seed_range.h"

namespace sivf {
namespace {

constexpr uint64_t kDefaultSeedCount = 1000;
constexpr uint64_t kLostNodeSeedCount = 100;
constexpr uint64_t kTailBudgetSeedCount = 64;
constexpr int kFaultCount = 10;

// A few dozen writes cause checkpoints and trimming.
constexpr LogOptions kSmallLogOptions{.retained_bytes = 2000,
                                      .max_retained_bytes = 50'000,
                                      .batch_bytes = 1000,
                                      .checkpoint_chunk_bytes = 1000,
                                      .file_bytes = 4000};

// The configuration and the workloads that a seed selects.
struct RunPlan {
  explicit RunPlan(uint64_t seed) : node_count(3 + (seed % 3)) {
    if (seed % 2 == 1) options.log = kSmallLogOptions;
    options.controller.repair_delay = 3s;
    options.worker.scrub_period = 5s;
    if (seed % 5 == 4) options.coordinator.min_tail_part_bytes = 64;
    if (seed % 5 == 3) options.coordinator.max_extra_list_count = 0;
    if (seed % 7 == 0) operator_duration = 0s;
    if (seed % 7 == 1) {
      // Frequent scrubbing and rewriting would restore missing files by chance.
      operator_duration = 3s;
      auto_compaction = false;
      options.worker.scrub_period = WorkerOptions().scrub_period;
      fault_weights = {{"corrupt_files", 0}, {"remove_files", 6}};
    }
    if (seed % 8 == 1 && !IsFaultOmitted("size_limits")) {
      max_change_count = seed % 24 == 9 ? 128 : 4096;
      options.controller.state_limits.set_max_change_count(*max_change_count);
    }
    recreates_collection = seed % 11 < 2 && !IsFaultOmitted("recreation");
    if (recreates_collection) {
      // A replica that has not joined a new log counts as its one lost disk.
      fault_weights = {
          {"wipe_disk", 0}, {"corrupt_files", 0},     {"remove_files", 0},
          {"lose_node", 0}, {"duplicate_process", 0}, {"block_incoming", 8},
          {"heal", 12}};
    }
  }

  size_t node_count;
  NodeOptions options;
  Duration operator_duration = 1000h;
  bool auto_compaction = true;
  std::optional<uint64_t> max_change_count;
  bool recreates_collection = false;
  SimulatedFaults::Weights fault_weights;
};

class ClusterFaultRun {
 public:
  ClusterFaultRun(uint64_t seed, SimulationCoverage& coverage)
      : ClusterFaultRun(seed, RunPlan(seed), coverage) {}

  ClusterFaultRun(uint64_t seed, RunPlan plan, SimulationCoverage& coverage)
      : plan_(std::move(plan)),
        nodes_(seed, plan_.node_count, plan_.options, coverage) {}

  // Destroys the clients' tasks before the clients.
  ~ClusterFaultRun() { nodes_.GetLoop().Terminate(); }

  // Returns the number of events, which identifies the execution.
  uint64_t Run() {
    CreateCollection();
    StartClients();
    // The faults then surround the first automatic flush.
    if (plan_.operator_duration == 0s) nodes_.RunFor(25s);
    faults_.RunFaults(kFaultCount);
    caller_.StopClients();
    if (nodes_.GetRandom().GenerateBool(0.25)) faults_.RestartAllNodes();
    CheckProgress();
    clients_.CheckHistory();
    recreation_.CheckHistory();
    if (limits_.has_value()) limits_->CheckMessageSizes();
    CheckFiles();
    RecordCoverage();
    return nodes_.GetEventCount();
  }

 private:
  void CreateCollection() {
    proto::CollectionSettings settings;
    settings.set_dimension(SimulatedClients::kDimension);
    *settings.mutable_attributes() = SimulatedClients::GetSchema();
    settings.set_list_count(4);
    settings.set_segment_rows(8);
    settings.set_auto_compaction(plan_.auto_compaction);
    nodes_.CreateCollection(settings);
  }

  void StartClients() {
    clients_.StartClients(nodes_.GetTime() + plan_.operator_duration);
    if (plan_.recreates_collection) recreation_.StartClients();
    if (plan_.max_change_count.has_value()) {
      limits_.emplace(nodes_, caller_, *plan_.max_change_count).StartClients();
    }
  }

  void CheckProgress() {
    nodes_.WaitUntilAllAreReady();
    for (const size_t machine : nodes_.GetMachines()) {
      if (testing::Test::HasFailure()) return;
      EXPECT_TRUE(nodes_.RunTask(clients_.SearchAllRows(machine, {})))
          << "the last search failed on machine " << machine;
    }
  }

  // A lost reply leaves an import without a client, which takes minutes to
  // expire.
  void CheckFiles() {
    for (const size_t machine : nodes_.GetMachines()) {
      nodes_.WaitUntil(
          absl::StrFormat("machine %d has exactly its files", machine), [&] {
            const FileAudit audit =
                AuditFiles(nodes_, machine, nodes_.GetManifest(machine));
            return audit.missing_count == 0 && audit.unassigned_count == 0;
          });
    }
  }

  void RecordCoverage() {
    const size_t machine = nodes_.GetMachines().front();
    nodes_.CountCoverage("automatic flushes",
                         plan_.operator_duration == 0s &&
                             nodes_.GetManifest(machine).flushed_index() > 0);
    nodes_.CountCoverage("requested flushes",
                         nodes_.GetManifest(machine).flush_request_index() > 0);
    for (const auto& [path, bytes] :
         nodes_.GetFileSystem(machine).SaveImage()) {
      nodes_.CountCoverage("checkpoints", path.ends_with("/checkpoint"));
    }
  }

  const RunPlan plan_;
  SimulatedDeployment nodes_;
  SimulatedFaults faults_{nodes_, plan_.fault_weights};
  SimulatedCaller caller_{nodes_};
  SimulatedClients clients_{nodes_, caller_};
  SimulatedRecreation recreation_{nodes_, caller_};
  std::optional<SimulatedLimits> limits_;
};

// The parameter is the shard index.
using ClusterSimulationTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(, ClusterSimulationTest,
                         testing::Range(0, kSeedShardCount));

TEST_P(ClusterSimulationTest, KeepsPromisesUnderRandomFaults) {
  SimulationCoverage coverage;
  const bool is_full_run = RunSeeds(
      kDefaultSeedCount, GetParam(), [&](uint64_t seed, bool is_verbose) {
        SetMinimumSeverity(is_verbose ? Severity::kInfo : Severity::kFatal);
        ClusterFaultRun(seed, coverage).Run();
      });
  CheckCoverage(coverage, is_full_run,
                {"writes",
                 "imports",
                 "upserts during an import",
                 "deletes during an import",
                 "imports during an import",
                 "complete reads",
                 "partial reads",
                 "audited partial reads",
                 "jobs",
                 "backups",
                 "long backups",
                 "replaced nodes",
                 "replaced processes",
                 "refused duplicates",
                 "cut links of the controller",
                 "corrupt files",
                 "corrupt temporary files",
                 "disks lost after the removal of files",
                 "catalogs lost with all processes",
                 "dropped collections",
                 "rejected writes",
                 "applied writes without an acknowledgment",
                 "writes refused at a limit",
                 "checkpoints",
                 "checkpoints larger than a message",
                 "automatic flushes"});

  // The harness alone draws this fault, about seven times per shard. A shard
  // whose seeds miss it by chance runs further ones, which no other shard has.
  constexpr std::string_view kRareFault = "cut links between other nodes";
  constexpr uint64_t kFirstFurtherSeed = uint64_t{1} << 32;
  constexpr uint64_t kMaxFurtherSeedCount = 100;
  for (uint64_t i = 0; is_full_run && coverage[kRareFault] == 0 &&
                       i < kMaxFurtherSeedCount && !HasFailure();
       ++i) {
    const uint64_t seed =
        kFirstFurtherSeed + (GetParam() * kMaxFurtherSeedCount) + i;
    SCOPED_TRACE(absl::StrFormat("SIVF_FIRST_SEED=%d SIVF_SEED_COUNT=1", seed));
    ClusterFaultRun(seed, coverage).Run();
  }
  EXPECT_TRUE(!is_full_run || coverage[kRareFault] > 0) << "no " << kRareFault;
}

TEST_P(ClusterSimulationTest, LosesNoWriteWhenNodesRestartBesideALostOne) {
  SimulationCoverage coverage;
  const bool is_full_run = RunSeeds(
      kLostNodeSeedCount, GetParam(), [&](uint64_t seed, bool is_verbose) {
        SetMinimumSeverity(is_verbose ? Severity::kInfo : Severity::kFatal);
        RunPlan plan(seed);
        plan.recreates_collection = false;
        plan.fault_weights["restart_beside_lost_node"] = 12;
        ClusterFaultRun(seed, plan, coverage).Run();
      });
  CheckCoverage(coverage, is_full_run, {"restarts beside a lost replica"});
}

TEST_P(ClusterSimulationTest, KeepsPromisesWhileTailsFillTheirBudget) {
  SimulationCoverage coverage;
  const bool is_full_run = RunSeeds(
      kTailBudgetSeedCount, GetParam(), [&](uint64_t seed, bool is_verbose) {
        SetMinimumSeverity(is_verbose ? Severity::kInfo : Severity::kFatal);
        RunPlan plan(seed);
        plan.auto_compaction = true;
        plan.options.coordinator.max_tail_bytes = 4000;
        ClusterFaultRun(seed, plan, coverage).Run();
      });
  CheckCoverage(coverage, is_full_run, {"requested flushes"});
}

TEST_P(ClusterSimulationTest, ReplaysSeedIdentically) {
  SetMinimumSeverity(Severity::kFatal);
  SimulationCoverage coverage;
  const uint64_t seed = GetParam();
  EXPECT_EQ(ClusterFaultRun(seed, coverage).Run(),
            ClusterFaultRun(seed, coverage).Run());
}

}  // namespace
}  // namespace sivf
