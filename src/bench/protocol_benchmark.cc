// The CPU time that each client protocol adds to a search of 128 dimensions
// with 50 hits. A real server on loopback answers with a fixed result. The
// argument is the number of searches that the client starts together.

#include <benchmark/benchmark.h>

#include <ctime>
#include <random>

#include "api/mock_node.h"
#include "bench/messages.h"
#include "client/balanced_client.h"
#include "datasets/catalog.h"
#include "grpc/test_socket.h"

namespace sivf {
namespace {

class FixedSearchService final : public MockService {
 public:
  FixedSearchService() {
    std::mt19937_64 random;
    std::uniform_real_distribution<double> distance;
    for (size_t i = 0; i < kHitCount; ++i) {
      result_.hits.push_back({random() % 300'000'000, distance(random)});
    }
  }

  Result<std::vector<SearchResult>> Search(std::string /*name*/,
                                           SearchRequest /*request*/) override {
    co_return std::vector(1, result_);
  }

 private:
  SearchResult result_;
};

double ReadClockUs(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return (1e6 * time.tv_sec) + (1e-3 * time.tv_nsec);
}

class FixedSearchNode {
 public:
  ~FixedSearchNode() { server_loop_.Stop(); }

  uint16_t GetPort() const { return server_->GetPort(); }

 private:
  FixedSearchService service_;
  AsioEventLoop server_loop_;
  std::unique_ptr<HttpServer> server_ = *HttpServer::Start(
      "127.0.0.1:0", /*thread_count=*/1, server_loop_, service_);
  std::jthread server_thread_{[this] { server_loop_.Run(); }};
};

// Repeats `search_all`, and reports the CPU time of this and all other threads.
void MeasureSearches(benchmark::State& state, auto search_all) {
  search_all();
  const double process_start = ReadClockUs(CLOCK_PROCESS_CPUTIME_ID);
  const double client_start = ReadClockUs(CLOCK_THREAD_CPUTIME_ID);
  while (state.KeepRunning()) search_all();
  const double process_us =
      ReadClockUs(CLOCK_PROCESS_CPUTIME_ID) - process_start;
  const double client_us = ReadClockUs(CLOCK_THREAD_CPUTIME_ID) - client_start;
  const double search_count = state.iterations() * state.range();
  state.counters["client_us"] = client_us / search_count;
  state.counters["server_us"] = (process_us - client_us) / search_count;
}

std::vector<float> GenerateQuery() {
  return CatalogDataset(/*dimension=*/128, /*seed=*/1).GenerateRow(0);
}

void MeasureBalancedClient(benchmark::State& state, auto create_request) {
  const FixedSearchNode node;
  const RequestFactory requests("catalog");
  const std::vector<float> query = GenerateQuery();
  AsioEventLoop loop;
  const std::string url =
      absl::StrFormat("http://127.0.0.1:%d", node.GetPort());
  BalancedClient client(loop, *CreateNodeClients(loop, {{url}}));
  MeasureSearches(state, [&] {
    const auto search = [&] {
      return client.Call((requests.*create_request)(query),
                         loop.GetTime() + 60s, Hedging::kDisabled);
    };
    std::vector<decltype(search())> searches;
    std::generate_n(std::back_inserter(searches), state.range(), search);
    for (const auto& response :
         loop.RunTask(WaitForAll(loop, std::move(searches)))) {
      SIVF_CHECK(ParseAnswer(response.value()).value().hits.size() ==
                 kHitCount);
    }
  });
}

void MeasureHttp(benchmark::State& state) {
  MeasureBalancedClient(state, &RequestFactory::CreateSearchRequest);
}

void MeasureGrpcStream(benchmark::State& state) {
  MeasureBalancedClient(state, &RequestFactory::CreateSearchMessage);
}

// This client neither balances nor decodes, so only `server_us` is comparable.
void MeasureGrpcUnary(benchmark::State& state) {
  const FixedSearchNode node;
  const std::string request = FrameGrpcMessage(
      RequestFactory("catalog").CreateSearchMessage(GenerateQuery()).search());
  GrpcTestSocket client(node.GetPort());
  MeasureSearches(state, [&] {
    std::vector<Http2StreamId> stream_ids(state.range());
    for (Http2StreamId& stream_id : stream_ids) {
      stream_id = client.GetPeer().SendCall("Search", request);
    }
    for (const Http2StreamId stream_id : stream_ids) {
      SIVF_CHECK(client.WaitForCall(stream_id));
      SIVF_CHECK(!client.GetPeer().TakeBody(stream_id).empty());
    }
  });
}

void SetGroupSizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(1)->Arg(8)->Arg(32)->UseRealTime();
}

BENCHMARK(MeasureHttp)->Apply(SetGroupSizes);
BENCHMARK(MeasureGrpcUnary)->Apply(SetGroupSizes);
BENCHMARK(MeasureGrpcStream)->Apply(SetGroupSizes);

}  // namespace
}  // namespace sivf

BENCHMARK_MAIN();
