#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "base/types.h"

namespace sivf {

struct KeyValue {
  // See AddChecksums. A corrupt entry has an empty `value`.
  enum class Integrity : uint8_t { kVerified, kUnchecked, kCorrupt };

  bool operator==(const KeyValue&) const = default;

  std::string key;
  std::string value;
  int64_t revision = 0;  // The store's revision at the last write of `key`.
  Integrity integrity = Integrity::kVerified;
};

enum class ReadMode : uint8_t {
  // May be stale after a member of etcd was paused (etcd issue 20418).
  kReadIndex,
  // Is ordered like a write, which costs a sync on etcd's members, but adds no
  // revision. Required where a stale result would be unsafe.
  kTransaction,
};

// The subset of etcd that the cluster uses. Every write is linearizable unless
// the store has lost data. Use it on the node's event loop. Operations fail
// with Unavailable or DeadlineExceeded; a failed write may still apply.
class KeyValueStore {
 public:
  using LeaseId = int64_t;

  static constexpr size_t kMaxDeleteCount = 128;  // etcd's --max-txn-ops.

  struct RangeRequest {
    std::string key;
    bool is_prefix = false;
    ReadMode mode = ReadMode::kReadIndex;
  };

  struct Range {
    int64_t revision = 0;           // The store's revision at the read.
    std::vector<KeyValue> entries;  // In ascending key order.
  };

  // What turns the entries at an earlier revision into those at `revision`.
  struct Changes {
    int64_t revision = 0;
    // To be applied in order. A deleted key has the revision 0.
    std::vector<KeyValue> entries;
  };

  virtual ~KeyValueStore() = default;

  // Reads a long range in pages, all at one revision. Each page has as much
  // time as `deadline` leaves to the first.
  virtual Task<absl::StatusOr<Range>> ReadRange(RangeRequest request,
                                                MonotonicTime deadline) = 0;

  Task<absl::StatusOr<std::optional<KeyValue>>> ReadKey(
      std::string key, MonotonicTime deadline,
      ReadMode mode = ReadMode::kReadIndex);
  Task<absl::StatusOr<Range>> ReadPrefix(std::string prefix,
                                         MonotonicTime deadline,
                                         ReadMode mode = ReadMode::kReadIndex);

  // Writes `value` if the revision of `key` is `expected_revision`, where 0
  // means absent. Yields the new revision, or Aborted if the comparison fails.
  // The key is deleted when `lease_id` expires, unless that is 0; yields
  // NotFound if it already has.
  virtual Task<absl::StatusOr<int64_t>> CompareAndSwap(
      std::string key, int64_t expected_revision, std::string value,
      LeaseId lease_id, MonotonicTime deadline) = 0;

  // CompareAndSwap without a lease, which also yields Aborted if a key with
  // `prefix` was written after `max_revision`.
  virtual Task<absl::StatusOr<int64_t>> ComparePrefixAndSwap(
      std::string prefix, int64_t max_revision, std::string key,
      int64_t expected_revision, std::string value, MonotonicTime deadline) = 0;

  // Deletes the keys of at most kMaxDeleteCount `entries` if all still have
  // these revisions. Otherwise deletes none, and yields Aborted.
  virtual Task<absl::Status> DeleteKeys(std::vector<KeyValue> entries,
                                        MonotonicTime deadline) = 0;

  // Yields the changes of the keys with `prefix` after `revision`, once there
  // are any. They may end before the store's current revision. Yields
  // OutOfRange if the store has compacted them.
  virtual Task<absl::StatusOr<Changes>> WatchPrefix(std::string prefix,
                                                    int64_t revision,
                                                    MonotonicTime deadline) = 0;

  virtual Task<absl::StatusOr<LeaseId>> GrantLease(Duration time_to_live,
                                                   MonotonicTime deadline) = 0;

  // Yields NotFound if the lease has expired.
  virtual Task<absl::Status> RenewLease(LeaseId lease_id,
                                        MonotonicTime deadline) = 0;

  // Counts the lost connections, also those that failed no operation. The
  // store may have been replaced by an older one at each.
  virtual uint64_t GetLostConnectionCount() const = 0;
};

}  // namespace sivf
