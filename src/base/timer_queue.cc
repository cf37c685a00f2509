#include "base/timer_queue.h"

#include <utility>

#include "base/status.h"

namespace sivf {
namespace {

// A timer ID holds the slot index plus one in its low bits and the sequence
// number above, which tells a slot's current timer from its earlier ones.
constexpr int kSlotBitCount = 24;
constexpr uint64_t kSlotMask = (uint64_t{1} << kSlotBitCount) - 1;

}  // namespace

TimerQueue::TimerId TimerQueue::AddTimer(MonotonicTime time, Closure closure) {
  if (free_slot_indexes_.empty()) {
    SIVF_CHECK(slots_.size() < kSlotMask);
    free_slot_indexes_.push_back(static_cast<uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const HeapEntry entry{time, ++last_sequence_, free_slot_indexes_.back()};
  free_slot_indexes_.pop_back();
  Slot& slot = slots_[entry.slot_index];
  slot.closure = std::move(closure);
  slot.timer_id = entry.sequence << kSlotBitCount | (entry.slot_index + 1);
  heap_.emplace_back();
  SiftEntry(heap_.size() - 1, entry);
  return slot.timer_id;
}

void TimerQueue::CancelTimer(TimerId timer_id) {
  const uint64_t slot_index = (timer_id & kSlotMask) - 1;
  if (slot_index < slots_.size() && slots_[slot_index].timer_id == timer_id) {
    RemoveAt(slots_[slot_index].heap_index);
  }
}

Closure TimerQueue::RemoveAt(size_t heap_index) {
  const uint32_t slot_index = heap_[heap_index].slot_index;
  const HeapEntry last = heap_.back();
  heap_.pop_back();
  if (heap_index < heap_.size()) SiftEntry(heap_index, last);
  slots_[slot_index].timer_id = 0;
  free_slot_indexes_.push_back(slot_index);
  return std::exchange(slots_[slot_index].closure, nullptr);
}

void TimerQueue::SiftEntry(size_t heap_index, const HeapEntry& entry) {
  const auto fill_vacancy = [&](const HeapEntry& moved) {
    heap_[heap_index] = moved;
    slots_[moved.slot_index].heap_index = heap_index;
  };
  while (heap_index > 0) {
    const size_t parent = (heap_index - 1) / 2;
    if (!entry.IsBefore(heap_[parent])) break;
    fill_vacancy(heap_[parent]);
    heap_index = parent;
  }
  for (size_t child = (2 * heap_index) + 1; child < heap_.size();
       child = (2 * heap_index) + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].IsBefore(heap_[child])) {
      ++child;
    }
    if (!heap_[child].IsBefore(entry)) break;
    fill_vacancy(heap_[child]);
    heap_index = child;
  }
  fill_vacancy(entry);
}

}  // namespace sivf
