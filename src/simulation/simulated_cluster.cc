#include "simulation/simulated_cluster.h"

namespace sivf {
namespace {

constexpr const char* kDataDirectory = "/data";

// Large enough to break any logic that compares the times of two processes.
constexpr DurationRange kClockOffset = {0s, 1000h};

}  // namespace

struct SimulatedCluster::Process {
  Process(SimulatedCluster& cluster, const NodeId& node_id,
          FileSystem& file_system)
      : loop(cluster.CreateLoop(
            cluster.GetRandom().GenerateDuration(kClockOffset))),
        transport(cluster.network_, loop, node_id),
        store(cluster.store_.CreateClient(loop, node_id)),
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
  explicit Machine(uint64_t seed) : file_system(seed) {}

  MemoryFileSystem file_system;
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

size_t SimulatedCluster::AddNode() {
  const size_t node_index = nodes_.size();
  nodes_.push_back(std::make_unique<Machine>(GetRandom().GenerateBits()));
  StartNode(node_index);
  return node_index;
}

void SimulatedCluster::StartNode(size_t node_index) {
  SIVF_CHECK(!IsRunning(node_index));
  Machine& node = *nodes_[node_index];
  SIVF_CHECK(node.file_system.CreateDirectories(kDataDirectory).ok());
  node.process =
      std::make_unique<Process>(*this, GetNodeId(node_index), node.file_system);
  if (start_node_) {
    node.process->components = start_node_(node_index, node.process->context);
  }
}

void SimulatedCluster::CrashNode(size_t node_index, CrashMode mode) {
  Machine& node = *nodes_.at(node_index);
  node.process.reset();
  if (mode == CrashMode::kPowerLoss) node.file_system.LosePower();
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

const NodeContext& SimulatedCluster::GetContext(size_t node_index) const {
  return GetProcess(node_index).context;
}

MemoryFileSystem& SimulatedCluster::GetFileSystem(size_t node_index) {
  return nodes_.at(node_index)->file_system;
}

void SimulatedCluster::IsolateNodeFromPeers(size_t node_index) {
  const NodeId node_id = GetNodeId(node_index);
  for (size_t other_index = 0; other_index < nodes_.size(); ++other_index) {
    network_.BlockLink(node_id, GetNodeId(other_index));
    network_.BlockLink(GetNodeId(other_index), node_id);
  }
}

void SimulatedCluster::IsolateNode(size_t node_index) {
  IsolateNodeFromPeers(node_index);
  store_.SetReachable(GetNodeId(node_index), false);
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
