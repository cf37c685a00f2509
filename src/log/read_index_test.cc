#include "log/read_index.h"

#include <set>

#include "log/log_test_fixture.h"

namespace sivf {
namespace {

constexpr size_t kReader = 3;  // No replica.

class SharedReadIndexTest : public LogTestFixture {
 protected:
  // Requests a read index after `delay`, and expects that it includes all
  // writes acknowledged by then.
  void ScheduleRead(Duration delay,
                    Duration timeout = LogTestCluster::kTimeout) {
    ++pending_count_;
    cluster_->ScheduleAfter(delay, [this, timeout] {
      Spawn(cluster_->GetContext(kReader).loop,
            cluster_->GetLog(kReader).GetReadIndex(
                cluster_->GetDeadline(kReader, timeout)),
            [this, acknowledged_index =
                       last_index_](const absl::StatusOr<LogIndex>& index) {
              --pending_count_;
              end_times_.insert(cluster_->GetTime());
              if (index.ok()) {
                EXPECT_GE(*index, acknowledged_index);
              } else {
                ++failure_count_;
              }
            });
    });
  }

  void FinishReads() {
    ASSERT_TRUE(cluster_->RunUntil([&] { return pending_count_ == 0; }, 20s));
  }

  size_t pending_count_ = 0;
  size_t failure_count_ = 0;
  std::set<MonotonicTime> end_times_;  // The callers of one read end together.
};

INSTANTIATE_TEST_SUITE_P(Seeds, SharedReadIndexTest,
                         ::testing::Range<uint64_t>(1, 6));

TEST_P(SharedReadIndexTest, SharesReadsAndIncludesAllAcknowledgedWrites) {
  StartCluster(4);
  cluster_->GetNetwork().GetConditions().delay = {100us, 4ms};
  constexpr size_t kWriteCount = 500;
  constexpr size_t kReadCount = 2000;
  StartLoad({leader_, follower_}, 1ms, kWriteCount);
  for (size_t i = 0; i < kReadCount; ++i) ScheduleRead(i * 250us);
  FinishReads();
  FinishLoad(kWriteCount);
  EXPECT_EQ(failure_count_, 0);
  EXPECT_LT(end_times_.size(), kReadCount / 10);
}

TEST_P(SharedReadIndexTest, TimeoutOfOneCallerDoesNotFailTheOthers) {
  StartCluster(4);
  cluster_->GetNetwork().GetConditions().delay = {2ms, 2ms};
  ScheduleRead(0ms);
  ScheduleRead(1ms, /*timeout=*/1ms);
  ScheduleRead(1500us);
  FinishReads();
  EXPECT_EQ(failure_count_, 1);
}

TEST_P(SharedReadIndexTest, SharingCallerKeepsItsOwnTimeout) {
  StartCluster(4);
  cluster_->IsolateNode(kReader);
  ScheduleRead(0ms);
  ScheduleRead(1ms);
  ScheduleRead(2ms, /*timeout=*/50ms);
  cluster_->RunFor(53ms);
  EXPECT_EQ(failure_count_, 1);
  cluster_->HealPartitions();
  FinishReads();
  EXPECT_EQ(failure_count_, 1);
}

}  // namespace
}  // namespace sivf
