// Test support: runs one log under random faults and checks its invariants.

#pragma once

#include <algorithm>
#include <array>
#include <set>
#include <string>
#include <vector>

#include "base/test_support.h"
#include "log/configuration.h"
#include "log/log_test_cluster.h"

namespace sivf {

// How often the runs reached the outcomes that the checks depend on.
struct Coverage {
  size_t acknowledged_count = 0;
  size_t refused_count = 0;
  size_t read_count = 0;
  size_t replacement_count = 0;
  size_t damaged_disk_count = 0;
  size_t store_regression_count = 0;
  size_t restore_count = 0;
  size_t replaced_process_count = 0;
  size_t exclusion_count = 0;
};

// One seed's run. The log tolerates one loss of durable state at a time, of a
// disk or of the store, and a replaced process is one; all other faults overlap
// freely.
class FaultRun {
 public:
  FaultRun(uint64_t seed, bool is_verbose, Coverage& coverage)
      : is_verbose_(is_verbose),
        coverage_(coverage),
        cluster_(seed, /*node_count=*/3 + seed % 3, kSmallLogOptions),
        random_(cluster_.GetRandom()),
        disk_images_(cluster_.GetNodeCount()) {
    SetMinimumSeverity(is_verbose ? Severity::kInfo : Severity::kFatal);
  }

  // Returns the number of simulated events.
  uint64_t Run() {
    StartRequest();
    if (random_.GenerateBool(0.8)) cluster_.RunFor(200ms);
    for (size_t i = 0; i < kFaultCount; ++i) {
      InjectFault();
      // Short gaps land faults within elections and recoveries.
      constexpr std::array<Duration, 3> kMaxGaps = {10ms, 200ms, 1500ms};
      cluster_.RunFor(random_.GenerateDuration(
          {0ms, kMaxGaps[random_.GenerateIndex(kMaxGaps.size())]}));
    }
    HealAndCheck();
    return cluster_.GetEventCount();
  }

 protected:
  using Fault = void (FaultRun::*)();

  static constexpr size_t kFaultCount = 20;

  void HealAndCheck() {
    StopFormerProcesses();
    Heal();
    is_requesting_ = false;
    CheckProgress();
    CheckOutcomes();
    coverage_.restore_count += cluster_.GetHistory().restore_count;
  }

  // They stop once they read their node's registration.
  void StopFormerProcesses() {
    for (size_t node = 0; node < cluster_.GetNodeCount(); ++node) {
      if (!cluster_.IsCurrent(node)) cluster_.CrashNode(node);
    }
  }

  std::vector<size_t> GetCurrentNodes() const {
    std::vector<size_t> nodes;
    for (size_t node = 0; node < cluster_.GetNodeCount(); ++node) {
      if (cluster_.IsCurrent(node)) nodes.push_back(node);
    }
    return nodes;
  }

  void Trace(std::string_view event, size_t node_index = 0) {
    if (!is_verbose_) return;
    LogInfo("%d ms: %s %d", (cluster_.GetTime() - start_time_) / 1ms, event,
            node_index);
  }

  // Prefers the replicas, and among them the leader.
  size_t PickNode() {
    const std::vector<size_t> nodes = GetCurrentNodes();
    const size_t node = nodes[random_.GenerateIndex(nodes.size())];
    if (!cluster_.IsRunning(node) || random_.GenerateBool(0.4)) return node;
    return cluster_.GetReplicaIndexes(
        node)[random_.GenerateBool(0.4) ? 0 : random_.GenerateIndex(3)];
  }

  bool IsActive(size_t node) const {
    return cluster_.IsRunning(node) && !cluster_.IsPaused(node);
  }

  void StartRequest() {
    if (!is_requesting_) return;
    const size_t node = random_.GenerateIndex(cluster_.GetNodeCount());
    if (IsActive(node)) {
      random_.GenerateBool(0.6) ? StartAppend(node) : StartRead(node);
    }
    cluster_.ScheduleAfter(
        random_.GenerateDuration({0ms, random_.GenerateBool() ? 4ms : 150ms}),
        [this] { StartRequest(); });
  }

