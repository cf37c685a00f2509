// The engine's side of bench/compare_faiss.py: routing and scanning in one
// process. Arrays are files of raw float32 or uint32 values.
//
// Usage: engine_benchmark instruction-sets
//        engine_benchmark generate DATASET DIMENSION SEED FIRST_ID ROW_COUNT
//                                  OUTPUT
//        engine_benchmark train METRIC DIMENSION ROWS CENTROIDS LIST_IDS LISTS
//        engine_benchmark search METRIC DIMENSION ROWS CENTROIDS LIST_IDS
//                                QUERIES DIRECTORY
//
// `train` writes CENTROIDS and LIST_IDS. `search` builds segments in DIRECTORY
// if that is empty, prints their resident bytes and the CPU seconds, and then
// answers each line of
//   INSTRUCTION_SET FIRST_QUERY QUERY_COUNT BATCH_SIZE PROBE_COUNT K
//   CUTOFF_MULTIPLE ROW_MARGIN REFINEMENT_MARGIN
// with a line of the CPU seconds and the K row IDs of each query.

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <iostream>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/thread_pool.h"
#include "bench/engine/benchmark_support.h"
#include "codec/codec.h"
#include "datasets/synthetic_dataset.h"
#include "kernels/instruction_set.h"
#include "routing/kmeans.h"

namespace sivf {
namespace {

constexpr size_t kThreadCount = 8;
constexpr size_t kRowsPerTask = 4096;
constexpr size_t kTrainingRowsPerList = 64;
constexpr size_t kCutoffRankDivisor = 10;
constexpr size_t kRowsPerSegment = 500'000;

using Arguments = std::span<const std::string>;

template <typename T>
class MappedArray {
 public:
  explicit MappedArray(const Path& path)
      : mapping_(OpenFile(path, FileSystem::OpenMode::kRead)->Map().value()) {}

  std::span<const T> GetValues() const {
    const std::string_view bytes = mapping_->GetBytes();
    return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
  }

