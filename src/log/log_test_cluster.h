// A simulated cluster that runs one log and checks what its nodes apply.

#pragma once

#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/strings/numbers.h"
#include "base/async.h"
#include "base/crc32c.h"
#include "base/logging.h"
#include "cluster/cluster_keys.h"
#include "log/replicated_log.h"
#include "simulation/simulated_cluster.h"
#include "sivf/log.pb.h"

namespace sivf {

// What any process has ever applied.
struct AppliedHistory {
  LogIndex GetLastIndex() const {
    return checksums.empty() ? 0 : checksums.rbegin()->first;
  }

  std::map<LogIndex, uint32_t> checksums;   // Of all entries up to the index.
  std::map<std::string, LogIndex> indexes;  // By payload, which is unique.
  size_t restore_count = 0;
  // If set, the result of every serialization of a checkpoint.
  std::optional<absl::StatusOr<std::string>> faulty_checkpoint;
};

// Its state is a checksum of the entries. Fails the test if nodes disagree, or
// if a payload is applied at two indexes.
class CheckingStateMachine final : public StateMachine {
 public:
  // ApplyEntry returns an error for this payload.
  static constexpr std::string_view kRejectedPayload = "rejected";

  CheckingStateMachine(EventLoop& loop, AppliedHistory& history)
      : loop_(loop), history_(history) {}

  Task<absl::Status> ApplyEntry(LogIndex index,
                                const std::string& payload) override {
    EXPECT_EQ(index, index_ + 1);
    if (payload.size() > kMaxInlinePayloadBytes) {
      co_await SleepFor(loop_, 5ms);
      if (index != index_ + 1) co_return absl::OkStatus();
    }
    SetState(index,
             payload.empty()
                 ? checksum_
                 : ComputeCrc32c(absl::StrFormat("%d:%s", index, payload),
                                 checksum_));
    if (!payload.empty()) {
      EXPECT_EQ(history_.indexes.emplace(payload, index).first->second, index)
          << "applied twice: " << payload;
    }
    co_return payload == kRejectedPayload ? absl::AbortedError("rejected entry")
                                          : absl::OkStatus();
  }

  CheckpointSerializer CaptureCheckpoint() override {
    return [data = history_.faulty_checkpoint.value_or(
                absl::StrFormat("%100d", checksum_))] { return data; };
  }

  CheckpointParser MakeCheckpointParser() override {
    return [this](LogIndex index, const std::string& checkpoint)
               -> absl::StatusOr<RestoreFunction> {
      if (checkpoint.empty()) return absl::DataLossError("empty checkpoint");
      uint32_t checksum = 0;
      EXPECT_TRUE(absl::SimpleAtoi(checkpoint, &checksum));
      return RestoreFunction([this, index, checksum] {
        EXPECT_GT(index, index_);
        SetState(index, checksum);
        ++history_.restore_count;
      });
    };
  }

  LogIndex GetAppliedIndex() const { return index_; }

 private:
  // Like a collection, it suspends while it applies a larger payload.
  static constexpr size_t kMaxInlinePayloadBytes = 100;

  void SetState(LogIndex index, uint32_t checksum) {
    index_ = index;
    checksum_ = checksum;
    EXPECT_EQ(history_.checksums.emplace(index, checksum).first->second,
              checksum)
        << "nodes disagree at index " << index;
  }

  EventLoop& loop_;
  AppliedHistory& history_;
  LogIndex index_ = 0;
  uint32_t checksum_ = 0;
};

// Limits under which a few dozen short entries cause checkpoints and trimming.
inline constexpr LogOptions kSmallLogOptions{.retained_bytes = 1500,
                                             .max_retained_bytes = 6000,
                                             .max_pending_bytes = 4000,
                                             .batch_bytes = 500,
                                             .checkpoint_chunk_bytes = 40,
                                             .file_bytes = 2000,
                                             .scrub_period = 1s};

// What the store's registrations would say: the machine of each node that has
// left its first one, and the expired leases.
struct Registrations {
  void SetAddresses(Transport& transport) const {
    for (const auto& [node_id, machine_index] : machine_indexes) {
      transport.SetAddress(node_id,
                           SimulatedCluster::GetAddress(machine_index));
    }
  }

