#include "routing/kmeans.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "base/test_support.h"
#include "base/thread_pool.h"
#include "kernels/search_problem.h"
#include "routing/clustering.h"

namespace sivf {
namespace {

constexpr size_t kDimension = 6;

std::vector<float> GenerateSample(size_t row_count) {
  return GenerateTestRows(Distribution::kNormal, row_count, kDimension, 1);
}

std::shared_ptr<const RoutingModel> Train(Metric metric, MatrixView sample,
                                          size_t list_count,
                                          size_t thread_count = 2) {
  ThreadPool pool("kmeans", thread_count);
  return TrainRoutingModel(metric, sample, list_count, /*seed=*/1, pool)
      .value();
}

std::vector<size_t> CountListSizes(const RoutingModel& model, MatrixView rows) {
  std::vector<size_t> sizes(model.GetListCount());
  for (const ListId list : model.AssignLists(rows)) ++sizes[list];
  return sizes;
}

double SumErrors(const RoutingModel& model, MatrixView rows) {
  const std::vector<ListId> list_ids = model.AssignLists(rows);
  double sum = 0;
  for (size_t i = 0; i < list_ids.size(); ++i) {
    sum += ComputeDistance(model.GetMetric(), rows.GetRow(i),
                           model.GetCentroids().GetRow(list_ids[i]));
  }
  return sum;
}

// Runs 25 unrestricted iterations from the first rows.
std::shared_ptr<const RoutingModel> TrainByPlainLloyd(Metric metric,
                                                      MatrixView sample,
                                                      size_t list_count) {
  ThreadPool pool("lloyd", 1);
  const Clustering clustering(metric, sample, pool);
  const std::vector<uint32_t> rows = ListAllRows(sample.GetRowCount());
  std::vector<float> values = GatherRows(sample, ListAllRows(list_count));
  for (int iteration = 0; iteration < 25; ++iteration) {
    const ClusterPartition lists(
        rows, clustering.AssignRows(rows, {values, kDimension}), list_count);
    for (size_t i = 0; i < list_count; ++i) {
      clustering.UpdateCentroid(lists.GetRows(i),
                                {&values[i * kDimension], kDimension});
    }
  }
  return RoutingModel::Create(metric, {values, kDimension}).value();
}

RC_GTEST_PROP(KmeansTest, TrainsOnAnyValidSample, ()) {
  const SearchProblem problem = GenerateSearchProblem(/*max_row_count=*/200);
  RC_ASSERT(Train(problem.metric, problem.rows.GetVectors(), problem.k)
                ->GetListCount() ==
            std::min(problem.k, problem.rows.ids.size()));
}

TEST(KmeansTest, ResultIsIndependentOfThreadCountAndInstructionSet) {
  const std::vector<float> values = GenerateSample(3000);
  for (const Metric metric : kAllMetrics) {
    const Fingerprint expected =
        Train(metric, {values, kDimension}, 100, 1)->GetFingerprint();
    RunOnEachInstructionSet([&] {
      EXPECT_EQ(Train(metric, {values, kDimension}, 100, 4)->GetFingerprint(),
                expected);
    });
  }
}

TEST(KmeansTest, MatchesPlainLloydAndBalancesLists) {
  const std::vector<float> values = GenerateSample(20'000);
  const MatrixView sample = {values, kDimension};
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    const auto model = Train(metric, sample, 400);
    EXPECT_LT(
        SumErrors(*model, sample),
        1.03 * SumErrors(*TrainByPlainLloyd(metric, sample, 400), sample));
    EXPECT_THAT(
        CountListSizes(*model, sample),
        testing::Each(testing::AllOf(testing::Gt(5), testing::Lt(150))));
  }
}

TEST(KmeansTest, FurtherSamplesLowerTheErrorOfUnseenRows) {
  constexpr size_t kSampleRowCount = 2000;
  const std::vector<float> values = GenerateSample(10 * kSampleRowCount);
  const auto get_sample = [&](size_t index) {
    return MatrixView{values, kDimension}.GetRows(index * kSampleRowCount,
                                                  kSampleRowCount);
  };
  ThreadPool pool("kmeans", 2);
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    TrainedCentroids centroids =
        TrainCentroids(metric, get_sample(0), 200, /*seed=*/1, pool).value();
    const auto initial = CreateOrderedModel(centroids, {}, pool).value();
    for (size_t i = 1; i < 9; ++i)
      RefineCentroids(get_sample(i), pool, centroids);
    const auto refined = CreateOrderedModel(centroids, {}, pool).value();
    EXPECT_LT(SumErrors(*refined, get_sample(9)),
              0.98 * SumErrors(*initial, get_sample(9)));
  }
}

RC_GTEST_PROP(KmeansTest, RefinementKeepsCentroidsValid, ()) {
  const SearchProblem problem = GenerateSearchProblem(/*max_row_count=*/100);
  const MatrixView rows = problem.rows.GetVectors();
  ThreadPool pool("kmeans", 2);
  TrainedCentroids centroids =
      TrainCentroids(problem.metric,
                     rows.GetRows(0, 1 + rows.GetRowCount() / 3), problem.k,
                     /*seed=*/1, pool)
          .value();
  RefineCentroids(rows.GetRows(0, 0), pool, centroids);
  RefineCentroids(rows, pool, centroids);
  RC_ASSERT(CreateOrderedModel(centroids, {}, pool).ok());
}

TEST(KmeansTest, RepairsEmptyListsWhenHalfOfTheRowsAreEqual) {
  std::vector<float> values = GenerateSample(8000);
  std::fill_n(values.begin(), values.size() / 2, 1.0F);
  const MatrixView sample = {values, kDimension};
  EXPECT_THAT(CountListSizes(*Train(Metric::kL2, sample, 100), sample),
              testing::Each(testing::Gt(0)));
}

TEST(KmeansTest, AcceptsEqualRowsAndRowsThatCancel) {
  const std::vector<float> equal_values(1000, 3e38F);
  for (const Metric metric : kAllMetrics) {
    EXPECT_EQ(Train(metric, {equal_values, 2}, 300)->GetListCount(), 300);
  }
  const std::vector<float> opposite_values = {1, -1};
  EXPECT_EQ(Train(Metric::kCosine, {opposite_values, 1}, 1)->GetListCount(), 1);
}

TEST(KmeansTest, CosineCentroidsHaveUnitNorm) {
  const std::vector<float> values = GenerateSample(1000);
  const auto model = Train(Metric::kCosine, {values, kDimension}, 20);
  for (size_t i = 0; i < model->GetListCount(); ++i) {
    EXPECT_NEAR(ComputeNorm(model->GetCentroids().GetRow(i)), 1, 1e-6);
  }
}

TEST(KmeansTest, NumbersListsOnALineMonotonically) {
  const std::vector<float> values = GenerateSample(1000);
  const auto model = Train(Metric::kL2, {values, 1}, 100);
  const std::span<const float> centroids = model->GetCentroids().values;
  EXPECT_TRUE(std::ranges::is_sorted(centroids) ||
              std::ranges::is_sorted(centroids, std::greater()));
}

constexpr size_t kQueryCount = 1000;

// Returns for each list its range, of `range_count` with equally many `rows`.
std::vector<size_t> DivideLists(const RoutingModel& model, MatrixView rows,
                                size_t range_count) {
  std::vector<size_t> ranges;
  for (size_t offset = 0; const size_t size : CountListSizes(model, rows)) {
    ranges.push_back((offset + size / 2) * range_count / rows.GetRowCount());
    offset += size;
  }
  return ranges;
}

// Returns each pair of a query and such a range that it touches.
std::set<std::pair<size_t, size_t>> FindTouchedRanges(const RoutingModel& model,
                                                      MatrixView rows,
                                                      size_t range_count) {
  constexpr size_t kProbeCount = 20;
  const std::vector<size_t> ranges = DivideLists(model, rows, range_count);
  const std::vector<ListId> lists =
      model.SelectLists(rows.GetRows(0, kQueryCount), kProbeCount);
  std::set<std::pair<size_t, size_t>> pairs;
  for (size_t i = 0; i < lists.size(); ++i)
    pairs.emplace(i / kProbeCount, ranges[lists[i]]);
  return pairs;
}

// Returns how many of those ranges a query touches.
double MeasureFanOut(const RoutingModel& model, MatrixView rows,
                     size_t range_count) {
  return static_cast<double>(
             FindTouchedRanges(model, rows, range_count).size()) /
         kQueryCount;
}

TEST(KmeansTest, DivisionLowersTheWorkersAndShardsThatAQueryTouches) {
  constexpr size_t kHighDimension = 12;
  const std::vector<float> values =
      GenerateTestRows(Distribution::kNormal, 20'000, kHighDimension, 1);
  const MatrixView sample = {values, kHighDimension};
  ThreadPool pool("kmeans", 2);
  const auto plain = Train(Metric::kL2, sample, 1000);
  const auto divided =
      TrainRoutingModel(Metric::kL2, sample, 1000, /*seed=*/1, pool, {5, 4})
          .value();
  EXPECT_EQ(SumErrors(*divided, sample), SumErrors(*plain, sample));
  for (const size_t range_count : {5, 20}) {
    EXPECT_LT(MeasureFanOut(*divided, sample, range_count),
              0.95 * MeasureFanOut(*plain, sample, range_count));
  }
}

TEST(KmeansTest, SecondModelIsProbedOnTheWorkersOfThePreviousOne) {
  constexpr size_t kHighDimension = 6;
  constexpr size_t kWorkerCount = 20;
  const std::vector<float> values =
      GenerateTestRows(Distribution::kNormal, 20'000, kHighDimension, 1);
  const MatrixView sample = {values, kHighDimension};
  ThreadPool pool("kmeans", 2);
  const auto previous = TrainRoutingModel(Metric::kL2, sample, 800, /*seed=*/1,
                                          pool, {kWorkerCount, 2})
                            .value();
  const std::vector<size_t> shards =
      DivideLists(*previous, sample, 2 * kWorkerCount);
  std::vector<ListId> boundaries;
  for (size_t shard = 0; shard <= 2 * kWorkerCount; ++shard) {
    boundaries.push_back(std::ranges::lower_bound(shards, shard) -
                         shards.begin());
  }
  const auto model =
      TrainRoutingModel(Metric::kL2, sample, 900, /*seed=*/2, pool,
                        {kWorkerCount, 2, previous.get(), boundaries})
          .value();
  auto pairs = FindTouchedRanges(*previous, sample, kWorkerCount);
  const size_t previous_count = pairs.size();
  auto new_pairs = FindTouchedRanges(*model, sample, kWorkerCount);
  EXPECT_LT(new_pairs.size(), 1.1 * previous_count);
  pairs.merge(new_pairs);
  EXPECT_LT(pairs.size(), 1.4 * previous_count);
}

RC_GTEST_PROP(KmeansTest, PartitionIsAPermutationForAnyDivision, ()) {
  const SearchProblem problem = GenerateSearchProblem(/*max_row_count=*/100);
  const size_t list_count = problem.rows.ids.size();
  std::vector<double> weights(list_count, 1);
  weights.back() = *rc::gen::inRange(1, 1000);
  ThreadPool pool("partition", 2);
  const ListDivision division = {*rc::gen::inRange<size_t>(0, 20),
                                 *rc::gen::inRange<size_t>(0, 5)};
  RC_ASSERT(std::ranges::is_permutation(
      PartitionLists(problem.metric, problem.rows.GetVectors(), weights,
                     division, pool),
      ListAllRows(list_count)));
}

TEST(KmeansTest, RejectsInvalidArguments) {
  constexpr auto kCode = absl::StatusCode::kInvalidArgument;
  ThreadPool pool("kmeans", 1);
  const std::vector<float> values = {1, 0};
  EXPECT_THAT(TrainRoutingModel(Metric::kL2, {{}, 2}, 1, 1, pool),
              IsError(kCode, "at least one sample row"));
  EXPECT_THAT(TrainRoutingModel(Metric::kL2, {values, 1}, 0, 1, pool),
              IsError(kCode, "list_count is 0"));
  EXPECT_THAT(TrainRoutingModel(Metric::kCosine, {values, 1}, 1, 1, pool),
              IsError(kCode, "sample row 1 is the zero vector"));
}

}  // namespace
}  // namespace sivf
