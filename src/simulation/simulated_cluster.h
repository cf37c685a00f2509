#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "cluster/node_context.h"
#include "simulation/memory_file_system.h"
#include "simulation/simulated_network.h"
#include "simulation/simulated_store.h"
#include "simulation/simulator.h"

namespace sivf {

// Nodes "n0", "n1", ... with a network and a store, in one Simulator:
//
//   SimulatedCluster cluster(seed, 3, [](size_t, const NodeContext& context) {
//     return std::make_shared<MyNode>(context);
//   });
//   cluster.CrashNode(0);
//   cluster.RunFor(1s);
//   cluster.StartNode(0);
//   EXPECT_OK(cluster.RunTask(0, cluster.GetComponents<MyNode>(0).Read()));
//
// A `node_index` names a machine, with its own address and disk. Machine i runs
// node "n<i>", unless AddMachine gave it the ID of another machine's node.
//
// Inject faults between Run calls or from GetLoop(), not from a node's loop.
class SimulatedCluster : public Simulator {
 public:
  // Constructs the components of a node's process and returns their owner,
  // which is released when the node crashes. The context is valid until then.
  using StartFunction = std::function<std::shared_ptr<void>(
      size_t node_index, const NodeContext& context)>;

  enum class CrashMode : uint8_t {
    kPowerLoss,    // Loses or tears unsynced changes; a new instance ID.
    kProcessKill,  // Unsynced changes stay readable, and stay unsynced.
  };

  // The delays of the executors of every node.
  struct ExecutorDelays {
    DurationRange query = {10us, 500us};
    DurationRange background = {100us, 20ms};
    DurationRange disk = {50us, 3ms};
  };

  // Starts `node_count` nodes. Without `start_node`, they have no components.
  SimulatedCluster(uint64_t seed, size_t node_count,
                   StartFunction start_node = nullptr);
  ~SimulatedCluster();

  // Returns the ID of a node that AddNode or the constructor created.
  static NodeId GetNodeId(size_t node_index);
  static HostName GetHostName(size_t node_index);
  static std::string GetAddress(size_t node_index);
  // Returns the ID of the node that any machine runs.
  const NodeId& GetMachineNodeId(size_t node_index) const;
  // Counts the machines.
  size_t GetNodeCount() const { return nodes_.size(); }

  // Adds a node with an empty disk, starts it and returns its index.
  size_t AddNode();

  // Adds a machine with a new address and an empty disk, whose processes have
  // the ID `node_id`, and returns its index. StartNode starts its process.
  size_t AddMachine(NodeId node_id);

  // Starts a process with a new clock offset. Requires !IsRunning(node_index).
  void StartNode(size_t node_index);

  // Destroys the process's tasks, closures and components, if it is running.
  void CrashNode(size_t node_index, CrashMode mode = CrashMode::kPowerLoss);
  void RestartNode(size_t node_index, CrashMode mode = CrashMode::kPowerLoss);

  // Both ignore a crashed node. A paused node counts as running.
  void PauseNode(size_t node_index);
  void ResumeNode(size_t node_index);
  bool IsRunning(size_t node_index) const;
  bool IsPaused(size_t node_index) const;

  // Returns why the machine's last process stopped itself, or OK.
  const absl::Status& GetStopReason(size_t node_index) const;

  // Both require IsRunning(node_index).
  const NodeContext& GetContext(size_t node_index) const;
  template <typename Components>
  Components& GetComponents(size_t node_index) const {
    return *static_cast<Components*>(GetComponentPointer(node_index));
  }

  // The node's disk, which outlives its processes. Its data is in "/data".
  MemoryFileSystem& GetFileSystem(size_t node_index);

  SimulatedNetwork& GetNetwork() { return network_; }
  SimulatedStore& GetStore() { return store_; }
  ExecutorDelays& GetExecutorDelays() { return executor_delays_; }

  // Block or restore both directions of the link between two machines.
  void CutLink(size_t first_index, size_t second_index);
  void RestoreLink(size_t first_index, size_t second_index);

  // Cuts the links between `node_indexes` and all other existing machines.
  void PartitionNodes(const std::vector<size_t>& node_indexes);

  // Blocks the links between the node and all others. It keeps its lease.
  void IsolateNodeFromPeers(size_t node_index);

  // Cuts the node off from all other nodes and from the store.
  void IsolateNode(size_t node_index);

  // Restores all links between nodes and to the store.
  void HealPartitions();

  // Runs `task` on the node's loop and returns its result. The node must not
  // crash meanwhile.
  using Simulator::RunTask;
  template <typename T>
  T RunTask(size_t node_index, Task<T> task) {
    return RunTask(GetContext(node_index).loop, std::move(task));
  }

 private:
  struct Process;
  struct Machine;

  Process& GetProcess(size_t node_index) const;
  void* GetComponentPointer(size_t node_index) const;

  const StartFunction start_node_;
  SimulatedNetwork network_{*this};
  SimulatedStore store_{*this};
  ExecutorDelays executor_delays_;
  std::vector<std::unique_ptr<Machine>> nodes_;
};

}  // namespace sivf
