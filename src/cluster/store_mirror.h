#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/async.h"
#include "cluster/key_value_store.h"
#include "cluster/store_intervals.h"

namespace sivf {

inline constexpr Duration kStoreTimeout = 2s;
inline constexpr Duration kStoreRetryDelay = 50ms;

// A copy of the store's keys with kClusterKeyPrefix, which a watch and periodic
// reads keep current. Use it on the node's event loop.
class StoreMirror {
 public:
  struct Write {
    std::string key;
    std::string value;
    KeyValueStore::LeaseId lease_id = 0;
    // Unless empty, a write of any key with this prefix counts as a change of
    // `key`. Requires that `lease_id` is 0.
    std::string compared_prefix;
    bool is_deletion = false;  // Ignores all fields but `key`.
  };

  StoreMirror(EventLoop& loop, KeyValueStore& store, StoreIntervals intervals);

  // Returns kStoreRetryDelay plus a random part of `spread`.
  Duration ChooseRetryDelay(Duration spread) const;

  const StoreIntervals& GetIntervals() const { return intervals_; }

  // Follows the store, and calls `on_change` after the first read and after
  // each change of the entries. Call it once.
  void Start(std::function<void()> on_change);

  // Returns 0 before the first read.
  int64_t GetRevision() const { return range_.revision; }
  // Returns the entries in ascending key order.
  const std::vector<KeyValue>& GetEntries() const { return range_.entries; }
  const KeyValue* FindKey(const std::string& key) const;

  // Yields OK once the entries reflect every change made before this call.
  // Concurrent calls share reads.
  Task<absl::Status> Refresh(MonotonicTime deadline,
                             ReadMode mode = ReadMode::kTransaction);

  // Applies `write` unless its key has changed since the last read. Only a new
  // read tells the outcome, because a failed write may have applied. Yields
  // true if the key is known to have changed.
  Task<bool> AttemptWrite(Write write, MonotonicTime deadline);

 private:
  MonotonicTime GetStoreDeadline() const {
    return loop_.GetTime() + kStoreTimeout;
  }

  Task<absl::Status> SendWrite(Write write, MonotonicTime deadline);

  // Performs the requested reads one at a time, so that they never go back.
  Task<> ReadRanges();
  Duration ChooseReadRetryDelay(const absl::Status& error) const;
  void ApplyRange(KeyValueStore::Range range);
  int64_t GetNodeCount() const;
  Task<> FollowStore();
  Task<absl::Status> ApplyNextChanges();

  EventLoop& loop_;
  KeyValueStore& store_;
  const StoreIntervals intervals_;
  std::function<void()> on_change_;
  KeyValueStore::Range range_;  // The last read, and later changes.

  bool is_reading_ = false;
  uint64_t started_read_count_ = 0;
  uint64_t requested_read_number_ = 0;
  uint64_t requested_transaction_number_ = 0;  // The same, for kTransaction.
  uint64_t completed_read_number_ = 0;
  absl::Status last_read_status_;
  Notifier read_completed_;
};

}  // namespace sivf
