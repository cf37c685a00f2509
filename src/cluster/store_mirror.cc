#include "cluster/store_mirror.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "cluster/cluster_keys.h"

namespace sivf {
namespace {

// Only a read reveals a regression of the store. It costs the store time
// proportional to the node count and the key count, so the interval grows with
// both.
constexpr Duration kReadIntervalPerNode = 200ms;
constexpr Duration kReadIntervalPerKey = 10ms;
// The store still executes a read that has timed out, so immediate retries by
// many nodes would keep it overloaded.
constexpr Duration kRetrySpreadPerNode = 25ms;
constexpr int64_t kMaxUnspreadNodeCount = 16;

KeyValueStore::Range ApplyChanges(KeyValueStore::Range range,
                                  KeyValueStore::Changes changes) {
  range.revision = changes.revision;
  for (KeyValue& change : changes.entries) {
    auto entry =
        std::ranges::lower_bound(range.entries, change.key, {}, &KeyValue::key);
    if (entry != range.entries.end() && entry->key == change.key) {
      entry = range.entries.erase(entry);
    }
    if (change.revision != 0) range.entries.insert(entry, std::move(change));
  }
  return range;
}

}  // namespace

StoreMirror::StoreMirror(EventLoop& loop, KeyValueStore& store,
                         StoreIntervals intervals)
    : loop_(loop),
      store_(store),
      intervals_(intervals),
      read_completed_(loop) {}

void StoreMirror::Start(std::function<void()> on_change) {
  on_change_ = std::move(on_change);
  Spawn(loop_, FollowStore());
}

Task<absl::Status> StoreMirror::Refresh(MonotonicTime deadline, ReadMode mode) {
  // A read that has already started may miss the latest changes.
  const uint64_t read_number = started_read_count_ + 1;
  requested_read_number_ = read_number;
  if (mode == ReadMode::kTransaction) {
    requested_transaction_number_ = read_number;
  }
  if (!is_reading_) Spawn(loop_, ReadRanges());
  while (completed_read_number_ < read_number) {
    if (!co_await read_completed_.WaitUntil(deadline)) {
      co_return AddContext(last_read_status_.ok()
                               ? absl::DeadlineExceededError("no response")
                               : last_read_status_,
                           "cannot read the cluster's catalog");
    }
  }
  co_return absl::OkStatus();
}

const KeyValue* StoreMirror::FindKey(const std::string& key) const {
  const auto entry =
      std::ranges::lower_bound(range_.entries, key, {}, &KeyValue::key);
  return entry != range_.entries.end() && entry->key == key ? &*entry : nullptr;
}

Task<bool> StoreMirror::AttemptWrite(Write write, MonotonicTime deadline) {
  const absl::Status status = co_await SendWrite(
      std::move(write), std::min(deadline, GetStoreDeadline()));
  if (!status.ok() && !absl::IsAborted(status) &&
      loop_.GetTime() + kStoreRetryDelay < deadline) {
    co_await SleepFor(loop_,
                      std::min(ChooseRetryDelay(intervals_.min_retry_spread),
                               deadline - loop_.GetTime()));
  }
  co_return absl::IsAborted(status);
}

Task<absl::Status> StoreMirror::SendWrite(Write write, MonotonicTime deadline) {
  const KeyValue* stored = FindKey(write.key);
  const int64_t revision = stored != nullptr ? stored->revision : 0;
  if (write.is_deletion) {
    const std::vector<KeyValue> keys = {{write.key, "", revision}};
    co_return co_await store_.DeleteKeys(keys, deadline);
  }
  Task<absl::StatusOr<int64_t>> swap =
      write.compared_prefix.empty()
          ? store_.CompareAndSwap(std::move(write.key), revision,
                                  std::move(write.value), write.lease_id,
                                  deadline)
          : store_.ComparePrefixAndSwap(std::move(write.compared_prefix),
                                        GetRevision(), std::move(write.key),
                                        revision, std::move(write.value),
                                        deadline);
  co_return (co_await swap).status();
}

Task<> StoreMirror::ReadRanges() {
  is_reading_ = true;
  while (completed_read_number_ < requested_read_number_) {
    const uint64_t read_number = ++started_read_count_;
    const ReadMode mode = completed_read_number_ < requested_transaction_number_
                              ? ReadMode::kTransaction
                              : ReadMode::kReadIndex;
    absl::StatusOr<KeyValueStore::Range> range = co_await store_.ReadPrefix(
        std::string(kClusterKeyPrefix), GetStoreDeadline(), mode);
    // Only a transaction tells a rollback from a stale read.
    if (range.ok() && range->revision < range_.revision &&
        mode == ReadMode::kReadIndex) {
      requested_transaction_number_ = read_number + 1;
      continue;
    }
    if (!range.ok() && last_read_status_.ok()) {
      LogWarning("cannot read the cluster's state, retrying: %s",
                 range.status().message());
    }
    last_read_status_ = range.status();
    if (!range.ok()) {
      co_await SleepFor(loop_, ChooseReadRetryDelay(range.status()));
      continue;
    }
    ApplyRange(*std::move(range));
    completed_read_number_ = read_number;
    read_completed_.NotifyAll();
  }
  is_reading_ = false;
}

Duration StoreMirror::ChooseReadRetryDelay(const absl::Status& error) const {
  const int64_t node_count =
      absl::IsDeadlineExceeded(error) ? GetNodeCount() : 0;
  return ChooseRetryDelay(
      std::max(intervals_.min_retry_spread,
               kRetrySpreadPerNode *
                   (node_count > kMaxUnspreadNodeCount ? node_count : 0)));
}

Duration StoreMirror::ChooseRetryDelay(Duration spread) const {
  if (spread == Duration::zero()) return kStoreRetryDelay;
  return kStoreRetryDelay +
         Duration(loop_.GenerateRandomBits() % spread.count());
}

void StoreMirror::ApplyRange(KeyValueStore::Range range) {
  if (range.revision < range_.revision) {
    LogError("the store lost data: its revision fell from %d to %d",
             range_.revision, range.revision);
  }
  const bool is_changed =
      range_.revision == 0 || range.entries != range_.entries;
  range_ = std::move(range);
  if (is_changed) on_change_();
}

int64_t StoreMirror::GetNodeCount() const {
  const std::string prefix = MakeClusterKey(KeyKind::kMember, "");
  return std::ranges::count_if(range_.entries, [&](const KeyValue& entry) {
    return entry.key.starts_with(prefix);
  });
}

Task<> StoreMirror::FollowStore() {
  while (true) {
    (co_await Refresh(MonotonicTime::max(), ReadMode::kReadIndex))
        .IgnoreError();
    // The random part spreads the reads of nodes that started together.
    const Duration interval =
        (kReadIntervalPerNode * (GetNodeCount() + 1)) +
        (kReadIntervalPerKey * std::ssize(range_.entries));
    const MonotonicTime next_read_time =
        loop_.GetTime() + interval / 2 +
        Duration(loop_.GenerateRandomBits() % interval.count());
    absl::Status status;
    while (!absl::IsOutOfRange(status) && loop_.GetTime() < next_read_time) {
      status = co_await ApplyNextChanges();
      if (absl::IsDeadlineExceeded(status)) continue;
      co_await SleepFor(loop_,
                        (intervals_.watch_delay_per_node * GetNodeCount()) +
                            (status.ok() ? 0ms : kStoreRetryDelay));
    }
  }
}

Task<absl::Status> StoreMirror::ApplyNextChanges() {
  const int64_t revision = range_.revision;
  SIVF_CO_ASSIGN_OR_RETURN(
      KeyValueStore::Changes changes,
      co_await store_.WatchPrefix(std::string(kClusterKeyPrefix), revision,
                                  loop_.GetTime() + intervals_.watch_timeout));
  // The result of a read in progress may be older than `changes`.
  if (is_reading_) co_await read_completed_.WaitUntil(GetStoreDeadline());
  if (!is_reading_ && range_.revision == revision) {
    ApplyRange(ApplyChanges(range_, std::move(changes)));
  }
  co_return absl::OkStatus();
}

}  // namespace sivf
