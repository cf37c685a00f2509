// Test support: drives the change history of a simulated collection against
// size limits that are scaled down, and checks that they hold.

#pragma once

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

#include "log/log_methods.h"
#include "metadata/state_limits.h"
#include "node/simulated_caller.h"
#include "node/simulated_clients.h"
#include "worker/files/file_store.h"
#include "worker/peer_methods.h"

namespace sivf {

class SimulatedLimits {
 public:
  // Stands for kMaxMessageBytes where the log's batches are scaled down too.
  static constexpr size_t kMaxScaledMessageBytes = size_t{24} << 10;
  // Stands for protobuf's limit of 2 GiB.
  static constexpr size_t kMaxScaledCheckpointBytes = size_t{96} << 10;

  // The nodes must have `max_change_count` as their limit.
  SimulatedLimits(SimulatedDeployment& nodes, SimulatedCaller& caller,
                  uint64_t max_change_count)
      : nodes_(nodes), caller_(caller), max_change_count_(max_change_count) {}

  void StartClients() {
    caller_.StartClient(RunDeleter());
    caller_.StartClient(RunMonitor());
  }

  void CheckMessageSizes() {
    for (const auto& [method_id, byte_count] :
         nodes_.GetNetwork().GetMaxMessageByteCounts()) {
      // The chunks of a file have a fixed size, which is not scaled down. Any
      // other relayed message also counts under its own method.
      const bool has_chunks =
          method_id == kReadFile.id || method_id == replication::kRelayBulk.id;
      EXPECT_LE(byte_count,
                kMaxScaledMessageBytes + (has_chunks ? kFileChunkBytes : 0))
          << "the message size of method " << method_id;
    }
  }

 private:
  // Deletes absent IDs at a rate that reaches the limit within a few seconds
  // unless the changes are folded.
  Task<> RunDeleter() {
    // These IDs have the longest encoding.
    RowId next_id = RowId{1} << 63;
    while (!caller_.IsStopping()) {
      std::vector<RowId> ids(max_change_count_ / 16);
      std::iota(ids.begin(), ids.end(), next_id);
      next_id += ids.size();
      const auto index = co_await caller_.CallNode<LogIndex>(
          nodes_.ChooseMachine(),
          [ids](Service& service, MonotonicTime) {
            return service.DeleteRows(SimulatedDeployment::kCollectionName, ids,
                                      std::nullopt);
          },
          /*timeout=*/100ms);
      nodes_.CountCoverage("writes refused at a limit",
                           absl::IsResourceExhausted(index.status()));
      co_await caller_.SleepUpTo(200ms);
    }
  }

  void CheckSizes(size_t machine) {
    if (const Collection* collection = nodes_.FindCollection(machine)) {
      // One write may begin just below the limit.
      EXPECT_LT(CountRetainedChanges(collection->GetLatestSnapshot()),
                max_change_count_ + SimulatedClients::kBulkDeleteRowCount +
                    SimulatedHistory::kRowsPerWriter)
          << "the change history exceeds its limit";
    }
    for (const auto& [path, bytes] :
         nodes_.GetFileSystem(machine).SaveImage()) {
      if (!path.ends_with("/checkpoint")) continue;
      EXPECT_LE(bytes->size(), kMaxScaledCheckpointBytes) << path;
      nodes_.CountCoverage("checkpoints larger than a message",
                           bytes->size() > kMaxScaledMessageBytes);
    }
  }

  Task<> RunMonitor() {
    while (!caller_.IsStopping() && !testing::Test::HasFailure()) {
      CheckSizes(nodes_.ChooseMachine());
      co_await caller_.SleepUpTo(500ms);
    }
  }

  SimulatedDeployment& nodes_;
  SimulatedCaller& caller_;
  const uint64_t max_change_count_;
};

}  // namespace sivf
