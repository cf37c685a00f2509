#pragma once

#include <cstdint>
#include <vector>

#include "base/event_loop.h"
#include "base/executor.h"
#include "base/types.h"

namespace sivf {

// Closures ordered by (time, insertion order). A binary heap with removal, so
// that a cancelled timer occupies no memory. Allocates only to grow. Not
// thread-safe.
class TimerQueue {
 public:
  using TimerId = EventLoop::TimerId;

  // Returns a nonzero ID.
  TimerId AddTimer(MonotonicTime time, Closure closure);

  // Ignores 0 and the ID of a timer that is no longer queued.
  void CancelTimer(TimerId timer_id);

  bool IsEmpty() const { return heap_.empty(); }

  // Returns MonotonicTime::max() if the queue is empty.
  MonotonicTime GetNextTime() const {
    return heap_.empty() ? MonotonicTime::max() : heap_.front().time;
  }

  // Removes the first timer and returns its closure. Requires !IsEmpty().
  Closure PopNextTimer() { return RemoveAt(0); }

 private:
  struct HeapEntry {
    bool IsBefore(const HeapEntry& other) const {
      return time != other.time ? time < other.time : sequence < other.sequence;
    }

    MonotonicTime time;
    uint64_t sequence;
    uint32_t slot_index;
  };

  struct Slot {
    Closure closure;
    TimerId timer_id = 0;  // 0 while the slot is free.
    size_t heap_index = 0;
  };

  Closure RemoveAt(size_t heap_index);

  // Stores `entry` at the vacant `heap_index`, or above or below it.
  void SiftEntry(size_t heap_index, const HeapEntry& entry);

  std::vector<HeapEntry> heap_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  uint64_t last_sequence_ = 0;
};

}  // namespace sivf
