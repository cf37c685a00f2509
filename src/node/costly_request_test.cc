// Legal requests that must not exceed their deadlines or delay others, in a
// simulation.

#include <optional>
#include <string>
#include <vector>

#include "attributes/test_support.h"
#include "base/async.h"
#include "metadata/worker_methods.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

using Searches = std::vector<Service::Result<std::vector<SearchResult>>>;

class CostlyRequestTest : public testing::Test {
 protected:
  static constexpr int64_t kRowCount = 3000;

  CostlyRequestTest() {
    SIVF_CHECK(nodes_.WaitUntilReady());
    proto::CollectionSettings settings;
    settings.set_dimension(1);
    settings.set_auto_compaction(false);
    *settings.mutable_attributes() = MakeSchema({{"seller", "integer"}});
    EXPECT_OK(nodes_.Call(0, &Service::CreateCollection, "items", settings));
    RowBatch rows{.dimension = 1};
    for (int64_t id = 0; id < kRowCount; ++id) {
      rows.AppendRow(id, std::vector{static_cast<float>(id)},
                     MakeRecord({{"seller", id}}));
    }
    EXPECT_OK(nodes_.UpsertRows(0, "items", rows));
  }

  EventLoop& GetLoop() { return nodes_.GetContext(0).loop; }

  // Its filter has 1,000 clauses, and matches every third row.
  auto SearchWithManyClauses(Duration timeout) {
    FilterExpression filter{.kind = proto::Filter::OR};
    for (int64_t id = 0; id < kRowCount; id += 3) {
      filter.operands.push_back(
          MakeComparison("seller", FilterOperator::kEq, id));
    }
    return nodes_.Call(0, &Service::Search, "items",
                       SearchRequest{MakeRequestVectors({std::vector{0.0F}, 1}),
                                     {.k = kMaxK, .timeout = timeout},
                                     GetLoop().GetTime(),
                                     filter});
  }

  SimulatedNodes nodes_{/*seed=*/1, /*node_count=*/3};
};

TEST_F(CostlyRequestTest, ScansTailInSlicesForFilterWithManyClauses) {
  nodes_.GetExecutorDelays().query = {1s, 1s};
  const MonotonicTime start_time = GetLoop().GetTime();
  ASSERT_OK_AND_ASSIGN(const auto results, SearchWithManyClauses(1min));
  // Each of the six slices waits in the executor's queue.
  EXPECT_GE(GetLoop().GetTime() - start_time, 6s);
  ASSERT_EQ(results[0].hits.size(), kRowCount / 3);
  for (size_t i = 0; i < results[0].hits.size(); ++i) {
    ASSERT_EQ(results[0].hits[i].id, 3 * i);
  }
}

TEST_F(CostlyRequestTest, LargeFilterNeedsNoDiskAndEndsByItsDeadline) {
  nodes_.GetExecutorDelays().disk = {20s, 20s};
  EXPECT_OK(SearchWithManyClauses(1s));
  nodes_.GetExecutorDelays().query = {20s, 20s};
  const MonotonicTime start_time = GetLoop().GetTime();
  EXPECT_TRUE(absl::IsDeadlineExceeded(SearchWithManyClauses(1s).status()));
  EXPECT_LE(GetLoop().GetTime() - start_time, 1100ms);
  nodes_.RunFor(21s);  // The compilation outlasts the request.
}

TEST_F(CostlyRequestTest, PartialPageWaitsForTheLogUntilItsDeadline) {
  const auto set_paused = [&](bool is_paused) {
    for (const size_t index : {1, 2}) {
      is_paused ? nodes_.PauseNode(index) : nodes_.ResumeNode(index);
    }
  };
  SearchRequest request{MakeRequestVectors({std::vector{0.0F}, 1}),
                        {.k = 3, .timeout = 1s, .allow_partial = true},
                        GetLoop().GetTime()};
  request.hit_options.group_by = "seller";
  set_paused(true);
  std::optional<absl::StatusOr<std::vector<SearchResult>>> results;
  Spawn(GetLoop(), nodes_.GetService(0).Search("items", request),
        [&](auto outcome) { results = std::move(outcome); });
  nodes_.RunFor(700ms);
  set_paused(false);
  nodes_.RunFor(1s);
  ASSERT_TRUE(results.has_value());
  ASSERT_OK(*results);
  EXPECT_EQ((**results)[0].hits.size(), 3);
}

TEST_F(CostlyRequestTest, DropsGetThatExpiresBeforeItReadsTheTail) {
  nodes_.GetExecutorDelays().query = {11s, 11s};
  EXPECT_THAT(nodes_.Call(0, &Service::GetRows, "items", std::vector<RowId>{7})
                  .status(),
              IsError(absl::StatusCode::kDeadlineExceeded, "tail"));
}

