// The recall that a simulated cluster measures of its own searches.

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "coordinator/recall/reference_search.h"
#include "metadata/probe_inputs.h"
#include "metadata/recall_methods.h"
#include "node/maintained_collection.h"
#include "probing/level_trials.h"

namespace sivf {
namespace {

class MeasuredRecallTest : public testing::Test {
 protected:
  static constexpr uint32_t kHitCount = 10;

  MeasuredRecallTest() {
    EXPECT_OK(collection_.WaitForJob(
        collection_.StartImport({collection_.GenerateRows(0, 5000)})));
  }

  // Each query is sampled, since the previous check has ended.
  SearchResult SearchAndWait(size_t node_index, const RowBatch& query,
                             const SearchOptions& options) {
    auto results = nodes_.Search(node_index, MaintainedCollection::kName,
                                 query.GetVectors(), options);
    nodes_.RunFor(2s);
    return results.value().at(0);
  }

  SearchResult SelectHits(const RowBatch& query, const SearchOptions& options,
                          const HitOptions& hit_options) {
    SearchRequest request{
        .options = options,
        .arrival_time =
            nodes_.GetContext(collection_.GetClientIndex()).loop.GetTime(),
        .hit_options = hit_options};
    if (!query.values.empty())
      request.queries = MakeRequestVectors(query.GetVectors());
    return collection_
        .Call(&Service::Search, MaintainedCollection::kName, request)
        .value()
        .at(0);
  }

  MeasuredRecall GetMeasuredRecall(size_t node_index) {
    return nodes_
        .Call(node_index, &Service::DescribeCollection,
              MaintainedCollection::kName)
        .value()
        .recall;
  }

  // Makes the client's node report 100 samples of each class with k = 50 at
  // each poll. They have a recall of 0.8 below `needed_level`, and 1 from
  // there.
  void ReportSamples(EffortLevel needed_level, uint32_t selection_mask = 0) {
    proto::RecallSample sample;
    sample.set_collection_id(collection_.GetCollection().GetId());
    *sample.mutable_conditions() =
        GetRecallConditions(collection_.GetManifest());
    sample.set_query_count(1);
    for (const EffortLevel level : kTrialLevels) {
      sample.add_misses(level < needed_level ? 0.2F : 0);
    }
    proto::ExchangeRecallResponse response;
    for (const QueryType type :
         {QueryType::kOrdinary, QueryType::kUnusual, QueryType::kCentral}) {
      sample.set_class_index(SearchClass{.bucket = FindBucket(50),
                                         .type = type,
                                         .selection_mask = selection_mask}
                                 .GetIndex());
      for (int i = 0; i < 100; ++i) *response.add_samples() = sample;
    }
    nodes_.GetContext(collection_.GetClientIndex())
        .transport.RegisterHandler(kExchangeRecall,
                                   [response](Transport::IncomingCall call) {
                                     call.respond(SerializeMessage(response));
                                   });
  }

