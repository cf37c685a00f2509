#include <benchmark/benchmark.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <string>
#include <thread>

#include "rpc/tcp_transport.h"
#include "rpc/test_authority.h"

namespace sivf {
namespace {

constexpr MethodInfo kMethod{.id = 1};
constexpr size_t kRequestBytes = 512;

// Calls a transport on another thread over loopback. The arguments are the
// number of outstanding calls, the response size, and whether to use TLS. The
// CPU time is the sum of both sides.
void CallRemoteNode(benchmark::State& state) {
  TcpTransportOptions options;
  if (state.range(2) != 0) {
    options.tls = *LoadMutualTls(TestAuthority().IssueFiles(), "127.0.0.1");
  }
  AsioEventLoop server_loop;
  const auto server =
      *TcpTransport::Listen(server_loop, "server", "127.0.0.1:0", options);
  server->RegisterHandler(kMethod, [&](Transport::IncomingCall call) {
    call.respond(std::string(state.range(1), 'r'));
  });
  AsioEventLoop loop;
  const auto client =
      *TcpTransport::Listen(loop, "client", "127.0.0.1:0", options);
  client->SetAddress("server",
                     "127.0.0.1:" + std::to_string(server->GetPort()));
  const std::jthread server_thread([&] { server_loop.Run(); });

  constexpr int kCallsPerBatch = 256;
  int completed_count = 0;
  std::function<void()> start_call = [&] {
    client->Call("server", kMethod, std::string(kRequestBytes, 'q'),
                 loop.GetTime() + 10s, [&](const auto& response) {
                   SIVF_CHECK(response.ok());
                   start_call();
                   if (++completed_count == kCallsPerBatch) loop.Stop();
                 });
  };
  for (int i = 0; i < state.range(0); ++i) start_call();
  while (state.KeepRunningBatch(kCallsPerBatch)) {
    while (completed_count < kCallsPerBatch) loop.Run();
    completed_count -= kCallsPerBatch;
  }
  state.SetBytesProcessed(state.iterations() * state.range(1));
  server_loop.Stop();
}
BENCHMARK(CallRemoteNode)
    ->ArgsProduct({{1, 32, 128}, {1024}, {0, 1}})
    ->ArgsProduct({{4}, {4 << 20}, {0, 1}})
    ->MeasureProcessCPUTime()
    ->UseRealTime();

void StartAndCancelTimer(benchmark::State& state) {
  AsioEventLoop loop;
  const MonotonicTime time = loop.GetTime() + 1h;
  for (int i = 0; i < state.range(0); ++i) loop.StartTimer(time, [] {});
  for ([[maybe_unused]] auto iteration : state) {
    loop.CancelTimer(loop.StartTimer(time - 1s, [] {}));
  }
}
BENCHMARK(StartAndCancelTimer)->Arg(0)->Arg(1000);

// The alternative that the loop's own timer queue replaces.
void StartAndCancelAsioTimer(benchmark::State& state) {
  AsioEventLoop loop;
  const auto work_guard = boost::asio::make_work_guard(loop.GetIoContext());
  for ([[maybe_unused]] auto iteration : state) {
    boost::asio::steady_timer timer(loop.GetIoContext(), 1h);
    timer.async_wait([](boost::system::error_code) {});
    timer.cancel();
    loop.GetIoContext().poll_one();
  }
}
BENCHMARK(StartAndCancelAsioTimer);

}  // namespace
}  // namespace sivf

BENCHMARK_MAIN();
