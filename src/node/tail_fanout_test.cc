// The scan of a tail that is divided among the nodes, in a simulation.

#include <vector>

#include "attributes/test_support.h"
#include "base/bytes.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

constexpr size_t kNodeCount = 5;

class TailFanoutTest : public testing::Test {
 protected:
  TailFanoutTest()
      : collection_({.node_count = kNodeCount, .min_tail_part_bytes = 1000}) {
    collection_.UpsertRows(0, 1000);
    EXPECT_OK(collection_.Compact());
    // Later writes replace and delete rows of the segment and of earlier parts.
    for (RowId id = 500; id < 3500; id += 100) {
      collection_.UpsertRows(id, 130);
      collection_.DeleteRows(id - 400, 10);
    }
  }

  uint64_t GetRemotePartCount() {
    return nodes_.GetService(client_)
        .GetMetrics()
        .fanout.remote_tail_part_count;
  }

  // Returns the number of parts that other nodes scanned.
  uint64_t VerifySearches() {
    const uint64_t initial_count = GetRemotePartCount();
    const RowBatch queries = collection_.GenerateRows(0, 20);
    const auto results = nodes_.Search(client_, MaintainedCollection::kName,
                                       queries.GetVectors(),
                                       {.k = 10,
                                        .probe_count = kMaxListCount,
                                        .timeout = 5s,
                                        .is_exact = true});
    EXPECT_OK(results);
    for (size_t i = 0; results.ok() && i < results->size(); ++i) {
      EXPECT_TRUE(
          (*results)[i].hits ==
          collection_.FindNearestRows(queries.GetVectors().GetRow(i), 10));
    }
    return GetRemotePartCount() - initial_count;
  }

  MaintainedCollection collection_;
  SimulatedNodes& nodes_ = collection_.GetNodes();
  const size_t client_ = collection_.GetClientIndex();
};

TEST_F(TailFanoutTest, EqualsBruteForceWithAPartOnEachNode) {
  EXPECT_EQ(VerifySearches(), kNodeCount - 1);
  collection_.VerifyRows();
}

TEST_F(TailFanoutTest, SearchByIdReachesTheGreatestK) {
  const auto& [id, vector] = *collection_.GetExpectedRows().begin();
  ASSERT_OK_AND_ASSIGN(
      const auto results,
      collection_.Call(
          &Service::Search, MaintainedCollection::kName,
          SearchRequest{
              .options = {.k = kMaxK, .timeout = 30s, .is_exact = true},
              .arrival_time = nodes_.GetContext(client_).loop.GetTime(),
              .hit_options = {.row_id = id}}));
  std::vector<Hit> expected = collection_.FindNearestRows(vector, kMaxK);
  expected.erase(expected.begin());
  EXPECT_TRUE(results[0].hits == expected);
  EXPECT_EQ(GetRemotePartCount(), kNodeCount - 1);
}

TEST_F(TailFanoutTest, ScansThePartOfAPausedOrCrashedNodeLocally) {
  const size_t victim = (client_ + 1) % kNodeCount;
  nodes_.RunFor(1s);
  nodes_.PauseNode(victim);
  EXPECT_EQ(VerifySearches(), kNodeCount - 2);
  nodes_.CrashNode(victim);
  EXPECT_EQ(VerifySearches(), kNodeCount - 2);
}

TEST_F(TailFanoutTest, ScansThePartOfAMalformedResponseLocally) {
  const auto respond_without_queries = [](proto::ScanTailRequest /*request*/,
                                          MonotonicTime /*deadline*/)
      -> Task<absl::StatusOr<proto::ScanTailResponse>> {
    co_return proto::ScanTailResponse();
  };
  nodes_.GetContext((client_ + 1) % kNodeCount)
      .GetRpc()
      .Serve(kScanTail, respond_without_queries);
  EXPECT_EQ(VerifySearches(), kNodeCount - 2);
}

TEST_F(TailFanoutTest, ReadsTheRecordsThatEarlierReleasesSend) {
  constexpr RowId kFirstId = 1'000'000;
  const auto respond_with_two_rows = [](proto::ScanTailRequest /*request*/,
                                        MonotonicTime /*deadline*/)
      -> Task<absl::StatusOr<proto::ScanTailResponse>> {
    // The key, the distance and the ID of each row.
    const std::vector<uint64_t> words = {0, 0, kFirstId, 0, 0, kFirstId + 1};
    proto::ScanTailResponse response;
    *response.add_candidates() = ViewAsBytes(words);
    co_return response;
  };
  nodes_.GetContext((client_ + 1) % kNodeCount)
      .GetRpc()
      .Serve(kScanTail, respond_with_two_rows);
  ASSERT_OK_AND_ASSIGN(
      const auto results,
      nodes_.Search(client_, MaintainedCollection::kName,
                    collection_.GenerateRows(0, 1).GetVectors(),
                    {.k = 2, .timeout = 5s}));
  const std::vector<Hit> expected = {{kFirstId, 0}, {kFirstId + 1, 0}};
  EXPECT_TRUE(results[0].hits == expected);
}

TEST_F(TailFanoutTest, AppliesTheFilterInEveryPart) {
  proto::CollectionSettings settings;
  settings.set_dimension(1);
  settings.set_auto_compaction(false);
  *settings.mutable_attributes() = MakeSchema({{"remainder", "integer"}});
  ASSERT_OK(collection_.Call(&Service::CreateCollection, "filtered", settings));
  ASSERT_TRUE(nodes_.WaitUntilReady());
  for (int64_t id = 0; id < 2000;) {
    RowBatch rows{.dimension = 1};
    for (; rows.ids.size() < 100; ++id) {
      rows.AppendRow(id, std::vector{static_cast<float>(id)},
                     MakeRecord({{"remainder", id % 500}}));
    }
    ASSERT_OK(nodes_.UpsertRows(client_, "filtered", rows));
  }
  const uint64_t initial_count = GetRemotePartCount();
  const SearchRequest request{
      MakeRequestVectors({std::vector{0.0F}, 1}),
      {.k = 10, .timeout = 5s},
      nodes_.GetContext(client_).loop.GetTime(),
      MakeComparison("remainder", FilterOperator::kEq, int64_t{0})};
  ASSERT_OK_AND_ASSIGN(const auto results,
                       collection_.Call(&Service::Search, "filtered", request));
  const std::vector<Hit> expected = {
      {0, 0}, {500, 25e4}, {1000, 100e4}, {1500, 225e4}};
  EXPECT_TRUE(results[0].hits == expected);
  EXPECT_EQ(GetRemotePartCount() - initial_count, kNodeCount - 1);
}

TEST_F(TailFanoutTest, ScansASmallTailLocally) {
  ASSERT_OK(collection_.Compact());
  collection_.UpsertRows(0, 50);
  EXPECT_EQ(VerifySearches(), 0);
}

}  // namespace
}  // namespace sivf
