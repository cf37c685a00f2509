#pragma once

#include <optional>
#include <set>

#include "sivf/quarantine.pb.h"
#include "worker/collection_context.h"

namespace sivf {

// Tells garbage from the files of a history that the cluster has given up, and
// sets the latter aside. It stores which history the files belong to, because a
// node without a log replica has no other trace of that after a restart.
class HistoryGuard {
 public:
  explicit HistoryGuard(CollectionContext& context)
      : context_(context), mutex_(context.node.loop, 1) {}

  // Reads the node's HistoryRecord, and writes one if it has none. Does nothing
  // after the first success.
  Task<absl::Status> LoadRecord();

  // Sets all files aside if the history has changed and no longer needs some of
  // `files`, and updates the record. Requires that LoadRecord has succeeded.
  Task<absl::Status> ReviewFiles(const std::set<FileKey>& files);

  // Extends the record to `owner_id` if that needs no review. A task awaits it
  // before it confirms its files, so that a crash leaves none of them
  // unrecorded.
  Task<> RecordOwner(LogIndex owner_id);

  // Returns whether the applied history may be another than at the last review.
  // No file may be removed meanwhile.
  bool NeedsReview() const { return FindSupersession().has_value(); }

 private:
  std::optional<proto::QuarantineRecord::Cause> FindSupersession() const;
  // Both require `mutex_`.
  Task<absl::Status> UpdateRecord(const std::set<FileKey>& files);
  Task<> SaveRecord();

  CollectionContext& context_;
  Semaphore mutex_;
  std::optional<proto::HistoryRecord> record_;
  LogIndex saved_index_ = 0;  // The end of the prefix that was last saved.
  bool is_record_saved_ = false;
};

}  // namespace sivf
