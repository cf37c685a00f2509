// Whole nodes under random faults, with clients that write, import, compact,
// train, back up and read. SIVF_FIRST_SEED=<seed> SIVF_SEED_COUNT=1 replays a
// seed and prints its faults and the nodes' messages.

#include <iostream>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/logging.h"
#include "base/test_support.h"
#include "metadata/manifest.h"
#include "node/simulated_clients.h"
#include "node/simulated_files.h"
#include "simulation/seed_range.h"

namespace sivf {
namespace {

constexpr uint64_t kDefaultSeedCount = 1000;
constexpr int kFaultCount = 10;
constexpr Duration kRepairDelay = 3s;
constexpr Duration kRecoveryTimeout = 10min;

// A few dozen writes cause checkpoints and trimming.
constexpr LogOptions kSmallLogOptions{.retained_bytes = 2000,
                                      .max_retained_bytes = 50'000,
                                      .batch_bytes = 1000,
                                      .checkpoint_chunk_bytes = 1000,
                                      .file_bytes = 4000};

NodeOptions MakeNodeOptions(uint64_t seed) {
  NodeOptions options;
  if (seed % 2 == 1) options.log = kSmallLogOptions;
  options.controller.repair_delay = kRepairDelay;
  options.worker.scrub_period = 5s;
  if (seed % 5 == 4) options.coordinator.min_tail_part_bytes = 64;
  if (seed % 5 == 3) options.coordinator.max_extra_list_count = 0;
  return options;
}

bool IsPublished(const proto::Manifest& manifest, std::string_view file_name) {
  const auto has_name = [&](const proto::FileReference& file) {
    return GetFileKey(file).GetFileName() == file_name;
  };
  return std::ranges::any_of(manifest.models(), has_name,
                             &proto::ModelInfo::file) ||
         std::ranges::any_of(manifest.segments(), [&](const auto& segment) {
           return has_name(segment.file()) ||
                  (segment.has_delete_bitmap() &&
                   has_name(segment.delete_bitmap()));
         });
}

// How often the runs reached the states that the checks depend on.
struct Coverage {
  SimulatedClients::Counts clients;
  size_t replaced_node_count = 0;
  size_t corrupt_file_count = 0;
  size_t corrupt_temporary_file_count = 0;
  size_t checkpoint_count = 0;
  size_t automatic_flush_count = 0;
};

class ClusterFaultRun {
 public:
  ClusterFaultRun(uint64_t seed, Coverage& coverage)
      : coverage_(coverage),
        has_operator_(seed % 7 != 0),
        nodes_(seed, 3 + (seed % 3), MakeNodeOptions(seed)),
        random_(nodes_.GetRandom()),
        clients_(nodes_, coverage.clients),
        disk_images_(nodes_.GetNodeCount()) {}

  // Destroys the clients' tasks before the clients.
  ~ClusterFaultRun() { nodes_.GetLoop().Terminate(); }

  // Returns the number of events, which identifies the execution.
  uint64_t Run() {
    CreateCollection();
    clients_.StartClients(has_operator_);
    // The faults then surround the first automatic flush.
    if (!has_operator_) nodes_.RunFor(25s);
    for (int i = 0; i < kFaultCount && !testing::Test::HasFailure(); ++i) {
      nodes_.RunFor(random_.GenerateDuration({10ms, 2500ms}));
      InjectFault(random_.GenerateIndex(nodes_.GetNodeCount()));
    }
    nodes_.RunFor(1s);
    AwaitRepair();
    CheckProgress();
    clients_.CheckHistory();
    if (!testing::Test::HasFailure()) CheckFiles();
    RecordCoverage();
    return nodes_.GetEventCount();
  }

 private:
  void CreateCollection() {
    ASSERT_TRUE(nodes_.WaitUntilReady());
    proto::CollectionSettings settings;
    settings.set_dimension(SimulatedClients::kDimension);
    *settings.mutable_attributes() = SimulatedClients::GetSchema();
    settings.set_list_count(4);
    settings.set_segment_rows(8);
    settings.set_auto_compaction(true);
    ASSERT_OK(nodes_.Call(0, &Service::CreateCollection,
                          SimulatedClients::kName, settings));
  }

  void ReportFault(std::string_view fault, size_t node) const {
    LogInfo("at %d ms: %s (n%d)", nodes_.GetTime().time_since_epoch() / 1ms,
            fault, node);
  }

