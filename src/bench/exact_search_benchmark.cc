// Routing, assignment, training and tail scans on catalog rows, on one core.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <map>
#include <memory>
#include <vector>

#include "base/thread_pool.h"
#include "bench/catalog.h"
#include "kernels/instruction_set.h"
#include "routing/kmeans.h"
#include "tail/tail.h"

namespace sivf {
namespace {

constexpr size_t kDimension = 128;
constexpr size_t kQueryCount = 4096;
constexpr size_t kProbeCount = 64;
constexpr size_t kResultSize = 50;
constexpr size_t kSetupThreads = 4;
constexpr size_t kSampleRows = 524'288;

const Catalog& GetCatalog() {
  static const Catalog catalog(kDimension, /*seed=*/1);
  return catalog;
}

MatrixView GetSample() {
  static const RowBatch sample = GetCatalog().GenerateRows(0, kSampleRows);
  return sample.GetVectors();
}

std::shared_ptr<const RoutingModel> TrainModel(size_t list_count,
                                               size_t thread_count) {
  ThreadPool pool("training", thread_count);
  return TrainRoutingModel(Metric::kL2, GetSample(), list_count, 1, pool)
      .value();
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
  }
  return snapshots[row_count];
}

// Times `search` on changing batches. Argument 1 is the batch size and argument
// 2 the instruction set.
void MeasureBatches(benchmark::State& state,
                    absl::FunctionRef<void(MatrixView)> search) {
  static const RowBatch queries =
      GetCatalog().GenerateRows(Catalog::kFirstQueryId, kQueryCount);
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
    search(queries.GetVectors().GetRows(first, batch_size));
    first = (first + batch_size) % kQueryCount;
  }
  SetInstructionSet(best_set);
  state.SetLabel(std::string(GetInstructionSetName(instruction_set)));
  state.counters["per_query"] = {static_cast<double>(batch_size),
                                 benchmark::Counter::kIsIterationInvariantRate |
                                     benchmark::Counter::kInvert};
}

void BenchmarkSelectLists(benchmark::State& state) {
  const RoutingModel& model = GetModel(state.range(0));
  MeasureBatches(state, [&](MatrixView queries) {
    benchmark::DoNotOptimize(model.SelectLists(queries, kProbeCount));
  });
}

void BenchmarkAssignLists(benchmark::State& state) {
  const RoutingModel& model = GetModel(state.range(0));
  MeasureBatches(state, [&](MatrixView rows) {
    benchmark::DoNotOptimize(model.AssignLists(rows));
  });
}

void BenchmarkTailScan(benchmark::State& state) {
  const TailSnapshot& tail = GetTail(state.range(0));
  MeasureBatches(state, [&](MatrixView queries) {
    std::vector<TopK> results(queries.GetRowCount(), TopK(kResultSize));
    tail.Scan(queries, results);
    benchmark::DoNotOptimize(results);
  });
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

constexpr auto kAvx2 = static_cast<int64_t>(InstructionSet::kAvx2);
constexpr auto kAvx512 = static_cast<int64_t>(InstructionSet::kAvx512);

BENCHMARK(BenchmarkSelectLists)
    ->ArgNames({"lists", "batch", "set"})
    ->ArgsProduct({{2048, 65'536}, {1, 8, 64}, {kAvx512, kAvx2}});
BENCHMARK(BenchmarkAssignLists)
    ->ArgNames({"lists", "batch", "set"})
    ->ArgsProduct({{2048, 65'536}, {1024}, {kAvx512, kAvx2}});
BENCHMARK(BenchmarkTailScan)
    ->ArgNames({"rows", "batch", "set"})
    ->ArgsProduct({{20'000}, {1, 4, 32}, {kAvx512, kAvx2}})
    ->ArgsProduct({{2'000'000}, {256}, {kAvx512, kAvx2}});
BENCHMARK(BenchmarkTailUpsert);
BENCHMARK(BenchmarkDistance)
    ->ArgNames({"metric", "dimension"})
    ->ArgsProduct({{0, 1, 2}, {100, 128, 768}});
BENCHMARK(BenchmarkTraining)
    ->ArgName("lists")
    ->Arg(2048)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace sivf

BENCHMARK_MAIN();
