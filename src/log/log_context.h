#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "base/async.h"
#include "base/disk_budget.h"
#include "base/semaphore.h"
#include "cluster/node_context.h"
#include "log/adaptive_timeout.h"
#include "log/entry_retention.h"
#include "log/feed_pacer.h"
#include "log/log_methods.h"
#include "log/log_options.h"
#include "log/recovery_lease.h"
#include "log/relay_router.h"
#include "log/replica.h"

namespace sivf::replication {

template <typename T>
using Result = Task<absl::StatusOr<T>>;

// The period of a leader's messages to an idle replica.
inline constexpr Duration kHeartbeatInterval = 100ms;

// How long a leader or a replica may be silent before it counts as failed. A
// loaded machine rarely delays seven heartbeats in a row.
inline constexpr Duration kFailureTimeout = 700ms;

// How long the calls to a replica fail before it is excluded. An exclusion
// makes both other replicas necessary for its return, so it outlasts a restart
// and the search for a relay.
inline constexpr Duration kExclusionDelay = 3s;

// A replica whose write has this delay is excluded.
inline constexpr Duration kHungWriteDelay = 5s;

// How long a node's last message retains the entries that it lacks.
inline constexpr Duration kLagPinDuration = 1s;

// What the components of one log on one node share. A component changes
// `replica`, then calls `changed.NotifyAll()`; the others react from their
// tasks.
struct LogContext {
  LogContext(NodeContext node_context, CollectionId id, LogOptions log_options,
             Configuration initial_configuration, RelayRouter& relay_router,
             RecoveryLease& node_lease, Semaphore node_transfer_slots,
             std::shared_ptr<EntryRetention::ByteCounts> node_entry_bytes);

  MonotonicTime GetTime() const { return node.loop.GetTime(); }

  // Spawns a task that keeps the log's components alive.
  template <typename... Callback, typename T>
  void SpawnTask(Task<T> task, Callback... callback) {
    Spawn(node.loop, std::move(task),
          [retained = owner.lock(), callback...](auto... result) mutable {
            if constexpr (sizeof...(callback) > 0) {
              (callback(std::move(result)...), ...);
            }
          });
  }

  // Sends `request` for this log.
  template <typename Request, typename Response>
  Result<Response> Call(const NodeId& node_id, Method<Request, Response> method,
                        Request& request, Duration timeout = kCallTimeout) {
    request.set_collection_id(collection_id);
    return Rpc(node.loop, router)
        .Call(node_id, method, request, GetTime() + timeout);
  }

  // Yields true once `condition` holds, or false at `deadline` or the drop.
  template <typename Condition>
  Task<bool> WaitUntil(MonotonicTime deadline, Condition condition) {
    while (!is_dropped && !condition()) {
      if (GetTime() >= deadline) co_return false;
      co_await changed.WaitUntil(deadline);
    }
    co_return !is_dropped;
  }

  // Sends `request` to `node_ids`. Yields the responses once they satisfy
  // `is_sufficient` or all calls have ended. Omits those of former processes
  // and of diverged histories.
  template <typename Request, typename Predicate>
  Task<StatusMap> CollectStatuses(
      std::vector<NodeId> node_ids,
      Method<Request, proto::LogReplicaStatus> method, Request request,
      Predicate is_sufficient, Duration timeout = kCallTimeout) {
    std::vector<Result<proto::LogReplicaStatus>> calls;
    calls.reserve(node_ids.size());
    for (const NodeId& node_id : node_ids) {
      calls.push_back(Call(node_id, method, request, timeout));
    }
    const auto collection = CollectResponses(node_ids, std::move(calls));
    while (collection->pending_count > 0 &&
           !is_sufficient(collection->statuses)) {
      co_await collection->responded.WaitUntil(GetTime() + kCallTimeout);
    }
    co_return collection->statuses;
  }

  // Returns the lowest index of the log's latest history that this node knows.
  LogIndex GetFenceIndex() const;

  // Whether a forced recovery is known to have replaced this replica's history.
  bool IsFenced() const { return replica.GetCommitIndex() < GetFenceIndex(); }

