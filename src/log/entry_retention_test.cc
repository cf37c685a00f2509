#include "log/entry_retention.h"

#include <gtest/gtest.h>

#include <deque>
#include <string>
#include <vector>

#include "base/test_support.h"
#include "log/log_test_cluster.h"

namespace sivf::replication {
namespace {

class EntryRetentionTest : public testing::Test {
 protected:
  static constexpr LogOptions kOptions{.retained_bytes = 32'000,
                                       .max_retained_bytes = 128'000};

  EntryRetention& AddLog() { return logs_.emplace_back(kOptions, node_bytes_); }

  const std::shared_ptr<EntryRetention::ByteCounts> node_bytes_ =
      std::make_shared<EntryRetention::ByteCounts>();
  std::deque<EntryRetention> logs_;
};

TEST_F(EntryRetentionTest, RestoresFullLimitsWhenOtherLogsAreDestroyed) {
  const EntryRetention& log = AddLog();
  AddLog().SetByteCount(100'000);
  EXPECT_EQ(log.GetSpareLimit(), 16'000);
  EXPECT_EQ(log.GetTotalLimit(), 78'000);
  logs_.pop_back();
  EXPECT_EQ(log.GetSpareLimit(), kOptions.retained_bytes);
  EXPECT_EQ(log.GetTotalLimit(), kOptions.max_retained_bytes);
}

TEST_F(EntryRetentionTest, BoundsSpareEntriesOfManyLogsAndStarvesNone) {
  for (int i = 0; i < 20; ++i) AddLog();
  for (int round = 0; round < 100; ++round) {
    for (EntryRetention& log : logs_) log.SetByteCount(log.GetSpareLimit());
    ASSERT_LE(node_bytes_->total, kOptions.max_retained_bytes / 2);
  }
  for (const EntryRetention& log : logs_) EXPECT_GT(log.GetSpareLimit(), 2000);
}

TEST_F(EntryRetentionTest, BoundsNeededEntriesOfManyLogs) {
  for (int i = 0; i < 20; ++i) {
    EntryRetention& log = AddLog();
    log.SetByteCount(log.GetTotalLimit());
  }
  EXPECT_LE(node_bytes_->total, 2 * kOptions.max_retained_bytes);
}

// Returns whether a node that misses 20,000 bytes of a log needs a checkpoint.
bool NeedsCheckpointBesideOtherLogs(size_t other_log_count) {
  constexpr size_t kNodeCount = 4;
  std::deque<AppliedHistory> histories(other_log_count);
  std::deque<CheckingStateMachine> state_machines;
  LogTestCluster cluster(
      /*seed=*/1, kNodeCount,
      {.retained_bytes = 32'000, .max_retained_bytes = 128'000});
  std::vector<std::shared_ptr<ReplicatedLog>> logs;
  const auto append_entries = [&](ReplicatedLog& log, int kilobyte_count) {
    for (int i = 0; i < kilobyte_count; ++i) {
      EXPECT_OK(cluster.RunTask(
          0, log.Append(absl::StrFormat("%1000d", i), cluster.GetDeadline(0))));
    }
  };
  for (size_t i = 0; i < other_log_count; ++i) {
    for (size_t node = 0; node < kNodeCount; ++node) {
      logs.push_back(cluster.GetService(node).OpenLog(
          100 + i, {"n0", "n1", "n2"},
          state_machines.emplace_back(cluster.GetContext(node).loop,
                                      histories[i])));
    }
    append_entries(*logs[i * kNodeCount], 32);
  }
  EXPECT_TRUE(cluster.WaitUntilCaughtUp());
  cluster.PauseNode(3);
  cluster.RunFor(5s);
  append_entries(cluster.GetLog(0), 20);
  cluster.RunFor(5s);
  cluster.ResumeNode(3);
  EXPECT_OK(cluster.Read(3));
  return cluster.GetHistory().restore_count > 0;
}

TEST(SharedRetentionTest, LogKeepsFewerEntriesBesideOtherWrittenLogs) {
  EXPECT_FALSE(NeedsCheckpointBesideOtherLogs(0));
  EXPECT_TRUE(NeedsCheckpointBesideOtherLogs(8));
}

}  // namespace
}  // namespace sivf::replication
