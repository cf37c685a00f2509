// Routing, assignment, training and tail scans on catalog rows, on one core.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <map>
#include <memory>
#include <vector>

#include "base/temporary_directory.h"
#include "base/thread_pool.h"
#include "datasets/catalog.h"
#include "kernels/instruction_set.h"
#include "kernels/prefetch.h"
#include "kernels/resident_buffer.h"
#include "routing/kmeans.h"
#include "segment/build/segment_writer.h"
#include "tail/tail.h"

namespace sivf {
namespace {

constexpr size_t kDimension = 128;
constexpr size_t kQueryCount = 4096;
constexpr size_t kColdBatchCount = 256;
constexpr size_t kProbeCount = 64;
constexpr size_t kResultSize = 50;
constexpr size_t kSetupThreads = 8;
constexpr size_t kSampleRows = 2'000'000;
constexpr size_t kMaxSampleRowsPerList = 256;
constexpr size_t kMinChunkRows = 1024;
// The median distance of the 50th neighbor among 300M catalog rows.
constexpr double kSegmentThreshold = 12.7;

const CatalogDataset& GetCatalog() {
  static const CatalogDataset catalog(kDimension, /*seed=*/1);
  return catalog;
}

MatrixView GetSample() {
  static const RowBatch sample = GetCatalog().GenerateRows(0, kSampleRows);
  return sample.GetVectors();
}

std::shared_ptr<const RoutingModel> TrainModel(size_t list_count,
                                               size_t thread_count) {
  ThreadPool pool("training", thread_count);
  const MatrixView sample = GetSample().GetRows(
      0, std::min(kSampleRows, kMaxSampleRowsPerList * list_count));
  return TrainRoutingModel(Metric::kL2, sample, list_count, 1, pool).value();
}

const RoutingModel& GetModel(size_t list_count) {
  static std::map<size_t, std::shared_ptr<const RoutingModel>> models;
  auto& model = models[list_count];
  if (model == nullptr) model = TrainModel(list_count, kSetupThreads);
  return *model;
}

const TailSnapshot& GetTail(size_t row_count) {
  static std::map<size_t, TailSnapshot> snapshots;
  if (!snapshots.contains(row_count)) {
    Tail tail(Metric::kL2, kDimension);
    for (RowId id = 0; id < row_count; ++id) {
      tail.UpsertRow(id, GetCatalog().GenerateRow(id), 1);
    }
    snapshots[row_count] = tail.GetSnapshot(1);
    {
      ThreadPool pool("training", 1);
      snapshots[row_count].TrainProjectionIfDue(pool);
    }
    // Each scan projects one chunk.
    for (size_t row = 0; row < row_count; row += kMinChunkRows) {
      TopK result(1);
      snapshots[row_count].Scan(GetSample().GetRows(0, 1), {&result, 1});
    }
  }
  return snapshots[row_count];
}

void EvictCaches() {
  static const ResidentBuffer buffer(size_t{64} << 20);
  const std::span<char> bytes = buffer.GetBytes();
  for (size_t i = 0; i < bytes.size(); i += kCacheLineByteCount) ++bytes[i];
}

// Times `search` on changing batches. Argument 1 is the batch size and argument
// 2 the instruction set. With `is_cold`, each batch starts with evicted caches,
// as on a node that also scans segments.
void MeasureBatches(benchmark::State& state,
                    absl::FunctionRef<void(MatrixView)> search,
                    bool is_cold = false) {
  static const RowBatch queries =
      GetCatalog().GenerateRows(CatalogDataset::kFirstQueryId, kQueryCount);
  const auto batch_size = static_cast<size_t>(state.range(1));
  const auto instruction_set = static_cast<InstructionSet>(state.range(2));
  const InstructionSet best_set = GetSupportedInstructionSets().back();
  if (instruction_set > best_set) {
    state.SkipWithError("this CPU lacks the instruction set");
    return;
  }
  SetInstructionSet(instruction_set);
  size_t first = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    if (is_cold) {
      state.PauseTiming();
      EvictCaches();
      state.ResumeTiming();
    }
    search(queries.GetVectors().GetRows(first, batch_size));
    first = (first + batch_size) % kQueryCount;
  }
  SetInstructionSet(best_set);
  state.SetLabel(std::string(GetInstructionSetName(instruction_set)));
  state.counters["per_query"] = {static_cast<double>(batch_size),
                                 benchmark::Counter::kIsIterationInvariantRate |
                                     benchmark::Counter::kInvert};
}

void BenchmarkSelectLists(benchmark::State& state, bool is_cold) {
  const RoutingModel& model = GetModel(state.range(0));
  MeasureBatches(
      state,
      [&](MatrixView queries) {
        benchmark::DoNotOptimize(model.SelectLists(queries, kProbeCount));
      },
      is_cold);
}

void BenchmarkAssignLists(benchmark::State& state) {
  const RoutingModel& model = GetModel(state.range(0));
  MeasureBatches(state, [&](MatrixView rows) {
    benchmark::DoNotOptimize(model.AssignLists(rows));
  });
}

// Argument 3 says whether segments have supplied a threshold.
void BenchmarkTailScan(benchmark::State& state, bool is_cold) {
  const TopK initial_result = state.range(3) == 0
                                  ? TopK(kResultSize)
                                  : TopK(kResultSize, kSegmentThreshold);
  const TailSnapshot& tail = GetTail(state.range(0));
  MeasureBatches(
      state,
      [&](MatrixView queries) {
        std::vector<TopK> results(queries.GetRowCount(), initial_result);
        tail.Scan(queries, results);
        benchmark::DoNotOptimize(results);
      },
      is_cold);
}

// Includes dropping the rows again, as a flush does.
void BenchmarkTailUpsert(benchmark::State& state) {
  constexpr size_t kRowsPerFlush = 100'000;
  const MatrixView rows = GetSample();
  Tail tail(Metric::kL2, kDimension);
  LogIndex index = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    ++index;
    tail.UpsertRow(index, rows.GetRow(index % kSampleRows), index);
    if (index % kRowsPerFlush == 0) tail.DropRows(index);
  }
}

