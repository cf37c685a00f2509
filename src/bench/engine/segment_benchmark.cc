// Measures writing, opening and scanning segments of the catalog dataset, on
// one core. Routing is not timed.
//
// Usage: segment_benchmark DIRECTORY ROWS DIMENSION LISTS SEGMENTS PROBES
// LAYOUT
//
// Each segment holds a range of `rows` or of `lists`, as LAYOUT says. The model
// and the segments are kept in DIRECTORY, and reused by later runs with the
// same arguments. Google Benchmark's flags apply.

#include <benchmark/benchmark.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>
#include <string>
#include <vector>

#include "absl/synchronization/blocking_counter.h"
#include "bench/engine/catalog_segments.h"
#include "kernels/instruction_set.h"

namespace sivf {
namespace {

constexpr size_t kResultCount = 50;
constexpr size_t kQueryCount = 4000;
constexpr size_t kRecallQueryCount = 1000;
constexpr size_t kUncachedQueryCount = 100;

struct Options {
  Path directory;
  CatalogShape shape;
  size_t probe_count = 0;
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
        segments_(options.shape, options.directory),
        queries_(segments_.GenerateQueries(kQueryCount)),
        model_(segments_.GetSharedModel()),
        list_ids_(
            model_->SelectLists(queries_.GetVectors(), options.probe_count)) {
    // Also maps the pages.
    for (const TopK& result : Search(0, kQueryCount, 2 * kResultCount)) {
      max_keys_.push_back(result.GetThreshold());
    }
  }

  void MeasureWriting(benchmark::State& state) const {
    RowBatch rows = {.dimension = options_.shape.dimension};
    const Segment& segment = *segments_.GetSegments().front();
    for (RowPosition i = 0; i < segment.GetRowCount(); ++i) {
      rows.AppendRow(i, segment.GetVector(i).value());
    }
    const std::vector<ListId> list_ids =
        state.range(0) != 0 ? std::vector<ListId>()
                            : model_->AssignLists(rows.GetVectors());
    SerialExecutor executor;
    for (auto _ : state) {
      WriteNumberedSegment(*model_, rows, list_ids, executor,
                           options_.directory, options_.shape.segment_count);
    }
    state.SetItemsProcessed(state.iterations() * rows.ids.size());
  }

  void MeasureOpening(benchmark::State& state) const {
    for (auto _ : state) SegmentSet(model_, 1, options_.directory);
    state.SetItemsProcessed(state.iterations() *
                            segments_.GetSegments().front()->GetRowCount());
    state.counters["resident_bytes_per_row"] =
        static_cast<double>(segments_.GetResidentByteCount()) /
        options_.shape.row_count;
  }

  // With `has_max_keys`, a query arrives with the key of rank 2 * k, as at a
  // worker that does not hold its nearest lists.
  void MeasureScanning(benchmark::State& state, InstructionSet instruction_set,
                       Precision precision, bool has_max_keys) {
    SetInstructionSet(instruction_set);
    const size_t batch_size = state.range(0);
    for (auto _ : state) {
      if (next_query_ + batch_size > kQueryCount) next_query_ = 0;
      Search(next_query_, batch_size, kResultCount, precision, has_max_keys);
      next_query_ += batch_size;
    }
    SetInstructionSet(GetSupportedInstructionSets().back());
    state.counters["query_time"] = {
        static_cast<double>(state.iterations() * batch_size),
        benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
  }

  // Drops the rows from the page cache before each iteration, so that it never
  // holds more than those of kUncachedQueryCount queries. With the argument 1,
  // the queries run on a pool of one thread, which overlaps their disk waits.
  void MeasureUncachedRows(benchmark::State& state) {
    ThreadPool pool("query", 1);
    size_t first = 0;
    for (auto _ : state) {
      state.PauseTiming();
      EvictRows();
      state.ResumeTiming();
      absl::BlockingCounter pending(kUncachedQueryCount);
      for (size_t i = 0; i < kUncachedQueryCount; ++i, ++first) {
        auto search = [this, first, &pending] {
          Search(first % kQueryCount, 1, kResultCount);
          pending.DecrementCount();
        };
        state.range(0) != 0 ? pool.Submit(search) : search();
      }
      pending.Wait();
    }
    state.SetItemsProcessed(first);
  }

  // Reports the share of the exact hits of the probed lists that are found.
  void MeasureRecall(benchmark::State& state) {
    const size_t k = state.range(0);
    double hit_count = 0;
    for (auto _ : state) {
      const std::vector<TopK> exact =
          Search(0, kRecallQueryCount, k, Precision::kExact);
      std::vector<TopK> quantized = Search(0, kRecallQueryCount, k);
      for (size_t i = 0; i < kRecallQueryCount; ++i) {
        for (const Candidate& hit : std::move(quantized[i]).TakeSorted()) {
          hit_count += hit.distance <= exact[i].GetThreshold() ? 1 : 0;
        }
      }
    }
    state.counters["recall"] = hit_count / (kRecallQueryCount * k);
    state.counters["probed_rows"] =
        static_cast<double>(last_row_counts.scanned) / kRecallQueryCount;
    state.counters["read_rows"] =
        static_cast<double>(last_row_counts.read) / kRecallQueryCount;
  }

 private:
  void EvictRows() const {
    for (size_t index = 0; const Segment* segment : segments_.GetSegments()) {
      // The records begin in the first page of the mapping.
      const auto records = segment->GetRecords(0, segment->GetRowCount());
      char* begin = const_cast<char*>(records.data());
      begin -= reinterpret_cast<uintptr_t>(begin) % getpagesize();
      SIVF_CHECK(madvise(begin, records.end() - begin, MADV_DONTNEED) == 0);
      const int descriptor =
          open((options_.directory / std::to_string(index++)).c_str(),
               O_RDONLY | O_CLOEXEC);
      SIVF_CHECK(fdatasync(descriptor) == 0 &&
                 posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED) == 0);
      close(descriptor);
    }
  }