 private:
  std::unique_ptr<MappedFile> mapping_;
};

// Calls `body(begin, count)` for ranges that cover [0, `row_count`).
void ForEachRowRange(size_t row_count,
                     absl::FunctionRef<void(size_t, size_t)> body) {
  ThreadPool pool("rows", kThreadCount);
  ParallelFor(pool, (row_count + kRowsPerTask - 1) / kRowsPerTask,
              [&](size_t task) {
                const size_t begin = task * kRowsPerTask;
                body(begin, std::min(kRowsPerTask, row_count - begin));
              });
}

void GenerateRows(Arguments arguments) {
  const auto dataset = CreateDataset({arguments[0], std::stoul(arguments[1]),
                                      std::stoul(arguments[2])})
                           .value();
  const RowId first_id = std::stoul(arguments[3]);
  const auto file = OpenFile(arguments[5], FileSystem::OpenMode::kCreate);
  ForEachRowRange(std::stoul(arguments[4]), [&](size_t begin, size_t count) {
    const RowBatch rows = dataset->GenerateRows(first_id + begin, count);
    SIVF_CHECK(file->WriteAt(begin * rows.dimension * sizeof(float),
                             ViewAsBytes(rows.values))
                   .ok());
  });
}

void TrainModel(Arguments arguments) {
  const MappedArray<float> values(arguments[2]);
  const MatrixView rows = {values.GetValues(), std::stoul(arguments[1])};
  const size_t list_count = std::stoul(arguments[5]);
  ThreadPool pool("train", kThreadCount);
  const auto model =
      TrainRoutingModel(
          ParseMetric(arguments[0]).value(),
          rows.GetRows(0, std::min(rows.GetRowCount(),
                                   kTrainingRowsPerList * list_count)),
          list_count, /*seed=*/1, pool)
          .value();
  std::vector<ListId> list_ids(rows.GetRowCount());
  ForEachRowRange(list_ids.size(), [&](size_t begin, size_t count) {
    std::ranges::copy(model->AssignLists(rows.GetRows(begin, count)),
                      &list_ids[begin]);
  });
  WriteFile(arguments[3], ViewAsBytes(model->GetCentroids().values));
  WriteFile(arguments[4], ViewAsBytes(list_ids));
}

double GetCpuSeconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

// Prints the vector instruction sets of this CPU, best first.
void PrintInstructionSets() {
  const std::vector<InstructionSet> sets = GetSupportedInstructionSets();
  for (size_t i = sets.size() - 1; i > 0; --i) {
    std::cout << GetInstructionSetName(sets[i]) << '\n';
  }
}

void SelectInstructionSet(std::string_view name) {
  const std::vector<InstructionSet> sets = GetSupportedInstructionSets();
  const auto set = std::ranges::find(sets, name, GetInstructionSetName);
  if (set == sets.end()) {
    std::cerr << "this CPU lacks the instruction set " << name
              << "; pass others to --instruction-sets\n";
    std::_Exit(1);
  }
  SetInstructionSet(*set);
}

struct Search {
  size_t batch_size = 0;
  size_t probe_count = 0;
  size_t k = 0;
  // Of the distance from the centroid at a tenth of the probed ranks.
  double cutoff_multiple = 0;
  ScanMargins margins;
};

// Returns `k` row IDs per query; -1 for a missing row.
std::vector<int64_t> RunSearch(std::span<const Segment* const> segments,
                               MatrixView queries, const Search& search) {
  std::vector<int64_t> ids(queries.GetRowCount() * search.k, -1);
  for (size_t first = 0; first < queries.GetRowCount();
       first += search.batch_size) {
    const MatrixView batch = queries.GetRows(
        first, std::min(search.batch_size, queries.GetRowCount() - first));
    std::vector<TopK> results(batch.GetRowCount(), TopK(search.k));
    const RoutingModel& model = segments.front()->GetModel();
    const std::vector<ListId> list_ids =
        model.SelectLists(batch, search.probe_count);
    std::vector<ScanMargins> margins(results.size(), search.margins);
    for (size_t i = 0; i < margins.size(); ++i) {
      const ListId list_id = list_ids[i * search.probe_count +
                                      search.probe_count / kCutoffRankDivisor];
      margins[i].cutoff = search.cutoff_multiple *
                          ComputeDistance(model.GetMetric(), batch.GetRow(i),
                                          model.GetCentroids().GetRow(list_id));
    }
    ScanAllRows(segments, batch, list_ids, Precision::kQuantized, results,
                margins);
    for (size_t i = 0; i < results.size(); ++i) {
      std::ranges::transform(std::move(results[i]).TakeSorted(),
                             &ids[(first + i) * search.k], &Candidate::id);
    }
  }
  return ids;
}

// Returns the model that training gives for `centroids`, with its codec.
std::shared_ptr<const RoutingModel> CreateTrainedModel(Metric metric,
                                                       MatrixView centroids,
                                                       MatrixView rows,
                                                       Executor& executor) {
  const auto model = RoutingModel::Create(metric, centroids,
                                          ChooseRoutingRule(metric, centroids))
                         .value();
  const size_t count = std::min(rows.GetRowCount(), Codec::kMaxSampleRowCount);
  RowBatch sample{.dimension = rows.dimension};
  for (size_t i = 0; i < count; ++i) {
    sample.AppendRow(i, rows.GetRow(i * rows.GetRowCount() / count));
  }
  return RoutingModel::Parse(
             model->SerializeWithTrainedCodec(sample.GetVectors(), executor),
             model->GetFingerprint())
      .value();
}

void AnswerSearches(Arguments arguments) {
  const size_t dimension = std::stoul(arguments[1]);
  const MappedArray<float> rows(arguments[2]);
  const MappedArray<float> centroids(arguments[3]);
  const MappedArray<ListId> list_ids(arguments[4]);
  const MappedArray<float> queries(arguments[5]);
  ThreadPool pool("build", kThreadCount);
  const auto model = CreateTrainedModel(ParseMetric(arguments[0]).value(),
                                        {centroids.GetValues(), dimension},
                                        {rows.GetValues(), dimension}, pool);
  const size_t segment_count =
      (list_ids.GetValues().size() + kRowsPerSegment - 1) / kRowsPerSegment;
  if (std::filesystem::is_empty(arguments[6])) {
    WriteListRanges(*model, {rows.GetValues(), dimension}, list_ids.GetValues(),
                    segment_count, pool, arguments[6]);
  }
  const SegmentSet segments(model, segment_count, arguments[6]);
  std::cout << segments.GetResidentByteCount() << ' ' << GetCpuSeconds() << '\n'
            << std::flush;

  std::string instruction_set;
  size_t first = 0;
  size_t count = 0;
  Search search;
  while (std::cin >> instruction_set >> first >> count >> search.batch_size >>
         search.probe_count >> search.k >> search.cutoff_multiple >>
         search.margins.row >> search.margins.refinement) {
    SelectInstructionSet(instruction_set);
    const double start = GetCpuSeconds();
    const std::vector<int64_t> ids = RunSearch(
        segments.GetSegments(),
        MatrixView{queries.GetValues(), dimension}.GetRows(first, count),
        search);
    std::cout << GetCpuSeconds() - start;
    for (const int64_t id : ids) std::cout << ' ' << id;
    std::cout << '\n' << std::flush;
  }
}

}  // namespace
}  // namespace sivf

int main(int argc, char** argv) {
  std::ios::sync_with_stdio(false);
  const std::string command = argc > 1 ? argv[1] : "";
  const std::vector<std::string> arguments(argv + std::min(argc, 2),
                                           argv + argc);
  if (command == "instruction-sets") {
    sivf::PrintInstructionSets();
  } else if (command == "generate" && arguments.size() == 6) {
    sivf::GenerateRows(arguments);
  } else if (command == "train" && arguments.size() == 6) {
    sivf::TrainModel(arguments);
  } else if (command == "search" && arguments.size() == 7) {
    sivf::AnswerSearches(arguments);
  } else {
    std::cerr << "run this program through bench/compare_faiss.py\n";
    return 2;
  }
}
