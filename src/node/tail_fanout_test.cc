// The scan of a tail that is divided among the nodes, in a simulation.

#include <vector>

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

  // Returns the number of parts that other nodes scanned.
  uint64_t VerifySearches() {
    const auto get_remote_count = [&] {
      return nodes_.GetService(client_)
          .GetMetrics()
          .fanout.remote_tail_part_count;
    };
    const uint64_t initial_count = get_remote_count();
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
    return get_remote_count() - initial_count;
  }

  MaintainedCollection collection_;
  SimulatedNodes& nodes_ = collection_.GetNodes();
  const size_t client_ = collection_.GetClientIndex();
};

TEST_F(TailFanoutTest, EqualsBruteForceWithAPartOnEachNode) {
  EXPECT_EQ(VerifySearches(), kNodeCount - 1);
  collection_.VerifyRows();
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

TEST_F(TailFanoutTest, ScansASmallTailLocally) {
  ASSERT_OK(collection_.Compact());
  collection_.UpsertRows(0, 50);
  EXPECT_EQ(VerifySearches(), 0);
}

}  // namespace
}  // namespace sivf
