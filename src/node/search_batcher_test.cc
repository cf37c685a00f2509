// Admission and the deadline of a batch, in a simulation.

#include <vector>

#include "base/async.h"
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

  // Admitted searches then wait for a read index until their deadline.
  nodes.IsolateNode(client);
  std::vector<Service::Result<std::vector<SearchResult>>> searches;
  while (searches.size() <= kAdmittedCount) {
    searches.push_back(nodes.GetService(client).Search(
        MaintainedCollection::kName,
        {.queries = MakeRequestVectors(queries.GetVectors()),
         .options = {.k = 1,
                     .probe_count = kMaxListCount,
                     .allow_partial = true},
         .arrival_time = loop.GetTime()}));
  }
  const auto results =
      nodes.RunTask(client, WaitForAll(loop, std::move(searches)));
  for (size_t i = 0; i < results.size(); ++i) {
    EXPECT_EQ(absl::IsResourceExhausted(results[i].status()),
              i == kAdmittedCount)
        << "i=" << i;
  }
}

}  // namespace
}  // namespace sivf
