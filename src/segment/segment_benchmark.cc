// Measures writing, opening and scanning segments of the catalog dataset, on
// one core. Routing is not timed.
//
// Usage: segment_benchmark DIRECTORY ROWS DIMENSION LISTS SEGMENTS PROBES
//
// The model and the segments are kept in DIRECTORY, and reused by later runs
// with the same arguments. Google Benchmark's flags apply.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <iostream>
#include <string>
#include <vector>

#include "base/thread_pool.h"
#include "bench/catalog.h"
#include "routing/kmeans.h"
#include "segment/segment_scan.h"
#include "segment/segment_writer.h"

namespace sivf {
namespace {

constexpr size_t kResultCount = 50;
constexpr size_t kQueryCount = 4000;
constexpr size_t kRecallQueryCount = 500;
constexpr size_t kTrainingRowsPerList = 64;
constexpr size_t kBuildThreadCount = 4;
constexpr uint64_t kSeed = 2;

struct Options {
  Path directory;
  size_t row_count, dimension, list_count, segment_count, probe_count;
};

class AllRowsFilter final : public RowFilter {
  bool IsLive(size_t, RowPosition, RowId) const override { return true; }
};

// Runs everything on the thread that calls ParallelFor.
class SerialExecutor final : public Executor {
  void Submit(Closure) override {}
  size_t GetConcurrency() const override { return 1; }
};

class Workload {
 public:
  explicit Workload(const Options& options)
      : options_(options),
        catalog_(options.dimension, kSeed),
        queries_(catalog_.GenerateRows(Catalog::kFirstQueryId, kQueryCount)) {
    SIVF_CHECK(GetPosixFileSystem().CreateDirectories(options.directory).ok());
    if (!std::filesystem::exists(options.directory / "model")) BuildFiles();
    model_ =
        RoutingModel::Parse(ReadFile("model"), ReadFile("fingerprint")).value();
    for (size_t i = 0; i < options.segment_count; ++i) {
      segments_.push_back(owners_.emplace_back(OpenSegment(i)).get());
    }
    list_ids_ = model_->SelectLists(queries_.GetVectors(), options.probe_count);
    Search(0, kQueryCount, Precision::kQuantized);  // Maps the pages.
  }

  void MeasureWriting(benchmark::State& state) const {
    const RowBatch rows = GenerateSegmentRows(0);
    const std::vector<ListId> list_ids =
        state.range(0) != 0 ? std::vector<ListId>()
                            : model_->AssignLists(rows.GetVectors());
    SerialExecutor executor;
    for (auto _ : state) {
      const auto file = OpenFile("scratch", FileSystem::OpenMode::kCreate);
      SIVF_CHECK(WriteSegment(*model_, rows, list_ids, executor, *file).ok());
    }
    state.SetItemsProcessed(state.iterations() * rows.ids.size());
  }

  void MeasureOpening(benchmark::State& state) const {
    for (auto _ : state) OpenSegment(0);
    state.SetItemsProcessed(state.iterations() * segments_[0]->GetRowCount());
  }

  void MeasureScanning(benchmark::State& state, Precision precision) {
    const size_t batch_size = state.range(0);
    for (auto _ : state) {
      if (next_query_ + batch_size > kQueryCount) next_query_ = 0;
      Search(next_query_, batch_size, precision);
      next_query_ += batch_size;
    }
    state.SetItemsProcessed(state.iterations() * batch_size);
  }

  // Reports the share of the exact hits of the probed lists that are found.
  void MeasureRecall(benchmark::State& state) {
    double hit_count = 0;
    for (auto _ : state) {
      std::vector<TopK> exact = Search(0, kRecallQueryCount, Precision::kExact);
      scanned_row_count_ = 0;
      std::vector<TopK> quantized =
          Search(0, kRecallQueryCount, Precision::kQuantized);
      for (size_t i = 0; i < kRecallQueryCount; ++i) {
        for (const Candidate& hit : std::move(quantized[i]).TakeSorted()) {
          hit_count += hit.distance <= exact[i].GetThreshold() ? 1 : 0;
        }
      }
    }
    state.counters["recall"] = hit_count / (kRecallQueryCount * kResultCount);
    state.counters["scanned_rows"] =
        static_cast<double>(scanned_row_count_) / kRecallQueryCount;
  }

