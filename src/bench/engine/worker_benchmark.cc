// Measures the scans of one worker of a large cluster, on one core. A request
// has one query, with a threshold and a few of its lists. Those lie in large
// segments and in several small, recently flushed ones, and are not in the
// CPU's caches. The argument of each benchmark is the list margin.
//
// Usage: worker_benchmark DIRECTORY
//
// The segments take 3 GB in DIRECTORY, and are reused by later runs. Google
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

// One of 400 workers, with two copies of 300,000,000 rows in 17,321 lists.
CatalogShape GetShape() {
  return {.row_count = 1'500'000,
          .dimension = 768,
          .list_count = 88,
          .segment_count = 12,
          .has_list_ranges = true,
          .flushed_segment_count = 4,
          .dataset_name = "embedding",
          .has_trained_codec = true};
}

constexpr size_t kResultCount = 50;
constexpr size_t kQueryCount = 1000;
// A request then reads about as many stored rows as on that cluster.
constexpr size_t kWorkersPerQuery = 4;
constexpr size_t kListsPerWorker = 5;
// Other work between two requests replaces the contents of the L2 cache.
constexpr size_t kEvictingByteCount = size_t{4} << 20;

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
  std::vector<TopK> results(kQueryCount, TopK(kResultCount));
  ScanAllRows(segments.GetSegments(), queries, list_ids, Precision::kQuantized,
              results);
  std::vector<WorkerQuery> parts;
  for (size_t query = 0; query < kQueryCount; ++query) {
    for (size_t worker = 0; worker < kWorkersPerQuery; ++worker) {
      parts.push_back({query, results[query].GetThreshold()});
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
  const ScanMargins margins = {.list = static_cast<float>(state.range(0))};
  size_t next_part = 0;
  uint64_t read_row_count = 0;
  for (auto _ : state) {
    for (size_t i = 0; i < other_data.size(); i += kCacheLineByteCount) {
      benchmark::DoNotOptimize(++other_data[i]);
    }
    const WorkerQuery& part = parts[next_part++ % parts.size()];
    TopK result(kResultCount, part.max_key);
    const auto start = std::chrono::steady_clock::now();
    read_row_count +=
        ScanAllRows(segments.GetSegments(),
                    queries.GetRows(part.query_index, 1), part.list_ids,
                    Precision::kQuantized, {&result, 1}, {&margins, 1})
            .read;
    state.SetIterationTime(
        std::chrono::duration<double>(std::chrono::steady_clock::now() - start)
            .count());
  }
  state.counters["read_rows"] = {static_cast<double>(read_row_count),
                                 benchmark::Counter::kAvgIterations};
}

void RunBenchmarks(const Path& directory) {
  const CatalogSegments segments(GetShape(), directory);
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
        ->Arg(1)
        ->Arg(2)
        ->Iterations(2 * parts.size())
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
