#include "simulation/simulated_cluster.h"

#include <algorithm>

namespace sivf {
namespace {

constexpr const char* kDataDirectory = "/data";

// Large enough to break any logic that compares the times of two processes.
constexpr DurationRange kClockOffset = {0s, 1000h};

}  // namespace

struct SimulatedCluster::Process {
  Process(SimulatedCluster& cluster, const NodeId& node_id,
          const HostName& host, FileSystem& file_system)
      : loop(cluster.CreateLoop(
            cluster.GetRandom().GenerateDuration(kClockOffset))),
        transport(cluster.network_, loop, node_id, host),
        store(cluster.store_.CreateClient(loop, host)),
        query_executor(loop, cluster.GetRandom(),
                       cluster.executor_delays_.query),
        background_executor(loop, cluster.GetRandom(),
                            cluster.executor_delays_.background),
        disk_executor(loop, cluster.GetRandom(), cluster.executor_delays_.disk),
        context{.node_id = node_id,
                .data_directory = kDataDirectory,
                .loop = loop,
                .transport = transport,
                .store = *store,
                .file_system = file_system,
                .query_executor = query_executor,
                .background_executor = background_executor,
                .disk_executor = disk_executor} {}

  // Tasks and closures refer to the components, so they are destroyed first.
  ~Process() {
    loop.Terminate();
    transport.DiscardPendingCalls();
    components.reset();
    loop.Terminate();
  }

  SimulatedEventLoop& loop;
  SimulatedTransport transport;
  std::unique_ptr<KeyValueStore> store;
  SimulatedExecutor query_executor;
  SimulatedExecutor background_executor;
  SimulatedExecutor disk_executor;
  NodeContext context;
  std::shared_ptr<void> components;
};

struct SimulatedCluster::Machine {
  Machine(NodeId node_id, uint64_t seed)
      : node_id(std::move(node_id)), file_system(seed) {}

  const NodeId node_id;
  MemoryFileSystem file_system;
  uint32_t boot_count = 1;
  absl::Status stop_reason;
  std::unique_ptr<Process> process;  // nullptr while the node is down.
};

SimulatedCluster::SimulatedCluster(uint64_t seed, size_t node_count,
                                   StartFunction start_node)
    : Simulator(seed), start_node_(std::move(start_node)) {
  for (size_t i = 0; i < node_count; ++i) AddNode();
}

SimulatedCluster::~SimulatedCluster() {
  // The tasks of test drivers may refer to the nodes.
  GetLoop().Terminate();
}

NodeId SimulatedCluster::GetNodeId(size_t node_index) {
  return absl::StrFormat("n%d", node_index);
}

HostName SimulatedCluster::GetHostName(size_t node_index) {
  return GetNodeId(node_index);
}

std::string SimulatedCluster::GetAddress(size_t node_index) {
  return MakeRpcAddress(GetHostName(node_index));
}

const NodeId& SimulatedCluster::GetMachineNodeId(size_t node_index) const {
  return nodes_.at(node_index)->node_id;
}

size_t SimulatedCluster::AddNode() {
  const size_t node_index = AddMachine(GetNodeId(nodes_.size()));
  StartNode(node_index);
  return node_index;
}

size_t SimulatedCluster::AddMachine(NodeId node_id) {
  nodes_.push_back(std::make_unique<Machine>(std::move(node_id),
                                             GetRandom().GenerateBits()));
  return nodes_.size() - 1;
}

void SimulatedCluster::StartNode(size_t node_index) {
  SIVF_CHECK(!IsRunning(node_index));
  Machine& node = *nodes_[node_index];
  SIVF_CHECK(node.file_system.CreateDirectories(kDataDirectory).ok());
  node.process = std::make_unique<Process>(
      *this, node.node_id, GetHostName(node_index), node.file_system);
  node.stop_reason = absl::OkStatus();
  NodeContext& context = node.process->context;
  context.instance_id = (uint64_t{node.boot_count} << 32) + node_index;
  context.stop_process = [this, &node, node_index](const absl::Status& reason) {
    node.stop_reason = reason;
    ScheduleAfter(Duration::zero(), [this, &node, node_index] {
      if (node.stop_reason.ok()) return;  // Another process has started.
      CrashNode(node_index, CrashMode::kProcessKill);
    });
  };
  if (start_node_) {
    node.process->components = start_node_(node_index, node.process->context);
  }
}

void SimulatedCluster::CrashNode(size_t node_index, CrashMode mode) {
  Machine& node = *nodes_.at(node_index);
  node.process.reset();
  if (mode != CrashMode::kPowerLoss) return;
  node.file_system.LosePower();
  ++node.boot_count;
}

void SimulatedCluster::RestartNode(size_t node_index, CrashMode mode) {
  CrashNode(node_index, mode);
  StartNode(node_index);
}

void SimulatedCluster::PauseNode(size_t node_index) {
  if (IsRunning(node_index)) GetProcess(node_index).loop.SetPaused(true);
}

void SimulatedCluster::ResumeNode(size_t node_index) {
  if (IsRunning(node_index)) GetProcess(node_index).loop.SetPaused(false);
}

bool SimulatedCluster::IsRunning(size_t node_index) const {
  return nodes_.at(node_index)->process != nullptr;
}

bool SimulatedCluster::IsPaused(size_t node_index) const {
  return IsRunning(node_index) && GetProcess(node_index).loop.IsPaused();
}

const absl::Status& SimulatedCluster::GetStopReason(size_t node_index) const {
  return nodes_.at(node_index)->stop_reason;
}

const NodeContext& SimulatedCluster::GetContext(size_t node_index) const {
  return GetProcess(node_index).context;
}

MemoryFileSystem& SimulatedCluster::GetFileSystem(size_t node_index) {
  return nodes_.at(node_index)->file_system;
}

void SimulatedCluster::CutLink(size_t first_index, size_t second_index) {
  network_.BlockLink(GetHostName(first_index), GetHostName(second_index));
  network_.BlockLink(GetHostName(second_index), GetHostName(first_index));
}

void SimulatedCluster::RestoreLink(size_t first_index, size_t second_index) {
  network_.UnblockLink(GetHostName(first_index), GetHostName(second_index));
  network_.UnblockLink(GetHostName(second_index), GetHostName(first_index));
}

void SimulatedCluster::PartitionNodes(const std::vector<size_t>& node_indexes) {
  for (size_t other_index = 0; other_index < nodes_.size(); ++other_index) {
    if (std::ranges::count(node_indexes, other_index) > 0) continue;
    for (const size_t index : node_indexes) CutLink(index, other_index);
  }
}

void SimulatedCluster::IsolateNodeFromPeers(size_t node_index) {
  PartitionNodes({node_index});
}

void SimulatedCluster::IsolateNode(size_t node_index) {
  IsolateNodeFromPeers(node_index);
  store_.SetReachable(GetHostName(node_index), false);
}

void SimulatedCluster::HealPartitions() {
  network_.UnblockAllLinks();
  store_.MakeAllNodesReachable();
}

SimulatedCluster::Process& SimulatedCluster::GetProcess(
    size_t node_index) const {
  SIVF_CHECK(IsRunning(node_index));
  return *nodes_[node_index]->process;
}

void* SimulatedCluster::GetComponentPointer(size_t node_index) const {
  return GetProcess(node_index).components.get();
}

}  // namespace sivf
