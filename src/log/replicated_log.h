// The replicated log of one collection, as seen from any node.

#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "base/disk_budget.h"
#include "base/status.h"
#include "base/task.h"
#include "cluster/node_context.h"
#include "cluster/zone_map.h"
#include "log/log_options.h"

namespace sivf {
namespace proto {
class LogPrefix;
}  // namespace proto

inline constexpr size_t kLogReplicaCount = 3;

// Bounds a collection's records of each kind of loss.
inline constexpr int kMaxRecordedRecoveryCount = 4;

// The least jump of the log index at a forced recovery.
inline constexpr LogIndex kForcedRecoveryIndexGap = LogIndex{1} << 32;

// Returns the number of the history that has `index`. It is 0 before the first
// forced recovery, and rises with each.
constexpr uint64_t GetHistoryNumber(LogIndex index) {
  return index / kForcedRecoveryIndexGap;
}

// Returns the error of a command that is not appended because the state from
// which it was derived belongs to an earlier history.
inline absl::Status MakeHistoryChangeError() {
  return absl::UnavailableError(
      "a forced recovery has replaced the collection's state during this "
      "request, which was not applied");
}

// The deterministic state that a log drives. Called on the event loop.
class StateMachine {
 public:
  // Replaces the state by a parsed one, whose index is greater than every index
  // applied so far.
  using RestoreFunction = absl::AnyInvocable<void()>;
  using CheckpointSerializer =
      absl::AnyInvocable<absl::StatusOr<std::string>()>;
  using CheckpointParser = absl::AnyInvocable<absl::StatusOr<RestoreFunction>(
      LogIndex, const std::string&)>;

  virtual ~StateMachine() = default;

  // Applies the committed entry that follows the previous entry or checkpoint.
  // The log's own entries have an empty `payload`, and must change nothing that
  // a checkpoint contains. The returned status is the outcome for the proposer,
  // and equal on every node. While the task is suspended, a capture excludes
  // the entry and a restore supersedes it; the task must tolerate a drop.
  virtual Task<absl::Status> ApplyEntry(LogIndex index,
                                        const std::string& payload) = 0;

  // Captures the state after the last applied entry in constant time. The
  // returned function serializes it, and may run later on any thread.
  virtual CheckpointSerializer CaptureCheckpoint() = 0;

  // Returns a lower bound on the size of a checkpoint captured now. The log
  // postpones a checkpoint that would not halve its files.
  virtual size_t EstimateCheckpointBytes() const { return 0; }

  // Returns the work of all entries so far that their size does not show, as
  // bytes of ordinary entries. Checkpoints bound that of a replay too.
  virtual uint64_t GetExtraWorkBytes() const { return 0; }

  // Returns whether `payload` is a fence: a replacement of a replica takes
  // effect after that entry only if ReplaceReplica's check has also run after
  // it.
  virtual bool IsReplacementFence(const std::string& /*payload*/) const {
    return false;
  }

  // Returns a function that builds the state of a checkpoint captured at an
  // index. That may run on any thread, also after the log is dropped.
  virtual CheckpointParser MakeCheckpointParser() = 0;
};

struct LogStatus {
  // The replicas of the latest known configuration, the leader first.
  std::vector<NodeId> replica_node_ids;
  // The replicas that follow them, while that configuration is joint.
  std::vector<NodeId> next_replica_node_ids;
  // Whether that configuration is committed and no replacement is under way,
  // as far as this node knows. A replica that has failed since does not matter.
  bool is_stable = false;
  // The replica without which the other two can recover, or an empty ID.
  NodeId excluded_node_id;
  // The results of the latest forced recoveries, the oldest first.
  std::vector<LogIndex> last_kept_indexes;
  // Whether this node knows that the log has had a leader.
  bool is_started = false;
  // True until some seconds after that, or until this node's exclusion. On a
  // replica that has not joined the log and awaits more than syncs, it lasts
  // only one second.
  bool is_starting = false;
  // Whether this process has applied a read index obtained after it started.
  bool has_applied_read_index = false;
  // Whether it has, and, if it is a replica, has finished recovering, counts in
  // quorums, and has synced what was committed while it did not.
  bool is_caught_up = false;
  bool has_been_caught_up = false;  // At any time in this process.
  // False on a replica until the store names no earlier instance of its node.
  bool is_instance_stored = false;
  bool can_write = false;     // Whether the last access to the files succeeded.
  bool is_disk_full = false;  // False unless this node is a replica.
  // Whether every attempt of this process to load the files has failed.
  bool has_load_failed = false;
  // Whether a quorum of replicas have disks that are neither full nor failing.
  // Unset unless this node is a replica that has a leader and a read index.
  std::optional<bool> is_quorum_writable;
  // What this node waits for, for an operator. Empty if nothing.
  std::string waiting_reason;
};

// Every node applies the committed entries to its StateMachine in order; three
// replicas also store them, checkpoint the state and trim the stored log. Use
// it on the node's event loop.
class ReplicatedLog {
 public:
  virtual ~ReplicatedLog() = default;

  // Appends the non-empty `payload` at most once, retrying across leader
  // changes. Yields its index after two replicas have synced it, every later
  // read index includes it, and this node has applied it; or else the error of
  // ApplyEntry. ResourceExhausted (overload, full disk) means that it will
  // never be applied; after Unavailable or DeadlineExceeded it still may be.
  // Appends it only to the history that this node has applied at the call.
  Task<absl::StatusOr<LogIndex>> Append(std::string payload,
                                        MonotonicTime deadline) {
    return AppendWithPriority(std::move(payload), DiskPriority::kControl,
                              deadline);
  }

