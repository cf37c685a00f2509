// The CPU cost of decoding and encoding, without sockets.

#include <benchmark/benchmark.h>

#include <boost/json/parse.hpp>
#include <random>
#include <string>
#include <vector>

#include "absl/strings/escaping.h"
#include "api/http/request_decoding.h"
#include "api/http/response_encoding.h"
#include "api/http/routes.h"
#include "base/bytes.h"

namespace sivf {
namespace {

// Numbers have 17 digits, as Python prints the elements of a float32 array.
std::string FormatVector(size_t dimension, bool is_base64) {
  std::mt19937 generator(dimension);
  std::normal_distribution<float> distribution;
  std::vector<float> values(dimension);
  for (float& value : values) value = distribution(generator);
  if (is_base64) {
    return '"' + absl::Base64Escape(std::string(ViewAsBytes(values))) + '"';
  }
  std::string text = "[";
  for (const float value : values)
    absl::StrAppendFormat(&text, "%.17g,", value);
  text.back() = ']';
  return text;
}

std::string FormatSearchBody(const benchmark::State& state) {
  return absl::StrFormat(R"({"vector":%s,"k":50,"nprobe":64})",
                         FormatVector(state.range(0), state.range(1) != 0));
}

void RouteRepeatedly(benchmark::State& state, std::string_view target,
                     const std::string& body) {
  for (auto unused : state) {
    benchmark::DoNotOptimize(RouteRequest({"POST", target, body}, ApiKeys()));
  }
  state.SetBytesProcessed(state.iterations() * body.size());
}

void BenchmarkDecodeSearch(benchmark::State& state) {
  const std::string body = FormatSearchBody(state);
  SIVF_CHECK(DecodeSearchRequest(body, /*is_batch=*/false).ok());
  RouteRepeatedly(state, "/v1/collections/c/search", body);
}

// The baseline. It neither rounds correctly nor converts to a request.
void BenchmarkParseSearchDocument(benchmark::State& state) {
  const std::string body = FormatSearchBody(state);
  for (auto unused : state) benchmark::DoNotOptimize(boost::json::parse(body));
}

void BenchmarkDecodeUpsertOf1000Rows(benchmark::State& state) {
  const std::string vector = FormatVector(state.range(0), state.range(1) != 0);
  std::string body = R"({"rows":[)";
  for (int id = 0; id < 1000; ++id) {
    absl::StrAppendFormat(&body, R"({"id":"%d","vector":%s},)", id, vector);
  }
  body.back() = ']';
  body += '}';
  SIVF_CHECK(DecodeUpsertRequest(body).ok());
  RouteRepeatedly(state, "/v1/collections/c/upsert", body);
}

void BenchmarkEncodeSearch(benchmark::State& state) {
  std::mt19937_64 generator(state.range(0));
  SearchResult result;
  for (int i = 0; i < state.range(0); ++i) {
    result.hits.push_back({generator() % 1'000'000'000,
                           std::uniform_real_distribution<>()(generator)});
  }
  for (auto unused : state) {
    benchmark::DoNotOptimize(EncodeSearchResult(result, 1234us));
  }
}

void AddVectorArguments(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"dimension", "base64"})
      ->ArgsProduct({{128, 768}, {0, 1}});
}

BENCHMARK(BenchmarkDecodeSearch)->Apply(AddVectorArguments);
BENCHMARK(BenchmarkParseSearchDocument)->Apply(AddVectorArguments);
BENCHMARK(BenchmarkDecodeUpsertOf1000Rows)->Apply(AddVectorArguments);
BENCHMARK(BenchmarkEncodeSearch)->ArgName("k")->Arg(10)->Arg(50);

}  // namespace
}  // namespace sivf

BENCHMARK_MAIN();