  void StartAppend(size_t node) {
    std::string payload = absl::StrFormat("payload %d", ++payload_count_);
    if (random_.GenerateBool(0.1)) {
      payload.resize(
          random_.GenerateIndex(kSmallLogOptions.max_pending_bytes / 2) +
              payload.size(),
          '.');
    }
    proposed_payloads_.insert(payload);
    Spawn(cluster_.GetContext(node).loop,
          cluster_.GetLog(node).Append(payload, cluster_.GetDeadline(node, 3s)),
          [this, payload](const absl::StatusOr<LogIndex>& index) {
            if (index.ok()) {
              ++coverage_.acknowledged_count;
              EXPECT_EQ(cluster_.GetHistory().indexes[payload], *index);
            } else if (absl::IsResourceExhausted(index.status())) {
              ++coverage_.refused_count;
              refused_payloads_.insert(payload);
            }
          });
  }

  // An acknowledged entry was applied, so the history bounds the read index.
  void StartRead(size_t node) {
    Spawn(cluster_.GetContext(node).loop,
          LogTestCluster::ReadLog(cluster_.GetLog(node),
                                  cluster_.GetDeadline(node, 300ms)),
          [this, node, expected_index = cluster_.GetHistory().GetLastIndex()](
              const absl::StatusOr<LogIndex>& index) {
            if (!index.ok()) return;
            ++coverage_.read_count;
            EXPECT_GE(*index, expected_index) << "stale read on node " << node;
          });
  }

  void InjectFault() {
    static constexpr auto kFaults =
        std::to_array<Fault>({&FaultRun::Heal,
                              &FaultRun::Heal,
                              &FaultRun::Heal,
                              &FaultRun::CrashNode,
                              &FaultRun::RestartNode,
                              &FaultRun::RestartNode,
                              &FaultRun::RestartAllNodes,
                              &FaultRun::PauseNode,
                              &FaultRun::IsolateNode,
                              &FaultRun::MovePartition,
                              &FaultRun::BlockLinks,
                              &FaultRun::CutLink,
                              &FaultRun::WaitForExclusion,
                              &FaultRun::ReplaceProcess,
                              &FaultRun::DegradeNetwork,
                              &FaultRun::DegradeDisk,
                              &FaultRun::SaveImages,
                              &FaultRun::DamageDisk,
                              &FaultRun::DamageDisk,
                              &FaultRun::DamageDisk,
                              &FaultRun::StopStore,
                              &FaultRun::RegressStore,
                              &FaultRun::ReplaceReplica,
                              &FaultRun::ReplaceReplica});
    (this->*kFaults[random_.GenerateIndex(kFaults.size())])();
  }

  void Heal() {
    Trace("heal");
    cluster_.HealPartitions();
    cluster_.GetNetwork().GetConditions() = {};
    cluster_.GetExecutorDelays() = {};
    cluster_.GetStore().SetAvailable(true);
    for (size_t node = 0; node < cluster_.GetNodeCount(); ++node) {
      cluster_.GetFileSystem(node).SetDiskFull(false);
      cluster_.GetFileSystem(node).SetSyncFailing(false);
      cluster_.ResumeNode(node);
      if (!cluster_.IsCurrent(node)) continue;
      if (!cluster_.IsRunning(node)) cluster_.StartNode(node);
      cluster_.RefreshAddresses(node);
    }
  }

  SimulatedCluster::CrashMode PickCrashMode() {
    return random_.GenerateBool() ? SimulatedCluster::CrashMode::kPowerLoss
                                  : SimulatedCluster::CrashMode::kProcessKill;
  }

  size_t PickTracedNode(std::string_view fault) {
    const size_t node = PickNode();
    Trace(fault, node);
    return node;
  }

  void CrashNode() {
    const size_t node = PickTracedNode("crash");
    cluster_.CrashNode(node, PickCrashMode());
  }

  void RestartNode() {
    const size_t node = PickTracedNode("restart");
    cluster_.RestartNode(node, PickCrashMode());
  }

  void RestartAllNodes() {
    Trace("restart all");
    for (const size_t node : GetCurrentNodes()) {
      cluster_.RestartNode(node, PickCrashMode());
    }
  }

  void PauseNode() { cluster_.PauseNode(PickTracedNode("pause")); }
  void IsolateNode() { cluster_.IsolateNode(PickTracedNode("isolate")); }

  void MovePartition() {
    cluster_.HealPartitions();
    cluster_.IsolateNode(PickTracedNode("move partition to"));
  }

