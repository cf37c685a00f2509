// The recall that a simulated cluster measures of its own searches.

#include <algorithm>
#include <vector>

#include "coordinator/recall/recall_check.h"
#include "metadata/recall_methods.h"
#include "node/maintained_collection.h"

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

  MeasuredRecall GetMeasuredRecall(size_t node_index) {
    return nodes_
        .Call(node_index, &Service::DescribeCollection,
              MaintainedCollection::kName)
        .value()
        .recall;
  }

  // Makes the client's node report 100 samples of `recall` at each poll.
  void ReportSamples(double recall) {
    proto::RecallSample sample;
    sample.set_collection_id(collection_.GetCollection().GetId());
    *sample.mutable_conditions() =
        GetRecallConditions(collection_.GetManifest());
    sample.set_recall(recall);
    sample.set_query_count(1);
    proto::ExchangeRecallResponse response;
    while (response.samples_size() < 100) *response.add_samples() = sample;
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

TEST_F(MeasuredRecallTest, ChecksOnTheQuerysSnapshotWithoutCountingTheCheck) {
  const size_t client = collection_.GetClientIndex();
  const RowBatch query = collection_.GenerateRows(10'000, 1);
  ASSERT_OK_AND_ASSIGN(const auto results,
                       nodes_.Search(client, MaintainedCollection::kName,
                                     query.GetVectors(), {.k = 1}));
  ASSERT_EQ(results[0].hits, collection_.FindNearestRows(query.values, 1));
  const CoordinatorMetrics before = nodes_.GetService(client).GetMetrics();
  collection_.UpsertRows(query);
  nodes_.RunFor(10s);

  const CoordinatorMetrics after = nodes_.GetService(client).GetMetrics();
  EXPECT_EQ(after.shared_routing_count, before.shared_routing_count);
  EXPECT_EQ(after.fanout.first_request_count,
            before.fanout.first_request_count);
  EXPECT_EQ(GetMeasuredRecall(client).sample_count, 1);
  EXPECT_EQ(GetMeasuredRecall(client).mean_recall, 1);
}

TEST_F(MeasuredRecallTest, ControllerChangesTheFactorOncePerMeasurement) {
  const auto get_factor_after_samples = [&](double recall) {
    ReportSamples(recall);
    nodes_.RunFor(30s);
    return GetMeasuredRecall(0).miss_factor;
  };
  const LogIndex index = collection_.GetCollection().GetLatestSnapshot().index;
  EXPECT_NEAR(get_factor_after_samples(0.84), 4, 1e-9);
  EXPECT_EQ(GetMeasuredRecall(0).sample_count, 0);
  EXPECT_NEAR(get_factor_after_samples(0.96), 4, 1e-9);
  EXPECT_EQ(collection_.GetCollection().GetLatestSnapshot().index, index + 1);

  nodes_.RestartNode(collection_.FindController().value());
  ASSERT_TRUE(nodes_.WaitUntilReady());
  EXPECT_NEAR(get_factor_after_samples(1), 2, 1e-9);
}

TEST_F(MeasuredRecallTest, SamplesMoreOftenWhileTheEstimateIsBelowTheTarget) {
  const size_t node_index =
      (collection_.GetClientIndex() + 1) % nodes_.GetNodeCount();
  // The deficit is not significant, so the factor and the samples remain.
  ReportSamples(0.946);
  nodes_.RunFor(5s);
  for (int i = 0; i < 20; ++i) {
    const RowBatch query = collection_.GenerateRows(0, 1);
    ASSERT_OK(nodes_.Search(node_index, MaintainedCollection::kName,
                            query.GetVectors(), {.k = 1}));
    nodes_.RunFor(200ms);
  }
  nodes_.RunFor(5s);

  // ReportSamples contributes multiples of 100.
  EXPECT_GT(GetMeasuredRecall(node_index).sample_count % 100, 10);
}

TEST_F(MeasuredRecallTest, RaisedFactorMakesSearchesMissFewerNeighbors) {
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
  ReportSamples(0.84);
  nodes_.RunFor(30s);
  ASSERT_GT(GetMeasuredRecall(0).miss_factor, 3);

  EXPECT_LT(measure_miss(), first_miss / 2);
}

}  // namespace
}  // namespace sivf
