// The updates and the deletes by filter that segments or imports have yet to
// absorb. See journal/attribute-updates.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/types.h"
#include "kernels/matrix.h"
#include "sivf/command.pb.h"

namespace sivf {

inline bool IsDeleteByFilter(const proto::RowEdit& edit) {
  return edit.has_filter() && edit.patches().empty();
}

// Returns the log index after which the edits apply to the segment's rows.
inline LogIndex GetEditIndex(const proto::SegmentInfo& segment) {
  return segment.edit_index() != 0 ? segment.edit_index()
                                   : segment.base_index();
}

// The size of some edits.
struct EditLoad {
  bool Exceeds(const EditLoad& limit) const {
    return byte_count > limit.byte_count || filter_weight > limit.filter_weight;
  }

  uint64_t byte_count = 0;  // About their memory; at least their encoding.
  // A worker keeps a bitmap per delete by filter, and a record per match of an
  // update by filter, so the latter weighs more.
  uint64_t filter_weight = 0;
  uint64_t delete_count = 0;
};

EditLoad MeasureEdit(const proto::RowEdit& edit);

struct LoggedEdit {
  LogIndex index = 0;
  std::shared_ptr<const proto::RowEdit> edit;
  EditLoad preceding_load;  // Only differences are meaningful.
};

// The edits up to one snapshot. Copying takes constant time. Thread-safe, also
// while the EditHistory changes or after its destruction.
class EditSnapshot {
 public:
  bool IsEmpty() const { return edit_count_ == 0; }

  // Returns the edits after `index`, in log order.
  std::span<const LoggedEdit> GetEditsAfter(LogIndex index) const;

  // Returns their size, in logarithmic time.
  EditLoad GetLoadAfter(LogIndex index) const;

  // Returns `rows`, whose IDs are distinct, with the edits after `index`.
  RowBatch ApplyEdits(LogIndex index, RowBatch rows) const;

 private:
  friend class EditHistory;

  // Never resized. The history writes only beyond `edit_count_`.
  std::shared_ptr<std::vector<LoggedEdit>> edits_;
  size_t edit_count_ = 0;
  EditLoad total_load_;
};

// Not thread-safe.
class EditHistory {
 public:
  // Requires that `index` exceeds that of the previous edit.
  void RecordEdit(const proto::RowEdit& edit, LogIndex index);

  // Forgets the edits at or before `index`. Earlier snapshots keep them.
  void DropEdits(LogIndex index);

  const EditSnapshot& GetSnapshot() const { return contents_; }

 private:
  // Copies the edits after `index` to an array with room for as many again.
  void Reallocate(LogIndex index);

  EditSnapshot contents_;
};

}  // namespace sivf
