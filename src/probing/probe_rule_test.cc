#include "probing/probe_rule.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

using Action = ProbeDecision::Action;
constexpr size_t kDimension = 12;
constexpr size_t kListCount = 512;
constexpr ProbeGoal kGoal{.k = 50, .allowed_miss_share = 0.05};

std::vector<float> GenerateVectors(size_t count, uint64_t seed, float scale) {
  std::mt19937_64 random(seed);
  std::normal_distribution<float> normal;
  std::vector<float> values(count * kDimension);
  for (float& value : values) value = scale * normal(random);
  return values;
}

// Gaussian centroids, with 1,000 rows each.
struct TestLists {
  explicit TestLists(Metric metric = Metric::kL2, float scale = 1)
      : model(RoutingModel::Create(
                  metric, {GenerateVectors(kListCount, 1, scale), kDimension})
                  .value()),
        summaries(EncodeListSummaries(std::vector<ListSummary>(
            kListCount,
            {1000, metric == Metric::kCosine ? 0.42F : 2.25F * scale}))),
        statistics{metric, kListCount, 1000 * kListCount, summaries},
        query(GenerateVectors(1, 2, scale)) {}

  ListRanking Rank(size_t depth) const {
    return CreateListRanking(*model, query,
                             model->SelectLists({query, kDimension}, depth));
  }

  ProbeDecision Decide(const ProbeGoal& goal,
                       const ProbeProgress& progress = {},
                       size_t depth = kListCount) const {
    const ListRanking ranking = Rank(depth);
    return DecideProbes({&ranking, 1}, {&statistics, 1}, goal, progress);
  }

  std::shared_ptr<const RoutingModel> model;
  std::string summaries;
  ListStatistics statistics;
  std::vector<float> query;
};

ProbeProgress MakeProgress(size_t list_count, std::optional<double> last_key,
                           uint64_t match_count = 0) {
  ProbeProgress progress{std::vector(list_count, true), match_count};
  if (last_key.has_value())
    progress.evidence = {0.7 * *last_key, 0.9 * *last_key, *last_key};
  return progress;
}

TEST(ProbeRuleTest, ScansMoreListsForAGreaterKTargetOrMargin) {
  const TestLists lists;
  const size_t count = lists.Decide(kGoal).ranks.size();
  EXPECT_THAT(count,
              testing::AllOf(testing::Gt(4), testing::Lt(kListCount / 4)));
  for (const ProbeGoal& goal :
       {ProbeGoal{.k = 5000, .allowed_miss_share = 0.05},
        {.k = 50, .has_filter = true, .allowed_miss_share = 0.05},
        {.k = 50, .allowed_miss_share = 0.01},
        {.k = 50, .allowed_miss_share = 0.05, .calibrated_margin = 4}}) {
    EXPECT_GT(lists.Decide(goal).ranks.size(), count);
  }
}

TEST(ProbeRuleTest, ContinuesOnlyIfTheHitsAreFarAway) {
  const TestLists lists;
  const size_t count = lists.Decide(kGoal).ranks.size();
  const ListRanking ranking = lists.Rank(kListCount);
  EXPECT_EQ(lists.Decide(kGoal, MakeProgress(count, 0.5 * ranking.distances[0]))
                .action,
            Action::kFinish);
  const ProbeDecision decision =
      lists.Decide(kGoal, MakeProgress(count, ranking.distances[count]));
  EXPECT_EQ(decision.action, Action::kScan);
  EXPECT_THAT(decision.ranks, testing::Each(testing::Ge(count)));
}

TEST(ProbeRuleTest, WidensUntilKRowsAreFound) {
  const TestLists lists;
  ProbeGoal filtered = kGoal;
  filtered.has_filter = true;
  EXPECT_EQ(lists.Decide(filtered, MakeProgress(2, std::nullopt)),
            (ProbeDecision{Action::kScan, {2, 3, 4, 5, 6, 7}}));
  EXPECT_EQ(lists.Decide(kGoal, MakeProgress(20, std::nullopt), 32),
            (ProbeDecision{.action = Action::kRankDeeper, .depth = 128}));
  EXPECT_EQ(lists.Decide(kGoal, MakeProgress(128, std::nullopt)).action,
            Action::kScanAll);
  EXPECT_EQ(
      lists.Decide(filtered, MakeProgress(20, std::nullopt, /*match_count=*/10))
          .action,
      Action::kScanAll);
  EXPECT_EQ(lists.Decide(kGoal, MakeProgress(kListCount, std::nullopt)).action,
            Action::kFinish);
}

