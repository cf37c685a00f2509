#pragma once

#include "base/types.h"

namespace sivf::replication {

// Withholds the commit of an entry until a third party knows of it: the third
// replica by a sync, or else the store by its position. A rollback of two disks
// then leaves evidence. Performs no I/O and reads no clock.
class CommitWitness {
 public:
  // How long a quorum may be ahead of the third replica before the store is
  // asked. Most lags of a healthy replica are shorter.
  static constexpr Duration kRequestDelay = 10ms;

  // Once a request is this old, the store counts as down, and entries commit
  // without it.
  static constexpr Duration kStoreTimeout = 1s;

  // Takes the highest indexes that a quorum and that all replicas have synced.
  // Returns the highest one that may be committed.
  LogIndex Update(LogIndex quorum_index, LogIndex all_index, MonotonicTime now);

  // Returns when Update may act without new indexes.
  MonotonicTime GetWakeTime(MonotonicTime now) const;

  // Returns the index that the store must have, or 0.
  LogIndex GetRequestedIndex() const { return requested_index_; }
  bool IsWriteDue() const { return stored_index_ < requested_index_; }

  // `index` is an earlier result of GetRequestedIndex.
  void MarkStored(LogIndex index, MonotonicTime now);

 private:
  LogIndex stored_index_ = 0;
  LogIndex requested_index_ = 0;
  // Since when a write is due.
  MonotonicTime request_time_ = MonotonicTime::max();
  // The first quorum index that no third party has, and when it was reached.
  LogIndex awaited_index_ = 0;
  MonotonicTime awaited_time_ = MonotonicTime::max();
};

}  // namespace sivf::replication
