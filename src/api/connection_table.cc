#include "api/connection_table.h"

#include <utility>

#include "api/http/http_server.h"

namespace sivf {

void ConnectionTable::Entry::MarkIdle() {
  MonotonicTime expected = kBusy;
  idle_start_time_.compare_exchange_strong(expected,
                                           MonotonicTime::clock::now());
}

bool ConnectionTable::Entry::MarkBusy() {
  // Only an eviction changes the value concurrently.
  MonotonicTime expected = idle_start_time_;
  return expected != kEvicted &&
         (!is_admitted_ ||
          idle_start_time_.compare_exchange_strong(expected, kBusy));
}

bool ConnectionTable::ReserveSocket() {
  const std::lock_guard lock(mutex_);
  if (admitted_count_ + unadmitted_count_ >
      max_connection_count_ + max_connection_count_ / 2) {
    EvictOldestIdleEntry(/*is_admitted=*/false);
  }
  return entries_.size() <
         HttpLimits::kSocketsPerConnectionSlot * max_connection_count_;
}

ConnectionTable::Handle ConnectionTable::AddEntry() {
  const std::lock_guard lock(mutex_);
  ++unadmitted_count_;
  return entries_.emplace(entries_.end());
}

bool ConnectionTable::AdmitEntry(Handle entry) {
  if (entry->is_admitted_) return entry->MarkBusy();
  const std::lock_guard lock(mutex_);
  if (!entry->MarkBusy()) return false;
  if (admitted_count_ >= max_connection_count_) {
    EvictOldestIdleEntry(/*is_admitted=*/true);
  }
  if (admitted_count_ >= max_connection_count_) return false;
  --unadmitted_count_;
  ++admitted_count_;
  entry->is_admitted_ = true;
  return entry->MarkBusy();
}

void ConnectionTable::RemoveEntry(Handle entry) {
  const std::lock_guard lock(mutex_);
  if (entry->MarkBusy()) --GetCount(entry->is_admitted_);
  entries_.erase(entry);
}

void ConnectionTable::SetEvictionHandler(Handle entry,
                                         std::function<void()> handler) {
  const std::lock_guard lock(mutex_);
  entry->eviction_handler_ = std::move(handler);
}

void ConnectionTable::EvictOldestIdleEntry(bool is_admitted) {
  while (true) {
    Entry* oldest = nullptr;
    MonotonicTime oldest_time = Entry::kEvicted;
    for (Entry& entry : entries_) {
      const MonotonicTime time = entry.idle_start_time_;
      if (time < oldest_time && entry.is_admitted_ == is_admitted &&
          entry.eviction_handler_ != nullptr) {
        oldest = &entry;
        oldest_time = time;
      }
    }
    if (oldest == nullptr) return;
    if (oldest->idle_start_time_.compare_exchange_strong(oldest_time,
                                                         Entry::kEvicted)) {
      --GetCount(is_admitted);
      return oldest->eviction_handler_();
    }
  }
}

}  // namespace sivf
