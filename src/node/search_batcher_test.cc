// Admission and the deadline of a batch, in a simulation.

#include <vector>

#include "base/async.h"
#include "coordinator/search/query_routing.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

// Decoding a large body can use up a request's timeout before it is batched.
TEST(SearchBatcherTest, ExpiredRequestDoesNotFailTheOthersOfItsBatch) {
  MaintainedCollection collection({});
  collection.UpsertRows(0, 1000);
  ASSERT_OK(collection.Compact());
  SimulatedNodes& nodes = collection.GetNodes();
  const size_t client = collection.GetClientIndex();
  EventLoop& loop = nodes.GetContext(client).loop;
  const RowBatch query = collection.GenerateRows(0, 1);
  const SearchOptions options{
      .k = 10, .probe_count = kMaxListCount, .is_exact = true};

  for (const size_t expired_index : {0, 1}) {
    std::vector<Service::Result<std::vector<SearchResult>>> searches;
    for (size_t i = 0; i < 2; ++i) {
      const Duration age = i == expired_index ? options.timeout : 0s;
      searches.push_back(nodes.GetService(client).Search(
          MaintainedCollection::kName,
          {.queries = MakeRequestVectors(query.GetVectors()),
           .options = options,
           .arrival_time = loop.GetTime() - age,
           .has_successor = i == 0}));
    }
    const auto results =
        nodes.RunTask(client, WaitForAll(loop, std::move(searches)));
    EXPECT_TRUE(absl::IsDeadlineExceeded(results[expired_index].status()));
    ASSERT_OK(results[1 - expired_index]);
    EXPECT_EQ(results[1 - expired_index]->at(0).hits,
              collection.FindNearestRows(query.values, options.k));
  }
}

TEST(SearchBatcherTest, LimitsTheProbedListsOfAdmittedRequests) {
  constexpr uint32_t kListCount = 1024;
  constexpr size_t kAdmittedCount = 16;
  MaintainedCollection collection({});
  ASSERT_OK(collection.WaitForJob(
      collection.StartImport({collection.GenerateRows(0, 1000)},
                             collection.GenerateRows(0, kListCount))));
  SimulatedNodes& nodes = collection.GetNodes();
  const size_t client = collection.GetClientIndex();
  EventLoop& loop = nodes.GetContext(client).loop;
  const RowBatch queries = collection.GenerateRows(0, kMaxQueriesPerRequest);

  // Admitted searches then wait for a read index, or for their turn.
  nodes.IsolateNode(client);
  std::vector<size_t> refused_indexes;
  const MonotonicTime arrival_time = loop.GetTime();
  for (size_t i = 0; i <= kAdmittedCount; ++i) {
    Spawn(loop,
          nodes.GetService(client).Search(
              MaintainedCollection::kName,
              {.queries = MakeRequestVectors(queries.GetVectors()),
               .options = {.k = 1,
                           .probe_count = kMaxListCount,
                           .allow_partial = true},
               .arrival_time = arrival_time}),
          [&, i](const auto& results) {
            if (absl::IsResourceExhausted(results.status()) &&
                loop.GetTime() < arrival_time + 100ms) {
              refused_indexes.push_back(i);
            }
          });
  }
  nodes.RunFor(2s);
  EXPECT_EQ(refused_indexes, std::vector{kAdmittedCount});
}

TEST(SearchBatcherTest, RefusesSmallSearchesBeyondTheirLimit) {
  constexpr size_t kAdmittedCount = 4096;
  MaintainedCollection collection({});
  collection.UpsertRows(0, 10);
  SimulatedNodes& nodes = collection.GetNodes();
  const size_t client = collection.GetClientIndex();
  EventLoop& loop = nodes.GetContext(client).loop;
  const RowBatch query = collection.GenerateRows(0, 1);

  // Admitted searches then wait for a read index.
  nodes.IsolateNode(client);
  std::vector<size_t> refused_indexes;
  for (size_t i = 0; i <= kAdmittedCount; ++i) {
    Spawn(loop,
          nodes.GetService(client).Search(
              MaintainedCollection::kName,
              {.queries = MakeRequestVectors(query.GetVectors()),
               .options = {.k = 1},
               .arrival_time = loop.GetTime()}),
          [&, i](const auto& results) {
            if (absl::IsResourceExhausted(results.status())) {
              refused_indexes.push_back(i);
            }
          });
  }
  nodes.RunFor(2s);
  EXPECT_EQ(refused_indexes, std::vector{kAdmittedCount});
}