  SimulatedNodes::CrashMode ChooseCrashMode() {
    return random_.GenerateBool() ? SimulatedNodes::CrashMode::kPowerLoss
                                  : SimulatedNodes::CrashMode::kProcessKill;
  }

  void InjectFault(size_t node) {
    const size_t fault = random_.GenerateIndex(16);
    // While a log replica is lost, the restart of another one leaves no
    // recovered majority. The log then waits for an operator, as specified.
    const bool stops_process = fault <= 2;
    if (node == lost_node_ || (stops_process && is_log_replica_lost_)) {
      AwaitRepair();
    }
    switch (fault) {
      case 0:
        ReportFault("crash", node);
        nodes_.CrashNode(node, ChooseCrashMode());
        break;
      case 1:
        ReportFault("restart", node);
        nodes_.RestartNode(node, ChooseCrashMode());
        disk_images_[node] = nodes_.GetFileSystem(node).SaveImage();
        break;
      case 2:
        ReportFault("restart all", node);
        for (size_t i = 0; i < nodes_.GetNodeCount(); ++i) {
          if (i != lost_node_) nodes_.RestartNode(i, ChooseCrashMode());
        }
        break;
      case 3:
        ReportFault("pause", node);
        nodes_.PauseNode(node);
        break;
      case 4:
        ReportFault("isolate", node);
        nodes_.IsolateNode(node);
        break;
      case 5:
        ReportFault("block one link", node);
        nodes_.GetNetwork().BlockLink(
            SimulatedNodes::GetNodeId(node),
            SimulatedNodes::GetNodeId((node + 1) % nodes_.GetNodeCount()));
        break;
      case 6:
        ReportFault("degrade the network", node);
        nodes_.GetNetwork().GetConditions() = {.delay = {50us, 20ms},
                                               .loss_probability = 0.02,
                                               .duplication_probability = 0.05,
                                               .long_delay_probability = 0.02};
        break;
      case 7:
        ReportFault("stop the store", node);
        nodes_.GetStore().SetAvailable(false);
        break;
      case 8:
        ReportFault("fail writes or syncs", node);
        nodes_.GetFileSystem(node).SetDiskFull(random_.GenerateBool());
        nodes_.GetFileSystem(node).SetSyncFailing(random_.GenerateBool());
        break;
      case 9:
        DamageDisk(node);
        break;
      case 10:
        CorruptFiles(node);
        break;
      case 11:
        LoseNode(node);
        break;
      default:
        ReportFault("heal", node);
        HealFaults();
    }
  }

  // Two copies survive one damaged disk, so each damage awaits the last repair.
  void BeginDamage() {
    if (std::exchange(has_damaged_disk_, true)) AwaitRepair();
  }

  void AwaitRepair() {
    HealFaults();
    if (lost_node_.has_value()) ReplaceLostNode();
    ASSERT_TRUE(nodes_.WaitUntilReady(kRecoveryTimeout)) << DescribeNodes();
    // Readiness does not cover a corruption that only scrubbing finds, which
    // may also be in a file that is not published yet.
    if (const auto node = std::exchange(corrupt_node_, std::nullopt)) {
      WaitUntil("the corrupt files are repaired or removed", [&] {
        const auto files = ReadWorkerFiles(nodes_, *node);
        // The audit covers the published files.
        std::erase_if(corrupt_temporary_names_, [&](const std::string& name) {
          return IsPublished(GetManifest(*node), name) ||
                 (!files.contains(name) && !files.contains(name + ".tmp"));
        });
        return corrupt_temporary_names_.empty() &&
               std::ranges::find_first_of(files, corrupt_files_) ==
                   files.end() &&
               AuditFiles(nodes_, *node, GetManifest(*node)).missing_count == 0;
      });
    }
  }

  // A file is written within milliseconds, so a random time would rarely hit
  // one.
  void WaitForTemporaryFile(size_t node) {
    const auto is_temporary = [](const auto& file) {
      return file.first.ends_with(".tmp") && !file.second.empty();
    };
    const MonotonicTime deadline = nodes_.GetTime() + 1s;
    while (nodes_.GetTime() < deadline &&
           std::ranges::none_of(ReadWorkerFiles(nodes_, node), is_temporary)) {
      nodes_.RunFor(2ms);
    }
  }