  std::vector<TopK> Search(size_t first, size_t count, size_t k,
                           Precision precision = Precision::kQuantized,
                           bool has_max_keys = false) {
    std::vector<TopK> results;
    for (size_t i = first; i < first + count; ++i) {
      results.push_back(has_max_keys ? TopK(k, max_keys_[i]) : TopK(k));
    }
    last_row_counts = ScanAllRows(
        segments_.GetSegments(), queries_.GetVectors().GetRows(first, count),
        std::span(list_ids_).subspan(first * options_.probe_count,
                                     count * options_.probe_count),
        precision, results);
    return results;
  }

  const Options options_;
  const CatalogSegments segments_;
  const RowBatch queries_;
  const std::shared_ptr<const RoutingModel> model_;
  const std::vector<ListId> list_ids_;
  std::vector<double> max_keys_;  // By query.
  size_t next_query_ = 0;
  // Of the thread's last search.
  static inline thread_local RowCounts last_row_counts;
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
  const InstructionSet best = GetInstructionSet();
  const auto scan = &Workload::MeasureScanning;
  add("Scan/batch", scan, best, Precision::kQuantized, false)
      ->Arg(1)
      ->Arg(1000);
  add("MaxKey/batch", scan, best, Precision::kQuantized, true)->Arg(16);
  add("Avx2/batch", scan, std::min(best, InstructionSet::kAvx2),
      Precision::kQuantized, false)
      ->Arg(1)
      ->Arg(1000);
  add("Exact/batch", scan, best, Precision::kExact, false)->Arg(1)->Arg(1000);
  add("Recall/k", &Workload::MeasureRecall)
      ->Iterations(1)
      ->Arg(1)
      ->Arg(10)
      ->Arg(kResultCount);
  add("Uncached/pool", &Workload::MeasureUncachedRows)
      ->Arg(0)
      ->Arg(1)
      ->Iterations(10)
      ->UseRealTime();
  add("Write/assign", &Workload::MeasureWriting)->Arg(0)->Arg(1);
  add("Open", &Workload::MeasureOpening);
  benchmark::RunSpecifiedBenchmarks();
}

}  // namespace
}  // namespace sivf

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  const std::string layout = argc == 8 ? argv[7] : "";
  if (layout != "rows" && layout != "lists") {
    std::cerr << "usage: segment_benchmark DIRECTORY ROWS DIMENSION LISTS "
                 "SEGMENTS PROBES rows|lists\n";
    return 2;
  }
  sivf::RunBenchmarks(
      {argv[1],
       {std::stoul(argv[2]), std::stoul(argv[3]), std::stoul(argv[4]),
        std::stoul(argv[5]), layout == "lists"},
       std::stoul(argv[6])});
}