TEST_F(CostlyRequestTest, SearchesOfMissingCollectionsShareStoreRequests) {
  constexpr size_t kSearchCount = 1000;
  // The drop of "items" is complete in its log, and not in the catalog.
  proto::Command drop;
  drop.mutable_drop_collection();
  const auto collection =
      nodes_.GetNode(0).GetRegistry().GetCollections().begin()->second;
  ASSERT_OK(
      nodes_.RunTask(0, collection->Propose(drop, GetLoop().GetTime() + 10s)));
  for (const bool is_dropped : {true, false}) {
    const uint64_t initial_count = nodes_.GetStore().GetRequestCount();
    Searches searches;
    for (size_t i = 0; i < kSearchCount; ++i) {
      searches.push_back(nodes_.GetService(0).Search(
          is_dropped ? "items" : std::to_string(i),
          {MakeRequestVectors({std::vector{0.0F}, 1}),
           {},
           GetLoop().GetTime()}));
    }
    for (const auto& result :
         nodes_.RunTask(0, WaitForAll(GetLoop(), std::move(searches)))) {
      ASSERT_TRUE(absl::IsNotFound(result.status())) << result.status();
    }
    EXPECT_LT(nodes_.GetStore().GetRequestCount() - initial_count,
              kSearchCount / 10);
  }
}

Task<absl::StatusOr<proto::ReadSegmentsResponse>> FailAfterOneHour(
    EventLoop& loop) {
  co_await SleepFor(loop, 1h);
  co_return absl::UnavailableError("the holder was silent");
}

TEST(SilentHolderTest, DelaysOnlyTheSearchesOfABatchThatNeedItsSegments) {
  constexpr size_t kNodeCount = 7;
  MaintainedCollection collection({.node_count = kNodeCount});
  collection.UpsertRows(0, 4000);
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  SimulatedNodes& nodes = collection.GetNodes();
  const size_t client = collection.GetClientIndex();
  EventLoop& loop = nodes.GetContext(client).loop;
  const auto holder_ids = collection.GetManifest().segments(0).node_ids();
  for (size_t i = 0; i < kNodeCount; ++i) {
    if (std::ranges::count(holder_ids, SimulatedNodes::GetNodeId(i)) == 0)
      continue;
    const NodeContext& holder = nodes.GetContext(i);
    holder.GetRpc().Serve(kReadSegments, [&holder](auto, MonotonicTime) {
      return FailAfterOneHour(holder.loop);
    });
  }
  const RowBatch queries = collection.GenerateRows(0, 20);
  // Returns the number of searches that succeed in half of their timeout.
  const auto count_prompt_results = [&](size_t begin, size_t end) {
    size_t result_count = 0;
    const MonotonicTime start_time = loop.GetTime();
    for (size_t i = begin; i < end; ++i) {
      Spawn(loop,
            nodes.GetService(client).Search(
                MaintainedCollection::kName,
                {.queries =
                     MakeRequestVectors(queries.GetVectors().GetRows(i, 1)),
                 .options = {.k = 1, .probe_count = 1},
                 .arrival_time = start_time,
                 .has_successor = i + 1 < end}),
            [&](const auto& result) {
              if (result.ok() && loop.GetTime() < start_time + 500ms)
                ++result_count;
            });
    }
    nodes.RunFor(2s);
    return result_count;
  };

  size_t expected_count = 0;
  for (size_t i = 0; i < queries.ids.size(); ++i)
    expected_count += count_prompt_results(i, i + 1);
  ASSERT_GT(expected_count, 0);
  ASSERT_LT(expected_count, queries.ids.size());
  EXPECT_EQ(count_prompt_results(0, queries.ids.size()), expected_count);
}

TEST_F(CostlyRequestTest, BurstOfTailPassesDelaysAndRefusesOnlyItsCollection) {
  nodes_.GetExecutorDelays().query = {1s, 1s};
  TailPassQueue queue(GetLoop(), nodes_.GetContext(0).query_executor);
  std::vector<CollectionId> order;
  const auto record_first = [&] { order.push_back(1); };
  const auto record_second = [&] { order.push_back(2); };
  const uint64_t row_count = TailPassQueue::kMaxQueuedRowCount / 4;
  const MonotonicTime deadline = GetLoop().GetTime() + 3500ms;
  std::vector<Task<absl::Status>> passes;
  while (passes.size() < 5)
    passes.push_back(queue.RunPass(1, row_count, deadline, record_first));
  passes.push_back(queue.RunPass(2, 8 * row_count, deadline, record_second));
  const auto statuses =
      nodes_.RunTask(0, WaitForAll(GetLoop(), std::move(passes)));
  EXPECT_THAT(order, testing::ElementsAre(testing::_, testing::_, 1, 1));
  EXPECT_TRUE(absl::IsDeadlineExceeded(statuses[3]));
  EXPECT_TRUE(absl::IsResourceExhausted(statuses[4]));
  EXPECT_OK(statuses[5]);
}

}  // namespace
}  // namespace sivf