  std::map<NodeId, size_t> machine_indexes;
  // They have no lease. All other nodes have one, even while they are down.
  std::set<NodeId> expired_node_ids;
};

// The initial replicas are the nodes 0, 1 and 2.
class LogTestCluster : private AppliedHistory,
                       private Registrations,
                       public SimulatedCluster {
 public:
  static constexpr CollectionId kCollectionId = 7;
  static constexpr Duration kTimeout = 10s;

  LogTestCluster(uint64_t seed, size_t node_count, LogOptions options = {})
      : SimulatedCluster(
            seed, node_count,
            [&history = static_cast<AppliedHistory&>(*this),
             &registrations = static_cast<Registrations&>(*this), node_count,
             options](size_t /*node_index*/, const NodeContext& context) {
              registrations.SetAddresses(context.transport);
              return std::make_shared<Node>(context, history, registrations,
                                            node_count, options);
            }) {
    SetMinimumSeverity(Severity::kError);
  }

  AppliedHistory& GetHistory() { return *this; }
  using Registrations::expired_node_ids;

  ReplicatedLog& GetLog(size_t node_index) const {
    return *GetComponents<Node>(node_index).log;
  }
  LogService& GetService(size_t node_index) const {
    return *GetComponents<Node>(node_index).service;
  }
  LogIndex GetAppliedIndex(size_t node_index) const {
    return GetComponents<Node>(node_index).state_machine.GetAppliedIndex();
  }

  proto::LogEpochRecord GetStoredRecord() {
    proto::LogEpochRecord record;
    for (const auto& [key, entry] : GetStore().GetImage().entries) {
      if (key != MakeLogRecordKey(kCollectionId)) continue;
      EXPECT_TRUE(record.ParseFromString(entry.key_value.value));
    }
    return record;
  }

  MonotonicTime GetDeadline(size_t node_index,
                            Duration timeout = kTimeout) const {
    return GetContext(node_index).loop.GetTime() + timeout;
  }

  size_t GetCurrentMachine(const NodeId& node_id) const {
    const auto moved = machine_indexes.find(node_id);
    return moved == machine_indexes.end() ? std::stoul(node_id.substr(1))
                                          : moved->second;
  }
  bool IsCurrent(size_t node_index) const {
    return GetCurrentMachine(GetMachineNodeId(node_index)) == node_index;
  }

  // Makes the machine the current one of its node, and starts a process there.
  // The running processes keep the former address until RefreshAddresses.
  void TakeOverNode(size_t node_index) {
    machine_indexes[GetMachineNodeId(node_index)] = node_index;
    StartNode(node_index);
  }
  void RefreshAddresses(size_t node_index) {
    if (IsRunning(node_index)) SetAddresses(GetContext(node_index).transport);
  }

  // Returns the indexes of the replicas that the node knows, the leader first.
  std::vector<size_t> GetReplicaIndexes(size_t node_index) const {
    std::vector<size_t> node_indexes;
    for (const NodeId& id : GetLog(node_index).GetStatus().replica_node_ids) {
      node_indexes.push_back(GetCurrentMachine(id));
    }
    return node_indexes;
  }

  absl::StatusOr<LogIndex> Append(size_t node_index, std::string payload) {
    return RunTask(
        node_index,
        GetLog(node_index).Append(std::move(payload), GetDeadline(node_index)));
  }

  // Obtains a read index and waits until the node has applied it.
  absl::StatusOr<LogIndex> Read(size_t node_index) {
    return RunTask(node_index,
                   ReadLog(GetLog(node_index), GetDeadline(node_index)));
  }

  static Task<absl::StatusOr<LogIndex>> ReadLog(ReplicatedLog& log,
                                                MonotonicTime deadline) {
    SIVF_CO_ASSIGN_OR_RETURN(const LogIndex index,
                             co_await log.GetReadIndex(deadline));
    SIVF_CO_RETURN_IF_ERROR(co_await log.WaitUntilApplied(index, deadline));
    co_return index;
  }

  // Whether every running node's current process has caught up.
  bool IsCaughtUp() const {
    for (size_t i = 0; i < GetNodeCount(); ++i) {
      if (IsCurrent(i) && IsRunning(i) && !GetLog(i).GetStatus().is_caught_up)
        return false;
    }
    return true;
  }

  [[nodiscard]] bool WaitUntilCaughtUp(Duration timeout = kTimeout) {
    const MonotonicTime deadline = GetTime() + timeout;
    while (!IsCaughtUp() && GetTime() < deadline) RunFor(20ms);
    return IsCaughtUp();
  }

 private:
  struct Node {
    Node(NodeContext node_context, AppliedHistory& history,
         const Registrations& registrations, size_t node_count,
         LogOptions options)
        : context(std::move(node_context)),
          state_machine(context.loop, history) {
      const auto get_live_node_ids = [&registrations, node_count] {
        std::vector<NodeId> node_ids(node_count);
        for (size_t i = 0; i < node_count; ++i) node_ids[i] = GetNodeId(i);
        std::erase_if(node_ids, [&](const NodeId& node_id) {
          return registrations.expired_node_ids.contains(node_id);
        });
        std::ranges::sort(node_ids);
        return node_ids;
      };
      service = LogService::Start(context, get_live_node_ids, options);
      log = service->OpenLog(kCollectionId, {"n0", "n1", "n2"}, state_machine);
    }

    const NodeContext context;
    CheckingStateMachine state_machine;
    std::unique_ptr<LogService> service;
    std::shared_ptr<ReplicatedLog> log;
  };
};

}  // namespace sivf
