// Measures one log over loopback TCP and real disks, with four nodes in this
// process. A node that is no replica appends.
//
// Nodes report each election on standard error.
//
// Usage: log_benchmark <etcd endpoint> <empty data directory>

#include <benchmark/benchmark.h>

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <iostream>
#include <thread>

#include "base/async.h"
#include "base/thread_pool.h"
#include "cluster/etcd_store.h"
#include "log/replicated_log.h"
#include "rpc/tcp_transport.h"

namespace sivf {
namespace {

constexpr size_t kNodeCount = 4;
constexpr Duration kTimeout = 60s;

class EmptyStateMachine final : public StateMachine {
 public:
  Task<absl::Status> ApplyEntry(LogIndex /*index*/,
                                const std::string& /*payload*/) override {
    co_return absl::OkStatus();
  }
  CheckpointSerializer CaptureCheckpoint() override {
    return [] { return std::string(); };
  }
  CheckpointParser MakeCheckpointParser() override {
    return [this](LogIndex /*index*/, const std::string& /*checkpoint*/) {
      return RestoreFunction([this] { ++restore_count; });
    };
  }

  size_t restore_count = 0;
};

struct BenchmarkNode {
  BenchmarkNode(NodeId id, const std::string& endpoint, const Path& directory)
      : transport(TcpTransport::Listen(loop, id, "127.0.0.1:0").value()),
        store(CreateEtcdStore(loop, {.urls = {endpoint}}).value()),
        context{id,         directory / id, loop,
                *transport, *store,         GetPosixFileSystem(),
                pool,       pool,           pool} {}

  AsioEventLoop loop;
  std::unique_ptr<TcpTransport> transport;
  std::unique_ptr<KeyValueStore> store;
  ThreadPool pool{"sivf-disk", 4};
  NodeContext context;
  EmptyStateMachine state_machine;
  std::unique_ptr<LogService> service;
  std::shared_ptr<ReplicatedLog> log;
};

// Yields the duration of one append.
Task<Duration> MeasureAppend(BenchmarkNode& node, size_t byte_count) {
  const MonotonicTime start_time = node.loop.GetTime();
  (co_await node.log->Append(std::string(byte_count, 'x'),
                             start_time + kTimeout))
      .value();
  co_return node.loop.GetTime() - start_time;
}

Task<size_t> AppendUntil(BenchmarkNode& node, size_t byte_count,
                         MonotonicTime end_time,
                         std::vector<Duration>& latencies) {
  size_t count = 0;
  for (; node.loop.GetTime() < end_time; ++count) {
    latencies.push_back(co_await MeasureAppend(node, byte_count));
  }
  co_return count;
}

// Arguments: the payload size, and the number of concurrent writers.
void BenchmarkAppend(benchmark::State& state, BenchmarkNode* node) {
  const EmptyStateMachine before = node->state_machine;
  std::vector<Duration> latencies;
  for (auto _ : state) {
    std::vector<Task<size_t>> writers;
    for (int64_t i = 0; i < state.range(1); ++i) {
      writers.push_back(AppendUntil(*node, state.range(0),
                                    node->loop.GetTime() + 3s, latencies));
    }
    node->loop.RunTask(WaitForAll(node->loop, std::move(writers)));
  }
  std::ranges::sort(latencies);
  state.SetItemsProcessed(static_cast<int64_t>(latencies.size()));
  state.counters["p50_ms"] = latencies[latencies.size() / 2] / 1.0ms;
  state.counters["p99_ms"] = latencies[latencies.size() * 99 / 100] / 1.0ms;
  state.counters["restores"] = static_cast<double>(
      node->state_machine.restore_count - before.restore_count);
}

void BenchmarkReadIndex(benchmark::State& state, BenchmarkNode* node) {
  for (auto _ : state) {
    node->loop.RunTask(node->log->GetReadIndex(node->loop.GetTime() + kTimeout))
        .value();
  }
}

[[noreturn]] void RunBenchmarks(const std::string& endpoint,
                                const Path& directory) {
  std::deque<BenchmarkNode> nodes;
  std::vector<NodeId> node_ids;
  for (size_t i = 0; i < kNodeCount; ++i) {
    nodes.emplace_back(node_ids.emplace_back(absl::StrFormat("n%d", i)),
                       endpoint, directory);
  }
  BenchmarkNode& client = nodes.back();
  const CollectionId collection_id = client.loop.GenerateRandomBits();
  for (BenchmarkNode& node : nodes) {
    for (const BenchmarkNode& peer : nodes) {
      node.transport->SetAddress(
          peer.context.node_id,
          absl::StrFormat("127.0.0.1:%d", peer.transport->GetPort()));
    }
    node.service = LogService::Start(node.context, [&] { return node_ids; });
    node.log = node.service->OpenLog(collection_id, {"n0", "n1", "n2"},
                                     node.state_machine);
    if (&node != &client) std::thread([&node] { node.loop.Run(); }).detach();
  }
  std::cout << "first append: "
            << client.loop.RunTask(MeasureAppend(client, 1)) / 1ms << " ms\n";

  constexpr int64_t kRowBytes = 128 * sizeof(float);
  benchmark::RegisterBenchmark("ReadIndex", BenchmarkReadIndex, &client)
      ->UseRealTime();
  benchmark::RegisterBenchmark("Append", BenchmarkAppend, &client)
      ->Args({kRowBytes, 1})
      ->Args({kRowBytes, 64})
      ->Args({kRowBytes, 1024})
      ->Args({4'000'000, 4})
      ->Args({170'000'000, 1})
      ->Iterations(1)
      ->UseRealTime();
  benchmark::RunSpecifiedBenchmarks();
  std::cout.flush();
  // Nodes have no shutdown.
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace
}  // namespace sivf

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  if (argc != 3) {
    std::cerr
        << "usage: log_benchmark <etcd endpoint> <empty data directory>\n";
    return EXIT_FAILURE;
  }
  sivf::RunBenchmarks(argv[1], argv[2]);
}
