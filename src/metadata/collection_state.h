#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "metadata/change_history.h"
#include "metadata/manifest_contents.h"
#include "metadata/session_table.h"
#include "metadata/snapshot.h"
#include "metadata/state_limits.h"
#include "sivf/command.pb.h"
#include "tail/tail.h"

namespace sivf {

// The result of applying a collection's commands in log order. Deterministic:
// performs no I/O and reads no clock. Not thread-safe.
class CollectionState {
 public:
  using CheckpointSerializer = std::function<absl::StatusOr<std::string>()>;

  explicit CollectionState(const proto::CollectionSettings& settings);

  // Returns the state before the first entry of the collection's log.
  static std::unique_ptr<CollectionState> CreateInitialState(
      const proto::CatalogEntry& entry);

  // The inverse of CaptureCheckpoint. Returns DataLoss for malformed `bytes`.
  static absl::StatusOr<std::unique_ptr<CollectionState>> RestoreCheckpoint(
      LogIndex index, const std::string& bytes);

  // Advances to `index`. A rejected command changes nothing else.
  absl::Status ApplyCommand(LogIndex index, const proto::Command& command);

  // Returns whether applying `command` takes over about a millisecond because
  // of the size of this state.
  bool IsSlowCommand(const proto::Command& command) const;

  Snapshot GetSnapshot() const;

  const SessionTable& GetSessions() const { return sessions_; }

  // If the last command was the retry of an applied WriteRows, returns the
  // index at which that was applied, unless the session table lacks it.
  std::optional<LogIndex> GetOriginalWriteIndex() const {
    return original_write_index_;
  }

  // Returns how many tail rows the writes by filter have visited since the
  // previous call.
  uint64_t TakeFilteredRowCount() {
    return std::exchange(filtered_row_count_, 0);
  }

  // Compacts the tail earlier: once its removed rows or its record versions
  // exceed both `byte_count` and half of the rows. No outcome depends on it, so
  // nodes may differ.
  void SetMaxRemovedTailBytes(uint64_t byte_count) {
    max_removed_tail_bytes_ = byte_count;
  }

  // Returns a function that serializes the present state, on any thread. It
  // fails only for a state that grew before a controller set its limits.
  CheckpointSerializer CaptureCheckpoint() const;

 private:
  absl::Status WriteRows(const proto::Command& command);
  absl::Status ValidateRows(const proto::WriteRows& write,
                            MatrixView vectors) const;

  // Returns an error if the change history or a restore's record has no room
  // for `change_count` more changes. Otherwise fails the imports that alone
  // would leave none.
  absl::Status ReserveHistory(size_t change_count);

  // The next seven are in collection_state_edits.cc.
  absl::Status EditRows(const proto::WriteRows& write);

  // A delete by filter also removes the imported rows whose stored row matches.
  // Returns those IDs, or ResourceExhausted unless `write` proves them.
  absl::StatusOr<std::vector<RowId>> FindSupersededIds(
      const proto::WriteRows& write) const;

  // Returns ResourceExhausted if the unfolded edits leave no room for `edit`.
  absl::Status CheckEditHistory(const proto::RowEdit& edit) const;

  // Fails the imports that alone would leave none.
  void FailImportsAtEditLimit(const proto::RowEdit& edit);

  // Keeps GetMaxAttributeRecordBytes valid for the rows that `edit` enlarges.
  void RaiseRecordBound(const proto::RowEdit& edit);

  // Calls `visit` for the live tail rows with their records as of the
  // transaction that locks the tail, which a flush reads, or else the latest.
  // Returns the latest records of the rows that were updated since.
  static std::vector<std::pair<RowId, PatchedRecord>> VisitTailVersions(
      const Snapshot& snapshot,
      absl::FunctionRef<void(RowId, LogIndex, std::span<const float>,
                             const PatchedRecord&)>
          visit);

  absl::Status RestoreEdits(const proto::Checkpoint& checkpoint);

  absl::Status UpsertAndDeleteRows(const proto::WriteRows& write);

  // Applies a command other than WriteRows, OpenSession and CommitTransactions
  // to `contents`.
  absl::Status EditManifest(const proto::Command& command,
                            ManifestContents& contents);
  absl::Status CommitEdit(const proto::Command& command);

  // Replaces the manifest with `contents`, unless `command` may not enlarge it
  // that far.
  absl::Status ReplaceManifest(const proto::Command& command,
                               ManifestContents contents);

  // Also releases the changes that `manifest` does not depend on.
  void SetManifest(std::shared_ptr<const proto::Manifest> manifest);

  // Returns the most live rows that the tail may have with `attribute_bytes`.
  size_t GetMaxTailRowCount(size_t attribute_bytes) const;

  // Returns whether CompactTail has work once `change_count` more rows are
  // removed.
  bool NeedsTailCompaction(size_t change_count) const;

  // Releases removed tail rows once they dominate, which bounds the memory of a
  // collection that is never flushed.
  void CompactTail();

  std::unique_ptr<Tail> CreateTail() const;

  LogIndex index_ = 0;
  LogIndex first_write_index_ = UINT64_MAX;  // See Snapshot.
  std::shared_ptr<const proto::Manifest> manifest_;
  uint64_t max_removed_tail_bytes_ = UINT64_MAX;
  std::unique_ptr<Tail> tail_;
  uint64_t filtered_row_count_ = 0;
  ChangeHistory changes_;
  EditHistory edits_;
  size_t compacted_version_bytes_ = 0;  // Those that CompactTail had to keep.
  HistoryRetention retention_;          // Of `manifest_`.
  SessionTable sessions_;
  std::optional<LogIndex> original_write_index_;
};

}  // namespace sivf