TEST(SearchBatcherTest, QueuesConcurrentLargeSearchesAndAnswersAll) {
  MaintainedCollection collection({});
  collection.UpsertRows(0, 4000);
  ASSERT_OK(collection.Compact());
  SimulatedNodes& nodes = collection.GetNodes();
  const size_t client = collection.GetClientIndex();
  EventLoop& loop = nodes.GetContext(client).loop;
  const RowBatch queries = collection.GenerateRows(0, 80);
  std::vector<Service::Result<std::vector<SearchResult>>> searches;
  for (size_t i = 0; i < queries.ids.size(); ++i) {
    searches.push_back(nodes.GetService(client).Search(
        MaintainedCollection::kName,
        {.queries = MakeRequestVectors(queries.GetVectors().GetRows(i, 1)),
         .options = {.k = kMaxK,
                     .probe_count = kMaxListCount,
                     .timeout = kMaxSearchTimeout,
                     .is_exact = true},
         .arrival_time = loop.GetTime()}));
  }
  const auto results =
      nodes.RunTask(client, WaitForAll(loop, std::move(searches)));
  for (size_t i = 0; i < results.size(); ++i) {
    ASSERT_OK(results[i]);
    EXPECT_EQ(
        results[i]->at(0).hits,
        collection.FindNearestRows(queries.GetVectors().GetRow(i), kMaxK));
  }
}

TEST(SearchBatcherTest, RefusesLargeSearchesByIdThatCannotStart) {
  constexpr size_t kSearchCount = 100;
  MaintainedCollection collection({});
  collection.UpsertRows(0, 4000);
  ASSERT_OK(collection.Compact());
  SimulatedNodes& nodes = collection.GetNodes();
  const size_t client = collection.GetClientIndex();
  EventLoop& loop = nodes.GetContext(client).loop;

  // Admitted searches then wait for a read index.
  nodes.IsolateNode(client);
  std::vector<Service::Result<std::vector<SearchResult>>> searches;
  for (RowId id = 0; id < kSearchCount; ++id) {
    searches.push_back(nodes.GetService(client).Search(
        MaintainedCollection::kName, {.options = {.k = kMaxK / 2,
                                                  .probe_count = kMaxListCount,
                                                  .is_exact = true},
                                      .arrival_time = loop.GetTime(),
                                      .hit_options = {.row_id = id}}));
  }
  const auto results =
      nodes.RunTask(client, WaitForAll(loop, std::move(searches)));
  EXPECT_GT(
      std::ranges::count_if(results,
                            [](const auto& result) {
                              return absl::IsResourceExhausted(result.status());
                            }),
      kSearchCount / 2);
}

size_t CountSharedRoutings(const std::vector<SearchResult>& results) {
  return std::ranges::count(results, true, &SearchResult::is_routing_shared);
}

TEST(SearchBatcherTest, WorkersRouteLargeRankingsBeyondTheListLimit) {
  constexpr uint32_t kListCount = kMaxAdmittedProbeCount + 1;
  constexpr size_t kMaxQueryCount = 3;
  MaintainedCollection collection(
      {.max_extra_list_count = kMaxQueryCount * kListCount});
  ASSERT_OK(collection.WaitForJob(
      collection.StartImport({collection.GenerateRows(0, 2000)},
                             collection.GenerateRows(0, kListCount))));

  // The last search fits only if the first has released its lists.
  for (const size_t count :
       {kMaxQueryCount, kMaxQueryCount + 1, kMaxQueryCount}) {
    const RowBatch queries = collection.GenerateRows(0, count);
    ASSERT_OK_AND_ASSIGN(
        const auto results,
        collection.GetNodes().Search(
            collection.GetClientIndex(), MaintainedCollection::kName,
            queries.GetVectors(),
            {.k = 10, .probe_count = kListCount, .is_exact = true}));
    EXPECT_EQ(CountSharedRoutings(results),
              count <= kMaxQueryCount ? count : 0);
    for (size_t i = 0; i < count; ++i) {
      EXPECT_EQ(results[i].hits,
                collection.FindNearestRows(queries.GetVectors().GetRow(i), 10));
    }
  }
}

TEST(SearchBatcherTest, WorkersRouteWidenedQueriesBeyondTheListLimit) {
  constexpr uint32_t kListCount = 256;
  constexpr size_t kQueryCount = 20;
  MaintainedCollection collection(
      {.max_extra_list_count = uint64_t{2} * kListCount});
  ASSERT_OK(collection.WaitForJob(
      collection.StartImport({collection.GenerateRows(0, 2000)},
                             collection.GenerateRows(0, kListCount))));
  collection.DeleteRows(0, 1900);
  const RowBatch queries = collection.GenerateRows(0, kQueryCount);
  const auto search_queries = [&](size_t begin, size_t count) {
    return collection.GetNodes().Search(
        collection.GetClientIndex(), MaintainedCollection::kName,
        queries.GetVectors().GetRows(begin, count),
        {.k = 20, .probe_count = 1});
  };

  ASSERT_OK_AND_ASSIGN(const auto results, search_queries(0, kQueryCount));

  EXPECT_EQ(CountSharedRoutings(results), 0);
  for (size_t i = 0; i < kQueryCount; ++i) {
    ASSERT_OK_AND_ASSIGN(const auto expected, search_queries(i, 1));
    EXPECT_TRUE(expected[0].is_routing_shared);
    EXPECT_EQ(results[i].hits, expected[0].hits);
    EXPECT_EQ(results[i].stats.probe_count, expected[0].stats.probe_count);
  }
}

}  // namespace
}  // namespace sivf
