#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <list>
#include <mutex>

#include "base/types.h"

namespace sivf {

// The connections of a server. At the limit, a new connection takes the slot of
// the one that has been idle for the longest time, and is refused only if none
// is idle. Thread-safe.
class ConnectionTable {
 public:
  // The state of one connection. Its transitions take no lock.
  class Entry {
   public:
    explicit Entry(bool is_admitted) : is_admitted_(is_admitted) {}

    bool IsAdmitted() const { return is_admitted_; }

    // Permits the eviction. A new entry is idle.
    void MarkIdle();

    // Prevents the eviction. Returns false if that has begun.
    [[nodiscard]] bool MarkBusy();

   private:
    friend class ConnectionTable;

    static constexpr MonotonicTime kBusy = MonotonicTime::max();
    static constexpr MonotonicTime kEvicted = kBusy - Duration(1);

    const bool is_admitted_;
    std::atomic<MonotonicTime> idle_start_time_ = MonotonicTime::clock::now();
    std::function<void()> eviction_handler_;
  };
  using Handle = std::list<Entry>::iterator;

  explicit ConnectionTable(size_t max_connection_count)
      : max_connection_count_(max_connection_count) {}

  // Evicts the idle connections that a further one displaces. Returns whether
  // that one may be added, since the sockets of refused and evicted connections
  // are bounded too. Call this and AddEntry on one thread.
  [[nodiscard]] bool ReserveSocket();

  Handle AddEntry();
  void RemoveEntry(Handle entry);

  // `handler` must start to close the connection. It runs on any thread, at
  // most once, and must not call the table. An entry needs one to be evicted.
  void SetEvictionHandler(Handle entry, std::function<void()> handler);

 private:
  // Requires `mutex_`.
  void EvictOldestIdleEntry(bool is_admitted);
  size_t& GetCount(bool is_admitted) {
    return is_admitted ? admitted_count_ : refused_count_;
  }

  const size_t max_connection_count_;
  std::mutex mutex_;
  std::list<Entry> entries_;
  // These exclude the evicted entries.
  size_t admitted_count_ = 0;
  size_t refused_count_ = 0;
};

}  // namespace sivf
