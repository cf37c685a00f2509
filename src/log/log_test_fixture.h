// Test support for scripted scenarios. All durations are virtual, so they do
// not depend on the machine.

#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "base/test_support.h"
#include "log/log_test_cluster.h"

namespace sivf {

// Each test runs with several seeds, which vary the timing.
class LogTestFixture : public ::testing::TestWithParam<uint64_t> {
 protected:
  using CrashMode = SimulatedCluster::CrashMode;

  // Starts a cluster, appends one entry and identifies the replicas.
  void StartCluster(size_t node_count, LogOptions options = {}) {
    cluster_ =
        std::make_unique<LogTestCluster>(GetParam(), node_count, options);
    AppendEntries(0, 1);
    ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
    const std::vector<size_t> replicas = cluster_->GetReplicaIndexes(0);
    leader_ = replicas[0];
    follower_ = replicas[1];
    other_follower_ = replicas[2];
  }

  std::string MakePayload() {
    return std::to_string(++payload_count_) + payload_suffix_;
  }

  void AppendEntries(size_t node, size_t count) {
    for (size_t i = 0; i < count; ++i) {
      ASSERT_OK_AND_ASSIGN(last_index_, cluster_->Append(node, MakePayload()));
    }
  }

  void ExpectFreshRead(size_t node) {
    ASSERT_OK_AND_ASSIGN(const LogIndex index, cluster_->Read(node));
    EXPECT_GE(index, last_index_) << "node " << node;
  }

  template <typename Function>
  Duration Measure(Function function) {
    const MonotonicTime start_time = cluster_->GetTime();
    function();
    return cluster_->GetTime() - start_time;
  }

  // Appends on `nodes` in turn, every `interval`, and records the latencies.
  void StartLoad(const std::vector<size_t>& nodes, Duration interval,
                 size_t count) {
    for (size_t i = 0; i < count; ++i) {
      cluster_->ScheduleAfter(
          i * interval, [this, node = nodes[i % nodes.size()]] {
            Spawn(cluster_->GetContext(node).loop,
                  cluster_->GetLog(node).Append(MakePayload(),
                                                cluster_->GetDeadline(node)),
                  [this, start_time = cluster_->GetTime()](
                      const absl::StatusOr<LogIndex>& index) {
                    ASSERT_OK(index);
                    last_index_ = std::max(last_index_, *index);
                    latencies_.push_back(cluster_->GetTime() - start_time);
                  });
          });
    }
  }

  // Waits for `count` appends of StartLoad and sorts their latencies.
  void FinishLoad(size_t count) {
    ASSERT_TRUE(
        cluster_->RunUntil([&] { return latencies_.size() == count; }, 20s));
    std::ranges::sort(latencies_);
  }

  absl::Status ReplaceReplica(size_t node, size_t old_node, size_t new_node) {
    return cluster_->RunTask(
        node, cluster_->GetLog(node).ReplaceReplica(
                  cluster_->GetNodeId(old_node), cluster_->GetNodeId(new_node),
                  cluster_->GetDeadline(node), /*check=*/nullptr));
  }

  absl::StatusOr<std::optional<LogIndex>> ForceRecovery(
      size_t node, std::vector<NodeId> spare_node_ids, ZoneMap zones = {},
      Duration timeout = 10s) {
    return cluster_->RunTask(
        node,
        cluster_->GetLog(node).ForceRecovery(
            std::move(spare_node_ids), std::move(zones),
            /*are_nodes_stopped=*/true, cluster_->GetDeadline(node, timeout)));
  }

  void ExpireLeases(const std::vector<size_t>& nodes) {
    for (const size_t node : nodes) {
      cluster_->expired_node_ids.insert(cluster_->GetNodeId(node));
    }
  }

  void WipeNode(size_t node, CrashMode mode = CrashMode::kPowerLoss) {
    cluster_->CrashNode(node, mode);
    cluster_->GetFileSystem(node).Wipe();
    cluster_->StartNode(node);
  }

  size_t GetStoredByteCount(size_t node) {
    size_t byte_count = 0;
    for (const auto& [path, bytes] :
         cluster_->GetFileSystem(node).SaveImage()) {
      byte_count += bytes.value_or("").size();
    }
    return byte_count;
  }

  std::string GetWaitingReason(size_t node) {
    return cluster_->GetLog(node).GetStatus().waiting_reason;
  }

  // Makes a figure available in the output of --gtest_output=json.
  static void RecordDuration(const std::string& name, Duration duration) {
    RecordProperty(name + "_us", static_cast<int>(duration / 1us));
  }

  std::unique_ptr<LogTestCluster> cluster_;
  size_t leader_ = 0;
  size_t follower_ = 0;
  size_t other_follower_ = 0;
  LogIndex last_index_ = 0;  // The highest acknowledged one.
  size_t payload_count_ = 0;
  std::string payload_suffix_;
  std::vector<Duration> latencies_;
};

}  // namespace sivf
