#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/async.h"
#include "base/status.h"
#include "base/task.h"
#include "log/replicated_log.h"
#include "metadata/snapshot.h"
#include "metadata/snapshot_leases.h"
#include "metadata/snapshot_pins.h"
#include "sivf/command.pb.h"

namespace sivf {

// Returns the priority with which `command` is appended to the log.
DiskPriority GetDiskPriority(const proto::Command& command);

class CollectionState;

// The memory of the tails of all collections on one node.
struct TailMemory {
  // See CollectionState::SetMaxRemovedTailBytes.
  uint64_t max_removed_bytes = UINT64_MAX;
  // Beyond it, replaced snapshots expire early. No admission bounds those of a
  // replay, which applies minutes of writes within kSnapshotRetention.
  uint64_t max_bytes = UINT64_MAX;
  uint64_t byte_count = 0;
};

// One node's view of a collection: its log and the recent snapshots. Use it on
// the event loop, and hold a shared_ptr to it while awaiting its tasks.
class Collection final : public std::enable_shared_from_this<Collection>,
                         private StateMachine {
 public:
  // How long a snapshot stays available after a later one replaces it, and
  // after RenewSnapshotLease.
  static constexpr Duration kSnapshotRetention = 5s;

  // Applies slow entries and frees replaced manifests and tails on `executor`.
  Collection(EventLoop& loop, Executor& executor, LogService& log_service,
             const proto::CatalogEntry& entry);
  ~Collection() override;

  CollectionId GetId() const { return id_; }
  const std::string& GetName() const { return name_; }
  void SetName(const std::string& name) { name_ = name; }
  ReplicatedLog& GetLog() const { return *log_; }

  // Returns the latest state that this node has applied, which may be stale.
  const Snapshot& GetLatestSnapshot() const;

  // See CollectionSettings.alias_target. The result never changes.
  bool IsAlias() const {
    return !GetLatestSnapshot().manifest->settings().alias_target().empty();
  }

  // Returns the snapshot that was the latest `age` ago, or else the first one
  // that has the latest segments.
  const Snapshot& GetRecentSnapshot(Duration age) const;

  // Yields a snapshot that includes every command acknowledged before this
  // call.
  Task<absl::StatusOr<Snapshot>> GetFreshSnapshot(MonotonicTime deadline);

  // Returns whether a result of GetFreshSnapshot has proven that the collection
  // was not yet dropped at `time`.
  bool WasLiveAt(MonotonicTime time) const { return time <= last_live_time_; }

  // Yields the snapshot at exactly the committed `index`, or OutOfRange if this
  // node does not retain it.
  Task<absl::StatusOr<Snapshot>> GetSnapshotAt(LogIndex index,
                                               MonotonicTime deadline);

  // Keeps the snapshot at `index` available, if this node has it and
  // SnapshotLeases has room for it.
  void RenewSnapshotLease(LogIndex index);

  const SnapshotPins& GetPins() const { return pins_; }

  // Returns about how much memory the tail occupies with its replaced rows and
  // record versions, and what only the retained snapshots hold.
  uint64_t EstimateTailBytes();

  // Returns whether the session table would answer this write without applying
  // it, as of a fresh snapshot. Returns false if `deadline` expires.
  Task<bool> IsAnsweredBySession(uint64_t session_id, uint64_t sequence_number,
                                 MonotonicTime deadline);

  // Returns the index at which the WriteRows that was just applied at `index`
  // took effect. That of a retry precedes `index`.
  LogIndex GetEffectiveWriteIndex(LogIndex index) const;

  // Counts EstimateTailBytes in `memory` from now on, and obeys its limits.
  void SetTailMemory(std::shared_ptr<TailMemory> memory);

  // Returns the manifests of the pinned and leased snapshots, then those of the
  // retained ones, oldest first. Removes expired leases first, so a worker
  // calls it periodically.
  std::vector<std::shared_ptr<const proto::Manifest>> GetRetainedManifests();

  // Yields true at the next change of the manifest, or false at `deadline`.
  Task<bool> WaitForManifestChange(MonotonicTime deadline);

  // Returns Unavailable if a forced recovery has followed the snapshot of
  // `index`. Call it just before appending a command that was derived from that
  // snapshot before a suspension.
  absl::Status CheckHistory(LogIndex index) const;

  // Appends `command` with the contract of ReplicatedLog::Append.
  Task<absl::StatusOr<LogIndex>> Propose(const proto::Command& command,
                                         MonotonicTime deadline);

  // Ensures that no later commit counts on files that an earlier process of
  // this node confirmed, since its disk may have lost them. Retries until it
  // succeeds or the collection is closed. With `is_replacement`, that process
  // may still confirm files.
  Task<> FenceEarlierProcess(bool is_replacement = false);
  bool HasFencedEarlierProcess() const { return has_fenced_earlier_process_; }

  // Tasks that serve the collection end when IsClosed turns true; manifest
  // waiters are notified. The log runs until the caller drops it.
  void Close();
  bool IsClosed() const { return is_closed_; }

 private:
  struct RetainedSnapshot {
    Snapshot snapshot;
    MonotonicTime apply_time;
    // The sum of EstimateUnsharedBytes for all snapshots before this one.
    uint64_t released_bytes = 0;
  };

  Task<absl::Status> ApplyEntry(LogIndex index,
                                const std::string& payload) override;
  CheckpointSerializer CaptureCheckpoint() override;
  size_t EstimateCheckpointBytes() const override;
  uint64_t GetExtraWorkBytes() const override;
  bool IsReplacementFence(const std::string& payload) const override;
  CheckpointParser MakeCheckpointParser() override;

  // Calls `apply` with `*state_` on the executor, and publishes the result.
  Task<absl::Status> ApplyOffLoop(
      absl::FunctionRef<absl::Status(CollectionState&)> apply);
  // Returns null unless the snapshot is retained or leased.
  const Snapshot* FindSnapshot(LogIndex index) const;
  void PublishSnapshot();
  void ExpireSnapshots();
  // Updates `tail_bytes_`, and returns its part that replaced snapshots hold.
  uint64_t CountTailBytes();

  EventLoop& loop_;
  Executor& executor_;
  const CollectionId id_;
  std::string name_;
  std::shared_ptr<CollectionState> state_;
  // Set while the executor changes `*state_`: serializes the state before that.
  std::function<absl::StatusOr<std::string>()> serialize_previous_state_;
  std::deque<RetainedSnapshot> snapshots_;  // By ascending index; never empty.
  // By the index of each recent retry, that of its original.
  std::map<LogIndex, LogIndex> original_write_indexes_;
  SnapshotPins pins_;
  SnapshotLeases leases_;
  Notifier manifest_changed_;
  MonotonicTime last_live_time_ = MonotonicTime::min();
  std::shared_ptr<TailMemory> tail_memory_ = std::make_shared<TailMemory>();
  uint64_t tail_bytes_ = 0;  // This collection's part of `tail_memory_`.
  uint64_t filtered_row_count_ = 0;  // See TakeFilteredRowCount.
  bool is_closed_ = false;
  bool has_fenced_earlier_process_ = false;
  std::shared_ptr<ReplicatedLog> log_;
};

}  // namespace sivf