 private:
  std::unique_ptr<File> OpenFile(const std::string& name,
                                 FileSystem::OpenMode mode) const {
    return GetPosixFileSystem()
        .OpenFile(options_.directory / name, mode)
        .value();
  }

  std::string ReadFile(const std::string& name) const {
    return ReadWholeFile(GetPosixFileSystem(), options_.directory / name)
        .value();
  }

  std::shared_ptr<const Segment> OpenSegment(size_t index) const {
    return Segment::Open(
               *OpenFile(std::to_string(index), FileSystem::OpenMode::kRead),
               model_)
        .value();
  }

  RowBatch GenerateSegmentRows(size_t index) const {
    const size_t row_count = options_.row_count / options_.segment_count;
    return catalog_.GenerateRows(index * row_count, row_count);
  }

  void BuildFiles() const {
    constexpr auto kCreate = FileSystem::OpenMode::kCreate;
    ThreadPool pool("build", kBuildThreadCount);
    const RowBatch sample =
        catalog_.GenerateRows(0, kTrainingRowsPerList * options_.list_count);
    const auto model = TrainRoutingModel(Metric::kL2, sample.GetVectors(),
                                         options_.list_count, kSeed, pool)
                           .value();
    for (size_t i = 0; i < options_.segment_count; ++i) {
      SIVF_CHECK(WriteSegment(*model, GenerateSegmentRows(i), {}, pool,
                              *OpenFile(std::to_string(i), kCreate))
                     .ok());
    }
    SIVF_CHECK(OpenFile("fingerprint", kCreate)
                   ->WriteAt(0, model->GetFingerprint())
                   .ok());
    SIVF_CHECK(OpenFile("model", kCreate)->WriteAt(0, model->Serialize()).ok());
  }

  std::vector<TopK> Search(size_t first, size_t count, Precision precision) {
    std::vector<TopK> results(count, TopK(kResultCount));
    std::vector<ScanQuery> queries;
    for (size_t i = first; i < first + count; ++i) {
      queries.push_back({queries_.GetVectors().GetRow(i),
                         std::span(list_ids_).subspan(i * options_.probe_count,
                                                      options_.probe_count),
                         &results[i - first]});
    }
    size_t corrupt_segment_index = 0;
    SIVF_CHECK(ScanSegments(segments_, AllRowsFilter(), precision, queries,
                            corrupt_segment_index)
                   .ok());
    for (const ScanQuery& query : queries) {
      scanned_row_count_ += query.scanned_row_count;
    }
    return results;
  }

  const Options options_;
  const Catalog catalog_;
  const RowBatch queries_;
  std::shared_ptr<const RoutingModel> model_;
  std::vector<std::shared_ptr<const Segment>> owners_;
  std::vector<const Segment*> segments_;
  std::vector<ListId> list_ids_;
  size_t next_query_ = 0;
  uint64_t scanned_row_count_ = 0;
};

void RunBenchmarks(const Options& options) {
  Workload workload(options);
  const auto add = [&workload](const char* name, auto method, auto... rest) {
    return benchmark::RegisterBenchmark(
               name,
               [&workload, method, rest...](benchmark::State& state) {
                 (workload.*method)(state, rest...);
               })
        ->Unit(benchmark::kMicrosecond);
  };
  add("Scan/batch", &Workload::MeasureScanning, Precision::kQuantized)
      ->Arg(1)
      ->Arg(32)
      ->Arg(1000);
  add("Exact/batch", &Workload::MeasureScanning, Precision::kExact)
      ->Arg(1)
      ->Arg(1000);
  add("Recall", &Workload::MeasureRecall)->Iterations(1);
  add("Write/assign", &Workload::MeasureWriting)->Arg(0)->Arg(1);
  add("Open", &Workload::MeasureOpening);
  benchmark::RunSpecifiedBenchmarks();
}

}  // namespace
}  // namespace sivf

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  if (argc != 7) {
    std::cerr << "usage: segment_benchmark DIRECTORY ROWS DIMENSION LISTS "
                 "SEGMENTS PROBES\n";
    return 2;
  }
  sivf::RunBenchmarks({argv[1], std::stoul(argv[2]), std::stoul(argv[3]),
                       std::stoul(argv[4]), std::stoul(argv[5]),
                       std::stoul(argv[6])});
}