  // Whether no forced recovery can have replaced this replica's history. Only
  // then may it commit entries and answer reads.
  bool HasLease() const { return lease.IsValid() && !IsFenced(); }

  Duration GetPendingWriteDuration() const {
    return write_start_time ? GetTime() - *write_start_time : Duration::zero();
  }

  // Whether only a quicker write can end this replica's exclusion. Otherwise a
  // slow disk would be admitted after each of its writes.
  bool AwaitsQuickWrite() const {
    return last_write_duration >= kHungWriteDelay && !replica.IsAdmitted();
  }

  // Returns the duration by which a leader judges this replica's disk.
  Duration GetReportedWriteDuration() const {
    return std::max(GetPendingWriteDuration(), AwaitsQuickWrite()
                                                   ? last_write_duration
                                                   : Duration::zero());
  }

  proto::LogReplicaStatus GetReplicaStatus() const;

  // Lets the replica learn the `committed` configuration of `node_id`. Returns
  // FailedPrecondition instead if that history has diverged from this node's.
  // The message that contains it must then be ignored.
  absl::Status LearnHistory(const NodeId& node_id, const History& committed);

  // Returns FailedPrecondition if `batch` from `node_id` contradicts this
  // node's committed entries. The message that contains it must then be
  // ignored.
  absl::Status CheckBatch(const NodeId& node_id, const proto::LogBatch& batch);

  // Retains the entries after `index` in memory for `duration`, within the
  // limit.
  void PinEntriesAfter(LogIndex index, Duration duration);

  // Returns the lowest index of an unexpired pin, or the highest LogIndex.
  LogIndex FindPinnedIndex();

  // Returns the error of a call that ended while it was waiting for `what`.
  absl::Status MakeWaitError(std::string_view what) const;

  const NodeContext node;
  RelayRouter& router;
  RecoveryLease& lease;
  Semaphore transfer_slots;  // For checkpoints. Shared by the logs of the node.
  const CollectionId collection_id;
  const LogOptions options;
  EntryRetention retention;
  const uint64_t incarnation_id;
  std::weak_ptr<void> owner;
  Replica replica;
  Notifier changed;
  FeedPacer feed_pacer{node.loop};
  AdaptiveTimeout store_timeout{kCallTimeout, kMaxStoreTimeout};
  bool is_loaded = false;
  bool is_dropped = false;
  bool is_stopping = false;     // See LogService::HandOverLogs.
  absl::Status storage_status;  // Of the last access to the log files.
  // When the access began that the next write to the log files must await.
  std::optional<MonotonicTime> write_start_time;
  Duration last_write_duration{};    // Of a record.
  bool needs_storage_probe = false;  // A write is due even without entries.
  DiskSpace disk_space;  // Of the log files, about a second ago or later.
  std::optional<bool> is_quorum_writable;  // As the last leader has stated.
  // An error while the files lack what this replica has synced.
  absl::Status lost_files_status;
  // Until when a leader that reaches a quorum, perhaps this node, is presumed.
  MonotonicTime leader_expiry_time;
  // Until when a leader is presumed to send this node all new entries.
  MonotonicTime replication_expiry_time;
  // The sender of the last accepted append. It may be missing from the known
  // configuration, or deposed.
  NodeId last_leader_node_id;
  // When a leader or a candidate last addressed this node as a replica.
  MonotonicTime replica_contact_time;
  // When this node last received a status request. Each replica sends one to a
  // random other replica every second.
  MonotonicTime status_request_time;
  // When this node last resigned because the other replicas could not call it,
  // or could not store its entries.
  MonotonicTime unreachable_time = MonotonicTime::min();
  // The nodes for which the last LearnHistory failed.
  std::set<NodeId> diverged_node_ids;
  // The last error of CheckBatch, until a batch with entries passes.
  absl::Status batch_status;

 private:
  struct ResponseCollection {
    Notifier responded;
    size_t pending_count = 0;
    StatusMap statuses;
  };

  std::shared_ptr<ResponseCollection> CollectResponses(
      const std::vector<NodeId>& node_ids,
      std::vector<Result<proto::LogReplicaStatus>> calls);

  std::map<LogIndex, MonotonicTime> pin_expiry_times_;
};

}  // namespace sivf::replication
