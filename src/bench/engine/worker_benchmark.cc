// Measures the scans of one worker of a large cluster, on one core. A request
// has a few queries, each with a threshold and a few of its lists. Those lie in
// large segments and in several small, recently flushed ones, and are uncached.
//
// Usage: worker_benchmark DIRECTORY
//
// The segments take 6 GB in DIRECTORY, and are reused by later runs. Google
// Benchmark's flags apply.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <chrono>
#include <iostream>
#include <random>
#include <string>
#include <vector>

#include "bench/engine/catalog_segments.h"
#include "kernels/instruction_set.h"
#include "kernels/prefetch.h"

namespace sivf {
namespace {

// The lists are as long as 65,536 lists of 300,000,000 rows.
constexpr CatalogShape kShape = {.row_count = 9'400'000,
                                 .dimension = 128,
                                 .list_count = 2048,
                                 .segment_count = 10,
                                 .has_list_ranges = true,
                                 .flushed_segment_count = 4};
constexpr size_t kResultCount = 50;
constexpr size_t kQueryCount = 1000;
constexpr size_t kWorkersPerQuery = 15;
constexpr size_t kListsPerWorker = 4;
constexpr size_t kQueriesPerRequest = 4;
// The seed round yields about the key of this rank.
constexpr size_t kSeedRank = 100;
// Other work between two requests replaces the contents of the L2 cache.
constexpr size_t kEvictingByteCount = size_t{2} << 20;

// The lists of one query on one worker.
struct WorkerQuery {
  size_t query_index = 0;
  double max_key = 0;
  std::vector<ListId> list_ids;
};

std::vector<WorkerQuery> DivideQueries(const CatalogSegments& segments,
                                       MatrixView queries) {
  constexpr size_t kProbeCount = kWorkersPerQuery * kListsPerWorker;
  const std::vector<ListId> list_ids =
      segments.GetModel().SelectLists(queries, kProbeCount);
  std::vector<TopK> seeds(kQueryCount, TopK(kSeedRank));
  ScanAllRows(segments.GetSegments(), queries, list_ids, Precision::kQuantized,
              seeds);
  std::vector<WorkerQuery> parts;
  for (size_t query = 0; query < kQueryCount; ++query) {
    for (size_t worker = 0; worker < kWorkersPerQuery; ++worker) {
      // The worker of the nearest list runs the seed round.
      parts.push_back(
          {query, (worker == 0 ? TopK(1) : seeds[query]).GetThreshold()});
      for (size_t i = worker; i < kProbeCount; i += kWorkersPerQuery) {
        parts.back().list_ids.push_back(list_ids[query * kProbeCount + i]);
      }
    }
  }
  std::ranges::shuffle(parts, std::mt19937(1));
  return parts;
}

void MeasureRequests(benchmark::State& state, const CatalogSegments& segments,
                     MatrixView queries, std::span<const WorkerQuery> parts) {
  std::vector<char> other_data(kEvictingByteCount);
  size_t next_part = 0;
  for (auto _ : state) {
    for (size_t i = 0; i < other_data.size(); i += kCacheLineByteCount) {
      benchmark::DoNotOptimize(++other_data[i]);
    }
    RowBatch vectors = {.dimension = kShape.dimension};
    std::vector<ListId> list_ids;
    std::vector<TopK> results;
    for (size_t i = 0; i < kQueriesPerRequest; ++i) {
      const WorkerQuery& part = parts[next_part++ % parts.size()];
      vectors.AppendRow(i, queries.GetRow(part.query_index));
      list_ids.insert(list_ids.end(), part.list_ids.begin(),
                      part.list_ids.end());
      results.emplace_back(kResultCount, part.max_key);
    }
    const auto start = std::chrono::steady_clock::now();
    ScanAllRows(segments.GetSegments(), vectors.GetVectors(), list_ids,
                Precision::kQuantized, results);
    state.SetIterationTime(
        std::chrono::duration<double>(std::chrono::steady_clock::now() - start)
            .count());
  }
  // Of a query on all its workers.
  state.counters["query_time"] = {
      static_cast<double>(state.iterations() * kQueriesPerRequest) /
          kWorkersPerQuery,
      benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}

void RunBenchmarks(const Path& directory) {
  const CatalogSegments segments(kShape, directory);
  const RowBatch queries = segments.GenerateQueries(kQueryCount);
  const std::vector<WorkerQuery> parts =
      DivideQueries(segments, queries.GetVectors());
  for (const InstructionSet set : GetSupportedInstructionSets()) {
    if (set == InstructionSet::kScalar) continue;
    benchmark::RegisterBenchmark(
        std::string(GetInstructionSetName(set)).c_str(),
        [&, set](benchmark::State& state) {
          SetInstructionSet(set);
          MeasureRequests(state, segments, queries.GetVectors(), parts);
        })
        ->Iterations(4 * parts.size() / kQueriesPerRequest)
        ->UseManualTime()
        ->Unit(benchmark::kMicrosecond);
  }
  benchmark::RunSpecifiedBenchmarks();
}

}  // namespace
}  // namespace sivf

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  if (argc != 2) {
    std::cerr << "usage: worker_benchmark DIRECTORY\n";
    return 2;
  }
  sivf::RunBenchmarks(argv[1]);
}
