// Test support: a random schedule of faults for a simulated cluster.

#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "node/simulated_damage.h"
#include "node/simulated_deployment.h"

namespace sivf {

class SimulatedFaults {
 public:
  // Relative frequencies by the name of a kind; see ListFaultKinds.
  using Weights = std::map<std::string_view, size_t>;

  // `weights` replace the default weights of their kinds.
  SimulatedFaults(SimulatedDeployment& nodes, Weights weights)
      : nodes_(nodes), random_(nodes.GetRandom()), damage_(nodes) {
    for (const FaultKind& kind : ListFaultKinds()) {
      const auto entry = weights.extract(kind.name);
      if (IsFaultOmitted(kind.name)) continue;
      weighted_kinds_.insert(weighted_kinds_.end(),
                             entry ? entry.mapped() : kind.weight, kind.inject);
    }
    SIVF_CHECK(weights.empty());
  }

  // Injects `fault_count` faults, which overlap, and then awaits their repair.
  void RunFaults(int fault_count) {
    for (int i = 0; i < fault_count && !testing::Test::HasFailure(); ++i) {
      nodes_.RunFor(random_.GenerateDuration({10ms, 2500ms}));
      weighted_kinds_[random_.GenerateIndex(weighted_kinds_.size())]();
    }
    nodes_.RunFor(1s);
    damage_.AwaitRepair();
  }

  // Afterwards, the nodes have only what they can load from their disks.
  void RestartAllNodes() {
    damage_.PrepareProcessExit();
    nodes_.ReportFault("restart all", 0);
    for (const size_t machine : nodes_.GetMachines()) {
      nodes_.RestartNode(machine, nodes_.ChooseCrashMode());
    }
  }

 private:
  // Several elections and repairs fit into it.
  static constexpr Duration kCutLinkProgressTimeout = 60s;

  struct FaultKind {
    std::string_view name;
    size_t weight = 0;
    std::function<void()> inject;
  };

  std::vector<FaultKind> ListFaultKinds() {
    return {
        {"crash", 2, [this] { CrashNode(); }},
        {"restart", 2, [this] { RestartNode(); }},
        {"restart_all", 2, [this] { RestartAllNodes(); }},
        {"pause", 2, [this] { nodes_.PauseNode(ChooseTarget("pause")); }},
        {"isolate", 2, [this] { nodes_.IsolateNode(ChooseTarget("isolate")); }},
        {"block_link", 2, [this] { BlockLink(); }},
        {"block_incoming", 1, [this] { BlockIncomingLinks(); }},
        {"cut_link", 1, [this] { CutLinkAndRequireProgress(); }},
        {"degrade_network", 2, [this] { DegradeNetwork(); }},
        {"stop_store", 2, [this] { StopStore(); }},
        {"fail_disk", 2, [this] { FailDisk(); }},
        {"wipe_disk", 2, [this] { damage_.WipeOrRollBackDisk(); }},
        {"corrupt_files", 2, [this] { damage_.CorruptFiles(); }},
        {"remove_files", 1, [this] { damage_.RemoveFiles(); }},
        {"lose_node", 2, [this] { damage_.LoseNode(); }},
        {"restart_beside_lost_node", 0,
         [this] { damage_.RestartBesideLostNode(); }},
        {"duplicate_process", 2, [this] { damage_.DuplicateProcess(); }},
        {"lose_catalog", 1, [this] { damage_.LoseCatalog(); }},
        {"heal", 6, [this] { HealFaults(); }}};
  }

  size_t ChooseTarget(std::string_view fault) {
    const size_t machine = nodes_.ChooseMachine();
    nodes_.ReportFault(fault, machine);
    return machine;
  }

  std::optional<size_t> FindController() {
    for (const size_t machine : nodes_.GetMachines()) {
      if (!nodes_.IsRunning(machine)) continue;
      const auto cluster = nodes_.GetService(machine).DescribeCluster();
      if (cluster.ok() && cluster->controller_node_id == cluster->node_id)
        return machine;
    }
    return std::nullopt;
  }

