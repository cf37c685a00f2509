#include <algorithm>
#include <set>
#include <vector>

#include "log/feed_pacer.h"
#include "log/feed_tree.h"
#include "log/log_test_fixture.h"

namespace sivf::replication {
namespace {

constexpr Duration kWriteInterval = 5ms;

class FeedPacingTest : public LogTestFixture {
 protected:
  static constexpr size_t kNodeCount = 230;

  // Starts the cluster, and finds a node below two relays.
  FeedPacingTest() {
    StartCluster(kNodeCount);
    std::vector<NodeId> node_ids;
    for (size_t node = 0; node < kNodeCount; ++node) {
      node_ids.push_back(cluster_->GetNodeId(node));
    }
    std::ranges::sort(node_ids);
    for (size_t node = 0; node < kNodeCount; ++node) {
      const std::vector<NodeId> sources =
          GetFeedSources(cluster_->GetNodeId(node), {"n0", "n1", "n2"},
                         node_ids, LogTestCluster::kCollectionId);
      if (sources.size() != kLogReplicaCount + 2) continue;
      leaf_ = node;
      parent_ = cluster_->GetCurrentMachine(sources.front());
    }
    cluster_->RunFor(2s);
  }

  void StartWrites(Duration duration) {
    StartLoad({leader_}, kWriteInterval, duration / kWriteInterval);
  }

  // Returns how often the applied index of `leaf_` advances in `duration`.
  size_t CountBatches(Duration duration) {
    std::set<LogIndex> indexes;
    for (Duration time{}; time < duration; time += 1ms) {
      cluster_->RunFor(1ms);
      indexes.insert(cluster_->GetAppliedIndex(leaf_));
    }
    return indexes.size() - 1;
  }

  Duration MeasureWait(LogIndex index) {
    return Measure([&] {
      EXPECT_OK(
          cluster_->RunTask(leaf_, cluster_->GetLog(leaf_).WaitUntilApplied(
                                       index, cluster_->GetDeadline(leaf_))));
    });
  }

  size_t leaf_ = 0;
  size_t parent_ = 0;  // Of `leaf_`.
};

INSTANTIATE_TEST_SUITE_P(Seeds, FeedPacingTest, ::testing::Values(1));

TEST_P(FeedPacingTest, NodeWithoutWaitsLagsByAnIntervalPerLevel) {
  StartWrites(2s);
  EXPECT_LE(CountBatches(20 * FeedPacer::kInterval), 21);
  for (int i = 0; i < 5; ++i) {
    const LogIndex index = last_index_;
    cluster_->RunFor((3 * FeedPacer::kInterval) + 15ms);
    for (size_t node = 0; node < kNodeCount; ++node) {
      EXPECT_GE(cluster_->GetAppliedIndex(node), index) << "node " << node;
    }
  }
}

TEST_P(FeedPacingTest, OnlyFrequentWaitsSuspendThePacing) {
  StartWrites(3s);
  const auto wait_for_next_entry = [&] {
    EXPECT_LT(MeasureWait(cluster_->GetAppliedIndex(leader_) + 1),
              FeedPacer::kInterval / 2);
  };
  cluster_->RunFor(500ms);
  wait_for_next_entry();
  EXPECT_LE(CountBatches(4 * FeedPacer::kInterval), 6);

  for (int i = 0; i < 2 * FeedPacer::kMaxInterruptionCount; ++i) {
    wait_for_next_entry();
  }
  EXPECT_GT(CountBatches(3 * FeedPacer::kInterval), 15);
  cluster_->RunFor(4 * FeedPacer::kMinSuspension);
  EXPECT_LE(CountBatches(10 * FeedPacer::kInterval), 11);
}

TEST_P(FeedPacingTest, HedgeLeavesALargeEntryToTheRelaysForALimitedTime) {
  cluster_->PauseNode(parent_);
  AppendEntries(leader_, 1);
  EXPECT_LT(MeasureWait(last_index_), 20ms);

  payload_suffix_ = std::string(200'000, 'x');
  AppendEntries(leader_, 1);
  const Duration duration = MeasureWait(last_index_);
  EXPECT_GT(duration, 100ms);
  EXPECT_LT(duration, 150ms);

  AppendEntries(leader_, 1);
  EXPECT_LT(MeasureWait(last_index_), 30ms);
}

TEST(FeedPacerTest, SuspensionsGrowWhileWaitsRecur) {
  SimulatedCluster cluster(/*seed=*/1, /*node_count=*/1);
  EventLoop& loop = cluster.GetContext(0).loop;
  FeedPacer pacer(loop);
  const auto measure_suspension = [&] {
    for (int i = 0; i < FeedPacer::kMaxInterruptionCount; ++i) {
      EXPECT_FALSE(pacer.StartPoll());
      pacer.RecordWait();
      Spawn(loop, pacer.WaitForNextPoll());
      cluster.RunFor(1ms);
      EXPECT_TRUE(pacer.StartPoll());
    }
    Duration duration{};
    for (; pacer.StartPoll(); duration += 10ms) cluster.RunFor(10ms);
    return duration;
  };
  for (Duration expected = FeedPacer::kMinSuspension;
       expected <= FeedPacer::kMaxSuspension; expected *= 2) {
    EXPECT_EQ(measure_suspension(), expected);
  }
  EXPECT_EQ(measure_suspension(), FeedPacer::kMaxSuspension);
  cluster.RunFor(FeedPacer::kMinSuspension);
  EXPECT_EQ(measure_suspension(), FeedPacer::kMinSuspension);
}

}  // namespace
}  // namespace sivf::replication
