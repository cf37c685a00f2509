// Test support: clients that drop and recreate a second collection while others
// write to it. Each write has a row ID of its own.

#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "node/simulated_caller.h"

namespace sivf {

class SimulatedRecreation {
 public:
  SimulatedRecreation(SimulatedDeployment& nodes, SimulatedCaller& caller)
      : nodes_(nodes), caller_(caller), loop_(nodes.GetLoop()) {}

  void StartClients() {
    caller_.StartClient(RunRecreator());
    caller_.StartClient(RunWriter());
    caller_.StartClient(RunReader());
    caller_.StartClient(RunObserver());
  }

  // Requires that no write was applied if all its attempts got a 4xx status.
  void CheckHistory() {
    ObserveRows();
    for (RowId id = 0; const Write& write : writes_) {
      if (write.rejection.has_value()) {
        nodes_.CountCoverage("rejected writes");
        ASSERT_FALSE(write.entry.has_value())
            << "write " << id << " was applied, but answered with "
            << *write.rejection;
      } else if (write.entry.has_value() &&
                 write.acknowledgment_time == MonotonicTime::max()) {
        nodes_.CountCoverage("applied writes without an acknowledgment");
      }
      ++id;
    }
  }

 private:
  static constexpr const char* kName = "recreated";
  // Longer than a node works on a write, so that its answer arrives.
  static constexpr Duration kWriteTimeout = 15s;
  static constexpr int kMaxSessionAttemptCount = 3;

  struct Write {
    MonotonicTime acknowledgment_time = MonotonicTime::max();
    std::optional<absl::Status> rejection;
    // Where a node has applied it.
    std::optional<std::pair<CollectionId, LogIndex>> entry;
  };

  // Returns whether the API reports `status` as 4xx.
  static bool IsRejection(const absl::Status& status) {
    return absl::IsInvalidArgument(status) || absl::IsNotFound(status) ||
           absl::IsAlreadyExists(status) || absl::IsResourceExhausted(status);
  }

  // A response does not name the incarnation, and a drop destroys the evidence,
  // so this reads each node's tail. The collection is never flushed.
  void ObserveRows() {
    for (const size_t machine : nodes_.GetMachines()) {
      const Collection* collection = nodes_.FindCollection(machine, kName);
      if (collection == nullptr) continue;
      collection->GetLatestSnapshot().tail.VisitRowsWithAttributes(
          [&](RowId id, LogIndex index, std::span<const float>,
              const PatchedRecord&) {
            const std::pair entry(collection->GetId(), index);
            const auto previous = std::exchange(writes_.at(id).entry, entry);
            if (previous.value_or(entry) != entry &&
                !testing::Test::HasFailure()) {
              ADD_FAILURE() << "write " << id << " was applied twice, at the "
                            << "(collection ID, log index) "
                            << testing::PrintToString(*previous) << " and "
                            << testing::PrintToString(entry);
            }
          });
    }
  }

  Task<> RunObserver() {
    while (!caller_.IsStopping()) {
      ObserveRows();
      co_await SleepFor(loop_, 50ms);
    }
  }

  Task<> RunRecreator() {
    proto::CollectionSettings settings;
    settings.set_dimension(1);
    while (!caller_.IsStopping()) {
      // A delayed drop can make the creation answer NotFound.
      (co_await caller_.CallCluster<CollectionDescription>([settings](
                                                               Service& service,
                                                               MonotonicTime) {
        return service.CreateCollection(kName, settings);
      })).IgnoreError();
      session_id_ =
          (co_await caller_.CallCluster<std::string>([](Service& service,
                                                        MonotonicTime) {
            return service.CreateSession(kName);
          })).value_or(session_id_);
      co_await caller_.SleepUpTo(3s);
      ObserveRows();
      const MonotonicTime start_time = loop_.GetTime();
      const auto result = co_await caller_.CallCluster<bool>(
          [](Service& service, MonotonicTime) {
            return SimulatedCaller::YieldTrueIfOk(
                service.DropCollection(kName));
          });
      last_drop_start_time_ = start_time;
      nodes_.CountCoverage("dropped collections", result.ok());
    }
  }

  // Only a write with a session is retried.
  Task<> SendWrite(RowId id, std::optional<WriteIdentity> identity) {
    bool may_be_applied = false;
    absl::Status status;
    for (int i = 0; i < (identity ? kMaxSessionAttemptCount : 1); ++i) {
      status =
          (co_await caller_.CallNode<LogIndex>(
               nodes_.ChooseMachine(),
               [id, identity](Service& service, MonotonicTime) {
                 const std::vector<float> vector(1);
                 return service.UpsertRows(
                     kName, {id}, MakeRequestVectors({vector, 1}), identity);
               },
               kWriteTimeout))
              .status();
      may_be_applied |= !IsRejection(status);
      if (!SimulatedCaller::IsRetryable(status)) break;
    }
    if (status.ok()) writes_[id].acknowledgment_time = loop_.GetTime();
    if (!may_be_applied) writes_[id].rejection = status;
  }

  // The writes overlap, so that each fault finds some in progress.
  Task<> RunWriter() {
    while (!caller_.IsStopping()) {
      const RowId id = writes_.size();
      writes_.emplace_back();
      std::optional<WriteIdentity> identity;
      if (!session_id_.empty() && nodes_.GetRandom().GenerateBool()) {
        identity = {session_id_, id + 1};
      }
      Spawn(loop_, SendWrite(id, identity));
      co_await caller_.SleepUpTo(200ms);
    }
  }

  // No read may return a row that was acknowledged before a completed drop.
  Task<> RunReader() {
    while (!caller_.IsStopping()) {
      co_await caller_.SleepUpTo(300ms);
      std::vector<RowId> dropped_ids;
      for (RowId id = 0; id < writes_.size(); ++id) {
        if (writes_[id].acknowledgment_time < last_drop_start_time_) {
          dropped_ids.push_back(id);
        }
      }
      if (dropped_ids.empty()) continue;
      const auto rows = co_await caller_.CallNode<StoredRows>(
          nodes_.ChooseMachine(),
          [dropped_ids](Service& service, MonotonicTime) {
            return service.GetRows(kName, dropped_ids);
          });
      if (!rows.ok()) continue;
      EXPECT_EQ(rows->ids, std::vector<RowId>())
          << "rows of a dropped collection were returned";
    }
  }

  SimulatedDeployment& nodes_;
  SimulatedCaller& caller_;
  EventLoop& loop_;
  std::deque<Write> writes_;            // By row ID.
  std::string session_id_;              // Of the latest incarnation.
  MonotonicTime last_drop_start_time_;  // Of the drops that have completed.
};

}  // namespace sivf