TEST(ProbeRuleTest, RanksDeeperIfTheOmittedListsMatter) {
  EXPECT_EQ(
      TestLists().Decide({.k = 10'000, .allowed_miss_share = 0.01}, {}, 32),
      (ProbeDecision{.action = Action::kRankDeeper, .depth = 128}));
}

TEST(ProbeRuleTest, IgnoresTheNormOfADotQuery) {
  TestLists lists(Metric::kDot);
  const ProbeDecision expected = lists.Decide(kGoal);
  for (float& value : lists.query) value *= 1024;
  EXPECT_EQ(lists.Decide(kGoal), expected);
}

TEST(ProbeRuleTest, ScansTheRanksThatAnyModelNeeds) {
  const TestLists first;
  TestLists second;
  second.query = GenerateVectors(1, 3, 0.3F);
  const std::vector<ListRanking> rankings = {first.Rank(kListCount),
                                             second.Rank(kListCount)};
  const std::vector<ListStatistics> models = {first.statistics,
                                              second.statistics};
  // Each model gets half of this k.
  const auto ranks =
      DecideProbes(rankings, models, {.k = 100, .allowed_miss_share = 0.05}, {})
          .ranks;
  EXPECT_THAT(ranks, testing::IsSupersetOf(first.Decide(kGoal).ranks));
  EXPECT_THAT(ranks, testing::IsSupersetOf(second.Decide(kGoal).ranks));
}

TEST(ProbeRuleTest, GivesAllOfKToASmallModelThatHoldsAllHits) {
  const TestLists lists;
  constexpr ProbeGoal kLargeGoal{.k = 500, .allowed_miss_share = 0.05};
  const ListRanking ranking = lists.Rank(kListCount);
  std::vector<Candidate> hits(
      kLargeGoal.k,
      {.key = ranking.distances[8], .list_index = ranking.list_ids[0]});
  ProbeProgress progress{std::vector(8, true)};
  progress.RecordCandidates(hits, kLargeGoal.k);
  const auto other_model =
      RoutingModel::Create(Metric::kL2,
                           {GenerateVectors(1, 3, 100), kDimension})
          .value();
  const std::vector<ListRanking> rankings = {
      ranking,
      CreateListRanking(*other_model, lists.query, std::vector<ListId>{0})};
  const std::vector<ListStatistics> models = {
      lists.statistics,
      {.row_count = 1'000'000'000, .first_list_index = kListCount}};

  EXPECT_EQ(DecideProbes(rankings, models, kLargeGoal, progress),
            lists.Decide(kLargeGoal, progress));
}

TEST(ProbeRuleTest, AppliesAReplayedMarginOnlyNearItsK) {
  const TestLists lists;
  std::vector<float> margins(kReplayedKs.size(), kMinCalibratedMargin);
  std::fill(margins.end() - 2, margins.end(), kExhaustiveMargin);
  ProbeGoal goal = kGoal;
  goal.replayed_margins = margins;
  EXPECT_EQ(lists.Decide(goal), lists.Decide(kGoal));

  // The hits of this filter lie among the nearest 5,000 rows.
  const ProbeProgress progress = MakeProgress(
      16, 0.5 * lists.Rank(kListCount).distances[0], /*match_count=*/160);
  goal.has_filter = true;
  EXPECT_THAT(lists.Decide(goal, progress).ranks, testing::SizeIs(240));
}

TEST(ProbeRuleTest, FilterKeepsTheMarginsBetweenKAndTheSpannedRows) {
  const TestLists lists;
  const ProbeProgress progress = MakeProgress(
      16, 0.5 * lists.Rank(kListCount).distances[0], /*match_count=*/160);
  for (const size_t k_index : {0, 2}) {
    std::vector<float> margins(kReplayedKs.size(), kMinCalibratedMargin);
    margins[k_index] = kExhaustiveMargin;
    const ProbeGoal goal{.k = 1,
                         .has_filter = true,
                         .allowed_miss_share = 0.05,
                         .replayed_margins = margins};
    EXPECT_THAT(lists.Decide(goal, progress).ranks, testing::SizeIs(240));
  }
}

TEST(ProbeRuleTest, DistrustsALowMarginIfAQueryNeedsFarMoreListsThanTheMean) {
  const TestLists lists;
  ProbeGoal goal = kGoal;
  goal.calibrated_margin = -1;
  const size_t count = lists.Decide(goal).ranks.size();
  goal.calibrated_probe_count = count;
  EXPECT_EQ(lists.Decide(goal).ranks.size(), count);
  goal.calibrated_probe_count = count / 3;
  EXPECT_GT(lists.Decide(goal).ranks.size(), count);
}

TEST(ProbeRuleTest, DoublesUntilTheSampleConvergesIfItsListsAreUnknown) {
  const TestLists lists;
  ProbeGoal goal = kGoal;
  goal.may_lack_rows = true;
  const std::vector<Candidate> hits(
      goal.k, {.key = 0.5 * lists.Rank(kListCount).distances[0]});
  ProbeProgress progress;
  for (const Action expected :
       {Action::kScan, Action::kScan, Action::kFinish}) {
    const ProbeDecision decision = lists.Decide(goal, progress);
    ASSERT_EQ(decision.action, expected);
    if (!decision.ranks.empty()) progress.MarkScanned(decision.ranks);
    progress.RecordCandidates(hits, goal.k);
  }
}

TEST(ProbeRuleTest, LargeListOfDeletedRowsHidesNoLateHits) {
  constexpr size_t kScannedListCount = 64;
  TestLists lists;
  const ListRanking ranking = lists.Rank(kListCount);
  std::vector<ListSummary> summaries(kListCount, {1000, 2.25F});
  summaries[ranking.list_ids[kScannedListCount - 1]].row_count = 100'000;
  lists.summaries = EncodeListSummaries(summaries);
  lists.statistics = {Metric::kL2, kListCount, (1000 * kListCount) + 99'000,
                      lists.summaries};
  std::vector<Candidate> hits(kGoal.k, {.key = 0.1 * ranking.distances[0],
                                        .list_index = ranking.list_ids[0]});
  for (Candidate& hit : std::span(hits).last(15)) {
    hit.list_index = ranking.list_ids[kScannedListCount - 10];
  }
  ProbeProgress progress{std::vector(kScannedListCount, true)};
  progress.RecordCandidates(hits, kGoal.k);
  ProbeGoal goal = kGoal;
  EXPECT_EQ(lists.Decide(goal, progress).action, Action::kFinish);
  goal.may_lack_rows = true;
  EXPECT_EQ(lists.Decide(goal, progress).action, Action::kScan);
}

TEST(ProbeRuleTest, ScansMoreListsIfAShortQueryHasHitsInTheLastList) {
  constexpr size_t kScannedListCount = 64;
  TestLists lists;
  for (float& value : lists.query) value *= 0.25F;
  ListRanking ranking = lists.Rank(kListCount);
  const auto decide_action = [&](size_t late_hit_count) {
    std::vector<Candidate> hits(kGoal.k, {.key = 0.1 * ranking.distances[0],
                                          .list_index = ranking.list_ids[0]});
    for (Candidate& hit : std::span(hits).last(late_hit_count)) {
      hit.list_index = ranking.list_ids[kScannedListCount - 1];
    }
    ProbeProgress progress{std::vector(kScannedListCount, true)};
    progress.RecordCandidates(hits, kGoal.k);
    return DecideProbes({&ranking, 1}, {&lists.statistics, 1}, kGoal, progress)
        .action;
  };
  EXPECT_EQ(decide_action(/*late_hit_count=*/15), Action::kScan);
  EXPECT_EQ(decide_action(/*late_hit_count=*/0), Action::kFinish);

  // Calibration allows for the same hits if the query has the rows' norm.
  ranking.query_norm *= 4;
  EXPECT_EQ(decide_action(/*late_hit_count=*/15), Action::kFinish);
}

class ProbeRuleMetricTest : public testing::TestWithParam<Metric> {};

TEST_P(ProbeRuleMetricTest, IgnoresTheScaleOfTheVectors) {
  const ProbeDecision expected = TestLists(GetParam()).Decide(kGoal);
  for (const float scale : {0x1p-40F, 0x1p40F}) {
    EXPECT_EQ(TestLists(GetParam(), scale).Decide(kGoal), expected) << scale;
  }
}

TEST_P(ProbeRuleMetricTest, ScoresHaveEqualBitsOnEveryInstructionSet) {
  const TestLists lists(GetParam());
  std::vector<std::vector<float>> results;
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    SetInstructionSet(instruction_set);
    const HitFeatures features =
        ComputeHitFeatures(lists.Rank(100), lists.statistics, 50,
                           ScanEvidence{0.1, 0.2, 0.3, 0.5});
    std::vector<float> scores(features.blocks.size() * kFloatLaneCount);
    const float log_odds = GetFittedHitNetwork().ScoreLists(
        features.query, features.blocks, scores);
    scores.push_back(log_odds);
    results.push_back(scores);
  }
  EXPECT_THAT(results, testing::Each(results.front()));
}

TEST_P(ProbeRuleMetricTest, FirstRoundScansTheHomeListOfDegenerateModels) {
  for (const float component : {1e-38F, 1.0F, 3e38F}) {
    for (const size_t list_count : {1, 2, 40}) {
      for (const float radius : {0.0F, 1.0F, INFINITY}) {
        const std::vector<float> centroids(list_count * kDimension, component);
        const auto model =
            RoutingModel::Create(GetParam(), {centroids, kDimension}).value();
        const std::string summaries = EncodeListSummaries(
            std::vector<ListSummary>(list_count, {radius, radius}));
        const ListStatistics statistics{GetParam(), list_count, 5000,
                                        summaries};
        const std::vector<float> query(kDimension, 1);
        const ListRanking ranking = CreateListRanking(
            *model, query, model->SelectLists({query, kDimension}, list_count));
        EXPECT_THAT(
            DecideProbes({&ranking, 1}, {&statistics, 1}, kGoal, {}).ranks,
            testing::Contains(0))
            << "component=" << component << " list_count=" << list_count
            << " radius=" << radius;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(AllMetrics, ProbeRuleMetricTest,
                         testing::Values(Metric::kL2, Metric::kCosine,
                                         Metric::kDot));

}  // namespace
}  // namespace sivf