  // Inverts a byte in about half of the files. The log reads its files only at
  // a start, so they are corrupted only together with a restart.
  void CorruptFiles(size_t node) {
    BeginDamage();
    const bool restarts = random_.GenerateBool();
    if (!restarts) WaitForTemporaryFile(node);
    ReportFault(restarts ? "corrupt and restart" : "corrupt", node);
    corrupt_node_ = node;
    if (restarts) nodes_.CrashNode(node);
    MemoryFileSystem& disk = nodes_.GetFileSystem(node);
    const auto intact_files = ReadWorkerFiles(nodes_, node);
    for (const auto& [path, bytes] : disk.SaveImage()) {
      const bool is_eligible = path.starts_with("/data/files/") ||
                               (restarts && path.starts_with("/data/logs/"));
      if (!is_eligible || !bytes || bytes->empty() || random_.GenerateBool()) {
        continue;
      }
      EXPECT_OK(disk.CorruptByte(path, random_.GenerateIndex(bytes->size())));
      ++coverage_.corrupt_file_count;
      if (path.starts_with("/data/files/") && path.ends_with(".tmp")) {
        corrupt_temporary_names_.push_back(Path(path).stem());
        ++coverage_.corrupt_temporary_file_count;
      }
    }
    corrupt_files_ = ReadWorkerFiles(nodes_, node);
    std::erase_if(corrupt_files_, [&](const auto& file) {
      return file.second == intact_files.at(file.first);
    });
    if (restarts) nodes_.StartNode(node);
  }

  // The node stays down until the others have taken over all of its data.
  void LoseNode(size_t node) {
    if (nodes_.GetNodeCount() <= kLogReplicaCount) return;
    // A lost replica cannot vote, so the others must have recovered.
    AwaitRepair();
    has_damaged_disk_ = true;
    ReportFault("lose", node);
    lost_node_ = node;
    const LogStatus log = GetOnlyCollection(nodes_, node).GetLog().GetStatus();
    is_log_replica_lost_ =
        !log.is_stable ||
        std::ranges::count(log.replica_node_ids, nodes_.GetNodeId(node)) > 0;
    nodes_.CrashNode(node);
    nodes_.GetFileSystem(node).Wipe();
  }

  void ReplaceLostNode() {
    const NodeId lost_id = SimulatedNodes::GetNodeId(*lost_node_);
    const size_t observer = (*lost_node_ + 1) % nodes_.GetNodeCount();
    WaitUntil("the data of " + lost_id + " has moved", [&] {
      if (!nodes_.GetService(observer).CheckReadiness().ok()) return false;
      const LogStatus log =
          GetOnlyCollection(nodes_, observer).GetLog().GetStatus();
      return log.is_stable &&
             std::ranges::count(log.replica_node_ids, lost_id) == 0 &&
             std::ranges::none_of(GetManifest(observer).segments(),
                                  [&](const auto& segment) {
                                    return IsHolder(segment, lost_id);
                                  });
    });
    ++coverage_.replaced_node_count;
    is_log_replica_lost_ = false;
    nodes_.StartNode(*std::exchange(lost_node_, std::nullopt));
  }

  void DamageDisk(size_t node) {
    BeginDamage();
    const bool is_wipe = random_.GenerateBool();
    ReportFault(is_wipe ? "wipe" : "roll back", node);
    nodes_.CrashNode(node);
    nodes_.GetFileSystem(node).RestoreImage(is_wipe ? MemoryFileSystem::Image{}
                                                    : disk_images_[node]);
    nodes_.StartNode(node);
  }

  void HealFaults() {
    nodes_.HealPartitions();
    nodes_.GetNetwork().GetConditions() = {};
    nodes_.GetStore().SetAvailable(true);
    for (size_t i = 0; i < nodes_.GetNodeCount(); ++i) {
      nodes_.GetFileSystem(i).SetDiskFull(false);
      nodes_.GetFileSystem(i).SetSyncFailing(false);
      nodes_.ResumeNode(i);
      if (!nodes_.IsRunning(i) && i != lost_node_) nodes_.StartNode(i);
    }
  }

  void CheckProgress() {
    clients_.StopClients();
    ASSERT_TRUE(nodes_.RunUntil([&] { return clients_.HaveClientsEnded(); },
                                kRecoveryTimeout))
        << DescribeNodes();
    ASSERT_TRUE(nodes_.WaitUntilReady(kRecoveryTimeout)) << DescribeNodes();
    for (size_t i = 0; i < nodes_.GetNodeCount(); ++i) {
      EXPECT_TRUE(nodes_.RunTask(clients_.SearchAllRows(i, {}))) << "n" << i;
    }
  }