void BenchmarkDistance(benchmark::State& state) {
  const auto metric = static_cast<Metric>(state.range(0));
  const MatrixView rows = {GetSample().values,
                           static_cast<size_t>(state.range(1))};
  for ([[maybe_unused]] const auto iteration : state) {
    benchmark::DoNotOptimize(
        ComputeDistance(metric, rows.GetRow(0), rows.GetRow(1)));
  }
}

void BenchmarkTraining(benchmark::State& state) {
  GetSample();
  for ([[maybe_unused]] const auto iteration : state) {
    benchmark::DoNotOptimize(TrainModel(state.range(0), /*thread_count=*/1));
  }
}

// Trains, assigns and encodes kSampleRows rows, and writes them without
// syncing.
void BenchmarkImport(benchmark::State& state) {
  constexpr size_t kSegmentRows = 500'000;
  std::vector<RowBatch> batches;
  for (RowId id = 0; id < kSampleRows; id += kSegmentRows) {
    batches.push_back(GetCatalog().GenerateRows(id, kSegmentRows));
  }
  GetSample();
  ThreadPool pool("import", 1);
  for ([[maybe_unused]] const auto iteration : state) {
    const TemporaryDirectory directory;
    const auto model = TrainModel(state.range(0), /*thread_count=*/1);
    for (const RowBatch& rows : batches) {
      const auto file =
          GetPosixFileSystem()
              .OpenFile(directory.GetPath() / std::to_string(rows.ids[0]),
                        FileSystem::OpenMode::kCreate)
              .value();
      SIVF_CHECK(WriteSegment(*model, rows, {}, pool, *file).ok());
    }
  }
}

constexpr auto kAvx2 = static_cast<int64_t>(InstructionSet::kAvx2);
constexpr auto kAvx512 = static_cast<int64_t>(InstructionSet::kAvx512);

BENCHMARK_CAPTURE(BenchmarkSelectLists, cold, true)
    ->ArgNames({"lists", "batch", "set"})
    ->ArgsProduct({{65'536}, {4, 16}, {kAvx512, kAvx2}})
    ->Iterations(kColdBatchCount);
BENCHMARK_CAPTURE(BenchmarkSelectLists, warm, false)
    ->ArgNames({"lists", "batch", "set"})
    ->ArgsProduct({{2048, 65'536}, {1, 8, 64}, {kAvx512, kAvx2}});
BENCHMARK(BenchmarkAssignLists)
    ->ArgNames({"lists", "batch", "set"})
    ->ArgsProduct({{2048, 65'536}, {1024}, {kAvx512, kAvx2}});
BENCHMARK_CAPTURE(BenchmarkTailScan, cold, true)
    ->ArgNames({"rows", "batch", "set", "threshold"})
    ->ArgsProduct({{60'000}, {4, 16}, {kAvx512, kAvx2}, {1}})
    ->Iterations(kColdBatchCount);
BENCHMARK_CAPTURE(BenchmarkTailScan, warm, false)
    ->ArgNames({"rows", "batch", "set", "threshold"})
    ->ArgsProduct({{20'000}, {1, 4, 32}, {kAvx512, kAvx2}, {0, 1}})
    ->ArgsProduct({{2'000'000}, {256}, {kAvx512, kAvx2}, {0}});
BENCHMARK(BenchmarkTailUpsert);
BENCHMARK(BenchmarkDistance)
    ->ArgNames({"metric", "dimension"})
    ->ArgsProduct({{0, 1, 2}, {100, 128, 768}});
BENCHMARK(BenchmarkTraining)
    ->ArgName("lists")
    ->Arg(2048)
    ->Arg(65'536)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kSecond);
BENCHMARK(BenchmarkImport)
    ->ArgName("lists")
    ->Arg(2048)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace sivf

BENCHMARK_MAIN();
