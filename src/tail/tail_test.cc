#include "tail/tail.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "base/thread_pool.h"
#include "kernels/search_problem.h"

namespace sivf {
namespace {

using Vector = std::vector<float>;

std::vector<Candidate> ScanOne(const TailSnapshot& snapshot,
                               std::span<const float> query, size_t k) {
  TopK result(k);
  snapshot.Scan({query, query.size()}, {&result, 1});
  return std::move(result).TakeSorted();
}

RowBatch CollectRows(const TailSnapshot& snapshot, size_t dimension) {
  RowBatch rows{.dimension = dimension};
  snapshot.VisitRows([&](RowId id, LogIndex, std::span<const float> vector) {
    rows.AppendRow(id, vector);
  });
  return rows;
}

// Applies each change both to a Tail and to a plain list of live rows.
class ModeledTail {
 public:
  struct State {
    TailSnapshot snapshot;
    RowBatch expected_rows;
  };

  ModeledTail(Metric metric, size_t dimension)
      : dimension_(dimension), tail_(metric, dimension) {}

  void ApplyRandomChange(std::span<const float> vector,
                         std::mt19937_64& random) {
    index_ += random() % 2;  // Changes often share an index.
    const RowId id = random() % 500;
    const LogIndex cutoff = random() % (index_ + 1);
    const uint64_t percentile = random() % 100;
    if (percentile < 80) {
      tail_.UpsertRow(id, vector, index_);
      std::erase_if(rows_, [&](const Row& row) { return row.id == id; });
      rows_.push_back({id, index_, vector});
    } else if (percentile < 99) {
      tail_.RemoveRow(id, cutoff, index_);
      std::erase_if(rows_, [&](const Row& row) {
        return row.id == id && row.insert_index <= cutoff;
      });
    } else {
      tail_.DropRows(cutoff);
      std::erase_if(rows_,
                    [&](const Row& row) { return row.insert_index <= cutoff; });
    }
  }

  State CaptureState() {
    State state = {tail_.GetSnapshot(index_++), {.dimension = dimension_}};
    for (const Row& row : rows_) {
      state.expected_rows.AppendRow(row.id, row.vector);
    }
    return state;
  }

 private:
  struct Row {
    RowId id;
    LogIndex insert_index;
    std::span<const float> vector;
  };