  void BlockLinks() {
    const NodeId node_id = cluster_.GetNodeId(PickTracedNode("block links of"));
    for (size_t peer = 0; peer < cluster_.GetNodeCount(); ++peer) {
      const NodeId peer_id = cluster_.GetNodeId(peer);
      if (peer_id == node_id) continue;
      SimulatedNetwork& network = cluster_.GetNetwork();
      if (random_.GenerateBool()) network.BlockLink(node_id, peer_id);
      if (random_.GenerateBool()) network.BlockLink(peer_id, node_id);
    }
  }

  void CutLink() {
    const size_t node = PickTracedNode("cut link of");
    cluster_.CutLink(node, PickTracedNode("and"));
  }

  void WaitForExclusion() {
    Trace("wait");
    cluster_.RunFor(random_.GenerateDuration({3s, 5s}));
    coverage_.exclusion_count +=
        !replication::GetExcludedNodeId(
             cluster_.GetStoredRecord().committed_configuration())
             .empty();
  }

  void DegradeNetwork() {
    Trace("degrade network");
    cluster_.GetNetwork().GetConditions() = {
        .delay = {50us, random_.GenerateBool() ? 2ms : 30ms},
        .loss_probability = random_.GenerateBool() ? 0.01 : 0.15,
        .duplication_probability = 0.1,
        .long_delay_probability = 0.05};
  }

  void DegradeDisk() {
    MemoryFileSystem& disk =
        cluster_.GetFileSystem(PickTracedNode("degrade disk"));
    disk.SetDiskFull(random_.GenerateBool());
    disk.SetSyncFailing(random_.GenerateBool());
    if (random_.GenerateBool()) cluster_.GetExecutorDelays().disk = {1ms, 80ms};
  }

  void StopStore() {
    Trace("stop store");
    cluster_.GetStore().SetAvailable(false);
  }

  void SaveImages() {
    Trace("save images");
    for (size_t node = 0; node < cluster_.GetNodeCount(); ++node) {
      disk_images_[node] = cluster_.GetFileSystem(node).SaveImage();
    }
    store_image_ = cluster_.GetStore().GetImage();
  }

  // Returns whether every earlier loss of durable state is repaired.
  bool IsRepaired() {
    const proto::LogEpochRecord record = cluster_.GetStoredRecord();
    const replication::Configuration& committed =
        record.committed_configuration();
    if (record.epoch() < lost_record_.epoch() ||
        replication::GetPosition(committed) <
            replication::GetPosition(lost_record_.committed_configuration())) {
      return false;
    }
    for (const size_t node : GetCurrentNodes()) {
      if (!cluster_.IsRunning(node)) return false;
      const NodeContext& context = cluster_.GetContext(node);
      if (replication::HasOtherInstance(committed, context.node_id,
                                        context.instance_id)) {
        return false;
      }
      const LogStatus status = cluster_.GetLog(node).GetStatus();
      if (!status.is_caught_up || !status.is_stable ||
          !std::ranges::is_permutation(status.replica_node_ids,
                                       committed.replica_node_ids())) {
        return false;
      }
    }
    return true;
  }

  void DamageDisk() {
    if (!IsRepaired()) return;
    RestartWithDamagedDisk(PickNode());
    // The node may then reach a deposed leader, but not its successor.
    if (random_.GenerateBool()) MovePartition();
  }

  void RestartWithDamagedDisk(size_t node) {
    Trace("damage disk", node);
    ++coverage_.damaged_disk_count;
    cluster_.CrashNode(node, PickCrashMode());
    MemoryFileSystem& disk = cluster_.GetFileSystem(node);
    if (random_.GenerateBool(0.3)) {
      disk.Wipe();
    } else if (random_.GenerateBool(0.6)) {
      disk.RestoreImage(disk_images_[node]);
    } else {
      for (const auto& [path, contents] : disk.SaveImage()) {
        if (!contents || contents->empty() || random_.GenerateBool()) continue;
        EXPECT_OK(
            disk.CorruptByte(path, random_.GenerateIndex(contents->size())));
      }
    }
    cluster_.StartNode(node);
  }

  void ReplaceProcess() {
    if (IsRepaired()) StartReplacement(PickNode());
  }

