// Whole nodes under random faults, with clients that write, import, compact,
// train and read. SIVF_FIRST_SEED=<seed> SIVF_SEED_COUNT=1 replays a seed and
// prints its faults and the nodes' messages.

#include <iostream>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/logging.h"
#include "base/test_support.h"
#include "metadata/manifest.h"
#include "node/simulated_clients.h"
#include "simulation/seed_range.h"

namespace sivf {
namespace {

constexpr uint64_t kDefaultSeedCount = 1000;
constexpr int kFaultCount = 10;
constexpr Duration kRepairDelay = 3s;
constexpr Duration kRecoveryTimeout = 10min;

NodeOptions MakeNodeOptions() {
  NodeOptions options;
  options.controller.repair_delay = kRepairDelay;
  options.worker.scrub_period = 5s;
  return options;
}

class ClusterFaultRun {
 public:
  ClusterFaultRun(uint64_t seed, SimulatedClients::Counts& counts)
      : nodes_(seed, 3 + (seed % 3), MakeNodeOptions()),
        random_(nodes_.GetRandom()),
        clients_(nodes_, counts),
        disk_images_(nodes_.GetNodeCount()) {}

  // Destroys the clients' tasks before the clients.
  ~ClusterFaultRun() { nodes_.GetLoop().Terminate(); }

  // Returns the number of events, which identifies the execution.
  uint64_t Run() {
    CreateCollection();
    clients_.StartClients();
    for (int i = 0; i < kFaultCount; ++i) {
      nodes_.RunFor(random_.GenerateDuration({10ms, 2500ms}));
      InjectFault(random_.GenerateIndex(nodes_.GetNodeCount()));
    }
    nodes_.RunFor(1s);
    HealFaults();
    CheckProgress();
    clients_.CheckHistory();
    if (!testing::Test::HasFailure()) CheckFiles();
    return nodes_.GetEventCount();
  }

 private:
  void CreateCollection() {
    ASSERT_TRUE(nodes_.WaitUntilReady());
    proto::CollectionSettings settings;
    settings.set_dimension(SimulatedClients::kDimension);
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
    switch (random_.GenerateIndex(14)) {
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
          nodes_.RestartNode(i, ChooseCrashMode());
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
      default:
        ReportFault("heal", node);
        HealFaults();
    }
  }

  // Two copies survive one damaged disk, so each damage awaits the last repair.
  void DamageDisk(size_t node) {
    if (has_damaged_disk_) {
      HealFaults();
      ASSERT_TRUE(nodes_.WaitUntilReady(kRecoveryTimeout)) << DescribeNodes();
    }
    has_damaged_disk_ = true;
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
      if (!nodes_.IsRunning(i)) nodes_.StartNode(i);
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
      absl::StrAppendFormat(&text, "n%d: %s\n", i,
                            nodes_.GetService(i).CheckReadiness().ToString());
    }
    return text + GetManifest().ShortDebugString();
  }

  const proto::Manifest& GetManifest() {
    return *nodes_.GetNode(0)
                .GetRegistry()
                .GetCollections()
                .begin()
                ->second->GetLatestSnapshot()
                .manifest;
  }

  // Returns whether the node stores as many files as the manifest assigns to
  // it.
  bool HasExactlyAssignedFiles(size_t node) {
    size_t expected_count = GetManifest().models_size();
    for (const proto::SegmentInfo& segment : GetManifest().segments()) {
      if (IsHolder(segment, SimulatedNodes::GetNodeId(node))) {
        expected_count += segment.has_delete_bitmap() ? 2 : 1;
      }
    }
    size_t file_count = 0;
    for (const auto& [path, bytes] : nodes_.GetFileSystem(node).SaveImage()) {
      if (bytes.has_value() && path.starts_with("/data/files/")) ++file_count;
    }
    return file_count == expected_count;
  }

  // A lost reply leaves an import without a client, which takes minutes to
  // expire.
  void CheckFiles() {
    const MonotonicTime deadline = nodes_.GetTime() + kRecoveryTimeout;
    for (size_t node = 0; node < nodes_.GetNodeCount(); ++node) {
      while (!HasExactlyAssignedFiles(node)) {
        ASSERT_LT(nodes_.GetTime(), deadline)
            << "n" << node << " has missing or orphan files\n"
            << GetManifest().DebugString();
        nodes_.RunFor(2s);
      }
    }
  }

  SimulatedNodes nodes_;
  Random& random_;
  SimulatedClients clients_;
  std::vector<MemoryFileSystem::Image> disk_images_;
  bool has_damaged_disk_ = false;
};

TEST(ClusterSimulationTest, KeepsPromisesUnderRandomFaults) {
  SimulatedClients::Counts counts;
  const uint64_t seed_count =
      RunSeeds(kDefaultSeedCount, [&](uint64_t seed, bool is_verbose) {
        SetMinimumSeverity(is_verbose ? Severity::kInfo : Severity::kFatal);
        ClusterFaultRun(seed, counts).Run();
      });
  for (const auto& [name, count] :
       {std::pair("writes", counts.write_count),
        std::pair("imports", counts.import_count),
        std::pair("complete reads", counts.read_count),
        std::pair("partial reads", counts.partial_read_count),
        std::pair("jobs", counts.job_count)}) {
    std::cout << name << ": " << count << '\n';
    EXPECT_TRUE(count > 0 || seed_count < kDefaultSeedCount) << "no " << name;
  }
}

TEST(ClusterSimulationTest, ReplaysSeedIdentically) {
  SetMinimumSeverity(Severity::kFatal);
  SimulatedClients::Counts counts;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    EXPECT_EQ(ClusterFaultRun(seed, counts).Run(),
              ClusterFaultRun(seed, counts).Run())
        << "seed=" << seed;
  }
}

}  // namespace
}  // namespace sivf
