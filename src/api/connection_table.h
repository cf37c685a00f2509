#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <list>
#include <mutex>

#include "base/types.h"

namespace sivf {

// The connections of a server. A connection takes a slot when it is admitted.
// At the limit, it takes that of the one that has been idle for the longest
// time, and is refused only if none is idle. Connections without a slot can be
// evicted at any time, oldest first, and displace only each other. Thread-safe.
class ConnectionTable {
 public:
  // The state of one connection. Its transitions take no lock.
  class Entry {
   public:
    bool IsAdmitted() const { return is_admitted_; }

    // Permits the eviction. A new entry is idle and not admitted.
    void MarkIdle();

    // Prevents the eviction of an admitted entry. Returns false if the entry's
    // eviction has begun.
    [[nodiscard]] bool MarkBusy();

   private:
    friend class ConnectionTable;

    static constexpr MonotonicTime kBusy = MonotonicTime::max();
    static constexpr MonotonicTime kEvicted = kBusy - Duration(1);

    bool is_admitted_ = false;  // Changed by its connection, under `mutex_`.
    std::atomic<MonotonicTime> idle_start_time_ = MonotonicTime::clock::now();
    std::function<void()> eviction_handler_;
  };
  using Handle = std::list<Entry>::iterator;

  explicit ConnectionTable(size_t max_connection_count)
      : max_connection_count_(max_connection_count) {}

  // Evicts the connection without a slot that a further one displaces. Returns
  // whether that one may be added, since the sockets of refused and evicted
  // connections are bounded too. Call this and AddEntry on one thread.
  [[nodiscard]] bool ReserveSocket();

  Handle AddEntry();

  // Gives `entry` a slot unless it has one, and marks it busy. Returns false if
  // no slot is free or idle, or if its eviction has begun.
  [[nodiscard]] bool AdmitEntry(Handle entry);

  void RemoveEntry(Handle entry);

  // `handler` must start to close the connection. It runs on any thread, at
  // most once, and must not call the table. An entry needs one to be evicted.
  void SetEvictionHandler(Handle entry, std::function<void()> handler);

 private:
  // Requires `mutex_`.
  void EvictOldestIdleEntry(bool is_admitted);
  size_t& GetCount(bool is_admitted) {
    return is_admitted ? admitted_count_ : unadmitted_count_;
  }

  const size_t max_connection_count_;
  std::mutex mutex_;
  std::list<Entry> entries_;
  // These exclude the evicted entries.
  size_t admitted_count_ = 0;
  size_t unadmitted_count_ = 0;
};

}  // namespace sivf