  // Starts a second process of the node, and returns its machine. Its disk is
  // empty, a copy, or that of an earlier process. Some nodes miss its address.
  size_t StartReplacement(size_t old_node) {
    ++coverage_.replaced_process_count;
    const NodeId node_id = cluster_.GetMachineNodeId(old_node);
    size_t new_node = std::stoul(node_id.substr(1));
    if (new_node != old_node && random_.GenerateBool()) {
      cluster_.CrashNode(new_node, PickCrashMode());
    } else {
      new_node = cluster_.AddMachine(node_id);
      disk_images_.emplace_back();
      if (random_.GenerateBool()) {
        cluster_.GetFileSystem(new_node).RestoreImage(
            cluster_.GetFileSystem(old_node).SaveImage());
      }
    }
    Trace("replace process", old_node);
    Trace("by", new_node);
    cluster_.TakeOverNode(new_node);
    for (const size_t node : GetCurrentNodes()) {
      if (random_.GenerateBool(0.7)) cluster_.RefreshAddresses(node);
    }
    return new_node;
  }

  void RegressStore() {
    if (!IsRepaired()) return;
    Trace("regress store");
    ++coverage_.store_regression_count;
    lost_record_ = cluster_.GetStoredRecord();
    cluster_.GetStore().RestoreImage(store_image_);
  }

  void ReplaceReplica() {
    const size_t node = PickNode();
    if (!IsActive(node)) return;
    const size_t old_node = PickTracedNode("replace");
    const std::vector<size_t> replicas = cluster_.GetReplicaIndexes(node);
    size_t new_node = random_.GenerateIndex(cluster_.GetNodeCount());
    if (std::ranges::count(replicas, new_node) > 0) {
      new_node = (new_node + 3) % cluster_.GetNodeCount();
    }
    Spawn(cluster_.GetContext(node).loop,
          cluster_.GetLog(node).ReplaceReplica(
              cluster_.GetMachineNodeId(old_node),
              cluster_.GetMachineNodeId(new_node),
              cluster_.GetDeadline(node, 3s), /*check=*/nullptr),
          [this](const absl::Status& status) {
            coverage_.replacement_count += status.ok() ? 1 : 0;
          });
  }

  void CheckProgress() {
    const bool is_caught_up = cluster_.WaitUntilCaughtUp(20s);
    const std::vector<size_t> nodes = GetCurrentNodes();
    for (const size_t node : nodes) {
      ASSERT_OK(cluster_.GetStopReason(node)) << "node " << node;
      EXPECT_TRUE(is_caught_up)
          << "node " << node << ": "
          << cluster_.GetLog(node).GetStatus().waiting_reason;
    }
    // An append may fail while earlier ones drain, or if a checkpoint covers
    // it.
    constexpr size_t kAttemptCount = 8;
    absl::StatusOr<LogIndex> index;
    for (size_t attempt = 0; attempt < kAttemptCount && !index.ok();
         ++attempt) {
      if (attempt > 0) cluster_.RunFor(500ms);
      index = cluster_.Append(nodes[0], absl::StrFormat("final %d", attempt));
    }
    ASSERT_OK(index);
    // The checksum at this index shows that no node has lost an entry.
    for (const size_t node : nodes) {
      ASSERT_OK(cluster_.Read(node)) << "node " << node;
      EXPECT_GE(cluster_.GetAppliedIndex(node), *index);
    }
  }

  void CheckOutcomes() {
    for (const auto& [payload, index] : cluster_.GetHistory().indexes) {
      EXPECT_TRUE(proposed_payloads_.contains(payload) ||
                  payload.starts_with("final"))
          << "applied but never proposed: " << payload;
    }
    for (const std::string& payload : refused_payloads_) {
      EXPECT_FALSE(cluster_.GetHistory().indexes.contains(payload))
          << "applied although refused: " << payload;
    }
  }

  const bool is_verbose_;
  Coverage& coverage_;
  LogTestCluster cluster_;
  Random& random_;
  const MonotonicTime start_time_ = cluster_.GetTime();
  bool is_requesting_ = true;
  size_t payload_count_ = 0;
  std::set<std::string> proposed_payloads_;
  std::set<std::string> refused_payloads_;
  std::vector<MemoryFileSystem::Image> disk_images_;
  SimulatedStore::Image store_image_;
  proto::LogEpochRecord lost_record_;  // By the last regression of the store.
};

}  // namespace sivf