  void CrashNode() {
    damage_.PrepareProcessExit();
    const size_t machine = ChooseTarget("crash");
    nodes_.CrashNode(machine, nodes_.ChooseCrashMode());
  }

  void RestartNode() {
    damage_.PrepareProcessExit();
    const size_t machine = ChooseTarget("restart");
    nodes_.RestartNode(machine, nodes_.ChooseCrashMode());
    damage_.SaveDisk(machine);
  }

  void BlockLink() {
    const size_t source = ChooseTarget("block one link from");
    const size_t target = nodes_.ChooseOtherMachine(source);
    nodes_.ReportFault("... to", target);
    nodes_.GetNetwork().BlockLink(nodes_.GetHostName(source),
                                  nodes_.GetHostName(target));
  }

  // The node's proposals commit, but it does not learn of that.
  void BlockIncomingLinks() {
    const size_t target = ChooseTarget("block all links to");
    for (const size_t source : nodes_.GetMachines()) {
      nodes_.GetNetwork().BlockLink(nodes_.GetHostName(source),
                                    nodes_.GetHostName(target));
    }
    if (random_.GenerateBool()) {
      nodes_.GetStore().SetReachable(nodes_.GetHostName(target), false);
    }
  }

  // One cut link as the only fault must stop neither the writes through its
  // two ends nor maintenance.
  void CutLinkAndRequireProgress() {
    damage_.AwaitRepair();
    const std::optional<size_t> controller = FindController();
    const size_t first = controller.has_value() && random_.GenerateBool()
                             ? *controller
                             : nodes_.ChooseMachine();
    nodes_.ReportFault("cut the link between", first);
    const size_t second = nodes_.ChooseOtherMachine(first);
    nodes_.ReportFault("... and", second);
    nodes_.CutLink(first, second);
    constexpr const char* kName = SimulatedDeployment::kCollectionName;
    const std::vector<RowId> absent_ids = {~RowId{0}};
    for (const size_t machine : {first, second}) {
      nodes_.WaitUntil(
          "a write succeeds despite one cut link",
          [&] {
            return nodes_
                .Call(machine, &Service::DeleteRows, kName, absent_ids,
                      std::nullopt)
                .ok();
          },
          kCutLinkProgressTimeout);
    }
    const MonotonicTime start_time = nodes_.GetTime();
    nodes_.WaitUntil(
        "a compaction succeeds despite one cut link",
        [&] { return nodes_.Compact(first, kName).ok(); },
        kCutLinkProgressTimeout);
    EXPECT_LE((nodes_.GetTime() - start_time) / 1s,
              kCutLinkProgressTimeout / 1s)
        << "a compaction was late because of one cut link";
    nodes_.CountCoverage(controller == first || controller == second
                             ? "cut links of the controller"
                             : "cut links between other nodes");
  }

  void DegradeNetwork() {
    nodes_.ReportFault("degrade the network", 0);
    nodes_.GetNetwork().GetConditions() = {.delay = {50us, 20ms},
                                           .loss_probability = 0.02,
                                           .duplication_probability = 0.05,
                                           .long_delay_probability = 0.02};
  }

  void StopStore() {
    nodes_.ReportFault("stop the store", 0);
    nodes_.GetStore().SetAvailable(false);
  }

  void FailDisk() {
    MemoryFileSystem& disk =
        nodes_.GetFileSystem(ChooseTarget("fail writes or syncs"));
    disk.SetDiskFull(random_.GenerateBool());
    disk.SetSyncFailing(random_.GenerateBool());
  }

  void HealFaults() {
    nodes_.ReportFault("heal", 0);
    nodes_.HealFaults();
  }

  SimulatedDeployment& nodes_;
  Random& random_;
  SimulatedDamage damage_;
  // Each kind occurs `weight` times.
  std::vector<std::function<void()>> weighted_kinds_;
};

}  // namespace sivf
