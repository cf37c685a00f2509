#include "coordinator/search/query_plan.h"

#include <gtest/gtest.h>

#include <functional>
#include <numeric>
#include <string>
#include <vector>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"

namespace sivf {
namespace {

constexpr uint32_t kListCount = 64;
constexpr uint32_t kShardCount = 8;
constexpr uint32_t kK = 3;

// The workers' answer to one scan step.
struct Reply {
  std::vector<double> keys;  // Each key is also the ID of its row.
  uint64_t scanned_row_count = 1000;
  bool lacks_segment = false;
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
    setup.predictor = std::make_shared<ThresholdPredictor>(Metric::kDot);
    for (size_t i = 0; i < ThresholdPredictor::kSamplesPerFit; ++i) {
      setup.predictor->RecordResult({{1, 2, 3, 4}}, 0, 20);
    }
    input.position = QueryPosition{{1, 2, 3, 4}};
  }

  void AddFilter() {
    options.compiled_filter = "filter";
    setup.filtered_probing.emplace(*manifest, kListCount);
    setup.initial_probe_count = 8;
  }

  void AddOutliers(double threshold, double outlier_share) {
    setup.outliers = {setup.model, threshold, outlier_share,
                      setup.initial_probe_count};
  }

  std::shared_ptr<const proto::Manifest> manifest = MakeManifest();
  SegmentLayout layout{manifest};
  SearchOptions options{.k = kK};
  CoordinatorMetrics metrics;
  SearchSetup setup{.layout = layout,
                    .options = options,
                    .metrics = metrics,
                    .initial_probe_count = 4,
                    .model = MakeModel(),
                    .seeds_thresholds = false};
  QueryInput input{.vector = {-1}};
  uint32_t max_routed_probe_count = kListCount;
};

void RouteQuery(PlanFixture& fixture, QueryPlan& plan) {
  const ProbeRange range = plan.GetRange();
  if (range.end > fixture.max_routed_probe_count) return plan.DelegateRouting();
  if (plan.NeedsRanking()) {
    QueryInput& input = fixture.input;
    input.model = fixture.setup.model;
    input.range = range;
    input.list_ids.resize(range.GetSize());
    std::iota(input.list_ids.begin(), input.list_ids.end(), range.begin);
  }
  plan.SelectThreshold();
  plan.AssignLists();
}

std::string DescribeScan(QueryPlan& plan) {
  const SearchStep step = plan.GetNextStep();
  const double max_key = plan.ComputeMaxKey();
  if (step == SearchStep::kScanOutliers) {
    return absl::StrFormat("outliers max %.0f", max_key);
  }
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
    } else if (plan.GetNextStep() == SearchStep::kTestOutlier) {
      transcript.emplace_back("test");
      plan.RecordOutlierTest(
          fixture.setup.outliers.value().IsOutlier(fixture.input.vector));
    } else {
      transcript.push_back(DescribeScan(plan));
      if (replies.empty()) return transcript;
      const Reply& reply = replies.front();
      replies = replies.subspan(1);
      SegmentMatches matches{.scanned_row_count = reply.scanned_row_count};
      for (const double key : reply.keys) {
        matches.candidates.push_back({key, key, static_cast<RowId>(key)});
      }
      if (reply.lacks_segment) matches.missing_segment_ids = {1};
      plan.RecordScan(std::move(matches));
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
      {"a later round keeps the prediction",
       [&](PlanFixture& fixture) {
         predict(fixture);
         fixture.AddOutliers(/*threshold=*/0, /*outlier_share=*/0);
       },
       {{{5, 6, 7}}, {{1}}},
       {"lists 0-11 max 22", "test", "lists 12-47 max 22",
        "nprobe 48 rows 2000 hits 1,5,6"}},
  });
}

TEST(QueryPlanTest, WidensForAFilter) {
  ExpectTranscripts({
      {"many matches",
       &PlanFixture::AddFilter,
       {{{5, 6, 7}, 300}},
       {"lists 0-7 max inf", "nprobe 8 rows 300 hits 5,6,7"}},
      {"fewer matches",
       &PlanFixture::AddFilter,
       {{{5, 6, 7, 8, 9}, 100}, {{1}, 100}},
       {"lists 0-7 max inf", "lists 8-15 max 9",
        "nprobe 16 rows 200 hits 1,5,6"}},
      {"a scan of all lists starts again",
       &PlanFixture::AddFilter,
       {{{5, 6, 7, 8, 9}, 5}, {{1, 5, 6, 7, 8}, 40}},
       {"lists 0-7 max inf", "lists 0-63 max 9",
        "nprobe 64 rows 40 hits 1,5,6"}},
  });
}

TEST(QueryPlanTest, WidensForAnOutlier) {
  ExpectTranscripts({
      {"no outlier",
       [](PlanFixture& fixture) { fixture.AddOutliers(100, 0.01); },
       {{{5, 6, 7}}},
       {"lists 0-3 max inf", "nprobe 4 rows 1000 hits 5,6,7"}},
      {"no outlier, and the workers route",
       [](PlanFixture& fixture) {
         fixture.options.force_per_segment_routing = true;
         fixture.AddOutliers(100, 0.01);
       },
       {{{5, 6, 7}}},
       {"ranks 0-3 max inf", "test", "nprobe 4 rows 1000 hits 5,6,7"}},
      {"both scans find a row",
       [](PlanFixture& fixture) { fixture.AddOutliers(0, 0.01); },
       {{{5, 6, 7, 8, 9}}, {{4}}, {{1, 4}, 64}},
       {"lists 0-3 max inf", "test", "lists 4-15 max 9", "outliers max 8",
        "nprobe 16 rows 2064 hits 1,4,5"}},
  });
}

}  // namespace
}  // namespace sivf