  // Like Append, but also yields ResourceExhausted if too few replicas have
  // disk space for `priority`.
  virtual Task<absl::StatusOr<LogIndex>> AppendWithPriority(
      std::string payload, DiskPriority priority, MonotonicTime deadline) = 0;

  // Yields a committed index that is at least that of every Append that
  // succeeded, on any node, before this call. Takes one round trip to any two
  // replicas that have a RecoveryLease, and needs no leader. One paused replica
  // adds no more than a short hedge delay.
  virtual Task<absl::StatusOr<LogIndex>> GetReadIndex(
      MonotonicTime deadline) = 0;

  // Yields OK once this node has applied the committed `index`. If the entries
  // do not arrive promptly, fetches them from any replica.
  virtual Task<absl::Status> WaitUntilApplied(LogIndex index,
                                              MonotonicTime deadline) = 0;

  // Yields OK once every replica reports that it has recovered. Until then, the
  // log cannot elect a leader after the loss of the current leader's disk.
  virtual Task<absl::Status> WaitUntilReplicasRecover(
      MonotonicTime deadline) = 0;

  // Yields OK once each replica is counted or excluded in the committed
  // configuration. The other two can recover without an excluded replica, but
  // not without one that is only suspended.
  virtual Task<absl::Status> WaitUntilSuspensionsEnd(
      MonotonicTime deadline) = 0;

  using ReplacementCheck = std::function<Task<absl::Status>()>;

  // Replaces one replica. Yields OK once the new configuration is stable. Calls
  // `check`, unless null, before each request to add the node, and yields its
  // error.
  virtual Task<absl::Status> ReplaceReplica(NodeId old_node_id,
                                            NodeId new_node_id,
                                            MonotonicTime deadline,
                                            ReplacementCheck check) = 0;

  // Restarts a log that has lost its quorum from the live node with the most
  // recent entries, which may lose acknowledged ones. Yields an index up to
  // which none is lost. Reachable nodes of `spare_node_ids`, preferably in
  // other `zones`, replace the unreachable replicas. Changes nothing while a
  // live node does not report its entries. Yields nullopt and changes nothing
  // if the log recovers safely, once this node has applied a read index. Call
  // it on one node, for an operator only.
  //
  // The new log serves only after the unreachable replicas have ceased to. If
  // too few voters respond to ensure that, this yields FailedPrecondition and
  // changes nothing, unless `are_nodes_stopped`.
  virtual Task<absl::StatusOr<std::optional<LogIndex>>> ForceRecovery(
      std::vector<NodeId> spare_node_ids, ZoneMap zones, bool are_nodes_stopped,
      MonotonicTime deadline) = 0;

  // Call it before removing files that the applied entries up to `index` have
  // replaced, so that a forced recovery does not return to those files. Yields
  // false if the removal must be attempted later. A failure to preserve the
  // entries yields true, since a full disk needs the removal.
  virtual Task<bool> PreserveEntries(LogIndex index) = 0;

  // With true, PreserveEntries stores the state also while all replicas count,
  // so that it outlasts the loss of them all. That never delays a removal.
  virtual void SetKeepsSpareCheckpoint(bool keeps_checkpoint) = 0;

  virtual LogStatus GetStatus() const = 0;

  // Returns the entries that this node has applied.
  virtual proto::LogPrefix GetAppliedPrefix() const = 0;

  // Fails pending and later calls with Unavailable, stops calling the state
  // machine, and deletes this node's files of the log.
  virtual void Drop() = 0;
};

// Opens the logs of one node and dispatches their RPCs.
class LogService {
 public:
  // Returns the IDs of the live nodes in ascending order: a hint from which the
  // tree that distributes entries is built. A forced recovery waits for them.
  using GetLiveNodeIds = std::function<std::vector<NodeId>()>;

  static std::unique_ptr<LogService> Start(const NodeContext& context,
                                           GetLiveNodeIds get_live_node_ids,
                                           LogOptions options = {});

  virtual ~LogService() = default;

  // Starts following the log, at most once per collection. Its files are in
  // <data directory>/logs/<collection_id>. `initial_replica_node_ids` is equal
  // on all nodes. `state_machine` must stay valid until Drop.
  virtual std::shared_ptr<ReplicatedLog> OpenLog(
      CollectionId collection_id, std::vector<NodeId> initial_replica_node_ids,
      StateMachine& state_machine) = 0;

  // Deletes the files of a log that was dropped while this node was down.
  virtual void DeleteLogFiles(CollectionId collection_id) = 0;

  // Makes each replica write to its files, so that an idle one notices a disk
  // that has failed.
  virtual void ProbeStorage() = 0;

  // Prepares the exit of this process, which must follow: each log elects
  // another leader and excludes this replica, so that the other two may restart
  // at once. Yields an error if some log has excluded no replica by `deadline`.
  // The exit is then like a crash, which loses nothing either.
  virtual Task<absl::Status> HandOverLogs(MonotonicTime deadline) = 0;

  // Maps each node that this one does not reach directly to the node that
  // relays its log calls.
  virtual std::map<NodeId, NodeId> GetRelayNodeIds() const = 0;

  // Yields false if there are other live nodes, and none of a few random ones
  // succeeds in calling this node.
  virtual Task<bool> ProbeIncomingCalls() = 0;

  // Makes this node relay `methods` too, and returns the transport that takes
  // the routes of the log calls.
  virtual Transport& EnableRelaying(const std::vector<MethodInfo>& methods) = 0;
};

}  // namespace sivf