  std::string DescribeNodes() {
    std::string text;
    for (size_t i = 0; i < nodes_.GetNodeCount(); ++i) {
      if (!nodes_.IsRunning(i)) continue;
      absl::StrAppendFormat(&text, "n%d: %s\n", i,
                            nodes_.GetService(i).CheckReadiness().ToString());
    }
    return text + GetManifest(lost_node_ == 0 ? 1 : 0).ShortDebugString();
  }

  const proto::Manifest& GetManifest(size_t node) {
    return *GetOnlyCollection(nodes_, node).GetLatestSnapshot().manifest;
  }

  // For conditions that are too expensive to evaluate after every event.
  void WaitUntil(std::string_view description,
                 absl::FunctionRef<bool()> condition) {
    const MonotonicTime deadline = nodes_.GetTime() + kRecoveryTimeout;
    while (!testing::Test::HasFailure() && !condition()) {
      ASSERT_TRUE(nodes_.GetTime() < deadline)
          << "timed out waiting until " << description << '\n'
          << DescribeNodes();
      nodes_.RunFor(500ms);
    }
  }

  // A lost reply leaves an import without a client, which takes minutes to
  // expire.
  void CheckFiles() {
    for (size_t node = 0; node < nodes_.GetNodeCount(); ++node) {
      WaitUntil(absl::StrFormat("n%d has exactly its files", node), [&] {
        const FileAudit audit = AuditFiles(nodes_, node, GetManifest(node));
        return audit.missing_count == 0 && audit.unassigned_count == 0;
      });
    }
  }

  void RecordCoverage() {
    if (!has_operator_ && GetManifest(0).flushed_index() > 0) {
      ++coverage_.automatic_flush_count;
    }
    for (const auto& [path, bytes] : nodes_.GetFileSystem(0).SaveImage()) {
      if (path.ends_with("/checkpoint")) ++coverage_.checkpoint_count;
    }
  }

  Coverage& coverage_;
  const bool has_operator_;
  SimulatedNodes nodes_;
  Random& random_;
  SimulatedClients clients_;
  std::vector<MemoryFileSystem::Image> disk_images_;
  bool has_damaged_disk_ = false;
  std::optional<size_t> corrupt_node_;
  std::map<std::string, std::string> corrupt_files_;  // Of `corrupt_node_`.
  // The final names of those that were still being written.
  std::vector<std::string> corrupt_temporary_names_;
  std::optional<size_t> lost_node_;
  bool is_log_replica_lost_ = false;
};

// The parameter is the shard index.
using ClusterSimulationTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(, ClusterSimulationTest,
                         testing::Range(0, kSeedShardCount));

TEST_P(ClusterSimulationTest, KeepsPromisesUnderRandomFaults) {
  Coverage coverage;
  const bool is_full_run = RunSeeds(
      kDefaultSeedCount, GetParam(), [&](uint64_t seed, bool is_verbose) {
        SetMinimumSeverity(is_verbose ? Severity::kInfo : Severity::kFatal);
        ClusterFaultRun(seed, coverage).Run();
      });
  const SimulatedClients::Counts& counts = coverage.clients;
  for (const auto& [name, count] : std::map<std::string_view, size_t>{
           {"writes", counts.write_count},
           {"imports", counts.import_count},
           {"complete reads", counts.read_count},
           {"partial reads", counts.partial_read_count},
           {"audited partial reads", counts.audited_partial_read_count},
           {"jobs", counts.job_count},
           {"backups", counts.backup_count},
           {"long backups", counts.long_backup_count},
           {"replaced nodes", coverage.replaced_node_count},
           {"corrupt files", coverage.corrupt_file_count},
           {"corrupt temporary files", coverage.corrupt_temporary_file_count},
           {"checkpoints", coverage.checkpoint_count},
           {"automatic flushes", coverage.automatic_flush_count}}) {
    std::cout << name << ": " << count << '\n';
    EXPECT_TRUE(count > 0 || !is_full_run) << "no " << name;
  }
}

TEST_P(ClusterSimulationTest, ReplaysSeedIdentically) {
  SetMinimumSeverity(Severity::kFatal);
  Coverage coverage;
  const uint64_t seed = GetParam();
  EXPECT_EQ(ClusterFaultRun(seed, coverage).Run(),
            ClusterFaultRun(seed, coverage).Run());
}

}  // namespace
}  // namespace sivf
