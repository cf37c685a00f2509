#include "log/commit_witness.h"

#include <algorithm>

namespace sivf::replication {

LogIndex CommitWitness::Update(LogIndex quorum_index, LogIndex all_index,
                               MonotonicTime now) {
  const LogIndex witnessed_index = std::max(all_index, stored_index_);
  if (witnessed_index >= awaited_index_) {
    awaited_index_ = quorum_index;
    awaited_time_ = now;
  }
  if (witnessed_index >= quorum_index) {
    awaited_time_ = MonotonicTime::max();
    awaited_index_ = 0;
    return quorum_index;
  }
  // A replica that is behind the store will probably be slower again.
  if (all_index < stored_index_ || now - kRequestDelay >= awaited_time_) {
    requested_index_ = std::max(requested_index_, quorum_index);
    request_time_ = std::min(request_time_, now);
  }
  return now - kStoreTimeout >= request_time_ ? quorum_index : witnessed_index;
}

MonotonicTime CommitWitness::GetWakeTime(MonotonicTime now) const {
  // The leader's heartbeats are frequent enough for kStoreTimeout.
  return awaited_index_ > 0 && now < awaited_time_ + kRequestDelay
             ? awaited_time_ + kRequestDelay
             : MonotonicTime::max();
}

void CommitWitness::MarkStored(LogIndex index, MonotonicTime now) {
  if (index <= stored_index_) return;
  stored_index_ = index;
  request_time_ = IsWriteDue() ? now : MonotonicTime::max();
}

}  // namespace sivf::replication
