// The cost of a request outside its computation, at the sparse arrivals that a
// worker of a large cluster sees. Run it in a network namespace of its own,
// because it counts all TCP segments there.

#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include <fstream>
#include <optional>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "absl/strings/str_split.h"
#include "base/async.h"
#include "base/thread_pool.h"
#include "rpc/loop_executor.h"
#include "rpc/tcp_transport.h"

namespace sivf {
namespace {

constexpr MethodInfo kMethod{.id = 1};
constexpr size_t kClientCount = 22;
constexpr size_t kRequestBytes = 3300;
constexpr size_t kResponseBytes = 200;
constexpr Duration kComputationTime = 400us;
constexpr int kQueryNiceness = 5;

struct Usage {
  double cpu_us = 0;
  double switch_count = 0;
};

Usage GetUsage(int scope) {
  rusage usage{};
  getrusage(scope, &usage);
  const auto to_us = [](const timeval& time) {
    return static_cast<double>((time.tv_sec * 1'000'000) + time.tv_usec);
  };
  return {to_us(usage.ru_utime) + to_us(usage.ru_stime),
          static_cast<double>(usage.ru_nvcsw + usage.ru_nivcsw)};
}

double CountSentSegments() {
  constexpr size_t kOutSegsColumn = 11;
  std::ifstream file("/proc/net/snmp");
  std::string line;
  while (std::getline(file, line) && !line.starts_with("Tcp:")) {
  }
  std::getline(file, line);
  const std::vector<std::string> columns = absl::StrSplit(line, ' ');
  return std::stod(columns.at(kOutSegsColumn));
}

// Returns the CPU time that it used.
Duration Compute(const Executor& executor) {
  const Duration start_time = executor.GetThreadCpuTime();
  Duration elapsed{};
  while (elapsed < kComputationTime) {
    elapsed = executor.GetThreadCpuTime() - start_time;
  }
  return elapsed;
}

Task<> SendRequests(EventLoop& loop,
                    const std::vector<std::unique_ptr<TcpTransport>>& clients,
                    int64_t request_count, double rate) {
  std::mt19937_64 random(loop.GenerateRandomBits());
  std::exponential_distribution<double> gap_s(rate);
  const Promise<bool> is_complete(loop);
  int64_t response_count = 0;
  MonotonicTime time = loop.GetTime();
  for (int64_t i = 0; i < request_count; ++i) {
    time += std::chrono::duration_cast<Duration>(gap_s(random) * 1s);
    co_await SleepFor(loop, time - loop.GetTime());
    clients[random() % clients.size()]->Call(
        "server", kMethod, std::string(kRequestBytes, 'q'),
        loop.GetTime() + 60s, [&](const auto& response) {
          SIVF_CHECK(response.ok());
          if (++response_count == request_count) is_complete.Resolve(true);
        });
  }
  co_await is_complete;
}

// The arguments are the requests per second, and whether the server uses a
// LoopExecutor instead of a ThreadPool. The counters are per request.
void ServeSparseRequests(benchmark::State& state) {
  AsioEventLoop server_loop;
  LoopExecutor loop_executor(server_loop);
  std::optional<ThreadPool> pool;
  if (state.range(1) == 0) pool.emplace("query", 1, kQueryNiceness);
  Executor& executor = pool ? static_cast<Executor&>(*pool) : loop_executor;
  const auto server =
      *TcpTransport::Listen(server_loop, "server", "127.0.0.1:0");
  Duration computation_time{};
  server->RegisterHandler(kMethod, [&](Transport::IncomingCall call) {
    Spawn(server_loop,
          RunOn(server_loop, executor, [&] { return Compute(executor); }),
          [&, respond = std::move(call.respond)](Duration elapsed) mutable {
            computation_time += elapsed;
            respond(std::string(kResponseBytes, 'r'));
          });
  });
  AsioEventLoop loop;
  std::vector<std::unique_ptr<TcpTransport>> clients;
  while (clients.size() < kClientCount) {
    clients.push_back(*TcpTransport::Listen(loop, "client", "127.0.0.1:0"));
    clients.back()->SetAddress(
        "server", "127.0.0.1:" + std::to_string(server->GetPort()));
  }
  std::jthread server_thread(
      [&] { pool ? server_loop.Run() : loop_executor.Run("query"); });

  const int64_t request_count = 4 * state.range(0);
  const Usage process_start = GetUsage(RUSAGE_SELF);
  const Usage client_start = GetUsage(RUSAGE_THREAD);
  const double first_segment_count = CountSentSegments();
  while (state.KeepRunningBatch(request_count)) {
    loop.RunTask(SendRequests(loop, clients, request_count,
                              static_cast<double>(state.range(0))));
  }
  const Usage process = GetUsage(RUSAGE_SELF);
  const Usage client = GetUsage(RUSAGE_THREAD);
  const double segment_count = CountSentSegments() - first_segment_count;
  server_loop.Stop();
  server_thread.join();

  const auto set_counter = [&](const char* name, double total) {
    state.counters[name] = {total, benchmark::Counter::kAvgIterations};
  };
  const double client_us = client.cpu_us - client_start.cpu_us;
  set_counter("client_us", client_us);
  set_counter("server_us", process.cpu_us - process_start.cpu_us - client_us -
                               (computation_time / 1.0us));
  set_counter("server_switches",
              process.switch_count - process_start.switch_count -
                  (client.switch_count - client_start.switch_count));
  set_counter("segments", segment_count);
}
BENCHMARK(ServeSparseRequests)
    ->ArgsProduct({{800, 1600}, {0, 1}})
    ->Iterations(1)
    ->UseRealTime();

}  // namespace
}  // namespace sivf

BENCHMARK_MAIN();
