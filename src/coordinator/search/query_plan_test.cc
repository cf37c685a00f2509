#include "coordinator/search/query_plan.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <set>
#include <string>
#include <vector>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"

namespace sivf {
namespace {

constexpr uint32_t kListCount = 64;
constexpr uint32_t kShardCount = 8;
constexpr uint32_t kK = 3;
constexpr RowId kTiedIdStep = 10'000;

// The workers' answer to one scan step.
struct Reply {
  std::vector<double> keys;  // Each key is also the ID of its row.
  uint64_t scanned_row_count = 1000;
  bool lacks_segment = false;
  uint32_t tied_row_count = 0;  // Further rows with the last key.
};

// Centroid i is at the coordinate i, so list i has rank i for the query.
struct PlanFixture {
  static std::shared_ptr<const RoutingModel> MakeModel() {
    std::vector<float> centroids(kListCount);
    std::iota(centroids.begin(), centroids.end(), 0.0F);
    return RoutingModel::Create(Metric::kL2, {centroids, 1}).value();
  }

  // Each shard has its own worker, and each list 100 rows.
  static std::shared_ptr<const proto::Manifest> MakeManifest() {
    const auto manifest = std::make_shared<proto::Manifest>();
    manifest->add_models()->set_list_count(kListCount);
    manifest->mutable_calibration()->set_probe_count(4);
    for (uint32_t shard = 0; shard < kShardCount; ++shard) {
      proto::SegmentInfo& segment = *manifest->add_segments();
      segment.set_list_begin(shard * kListCount / kShardCount);
      segment.set_list_end((shard + 1) * kListCount / kShardCount);
      segment.set_row_count(100 * kListCount / kShardCount);
      segment.add_node_ids(absl::StrFormat("n%d", shard));
    }
    return manifest;
  }

  // Trains a predictor of the key 22.
  void AddPredictor() {
    setup.predictor = std::make_shared<ThresholdPredictor>();
    input.position = QueryPosition{.features = {1, 2, 3, 4}, .query_norm = 1};
    for (size_t i = 0; i < ThresholdPredictor::kMinSampleCount; ++i) {
      setup.predictor->RecordResult(*input.position, 0, 20);
    }
  }

  void AddRule() {
    setup.rule = {
        .models = setup.models,
        .statistics = {{Metric::kL2, kListCount, uint64_t{100} * kListCount}},
        .goal = {.k = kK,
                 .has_filter = !options.compiled_filter.empty(),
                 .permitted_miss = 0.05,
                 .levels = {.trial_level = 14}},
        .first_depth = kListCount};
  }