  MaintainedCollection collection_{{}};
  SimulatedNodes& nodes_ = collection_.GetNodes();
};

TEST_F(MeasuredRecallTest, EveryNodeShowsTheTrueRecallOfAllNodesQueries) {
  constexpr size_t kQueryCount = 100;
  const LogIndex index = collection_.GetCollection().GetLatestSnapshot().index;
  double recall_sum = 0;
  for (size_t i = 0; i < kQueryCount; ++i) {
    const RowBatch query = collection_.GenerateRows(0, 1);
    const size_t node_index = i % nodes_.GetNodeCount();
    recall_sum +=
        ComputeSampleRecall(
            SearchAndWait(node_index, query, {.k = kHitCount}).hits,
            collection_.FindNearestRows(query.values, kHitCount), kHitCount)
            .value_or(0);
    SearchAndWait(node_index, query, {.k = kHitCount, .probe_count = 1});
  }
  nodes_.RunFor(5s);

  ASSERT_LT(recall_sum, kQueryCount);
  for (size_t node = 0; node < nodes_.GetNodeCount(); ++node) {
    const MeasuredRecall measured = GetMeasuredRecall(node);
    EXPECT_EQ(measured.sample_count, kQueryCount);
    EXPECT_NEAR(measured.mean_recall, recall_sum / kQueryCount, 1e-12);
  }
  EXPECT_EQ(collection_.GetCollection().GetLatestSnapshot().index, index);
}

TEST_F(MeasuredRecallTest, AuditsMeasureTheHitsThatTheOptionsSelect) {
  constexpr size_t kQueryCount = 60;
  double recall_sum = 0;
  std::set<uint32_t> selection_masks;
  const auto search = [&](const RowBatch& query, const HitOptions& hit_options,
                          std::span<const Hit> expected) {
    const SearchResult result =
        SelectHits(query, {.k = kHitCount}, hit_options);
    nodes_.RunFor(2s);
    recall_sum += ComputeSampleRecall(result.hits, expected, kHitCount).value();
    selection_masks.insert(
        SearchClass::FromIndex(result.class_index.value()).selection_mask);
  };
  for (RowId id = 0; id < kQueryCount; ++id) {
    const std::vector<Hit> neighbors = collection_.FindNearestRows(
        collection_.GetExpectedRows().at(id), kHitCount + 1);
    search({}, {.row_id = id}, std::span(neighbors).subspan(1));
    const RowBatch query = collection_.GenerateRows(0, 1);
    const std::vector<Hit> hits =
        collection_.FindNearestRows(query.values, 3 * kHitCount);
    search(query, {.max_distance = hits[2].distance}, std::span(hits).first(3));
    search(query, {.search_after = hits[(2 * kHitCount) - 1]},
           std::span(hits).last(kHitCount));
  }
  nodes_.RunFor(5s);

  EXPECT_THAT(
      selection_masks,
      testing::ElementsAre(kIdSelection, kCursorSelection, kDistanceSelection));
  const MeasuredRecall measured = GetMeasuredRecall(0);
  EXPECT_EQ(measured.sample_count, 3 * kQueryCount);
  EXPECT_NEAR(measured.mean_recall, recall_sum / (3 * kQueryCount), 1e-12);
}

TEST_F(MeasuredRecallTest, RaisedLevelOfASelectionAppliesToAllOfItsRounds) {
  ReportSamples(kAllListsLevel, kCursorSelection);
  nodes_.RunFor(30s);
  const RowBatch query = collection_.GenerateRows(0, 1);
  const Hit cursor = collection_.FindNearestRows(query.values, 100).back();
  const uint32_t list_count = collection_.GetManifest().models(0).list_count();

  // Two rounds each scan most of the collection.
  const SearchResult page =
      SelectHits(query, {.k = 50}, {.search_after = cursor});
  EXPECT_GE(page.stats.probe_count, list_count * 3 / 4);
  EXPECT_GE(page.stats.scanned_row_count, 2 * 5000 * 3 / 4);
  EXPECT_LT(SelectHits(query, {.k = 50}, {}).stats.probe_count,
            page.stats.probe_count);
}

TEST_F(MeasuredRecallTest, AuditsCountInNoMetricOfTheUsersSearches) {
  const size_t client = collection_.GetClientIndex();
  const RowBatch query = collection_.GenerateRows(10'000, 1);
  ASSERT_OK_AND_ASSIGN(const auto results,
                       nodes_.Search(client, MaintainedCollection::kName,
                                     query.GetVectors(), {.k = 1}));
  ASSERT_EQ(results[0].hits, collection_.FindNearestRows(query.values, 1));
  const CoordinatorMetrics before = nodes_.GetService(client).GetMetrics();
  nodes_.RunFor(10s);

  const CoordinatorMetrics after = nodes_.GetService(client).GetMetrics();
  EXPECT_EQ(after.shared_routing_count, before.shared_routing_count);
  EXPECT_EQ(after.fanout.first_request_count,
            before.fanout.first_request_count);
  EXPECT_EQ(GetMeasuredRecall(client).sample_count, 1);
  EXPECT_EQ(GetMeasuredRecall(client).mean_recall, 1);
}

TEST_F(MeasuredRecallTest, LevelsRiseAndFallThroughTheLog) {
  const LogIndex index = collection_.GetCollection().GetLatestSnapshot().index;
  ReportSamples(kAllListsLevel);
  nodes_.RunFor(60s);
  EXPECT_GT(GetMeasuredRecall(0).miss_factor, 100);
  EXPECT_LE(collection_.GetCollection().GetLatestSnapshot().index, index + 4);

  nodes_.RestartNode(collection_.FindController().value());
  ASSERT_TRUE(nodes_.WaitUntilReady());
  EXPECT_GT(GetMeasuredRecall(0).miss_factor, 100);
  ReportSamples(0);
  nodes_.RunFor(60s);
  EXPECT_EQ(GetMeasuredRecall(0).miss_factor, 1);
}

TEST_F(MeasuredRecallTest, AuditsAClassWithinAMinuteAtTenQueriesPerSecond) {
  const auto search = [&](const SearchOptions& options) {
    const RowBatch query = collection_.GenerateRows(0, 1);
    return nodes_
        .Search(0, MaintainedCollection::kName, query.GetVectors(), options)
        .value()
        .at(0);
  };
  std::map<uint32_t, size_t> query_counts;  // By class.
  const MonotonicTime end_time = nodes_.GetContext(0).loop.GetTime() + 60s;
  while (nodes_.GetContext(0).loop.GetTime() < end_time) {
    const SearchResult result = search({.k = kHitCount});
    const uint32_t class_index = result.class_index.value();
    if (++query_counts[class_index] < 256) {
      EXPECT_TRUE(result.stats.is_recall_unaudited);
    }
    nodes_.RunFor(100ms);
  }

  const auto frequent = std::ranges::max_element(
      query_counts, {}, [](const auto& entry) { return entry.second; });
  SearchResult result;
  while (result.class_index != frequent->first)
    result = search({.k = kHitCount});
  EXPECT_FALSE(result.stats.is_recall_unaudited);
  EXPECT_TRUE(search({.k = 1}).stats.is_recall_unaudited);
  EXPECT_FALSE(search({.k = 1, .probe_count = 1}).stats.is_recall_unaudited);
}

TEST_F(MeasuredRecallTest, RaisedLevelsMakeSearchesMissFewerNeighbors) {
  constexpr uint32_t kK = 50;
  const RowBatch queries = collection_.GenerateRows(0, 300);
  // ReportSamples replaces the real samples of the client's node.
  const auto measure_miss = [&] {
    const std::vector<SearchResult> results =
        nodes_
            .Search(collection_.GetClientIndex(), MaintainedCollection::kName,
                    queries.GetVectors(), {.k = kK, .timeout = 30s})
            .value();
    double miss_sum = 0;
    for (size_t i = 0; i < results.size(); ++i) {
      miss_sum +=
          1 - ComputeSampleRecall(results[i].hits,
                                  collection_.FindNearestRows(
                                      queries.GetVectors().GetRow(i), kK),
                                  kK)
                  .value_or(0);
    }
    return miss_sum;
  };
  const double first_miss = measure_miss();
  ReportSamples(34);
  nodes_.RunFor(30s);
  EXPECT_LT(measure_miss(), first_miss / 2);

  ReportSamples(kExactLevel);
  nodes_.RunFor(30s);
  ASSERT_EQ(
      GetEffortLevels(collection_.GetManifest()).GetLevel({FindBucket(kK)}),
      kExactLevel);
  EXPECT_EQ(measure_miss(), 0);
}

}  // namespace
}  // namespace sivf
