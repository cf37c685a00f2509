// The log indexes at which row IDs were upserted or deleted, which decide
// whether a row of a segment is live at a snapshot.

#pragma once

#include <cstddef>
#include <memory>

#include "absl/functional/function_ref.h"
#include "base/types.h"

namespace sivf {

class ChangeTable;

// The changes up to one snapshot. Copying takes constant time. Thread-safe,
// also while the ChangeHistory changes or after its destruction.
class ChangeSnapshot {
 public:
  // Returns whether `id` changed after `base_index`, in expected constant time.
  bool HasChanged(RowId id, LogIndex base_index) const;

  // Starts loading the memory that HasChanged reads first.
  void PrefetchId(RowId id) const;

  // Calls `visit` for each change after `base_index`, in log order. An ID
  // appears once per change.
  void VisitChanges(LogIndex base_index,
                    absl::FunctionRef<void(RowId, LogIndex)> visit) const;

  // Returns the number of changes after `base_index`, in logarithmic time.
  size_t CountChanges(LogIndex base_index) const;

 private:
  friend class ChangeHistory;

  std::shared_ptr<const ChangeTable> table_;
  size_t change_count_ = 0;
};

// Not thread-safe.
class ChangeHistory {
 public:
  ChangeHistory();

  // Requires that `index` is at least that of the previous change.
  void RecordChange(RowId id, LogIndex index);

  // Returns how many changes are copied if `change_count` more are recorded.
  size_t CountCopiedChanges(size_t change_count) const;

  // May forget the changes at or before `index`. Earlier snapshots keep them.
  void DropChanges(LogIndex index);

  ChangeSnapshot GetSnapshot() const;

 private:
  // Replaces the table by one with the changes after `index`, room for as many
  // again, and at least `min_capacity`.
  void RebuildTable(LogIndex index, size_t min_capacity);

  std::shared_ptr<ChangeTable> table_;
};

}  // namespace sivf