  size_t dimension_;
  Tail tail_;
  LogIndex index_ = 1;
  std::vector<Row> rows_;
};

RC_GTEST_PROP(TailTest, EverySnapshotMatchesBruteForceAfterLaterChanges, ()) {
  const SearchProblem problem = GenerateSearchProblem(/*max_row_count=*/1500);
  const MatrixView vectors = problem.rows.GetVectors();
  std::mt19937_64 random(*rc::gen::arbitrary<uint64_t>());
  std::vector<ModeledTail::State> states;
  {
    ModeledTail tail(problem.metric, vectors.dimension);
    for (size_t i = 0; i < vectors.GetRowCount(); ++i) {
      tail.ApplyRandomChange(vectors.GetRow(i), random);
      if (random() % 200 == 0) states.push_back(tail.CaptureState());
    }
    states.push_back(tail.CaptureState());
  }
  const MatrixView queries = problem.GetQueries();
  for (const ModeledTail::State& state : states) {
    const RowBatch rows = CollectRows(state.snapshot, vectors.dimension);
    RC_ASSERT(rows.ids == state.expected_rows.ids);
    RC_ASSERT(rows.values == state.expected_rows.values);
    RC_ASSERT(state.snapshot.GetRowCount() == rows.ids.size());
    RunOnEachInstructionSet([&] {
      std::vector<TopK> results(queries.GetRowCount(), TopK(problem.k));
      state.snapshot.Scan(queries, results);
      for (size_t i = 0; i < results.size(); ++i) {
        RC_ASSERT(std::move(results[i]).TakeSorted() ==
                  SearchByBruteForce(problem.metric, queries.GetRow(i), rows,
                                     problem.k));
      }
    });
  }
}

TEST(TailTest, OrdersRowsThatFloat32NormExpansionCannotSeparate) {
  Tail tail(Metric::kL2, 2);
  tail.UpsertRow(1, Vector{10002, 0}, 1);
  tail.UpsertRow(2, Vector{10000.5, 0}, 1);
  // These complete the block, so that the screen sees the first two.
  for (RowId id = 3; id < 100; ++id) tail.UpsertRow(id, Vector{0, 0}, 1);
  const std::vector<Candidate> expected = {{0.25, 0.25, 2}, {4, 4, 1}};
  EXPECT_EQ(ScanOne(tail.GetSnapshot(1), Vector{10000, 0}, 2), expected);
}

TEST(TailTest, KeepsLowestIdsAmongIdenticalVectors) {
  const Vector vector = {0.1F, 0.2F, 0.3F};
  for (const Metric metric : kAllMetrics) {
    Tail tail(metric, vector.size());
    for (RowId id = 1000; id > 0; --id) tail.UpsertRow(id - 1, vector, 1);
    const auto hits = ScanOne(tail.GetSnapshot(1), vector, 50);
    ASSERT_EQ(hits.size(), 50);
    for (RowId id = 0; id < hits.size(); ++id) EXPECT_EQ(hits[id].id, id);
  }
}

TEST(TailTest, DropsRowsInTheMiddleOfAChunk) {
  Tail tail(Metric::kL2, 1);
  for (RowId id = 1; id <= 60; ++id) {
    tail.UpsertRow(id, Vector{static_cast<float>(id)}, id);
  }
  tail.UpsertRow(5, Vector{100}, 61);  // Survives the drop of its old version.
  const TailSnapshot before = tail.GetSnapshot(61);
  tail.DropRows(40);
  const TailSnapshot after = tail.GetSnapshot(61);
  EXPECT_EQ(before.GetStoredRowCount(), 61);
  EXPECT_EQ(ScanOne(before, Vector{0}, 1).front().id, 1);
  EXPECT_EQ(after.GetStoredRowCount(), 21);
  EXPECT_EQ(after.GetRowCount(), 21);
  EXPECT_EQ(ScanOne(after, Vector{0}, 1).front().id, 41);
  tail.DropRows(61);
  EXPECT_EQ(tail.GetSnapshot(61).GetStoredRowCount(), 0);
  EXPECT_TRUE(ScanOne(tail.GetSnapshot(61), Vector{0}, 1).empty());
}

// Returns once `snapshot` has a projection and has projected all full chunks.
void ProjectAllChunks(const TailSnapshot& snapshot,
                      std::span<const float> query) {
  {
    ThreadPool pool("training", 1);
    snapshot.TrainProjectionIfDue(pool);
  }
  for (int chunk = 0; chunk < 10; ++chunk) ScanOne(snapshot, query, 1);
}

TEST(TailTest, ProjectedScansMatchBruteForceWithAnyThreshold) {
  constexpr size_t kDimension = 70;
  constexpr size_t kRowCount = 2500;
  constexpr size_t kQueryCount = 9;
  constexpr size_t kK = 5;
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    for (int kind = 0; kind < static_cast<int>(Distribution::kCount); ++kind) {
      const Vector values =
          GenerateLowRankRows(static_cast<Distribution>(kind),
                              kRowCount + kQueryCount, kDimension, kind);
      const MatrixView vectors = {values, kDimension};
      // The first query is a stored row.
      const MatrixView queries = vectors.GetRows(kRowCount - 1, kQueryCount);
      Tail tail(metric, kDimension);
      for (RowId id = 0; id < kRowCount; ++id) {
        tail.UpsertRow(id, vectors.GetRow(id), 1);
      }
      const TailSnapshot snapshot = tail.GetSnapshot(1);
      ProjectAllChunks(snapshot, queries.GetRow(0));
      const RowBatch rows = CollectRows(snapshot, kDimension);
      std::vector<std::vector<Candidate>> expected;
      std::vector<TopK> initial_results;
      for (size_t i = 0; i < kQueryCount; ++i) {
        expected.push_back(
            SearchByBruteForce(metric, queries.GetRow(i), rows, kK));
        // The tightest threshold that keeps the result, or none.
        initial_results.emplace_back(
            kK, i % 3 == 2 ? INFINITY : expected.back().back().distance);
      }
      RunOnEachInstructionSet([&] {
        std::vector<TopK> results = initial_results;
        snapshot.Scan(queries, results);
        for (size_t i = 0; i < kQueryCount; ++i) {
          EXPECT_EQ(std::move(results[i]).TakeSorted(), expected[i])
              << "distribution=" << kind << " query=" << i;
        }
      });
    }
  }
}

TEST(TailTest, ConcurrentScansOfProjectedChunksSkipRemovedAndDroppedRows) {
  constexpr size_t kDimension = 64;
  constexpr size_t kRowCount = 16'000;
  const Vector values =
      GenerateLowRankRows(Distribution::kNormal, kRowCount, kDimension, 1);
  const MatrixView vectors = {values, kDimension};
  Tail tail(Metric::kL2, kDimension);
  for (RowId id = 0; id < kRowCount; ++id) {
    tail.UpsertRow(id, vectors.GetRow(id), id + 1);
  }
  for (RowId id = 0; id < kRowCount; id += 2) {
    tail.RemoveRow(id, kRowCount, kRowCount + 1);
  }
  tail.DropRows(3000);
  const TailSnapshot snapshot = tail.GetSnapshot(kRowCount + 1);
  const RowBatch live_rows = CollectRows(snapshot, kDimension);
  ThreadPool pool("training", 1);
  snapshot.TrainProjectionIfDue(pool);
  const auto scan_repeatedly = [&] {
    for (size_t row = 0; row < kRowCount; row += 499) {
      EXPECT_EQ(
          ScanOne(snapshot, vectors.GetRow(row), 5),
          SearchByBruteForce(Metric::kL2, vectors.GetRow(row), live_rows, 5));
    }
  };
  const std::array readers = {std::jthread(scan_repeatedly),
                              std::jthread(scan_repeatedly)};
}

TEST(TailTest, ReadersSeeTheirSnapshotWhileTheWriterContinues) {
  constexpr size_t kDimension = 5;
  const Vector values =
      GenerateTestRows(Distribution::kNormal, 997, kDimension, /*seed=*/1);
  const MatrixView vectors = {values, kDimension};
  ModeledTail tail(Metric::kL2, kDimension);
  std::mutex mutex;
  auto latest = std::make_shared<ModeledTail::State>(tail.CaptureState());
  std::atomic<int> remaining_scans = 3000;
  const auto get_latest = [&] {
    const std::lock_guard lock(mutex);
    return latest;
  };
  const auto scan_repeatedly = [&] {
    while (remaining_scans.fetch_sub(1, std::memory_order_relaxed) > 0) {
      const auto state = get_latest();
      EXPECT_EQ(ScanOne(state->snapshot, vectors.GetRow(0), 10),
                SearchByBruteForce(Metric::kL2, vectors.GetRow(0),
                                   state->expected_rows, 10));
    }
  };
  const std::array readers = {std::jthread(scan_repeatedly),
                              std::jthread(scan_repeatedly)};
  std::mt19937_64 random(1);
  for (size_t i = 0; remaining_scans.load(std::memory_order_relaxed) > 0; ++i) {
    tail.ApplyRandomChange(vectors.GetRow(i % vectors.GetRowCount()), random);
    if (i % 37 != 0) continue;
    auto state = std::make_shared<ModeledTail::State>(tail.CaptureState());
    const std::lock_guard lock(mutex);
    latest = std::move(state);
  }
}

TEST(TailAttributesTest, CountsTheRecordsOfLiveRowsOnly) {
  Tail tail(Metric::kL2, 1);
  const std::vector<float> vector = {1};
  tail.UpsertRow(1, vector, 1, "dropped");
  tail.UpsertRow(2, vector, 2, "replaced");
  tail.UpsertRow(3, vector, 2, "removed");
  tail.UpsertRow(4, vector, 2, "kept");
  tail.UpsertRow(2, vector, 3);
  tail.RemoveRow(3, 3, 3);
  tail.DropRows(1);
  std::vector<std::string_view> records;
  tail.GetSnapshot(3).VisitRowsWithAttributes(
      [&](RowId, LogIndex, std::span<const float>,
          const PatchedRecord& record) { records.push_back(record.stored); });
  EXPECT_EQ(records, (std::vector<std::string_view>{"kept", ""}));
  EXPECT_EQ(tail.GetAttributeByteCount(), 4);
}

}  // namespace
}  // namespace sivf
