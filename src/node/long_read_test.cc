// Searches that outlast the retention of their snapshot, in a simulation.

#include <optional>
#include <vector>

#include "node/maintained_collection.h"

namespace sivf {
namespace {

class LongReadTest : public testing::Test {
 protected:
  LongReadTest() {
    collection_.UpsertRows(0, 2000);
    SIVF_CHECK(collection_.Compact().ok());
    nodes_.RunFor(1s);
  }

  // Starts a search that widens from one list to all, in several slow rounds.
  void StartSlowSearch(size_t node_index) {
    nodes_.GetExecutorDelays().query = {2s, 2s};
    EventLoop& loop = nodes_.GetContext(node_index).loop;
    Spawn(loop,
          nodes_.GetService(node_index)
              .Search(MaintainedCollection::kName,
                      {.queries = MakeRequestVectors(query_.GetVectors()),
                       .options = {.k = 2000,
                                   .probe_count = 1,
                                   .timeout = kMaxSearchTimeout,
                                   .is_exact = true},
                       .arrival_time = loop.GetTime()}),
          [this](auto results) { results_ = std::move(results); });
    nodes_.RunFor(100ms);
  }

  // Returns on how many of the running nodes snapshot `index` is available.
  size_t CountHolders(LogIndex index) {
    size_t count = 0;
    for (size_t i = 0; i < nodes_.GetNodeCount(); ++i) {
      if (nodes_.IsPaused(i)) continue;
      Collection& collection =
          *nodes_.GetNode(i).GetRegistry().GetCollections().begin()->second;
      count += nodes_.RunTask(i, collection.GetSnapshotAt(index,
                                                          MonotonicTime::max()))
                       .ok()
                   ? 1
                   : 0;
    }
    return count;
  }

  MaintainedCollection collection_{{}};
  SimulatedNodes& nodes_ = collection_.GetNodes();
  const RowBatch query_ = collection_.GenerateRows(0, 1);
  std::optional<absl::StatusOr<std::vector<SearchResult>>> results_;
};

TEST_F(LongReadTest, FinishesOnItsFirstSnapshotBesideWritesAndCompaction) {
  const std::vector<Hit> expected =
      collection_.FindNearestRows(query_.values, 2000);
  const size_t client = collection_.GetClientIndex();
  StartSlowSearch(client);
  collection_.DeleteRows(0, 10);
  ASSERT_OK(collection_.Call(&Service::StartCompaction,
                             MaintainedCollection::kName, true));
  Duration elapsed{};
  for (RowId id = 10; !results_.has_value(); ++id, elapsed += 500ms) {
    collection_.DeleteRows(id, 1);
    nodes_.RunFor(500ms);
  }

  ASSERT_OK(*results_);
  EXPECT_GT(elapsed, 2 * Collection::kSnapshotRetention);
  EXPECT_TRUE((*results_)->at(0).hits == expected);
  EXPECT_EQ(
      nodes_.GetService(client).GetMetrics().fanout.expired_snapshot_count, 0);
  nodes_.RunFor(2 * Collection::kSnapshotRetention);
  EXPECT_EQ(CountHolders((*results_)->at(0).snapshot_version), 0);
}

TEST_F(LongReadTest, LeaseOfAPausedCoordinatorExpires) {
  const size_t coordinator =
      (collection_.GetClientIndex() + 1) % nodes_.GetNodeCount();
  const LogIndex index = collection_.GetCollection().GetLatestSnapshot().index;
  StartSlowSearch(coordinator);
  collection_.DeleteRows(0, 1);
  nodes_.RunFor(Collection::kSnapshotRetention + 2s);
  nodes_.PauseNode(coordinator);
  ASSERT_FALSE(results_.has_value());
  EXPECT_GT(CountHolders(index), 0);

  nodes_.RunFor(Collection::kSnapshotRetention + 2s);

  EXPECT_EQ(CountHolders(index), 0);
}

}  // namespace
}  // namespace sivf