  std::shared_ptr<const proto::Manifest> manifest = MakeManifest();
  SegmentLayout layout{manifest};
  SearchOptions options{.k = kK};
  CoordinatorMetrics metrics;
  SearchSetup setup{.layout = layout,
                    .options = options,
                    .metrics = metrics,
                    .initial_probe_count = 4,
                    .models = {MakeModel()},
                    .seeds_thresholds = false};
  QueryInput input{.vector = {-1}};
  uint32_t max_routed_probe_count = kListCount;
};

void RouteQuery(PlanFixture& fixture, QueryPlan& plan) {
  const ProbeRange range = plan.GetRange();
  if (range.end > fixture.max_routed_probe_count) return plan.DelegateRouting();
  if (plan.NeedsRanking()) {
    QueryInput& input = fixture.input;
    input.models = fixture.setup.models;
    input.range = range;
    input.list_ids = {std::vector<ListId>(range.GetSize())};
    std::iota(input.list_ids[0].begin(), input.list_ids[0].end(), range.begin);
  }
  plan.SelectThreshold();
  plan.AssignLists();
}

void ApplyRule(PlanFixture& fixture, QueryPlan& plan) {
  fixture.input.rankings =
      RankModels(fixture.setup.models, {fixture.input.vector, 1},
                 plan.GetRankingDepth())[0];
  plan.ApplyRule();
}

SegmentMatches MakeMatches(const Reply& reply) {
  SegmentMatches matches{.scanned_row_count = reply.scanned_row_count};
  for (const double key : reply.keys) {
    matches.candidates.push_back({key, key, static_cast<RowId>(key)});
  }
  for (RowId i = 1; i <= reply.tied_row_count; ++i) {
    Candidate row = matches.candidates.back();
    row.id += kTiedIdStep;
    matches.candidates.push_back(row);
  }
  if (reply.lacks_segment) matches.missing_segment_ids = {1};
  return matches;
}

std::string DescribeScan(QueryPlan& plan) {
  const SearchStep step = plan.GetNextStep();
  const double max_key = plan.ComputeMaxKey();
  if (step == SearchStep::kScanUnrouted) {
    return absl::StrFormat("ranks %d-%d max %.0f", plan.GetRange().begin,
                           plan.GetRange().end - 1, max_key);
  }
  const std::span<const ProbedList> lists = plan.GetLists();
  EXPECT_EQ(lists.size(), lists.back().list_id - lists.front().list_id + 1);
  return absl::StrFormat("%s %d-%d max %.0f",
                         step == SearchStep::kScanLists ? "lists" : "seed",
                         lists.front().list_id, lists.back().list_id, max_key);
}

// Runs a plan to its last step, and returns its scans and then its matches.
std::vector<std::string> RunPlan(PlanFixture& fixture,
                                 std::span<const Reply> replies) {
  QueryPlan plan(fixture.setup, fixture.input);
  std::vector<std::string> transcript;
  while (plan.GetNextStep() != SearchStep::kMergeTail) {
    if (plan.GetNextStep() == SearchStep::kRoute) {
      RouteQuery(fixture, plan);
    } else {
      transcript.push_back(DescribeScan(plan));
      if (replies.empty()) return transcript;
      plan.RecordScan(MakeMatches(replies.front()));
      replies = replies.subspan(1);
    }
  }
  SegmentMatches& matches = plan.GetMatches();
  matches.KeepLowest(kK);
  SortByKey(matches.candidates);
  std::vector<RowId> ids;
  for (const Candidate& row : matches.candidates) ids.push_back(row.id);
  transcript.push_back(
      absl::StrFormat("nprobe %d rows %d hits %s%s", plan.GetProbeCount(),
                      matches.scanned_row_count, absl::StrJoin(ids, ","),
                      matches.missing_segment_ids.empty() ? "" : " partial"));
  return transcript;
}

struct PlanCase {
  std::string name;
  std::function<void(PlanFixture&)> configure = [](PlanFixture&) {};
  std::vector<Reply> replies;
  std::vector<std::string> expected;
};

void ExpectTranscripts(const std::vector<PlanCase>& cases) {
  for (const PlanCase& test_case : cases) {
    PlanFixture fixture;
    test_case.configure(fixture);
    EXPECT_EQ(RunPlan(fixture, test_case.replies), test_case.expected)
        << test_case.name;
  }
}

TEST(QueryPlanTest, ReferenceScansAllListsWidelyUnderTheFirstThreshold) {
  PlanFixture fixture;
  fixture.options.is_reference = true;
  const uint64_t row_count = fixture.layout.GetRowCount();
  QueryPlan plan(fixture.setup, fixture.input);
  RouteQuery(fixture, plan);
  EXPECT_EQ(DescribeScan(plan), "lists 0-3 max inf");
  EXPECT_EQ(plan.GetMargins(),
            GetExplicitMargins(QueryType::kOrdinary, row_count));
  plan.RecordScan(MakeMatches({{5, 6, 7, 8, 9, 10}}));
  RouteQuery(fixture, plan);
  EXPECT_EQ(DescribeScan(plan), "lists 0-63 max 9");
  EXPECT_EQ(plan.GetMargins(),
            GetReferenceMargins(QueryType::kOrdinary, row_count));
  plan.RecordScan(MakeMatches({{4, 5, 6, 7, 8}}));
  EXPECT_EQ(plan.GetNextStep(), SearchStep::kMergeTail);
  EXPECT_EQ(plan.GetMatches().candidates.size(), 5);
}

TEST(QueryPlanTest, WidensByTheAdditionalListsUntilKRowsAreFound) {
  ExpectTranscripts({
      {.name = "no segment",
       .configure = [](PlanFixture& f) { f.setup.initial_probe_count = 0; },
       .expected = {"nprobe 0 rows 0 hits "}},
      {.name = "enough rows",
       .replies = {{{7, 5, 6}}},
       .expected = {"lists 0-3 max inf", "nprobe 4 rows 1000 hits 5,6,7"}},
      {.name = "too few rows in all lists",
       .replies = {{{5}}, {}, {{4}}},
       .expected = {"lists 0-3 max inf", "lists 4-15 max inf",
                    "lists 16-63 max inf", "nprobe 64 rows 3000 hits 4,5"}},
      {.name = "missing segment",
       .replies = {{.keys = {5}, .lacks_segment = true}},
       .expected = {"lists 0-3 max inf", "nprobe 4 rows 1000 hits 5 partial"}},
      {.name = "missing segment of a partial search",
       .configure = [](PlanFixture& f) { f.options.allow_partial = true; },
       .replies = {{.keys = {5}, .lacks_segment = true}, {{4, 6}}},
       .expected = {"lists 0-3 max inf", "lists 4-15 max inf",
                    "nprobe 16 rows 2000 hits 4,5,6 partial"}},
      {.name = "workers route",
       .configure =
           [](PlanFixture& f) { f.options.force_per_segment_routing = true; },
       .replies = {{{5}}, {{4, 6}}},
       .expected = {"ranks 0-3 max inf", "ranks 4-15 max inf",
                    "nprobe 16 rows 2000 hits 4,5,6"}},
      {.name = "list limit",
       .configure = [](PlanFixture& f) { f.max_routed_probe_count = 4; },
       .replies = {{{5}}, {}, {{4, 6}}},
       .expected = {"lists 0-3 max inf", "ranks 4-15 max inf",
                    "ranks 16-63 max inf", "nprobe 64 rows 3000 hits 4,5,6"}},
  });
}

TEST(QueryPlanTest, SeedsTheThresholdWithTheNearestShard) {
  const auto seed = [](uint32_t probe_count) {
    return [probe_count](PlanFixture& fixture) {
      fixture.setup.seeds_thresholds = true;
      fixture.setup.initial_probe_count = probe_count;
    };
  };
  ExpectTranscripts({
      {"two shards",
       seed(12),
       {{{5, 6, 7, 8, 9}}, {{1}}},
       {"seed 0-7 max inf", "lists 8-11 max 9",
        "nprobe 12 rows 2000 hits 1,5,6"}},
      {"one shard",
       seed(8),
       {{{5, 6, 7}}},
       {"lists 0-7 max inf", "nprobe 8 rows 1000 hits 5,6,7"}},
      {"all lists",
       seed(64),
       {{{5, 6, 7}}},
       {"lists 0-63 max inf", "nprobe 64 rows 1000 hits 5,6,7"}},
      {"the seed round times out",
       seed(12),
       {{.keys = {5}, .lacks_segment = true}, {{5, 6, 7}}},
       {"seed 0-7 max inf", "lists 0-11 max inf",
        "nprobe 12 rows 1000 hits 5,6,7"}},
  });
}

TEST(QueryPlanTest, RepeatsARoundOnlyIfThePredictionIsTooLow) {
  const auto predict = [](PlanFixture& fixture) {
    fixture.setup.seeds_thresholds = true;
    fixture.setup.initial_probe_count = 12;
    fixture.AddPredictor();
  };
  ExpectTranscripts({
      {"sufficient",
       predict,
       {{{5, 6, 7}}},
       {"lists 0-11 max 22", "nprobe 12 rows 1000 hits 5,6,7"}},
      {"too low",
       predict,
       {{{5, 6}}, {{5, 6, 30}}},
       {"lists 0-11 max 22", "lists 0-11 max inf",
        "nprobe 12 rows 1000 hits 5,6,30"}},
      {"too few rows at any threshold",
       predict,
       {{{5}}, {{5}}, {{30, 31}}},
       {"lists 0-11 max 22", "lists 0-11 max inf", "lists 12-47 max inf",
        "nprobe 48 rows 2000 hits 5,30,31"}},
      {"missing segment",
       predict,
       {{.keys = {5}, .lacks_segment = true}},
       {"lists 0-11 max 22", "nprobe 12 rows 1000 hits 5 partial"}},
  });
}

TEST(QueryPlanTest, ScansAllListsAgainForAFilter) {
  ExpectTranscripts({
      {"too few rows",
       [](PlanFixture& f) { f.options.compiled_filter = "filter"; },
       {{{5}, 1}, {{6}, 1}, {{1, 5, 6}, 3}},
       {"lists 0-3 max inf", "lists 4-15 max inf", "lists 0-63 max inf",
        "nprobe 64 rows 3 hits 1,5,6"}},
  });
}

TEST(QueryPlanTest, IgnoresHeldOutRows) {
  ExpectTranscripts({
      {"they do not count toward k",
       [](PlanFixture& fixture) {
         fixture.options.max_held_out_count = 2;
         fixture.input.held_out_ids = {1, 2};
       },
       {{{1, 2, 5, 6}}, {{7}}},
       {"lists 0-3 max inf", "lists 4-15 max inf",
        "nprobe 16 rows 2000 hits 5,6,7"}},
  });
}

// Runs a plan that has a rule to its last step, and returns the lists of each
// round. The rounds after the last of `replies` find nothing.
std::vector<std::vector<ListId>> RunRounds(PlanFixture& fixture,
                                           QueryPlan& plan,
                                           std::vector<Reply> replies) {
  std::vector<std::vector<ListId>> rounds;
  replies.resize(kListCount);
  while (plan.GetNextStep() != SearchStep::kMergeTail) {
    if (plan.GetNextStep() == SearchStep::kApplyRule) {
      ApplyRule(fixture, plan);
    } else if (plan.GetNextStep() == SearchStep::kRoute) {
      RouteQuery(fixture, plan);
    } else {
      std::vector<ListId> list_ids;
      const ProbeRange& range = plan.GetRange();
      for (uint32_t rank = range.begin; rank < range.end; ++rank) {
        if (!range.IsSkipped(rank)) list_ids.push_back(rank);
      }
      if (plan.IsRoutingShared()) {
        EXPECT_TRUE(std::ranges::equal(plan.GetLists(), list_ids, {},
                                       &ProbedList::list_id));
      }
      plan.RecordScan(MakeMatches(replies[rounds.size()]));
      rounds.push_back(list_ids);
    }
  }
  return rounds;
}

// The keys of rows in the first list, and of rows far beyond the first lists.
const Reply kNearRows{{0.2, 1, 1.1, 2}};
const Reply kFarRows{{900, 901, 902, 903}};

// Adds the rows that the rule reads beyond k. They tie with the last row.
Reply FillSample(std::vector<double> keys) {
  Reply reply{std::move(keys)};
  reply.tied_row_count = GetSampleSize(kK) - kK;
  return reply;
}

TEST(QueryPlanTest, RuleSelectsTheSameListsOnceEachWhoeverRoutes) {
  for (const auto& [reply, is_widened] :
       {std::pair(kNearRows, false), {kFarRows, true}, {Reply{{1}}, true}}) {
    std::vector<std::vector<std::vector<ListId>>> results;
    for (const bool is_per_segment : {false, true}) {
      PlanFixture fixture;
      fixture.options.force_per_segment_routing = is_per_segment;
      fixture.AddRule();
      QueryPlan plan(fixture.setup, fixture.input);
      results.push_back(RunRounds(fixture, plan, {reply, {{5, 6}}}));
      EXPECT_EQ(results.back().size() > 1, is_widened);
      std::set<ListId> list_ids;
      size_t list_count = 0;
      for (const std::vector<ListId>& round : results.back()) {
        list_ids.insert(round.begin(), round.end());
        list_count += round.size();
      }
      EXPECT_EQ(list_count, list_ids.size());
      EXPECT_EQ(plan.GetProbeCount(), list_ids.size());
    }
    EXPECT_EQ(results[0], results[1]);
  }
}

TEST(QueryPlanTest,
     LaterRoundOfTheRuleKeepsThePredictionUntilEnoughRowsAreFound) {
  for (const auto& [reply, expected] :
       {std::pair(FillSample({19, 20, 21}), 22.0),
        {FillSample({17, 18, 19, 20, 21}), 21.0}}) {
    PlanFixture fixture;
    fixture.AddPredictor();
    fixture.AddRule();
    // Any further list is then worth scanning.
    fixture.setup.rule.value().goal.permitted_miss = 1e-6;
    QueryPlan plan(fixture.setup, fixture.input);
    ApplyRule(fixture, plan);
    RouteQuery(fixture, plan);
    plan.RecordScan(MakeMatches(reply));
    ApplyRule(fixture, plan);
    ASSERT_EQ(plan.GetNextStep(), SearchStep::kRoute);
    RouteQuery(fixture, plan);
    EXPECT_NEAR(plan.ComputeMaxKey(), expected, 0.01);
  }
}

TEST(QueryPlanTest, LaterRoundRepeatsTheFirstIfTheHitsLieFarBeyondItsCutoff) {
  for (const bool are_hits_far : {false, true}) {
    SCOPED_TRACE(are_hits_far);
    PlanFixture fixture;
    fixture.AddRule();
    ProbeGoal& goal = fixture.setup.rule.value().goal;
    goal.permitted_miss = 1e-6;
    goal.calibrated_row_count = 1'000'000;
    fixture.setup.goal = goal;
    QueryPlan plan(fixture.setup, fixture.input);
    ApplyRule(fixture, plan);
    RouteQuery(fixture, plan);
    const size_t first_count = plan.GetLists().size();
    const double last_key = are_hits_far ? 41 : 21;
    ASSERT_EQ(last_key > 1.3 * plan.GetMargins().cutoff, are_hits_far);
    plan.RecordScan(MakeMatches(FillSample({17, 18, 19, 20, last_key})));
    ApplyRule(fixture, plan);
    ASSERT_EQ(plan.GetNextStep(), SearchStep::kRoute);
    RouteQuery(fixture, plan);
    EXPECT_FALSE(std::isfinite(plan.GetMargins().cutoff));
    EXPECT_EQ(plan.GetLists().front().list_id, are_hits_far ? 0 : first_count);
    EXPECT_GE(plan.GetLists().back().list_id, first_count);
    EXPECT_EQ(plan.GetMatches().candidates.empty(), are_hits_far);
    EXPECT_EQ(plan.ComputeMaxKey(), last_key);
  }
}

TEST(QueryPlanTest, HighestLevelScansAllListsExactly) {
  PlanFixture fixture;
  fixture.AddRule();
  fixture.setup.rule.value().goal.levels.trial_level = kExactLevel;
  QueryPlan plan(fixture.setup, fixture.input);
  EXPECT_FALSE(plan.IsExact());
  EXPECT_THAT(RunRounds(fixture, plan, {}),
              testing::ElementsAre(testing::SizeIs(kListCount)));
  EXPECT_TRUE(plan.IsExact());
}

TEST(QueryPlanTest, RanksTheSampleOfASmallKByDistance) {
  PlanFixture fixture;
  fixture.AddRule();
  QueryPlan plan(fixture.setup, fixture.input);
  std::vector<Candidate>& candidates = plan.GetMatches().candidates;
  // The last row is spare, so it depends on the threshold.
  for (RowId id = 0; id <= GetSampleSize(kK); ++id) {
    const auto key = static_cast<double>(100 + id);
    candidates.push_back({.key = key, .distance = 200 - key, .id = id});
  }
  plan.RankSampleByDistance();
  SortByKey(candidates);
  EXPECT_EQ(candidates.front().id, GetSampleSize(kK) - 1);
}

TEST(QueryPlanTest, RepeatsAnEarlySearchIfAChangedRowCouldChangeADecision) {
  struct Case {
    std::string name;
    std::vector<Reply> replies;
    RowId changed_id;
    bool expected;
  };
  const Reply near_rows = FillSample(kNearRows.keys);
  const Reply far_rows = FillSample(kFarRows.keys);
  const std::vector<Case> cases = {
      {"another row", {near_rows}, 77, true},
      {"a spare row replaces it", {near_rows}, 0, true},
      {"the spare row is far away", {FillSample({0.2, 1, 2, 900})}, 0, false},
      {"too few rows remain", {FillSample({0.2, 1, 2})}, 0, false},
      {"it caused the second round",
       {far_rows, FillSample({0.2, 1, 2, 3, 4})},
       901,
       false},
      {"it was spare in the first round",
       {far_rows, FillSample({0.2, 1, 2, 3, 4})},
       903 + (kTiedIdStep * far_rows.tied_row_count),
       true},
  };
  for (const Case& test_case : cases) {
    PlanFixture fixture;
    fixture.AddRule();
    QueryPlan plan(fixture.setup, fixture.input);
    RunRounds(fixture, plan, test_case.replies);
    EXPECT_EQ(plan.RemoveChangedRows(
                  [&](RowId id) { return id == test_case.changed_id; }),
              test_case.expected)
        << test_case.name;
  }
}

}  // namespace
}  // namespace sivf
