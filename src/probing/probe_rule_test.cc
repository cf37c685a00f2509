#include "probing/probe_rule.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "kernels/instruction_set.h"
#include "probing/long_rows.h"

namespace sivf {
namespace {

using Action = ProbeDecision::Action;
constexpr size_t kDimension = 12;
constexpr size_t kListCount = 512;

constexpr ProbeGoal MakeGoal(uint32_t k, EffortLevel level = 14,
                             double permitted_miss = 0.05) {
  return {.k = k,
          .permitted_miss = permitted_miss,
          .levels = {.trial_level = level, .assumes_audits = true}};
}

constexpr ProbeGoal kGoal = MakeGoal(50);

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
    ProbeDecision decision =
        DecideProbes({&ranking, 1}, {&statistics, 1}, goal, progress);
    decision.query_type = QueryType::kOrdinary;  // For comparisons.
    return decision;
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

TEST(ProbeRuleTest, ScansMoreListsForAGreaterKTargetOrLevel) {
  const TestLists lists;
  const size_t count = lists.Decide(kGoal).ranks.size();
  EXPECT_THAT(count,
              testing::AllOf(testing::Gt(4), testing::Lt(kListCount / 4)));
  ProbeGoal filtered = kGoal;
  filtered.has_filter = true;
  for (const ProbeGoal& goal :
       {MakeGoal(5000), filtered, MakeGoal(50, 14, 0.01), MakeGoal(50, 24)}) {
    EXPECT_GT(lists.Decide(goal).ranks.size(), count);
  }
}

TEST(ProbeRuleTest, ManyShardsRestrictAFirstRoundOfCoreListsToASmallK) {
  TestLists lists;
  std::vector<ListId> boundaries(kListCount + 1);
  std::iota(boundaries.begin(), boundaries.end(), 0);
  size_t shortened_count = 0;
  for (uint64_t seed = 2; seed < 100; ++seed) {
    lists.query = GenerateVectors(1, seed, 1);
    const auto count_lists = [&](uint32_t k, std::span<const ListId> shards) {
      lists.statistics.shard_boundaries = shards;
      return lists.Decide(MakeGoal(k, 22)).ranks.size();
    };
    // No shard of a single list can be dropped.
    EXPECT_EQ(count_lists(25, boundaries), count_lists(25, {}));
    if (count_lists(26, boundaries) > 2 * count_lists(26, {}))
      ++shortened_count;
  }
  EXPECT_GT(shortened_count, 0);
}

TEST(ProbeRuleTest, ScansFewerShardsOnlyIfThereAreMany) {
  TestLists lists;
  const ListRanking ranking = lists.Rank(kListCount);
  const ProbeGoal goal = MakeGoal(50, 14, 0.01);
  const std::vector<uint32_t> all_ranks = lists.Decide(goal).ranks;
  // The first shard has half of the lists, and each other one has one.
  std::vector<ListId> boundaries((kListCount / 2) + 1);
  std::iota(boundaries.begin(), boundaries.end(), kListCount / 2);
  boundaries.insert(boundaries.begin(), 0);
  const auto count_small_shards = [&](const std::vector<uint32_t>& ranks) {
    return std::ranges::count_if(ranks, [&](uint32_t rank) {
      return ranking.list_ids[rank] >= kListCount / 2;
    });
  };
  lists.statistics.shard_boundaries = boundaries;
  const std::vector<uint32_t> ranks = lists.Decide(goal).ranks;
  EXPECT_LT(count_small_shards(ranks), count_small_shards(all_ranks));
  EXPECT_GE(ranks.size(), all_ranks.size());
  EXPECT_EQ(ranks.front(), 0);

  boundaries.erase(boundaries.begin() + 1, boundaries.begin() + 10);
  lists.statistics.shard_boundaries = boundaries;
  EXPECT_EQ(lists.Decide(goal).ranks, all_ranks);
}

TEST(ProbeRuleTest, LevelLimitsTheEstimatedListsOnlyOfVeryLargeCollections) {
  constexpr size_t kManyListCount = 4096;
  TestLists lists;
  lists.model =
      RoutingModel::Create(Metric::kL2,
                           {GenerateVectors(kManyListCount, 1, 1), kDimension})
          .value();
  constexpr uint32_t kRowsPerList = 5000;
  // Lists that overlap this much spread the estimate widely.
  lists.summaries = EncodeListSummaries(
      std::vector<ListSummary>(kManyListCount, {kRowsPerList, 4}));
  lists.statistics = {Metric::kL2, kManyListCount,
                      kRowsPerList * kManyListCount, lists.summaries};
  const auto count_lists = [&](uint32_t calibrated_rows_per_list,
                               EffortLevel level, float target_halving_count) {
    ProbeGoal goal = MakeGoal(50, level, 0.001);
    goal.calibrated_row_count = calibrated_rows_per_list * kManyListCount;
    goal.levels.target_halving_count = target_halving_count;
    return lists.Decide(goal, {}, kManyListCount).ranks.size();
  };
  EXPECT_GT(count_lists(4000, 0, 0), 48);
  EXPECT_EQ(count_lists(5000, 0, 0), 24);
  EXPECT_EQ(count_lists(5000, 4, 0), 48);
  EXPECT_EQ(count_lists(5000, 0, 2), 48);

  // The first step of a retraining has moved a twentieth of the rows.
  const std::vector rankings(2, lists.Rank(kManyListCount));
  const std::vector<ListStatistics> models = {
      {Metric::kL2, kManyListCount, 4750 * kManyListCount, lists.summaries},
      {Metric::kL2, kManyListCount, 250 * kManyListCount, lists.summaries}};
  ProbeGoal goal = MakeGoal(50, 0, 0.001);
  goal.calibrated_row_count = kRowsPerList * kManyListCount;
  EXPECT_THAT(DecideProbes(rankings, models, goal, {}).ranks.size(),
              testing::AllOf(testing::Ge(24), testing::Le(48)));
  goal.calibrated_row_count = 4000 * kManyListCount;
  EXPECT_GT(DecideProbes(rankings, models, goal, {}).ranks.size(), 48);
}

// 5,000 rows in each of 4,096 lists, which overlap so much that the estimate is
// spread widely.
TestLists MakeLimitedLists() {
  constexpr size_t kLimitedListCount = 4096;
  constexpr uint32_t kRowsPerList = 5000;
  static const std::string summaries = EncodeListSummaries(
      std::vector<ListSummary>(kLimitedListCount, {kRowsPerList, 4}));
  TestLists lists;
  lists.model =
      RoutingModel::Create(
          Metric::kL2, {GenerateVectors(kLimitedListCount, 1, 1), kDimension})
          .value();
  lists.statistics = {Metric::kL2, kLimitedListCount,
                      kRowsPerList * kLimitedListCount, summaries};
  return lists;
}

TEST(ProbeRuleTest, FurtherRoundInLimitedListsDistrustsTheCutoffAfterDeletes) {
  const TestLists lists = MakeLimitedLists();
  const size_t depth = lists.statistics.list_count;
  ProbeGoal goal = MakeGoal(50, kNeutralLevel);
  goal.calibrated_row_count = lists.statistics.row_count;
  ProbeProgress progress = MakeProgress(4, lists.Rank(depth).distances[100]);
  const auto distrusts_cutoff = [&] {
    const ProbeDecision decision = lists.Decide(goal, progress, depth);
    EXPECT_EQ(decision.action, Action::kScan);
    return decision.distrusts_cutoff;
  };
  EXPECT_FALSE(distrusts_cutoff());
  goal.may_lack_rows = true;
  EXPECT_TRUE(distrusts_cutoff());
  progress.has_intact_neighbors = true;
  EXPECT_FALSE(distrusts_cutoff());
}

// Returns 50 hits in `list_id`, as if `absent_count` nearer rows did not exist.
std::vector<Candidate> MakeHits(ListId list_id, double last_key,
                                double absent_count) {
  std::vector<Candidate> hits(kGoal.k);
  for (size_t i = 0; i < hits.size(); ++i) {
    const double rank = absent_count + static_cast<double>(i + 1);
    const double key = last_key * std::pow(rank / (absent_count + 50), 0.1);
    hits[i] = {key, key, /*id=*/i, list_id};
  }
  return hits;
}

// What the scans of a filtered search in limited lists find.
struct FilteredScan {
  double selectivity = 1;
  double absent_count = 0;
  // A fifth of the hits lie in the farthest scanned list before this rank.
  size_t late_hit_rank_limit = 1;
};

struct FilteredSearch {
  size_t list_count = 0;
  size_t round_count = 0;
  bool has_wide_margins = false;  // In every further round.
};

FilteredSearch RunLimitedSearch(const std::optional<FilteredScan>& filter) {
  static const TestLists lists = MakeLimitedLists();
  const size_t depth = lists.statistics.list_count;
  static const ListRanking ranking = lists.Rank(depth);
  ProbeGoal goal = MakeGoal(50, kNeutralLevel);
  goal.has_filter = filter.has_value();
  goal.calibrated_row_count = lists.statistics.row_count;
  const FilteredScan scan = filter.value_or(FilteredScan{});
  FilteredSearch search;
  ProbeProgress progress;
  while (true) {
    const ProbeDecision decision =
        DecideProbes({&ranking, 1}, {&lists.statistics, 1}, goal, progress);
    if (decision.action == Action::kFinish) return search;
    if (decision.action != Action::kScan) return {.list_count = depth};
    if (++search.round_count > 1) {
      search.has_wide_margins =
          (search.round_count == 2 || search.has_wide_margins) &&
          decision.distrusts_cutoff && decision.distrusts_narrow_margins;
    }
    search.list_count += decision.ranks.size();
    progress.MarkScanned(decision.ranks);
    progress.match_count =
        std::lround(scan.selectivity * lists.statistics.GetMeanRowCount() *
                    static_cast<double>(search.list_count));
    std::vector<Candidate> hits =
        MakeHits(ranking.list_ids[0], ranking.distances[20], scan.absent_count);
    size_t late_rank =
        std::min(scan.late_hit_rank_limit, progress.is_scanned.size()) - 1;
    while (!progress.is_scanned[late_rank]) --late_rank;
    for (Candidate& hit : std::span(hits).last(hits.size() / 5)) {
      hit.list_index = ranking.list_ids[late_rank];
    }
    progress.RecordCandidates(hits, goal.k);
  }
}

TEST(ProbeRuleTest, BroadFilterInLimitedListsCostsLittleMoreThanNoFilter) {
  const FilteredSearch unfiltered = RunLimitedSearch(std::nullopt);
  for (const double selectivity : {1.0, 0.6}) {
    const FilteredSearch search = RunLimitedSearch(FilteredScan{selectivity});
    EXPECT_GT(search.list_count, unfiltered.list_count);
    EXPECT_LE(2 * search.list_count, 3 * unfiltered.list_count);
    EXPECT_EQ(search.round_count, 1);
  }
}

TEST(ProbeRuleTest, NarrowFilterInLimitedListsAddsABoundedRound) {
  const size_t broad_count = RunLimitedSearch(FilteredScan{}).list_count;
  for (const double selectivity : {0.2, 0.05}) {
    const FilteredSearch search = RunLimitedSearch(FilteredScan{selectivity});
    EXPECT_GT(search.list_count, broad_count);
    EXPECT_LT(search.list_count, 3 * broad_count);
    EXPECT_TRUE(search.has_wide_margins);
  }
}

TEST(ProbeRuleTest, FilterOfTheNearestRowsExceedsTheLimitUntilTheHitsEnd) {
  FilteredScan scan{.absent_count = 2000};
  const FilteredSearch search = RunLimitedSearch(scan);
  EXPECT_GT(search.list_count, RunLimitedSearch(FilteredScan{}).list_count);
  EXPECT_LT(search.list_count, 200);
  EXPECT_TRUE(search.has_wide_margins);

  scan.late_hit_rank_limit = 400;
  EXPECT_THAT(RunLimitedSearch(scan).list_count,
              testing::AllOf(testing::Ge(800), testing::Lt(2400)));
}

TEST(ProbeRuleTest, GapBeforeTheHitsAddsTheNearListsThatWereSkipped) {
  constexpr uint32_t kScannedListCount = 200;
  const TestLists lists = MakeLimitedLists();
  ProbeGoal goal = MakeGoal(50, kNeutralLevel);
  goal.has_filter = true;
  goal.calibrated_row_count = lists.statistics.row_count;
  const ListRanking ranking = lists.Rank(lists.statistics.list_count);
  std::vector<uint32_t> ranks(kScannedListCount);
  std::iota(ranks.begin(), ranks.end(), 0);
  ranks.erase(ranks.begin() + 3);
  ProbeProgress progress{.match_count = lists.statistics.row_count};
  progress.MarkScanned(ranks);
  progress.RecordCandidates(MakeHits(ranking.list_ids[0], ranking.distances[20],
                                     /*absent_count=*/2000),
                            goal.k);
  EXPECT_THAT(lists.Decide(goal, progress, lists.statistics.list_count).ranks,
              testing::Contains(3));
}

TEST(ProbeRuleTest, SelectsTheShardsThatYieldTheMostHitsIfCalibratedSo) {
  constexpr size_t kDepth = 1024;
  constexpr ListId kListsPerShard = 8;
  TestLists lists = MakeLimitedLists();
  std::vector<ListId> boundaries;
  for (ListId id = 0; id <= lists.statistics.list_count; id += kListsPerShard) {
    boundaries.push_back(id);
  }
  lists.statistics.shard_boundaries = boundaries;
  const auto make_goal = [&](EffortLevel level) {
    ProbeGoal goal = MakeGoal(50, level);
    goal.calibrated_row_count = lists.statistics.row_count;
    goal.calibrated_shard_count = lists.statistics.list_count / kListsPerShard;
    return goal;
  };
  const auto select_ranks = [&](EffortLevel level) {
    return lists.Decide(make_goal(level), {}, kDepth).ranks;
  };
  const std::vector<uint32_t> ranks = select_ranks(8);
  EXPECT_EQ(select_ranks(6), ranks);
  EXPECT_TRUE(std::ranges::includes(select_ranks(10), ranks));
  EXPECT_GT(select_ranks(10).size(), ranks.size());
  EXPECT_THAT(ranks, testing::Contains(0));
  // A list of an asked shard is worth scanning at a far greater rank.
  EXPECT_GT(ranks.back(), 2 * ranks.size());

  ProbeGoal stored_goal = make_goal(8);
  stored_goal.calibrated_shard_count = 0;
  EXPECT_NE(lists.Decide(stored_goal, {}, kDepth).ranks, ranks);
  stored_goal.levels.trial_level = 5;
  EXPECT_EQ(lists.Decide(stored_goal, {}, kDepth).ranks, select_ranks(5));

  // Only hits that are much farther than expected cause a further round.
  const ListRanking ranking = lists.Rank(kDepth);
  ProbeProgress progress = MakeProgress(0, 0.5 * ranking.distances[0]);
  progress.MarkScanned(ranks);
  EXPECT_EQ(lists.Decide(make_goal(8), progress, kDepth).action,
            Action::kFinish);
  EXPECT_EQ(
      lists
          .Decide(make_goal(8), MakeProgress(4, ranking.distances[100]), kDepth)
          .action,
      Action::kScan);

  // Shards that are split or merged after the calibration lose no hits.
  for (const ListId step : {ListId{1}, 4 * kListsPerShard}) {
    boundaries.clear();
    for (ListId id = 0; id <= lists.statistics.list_count; id += step) {
      boundaries.push_back(id);
    }
    lists.statistics.shard_boundaries = boundaries;
    EXPECT_GT(select_ranks(8).size(), ranks.size());
  }
  lists.statistics.shard_boundaries = {};
  EXPECT_TRUE(std::ranges::includes(select_ranks(8), ranks));
}

TEST(ProbeRuleTest, VeryLargeCollectionsHaveWiderListMargins) {
  ProbeGoal goal = kGoal;
  goal.calibrated_row_count = 10'000'000;
  EXPECT_EQ(goal.GetMargins(QueryType::kOrdinary).list, 1);
  goal.calibrated_row_count = 300'000'000;
  EXPECT_EQ(goal.GetMargins(QueryType::kOrdinary).list, 2);
}

TEST(ProbeRuleTest, MeasuredPruningReplacesTheMarginsOfVeryLargeCollections) {
  const ListRanking ranking = TestLists().Rank(kListCount);
  ProbeGoal goal = MakeGoal(50, kNeutralLevel);
  goal.calibrated_row_count = 300'000'000;
  const auto compute_multiple = [&] {
    return goal.ComputeCutoff(QueryType::kOrdinary, {&ranking, 1}, 100) /
           ranking.distances[10];
  };
  // Levels of an earlier release keep the margins with which they were fitted.
  EXPECT_EQ(goal.GetMargins(QueryType::kOrdinary), (ScanMargins{2, 1, 1}));
  EXPECT_EQ(compute_multiple(), ScanMargins{}.cutoff);
  const ScanMargins central_margins = goal.GetMargins(QueryType::kCentral);

  goal.pruning = {1.25, 0.08};
  EXPECT_EQ(goal.GetMargins(QueryType::kOrdinary).list, 1.25);
  EXPECT_LT(goal.GetMargins(QueryType::kOrdinary).row, 1);
  EXPECT_NEAR(compute_multiple(), 1.268, 0.01);
  EXPECT_EQ(goal.GetMargins(QueryType::kCentral), central_margins);
  goal.pruning->cutoff_increase = kWidestPruning.cutoff_increase;
  EXPECT_EQ(compute_multiple(), ScanMargins{}.cutoff);
  goal.metric = Metric::kDot;
  EXPECT_EQ(goal.GetMargins(QueryType::kOrdinary), (ScanMargins{1.25, 1, 1}));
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
            (ProbeDecision{.action = Action::kScan,
                           .ranks = {2, 3, 4, 5, 6, 7},
                           .distrusts_cutoff = true,
                           .distrusts_narrow_margins = true}));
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

TEST(ProbeRuleTest, ContinuesIfOneNearHitLiesAmongDistantRows) {
  const TestLists lists;
  const ListRanking ranking = lists.Rank(kListCount);
  ProbeGoal goal = MakeGoal(1);
  goal.may_lack_rows = true;
  const auto decide = [&](double first_key, double other_key) {
    std::vector<Candidate> rows(
        GetSampleSize(goal.k),
        {other_key, other_key, /*id=*/0, ranking.list_ids[0]});
    rows.front().key = first_key;
    ProbeProgress progress = MakeProgress(/*list_count=*/32, std::nullopt);
    progress.RecordCandidates(rows, goal.k);
    return lists.Decide(goal, progress).action;
  };
  const double near_key = 0.5 * ranking.distances[0];
  EXPECT_EQ(decide(near_key, near_key), Action::kFinish);
  EXPECT_EQ(decide(near_key, 3.5 * near_key), Action::kScan);
  // A copy of the query is the hit wherever the other rows lie.
  EXPECT_EQ(decide(0, 3.5 * near_key), Action::kFinish);
}

TEST(ProbeRuleTest, RanksDeeperIfTheOmittedListsMatter) {
  EXPECT_EQ(TestLists().Decide(MakeGoal(10'000, 14, 0.01), {}, 32),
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
  const auto ranks = DecideProbes(rankings, models, MakeGoal(100), {}).ranks;
  EXPECT_THAT(ranks, testing::IsSupersetOf(first.Decide(kGoal).ranks));
  EXPECT_THAT(ranks, testing::IsSupersetOf(second.Decide(kGoal).ranks));
}

TEST(ProbeRuleTest, GivesAllOfKToASmallModelThatHoldsAllHits) {
  const TestLists lists;
  constexpr ProbeGoal kLargeGoal = MakeGoal(500);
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

  EXPECT_EQ(DecideProbes(rankings, models, kLargeGoal, progress).ranks,
            lists.Decide(kLargeGoal, progress).ranks);
}

TEST(ProbeRuleTest, HighestLevelsScanAllListsAndThenExactly) {
  const TestLists lists;
  EXPECT_EQ(lists.Decide(MakeGoal(50, kAllListsLevel)).action,
            Action::kScanAll);
  EXPECT_EQ(lists.Decide(MakeGoal(50, kExactLevel)).action,
            Action::kScanAllExactly);
}

TEST(ProbeRuleTest, FilterTakesTheLevelsFromKToTheSpannedRows) {
  const TestLists lists;
  // The hits of this filter lie among the nearest 100 rows.
  const ProbeProgress progress = MakeProgress(
      16, 0.5 * lists.Rank(kListCount).distances[0], /*match_count=*/160);
  for (size_t bucket = 0; bucket < kBucketKs.size(); ++bucket) {
    std::vector<EffortLevel> levels(kBucketKs.size(), 1);
    levels[bucket] = kAllListsLevel;
    const ProbeGoal goal{.k = 1,
                         .has_filter = true,
                         .permitted_miss = 0.05,
                         .levels = {.stored_row_levels = levels}};
    EXPECT_EQ(lists.Decide(goal, progress).action == Action::kScanAll,
              kBucketKs[bucket] <= 100)
        << "bucket=" << bucket;
  }
}

TEST(ProbeRuleTest, QueryThatNeedsFarMoreListsThanTheMeanIsUnusual) {
  const TestLists lists;
  const ListRanking ranking = lists.Rank(kListCount);
  const auto decide = [&](size_t typical_probe_count) {
    return DecideProbes({&ranking, 1}, {&lists.statistics, 1},
                        {.k = 50,
                         .permitted_miss = 0.05,
                         .levels = {.trial_level = 4},
                         .typical_probe_count = typical_probe_count},
                        {});
  };
  const size_t count = decide(0).ranks.size();
  EXPECT_EQ(decide(count).query_type, QueryType::kOrdinary);
  EXPECT_EQ(decide(count / 4).query_type, QueryType::kUnusual);
  EXPECT_GT(decide(count / 4).ranks.size(), count);
}

TEST(ProbeRuleTest, AuditedLevelAppliesWithoutChangingTheQueryType) {
  const TestLists lists;
  const ListRanking ranking = lists.Rank(kListCount);
  const std::vector<EffortLevel> calibrated_levels(kBucketKs.size(), 4);
  ProbeGoal goal{.k = 50,
                 .permitted_miss = 0.05,
                 .levels = {.stored_row_levels = calibrated_levels}};
  goal.typical_probe_count = lists.Decide(goal).ranks.size();
  for (const EffortLevel level : {10, 22, 56, 60}) {
    const std::vector<EffortLevel> ordinary_levels(kBucketKs.size(), level);
    goal.levels.audited_levels = ordinary_levels;
    const ProbeDecision decision =
        DecideProbes({&ranking, 1}, {&lists.statistics, 1}, goal, {});
    EXPECT_EQ(decision.query_type, QueryType::kOrdinary) << "level=" << level;
    EXPECT_EQ(decision.ranks, lists.Decide(MakeGoal(50, level)).ranks)
        << "level=" << level;
  }
}

TEST(ProbeRuleTest, RemovedRowsRaiseTheLevelOnlyInASmallCollection) {
  for (const uint64_t row_count : {999'999, 1'000'000}) {
    TestLists lists;
    lists.statistics.row_count = row_count;
    ProbeGoal goal{
        .k = 50, .permitted_miss = 0.05, .levels = {.trial_level = 8}};
    const size_t count = lists.Decide(goal).ranks.size();
    goal.may_lack_rows = true;
    EXPECT_EQ(lists.Decide(goal).ranks.size() > count, row_count < 1'000'000);
  }
}

// Returns the second decision of a query whose first round has found what the
// rule expected, in a collection of `row_count` rows that may lack some.
ProbeDecision DecideSecondRound(uint64_t row_count, bool has_removed_neighbors,
                                bool assumes_audits = false) {
  TestLists lists;
  lists.statistics.row_count = row_count;
  const ProbeGoal goal{
      .k = 50,
      .may_lack_rows = true,
      .permitted_miss = 0.05,
      .levels = {.trial_level = 8, .assumes_audits = assumes_audits}};
  ProbeProgress progress = MakeProgress(0, lists.Rank(kListCount).distances[2]);
  progress.MarkScanned(lists.Decide(goal).ranks);
  progress.has_removed_neighbors = has_removed_neighbors;
  progress.has_intact_neighbors = !has_removed_neighbors;
  return lists.Decide(goal, progress);
}

TEST(ProbeRuleTest, RemovedNeighborsWidenAnUnauditedQueryOfALargeCollection) {
  const ProbeDecision decision =
      DecideSecondRound(1'000'000, /*has_removed_neighbors=*/true);
  EXPECT_EQ(decision.action, Action::kScan);
  EXPECT_TRUE(decision.distrusts_cutoff);
  EXPECT_TRUE(decision.distrusts_narrow_margins);

  const ProbeDecision finish;
  EXPECT_EQ(DecideSecondRound(1'000'000, /*has_removed_neighbors=*/false),
            finish);
  EXPECT_EQ(DecideSecondRound(999'999, /*has_removed_neighbors=*/true), finish);
  EXPECT_EQ(DecideSecondRound(1'000'000, /*has_removed_neighbors=*/true,
                              /*assumes_audits=*/true),
            finish);
}

TEST(ProbeRuleTest, GapBeforeTheHitsWidensAQueryWithoutReportsOfRemovedRows) {
  TestLists lists;
  lists.statistics.row_count = 1'000'000;
  const ListRanking ranking = lists.Rank(kListCount);
  for (const bool is_audited : {false, true}) {
    SCOPED_TRACE(is_audited);
    ProbeGoal goal{.k = 50,
                   .may_lack_rows = true,
                   .calibrated_row_count = lists.statistics.row_count,
                   .permitted_miss = 0.05,
                   .levels = {.trial_level = 8, .assumes_audits = is_audited}};
    const auto decide = [&](double absent_count) {
      ProbeProgress progress;
      progress.MarkScanned(lists.Decide(goal).ranks);
      progress.RecordCandidates(
          MakeHits(ranking.list_ids[0], ranking.distances[2], absent_count),
          goal.k);
      return lists.Decide(goal, progress);
    };
    EXPECT_EQ(decide(0), ProbeDecision{});
    const ProbeDecision decision = decide(400);
    EXPECT_EQ(decision.action, Action::kScan);
    EXPECT_TRUE(decision.distrusts_cutoff);
    EXPECT_TRUE(decision.distrusts_narrow_margins);
    goal.may_lack_rows = false;
    EXPECT_FALSE(decide(400).distrusts_narrow_margins);
  }
}

TEST(ProbeRuleTest, GapBeforeTheHitsContinuesWhileTheFartherListsHoldHits) {
  constexpr size_t kScannedListCount = 100;
  TestLists lists;
  lists.statistics.row_count = 1'000'000;
  const ListRanking ranking = lists.Rank(kListCount);
  ProbeGoal goal = MakeGoal(50, /*level=*/0);
  goal.may_lack_rows = true;
  const auto decide = [&](size_t late_hit_count) {
    std::vector<Candidate> hits = MakeHits(
        ranking.list_ids[0], ranking.distances[2], /*absent_count=*/600);
    for (Candidate& hit : std::span(hits).last(late_hit_count)) {
      hit.list_index = ranking.list_ids[kScannedListCount - 1];
    }
    ProbeProgress progress = MakeProgress(kScannedListCount, std::nullopt);
    progress.RecordCandidates(hits, goal.k);
    return lists.Decide(goal, progress).action;
  };
  EXPECT_EQ(decide(1), Action::kFinish);
  EXPECT_EQ(decide(2), Action::kScan);
}

TEST(ProbeRuleTest, CentralQueryScansTheNearestLists) {
  const std::vector<uint32_t> ranks =
      TestLists()
          .Decide(MakeGoal(50, kAllListsLevel / 2),
                  {.query_type = QueryType::kCentral})
          .ranks;
  std::vector<uint32_t> expected(22);  // The square root of kListCount.
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(ranks, expected);
}

TEST(ProbeRuleTest, ScansAFarListIfItsLongestRowMayBeAHit) {
  constexpr uint32_t kFarRank = 150;
  TestLists lists(Metric::kDot);
  const ListRanking ranking = lists.Rank(kListCount);
  const ProbeProgress progress = MakeProgress(64, 1.5 * ranking.distances[0]);
  const auto decide = [&](float norm_factor, size_t depth) {
    const ListId list_id = ranking.list_ids[kFarRank];
    const std::span centroid = lists.model->GetCentroids().GetRow(list_id);
    std::vector<float> row(centroid.begin(), centroid.end());
    for (float& value : row) value *= norm_factor;
    const LongRowSummary summary = MergeLongRows(std::vector{
        MeasureLongRows(*lists.model, {row, kDimension}, {&list_id, 1})});
    lists.statistics.long_rows = &summary;
    const ProbeDecision decision = lists.Decide(MakeGoal(10), progress, depth);
    lists.statistics.long_rows = nullptr;
    return decision;
  };
  EXPECT_EQ(decide(1.1F, kListCount).action, Action::kFinish);
  EXPECT_EQ(decide(100, kListCount),
            (ProbeDecision{Action::kScan, {kFarRank}}));
  EXPECT_EQ(decide(100, 100).action, Action::kRankDeeper);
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

TEST(ProbeGoalTest, CutoffWidensWithTheLevelAndEndsWhereMarginsMustBeSafe) {
  const ListRanking ranking = TestLists().Rank(kListCount);
  const auto compute_cutoff = [&](ProbeGoal goal,
                                  QueryType type = QueryType::kOrdinary,
                                  uint64_t row_count = 1'000'000) {
    goal.calibrated_row_count = row_count;
    return goal.ComputeCutoff(type, {&ranking, 1}, /*probe_count=*/100);
  };
  const double cutoff = compute_cutoff(MakeGoal(50, kNeutralLevel));
  EXPECT_NEAR(cutoff / ranking.distances[10], 1.188, 0.01);
  EXPECT_GT(compute_cutoff(MakeGoal(50, kNeutralLevel + 1)), cutoff);
  EXPECT_GT(compute_cutoff(MakeGoal(50, kNeutralLevel, 0.01)), cutoff);

  constexpr double kNoCutoff = ScanMargins{}.cutoff;
  EXPECT_EQ(compute_cutoff(MakeGoal(50, kMaxEstimatedLevel + 1)), kNoCutoff);
  EXPECT_EQ(compute_cutoff(kGoal, QueryType::kUnusual), kNoCutoff);
  EXPECT_EQ(compute_cutoff(kGoal, QueryType::kOrdinary, 1000), kNoCutoff);
  ProbeGoal dot = kGoal;
  dot.metric = Metric::kDot;
  EXPECT_EQ(compute_cutoff(dot), kNoCutoff);
}

}  // namespace
}  // namespace sivf
