#include "simulation/simulated_store.h"

#include <optional>
#include <utility>

#include "cluster/checksummed_store.h"
#include "rpc/pending_calls.h"

namespace sivf {

class SimulatedStore::Client final : public KeyValueStore {
 public:
  Client(SimulatedStore& store, SimulatedEventLoop& loop, HostName host)
      : store_(store), loop_(loop), host_(std::move(host)) {}

  uint64_t GetLostConnectionCount() const override {
    return store_.lost_connection_count_;
  }

  Task<absl::StatusOr<Range>> ReadRange(RangeRequest request,
                                        MonotonicTime deadline) override {
    if (request.is_prefix) ++store_.prefix_read_count_;
    return SendRequest<absl::StatusOr<Range>>(
        deadline,
        [request = std::move(request)](SimulatedStore& store, auto respond) {
          respond(store.ReadRange(request));
        });
  }

  Task<absl::StatusOr<int64_t>> CompareAndSwap(
      std::string key, int64_t expected_revision, std::string value,
      LeaseId lease_id, MonotonicTime deadline) override {
    return SendRequest<absl::StatusOr<int64_t>>(
        deadline, [entry = Entry{{std::move(key), std::move(value)}, lease_id},
                   expected_revision](SimulatedStore& store, auto respond) {
          respond(store.CompareAndSwap(entry, expected_revision));
        });
  }

  Task<absl::StatusOr<int64_t>> ComparePrefixAndSwap(
      std::string prefix, int64_t max_revision, std::string key,
      int64_t expected_revision, std::string value,
      MonotonicTime deadline) override {
    return SendRequest<absl::StatusOr<int64_t>>(
        deadline, [prefix = std::move(prefix), max_revision, expected_revision,
                   entry = Entry{{std::move(key), std::move(value)}}](
                      SimulatedStore& store, auto respond) {
          respond(store.ComparePrefixAndSwap(prefix, max_revision, entry,
                                             expected_revision));
        });
  }

  Task<absl::Status> DeleteKeys(std::vector<KeyValue> entries,
                                MonotonicTime deadline) override {
    return SendRequest<absl::Status>(
        deadline,
        [entries = std::move(entries)](SimulatedStore& store, auto respond) {
          respond(store.DeleteKeys(entries));
        });
  }

  Task<absl::StatusOr<Changes>> WatchPrefix(std::string prefix,
                                            int64_t revision,
                                            MonotonicTime deadline) override {
    const MonotonicTime expiry_time =
        store_.simulator_.GetTime() +
        ComputeCallTimeout(loop_.GetTime(), deadline);
    return SendRequest<absl::StatusOr<Changes>>(
        deadline, [prefix = std::move(prefix), revision, expiry_time](
                      SimulatedStore& store, auto respond) {
          store.AddWatch({prefix, revision, expiry_time, respond});
        });
  }

  Task<absl::StatusOr<LeaseId>> GrantLease(Duration time_to_live,
                                           MonotonicTime deadline) override {
    return SendRequest<absl::StatusOr<LeaseId>>(
        deadline, [time_to_live](SimulatedStore& store, auto respond) {
          respond(store.GrantLease(time_to_live));
        });
  }

  Task<absl::Status> RenewLease(LeaseId lease_id,
                                MonotonicTime deadline) override {
    return SendRequest<absl::Status>(
        deadline, [lease_id](SimulatedStore& store, auto respond) {
          respond(store.RenewLease(lease_id));
        });
  }

 private:
  // Calls `operation(store, respond)` when the request arrives, which may be
  // after its deadline or after this client has been destroyed.
  template <typename Result, typename Operation>
  Task<Result> SendRequest(MonotonicTime deadline, Operation operation) {
    ++store_.request_count_;
    const Promise<Result> promise(loop_);
    auto respond = [&store = store_, host = host_, promise](Result result) {
      SendMessage(store, host, [promise, result = std::move(result)] {
        promise.Resolve(result);
      });
    };
    SendMessage(store_, host_, [&store = store_, operation, respond] {
      if (store.is_available_) {
        operation(store, respond);
      } else if (store.simulator_.GetRandom().GenerateBool()) {
        respond(absl::UnavailableError("the store has no quorum"));
      }
    });
    co_return co_await promise.WaitUntil(
        deadline, absl::DeadlineExceededError(
                      "the store did not respond by the deadline"));
  }

  static void SendMessage(SimulatedStore& store, const HostName& host,
                          Closure deliver) {
    if (store.unreachable_hosts_.contains(host)) return;
    store.simulator_.ScheduleAfter(
        store.simulator_.GetRandom().GenerateDuration(store.latency_),
        std::move(deliver));
  }

  SimulatedStore& store_;
  SimulatedEventLoop& loop_;
  const HostName host_;
};

std::unique_ptr<KeyValueStore> SimulatedStore::CreateClient(
    SimulatedEventLoop& loop, HostName host) {
  return AddChecksums(std::make_unique<Client>(*this, loop, std::move(host)));
}

void SimulatedStore::SetAvailable(bool is_available) {
  if (is_available && !is_available_) RenewAllLeases();
  is_available_ = is_available;
}

void SimulatedStore::SetReachable(const HostName& host, bool is_reachable) {
  if (is_reachable) {
    unreachable_hosts_.erase(host);
  } else {
    unreachable_hosts_.insert(host);
  }
}

void SimulatedStore::RestoreImage(Image image) {
  image_ = std::move(image);
  RenewAllLeases();
}

KeyValueStore::Range SimulatedStore::ReadRange(
    const KeyValueStore::RangeRequest& request) const {
  const Image& image = request.mode == ReadMode::kReadIndex && stale_image_
                           ? *stale_image_
                           : image_;
  KeyValueStore::Range range{.revision = image.revision};
  for (auto entry = image.entries.lower_bound(request.key);
       entry != image.entries.end() &&
       (request.is_prefix ? entry->first.starts_with(request.key)
                          : entry->first == request.key);
       ++entry) {
    range.entries.push_back(entry->second.key_value);
  }
  return range;
}

absl::StatusOr<int64_t> SimulatedStore::CompareAndSwap(
    Entry entry, int64_t expected_revision) {
  const std::string key = entry.key_value.key;
  const auto current = image_.entries.find(key);
  const int64_t revision =
      current == image_.entries.end() ? 0 : current->second.key_value.revision;
  if (revision != expected_revision) {
    return absl::AbortedError(
        absl::StrFormat("key %s has revision %d, expected %d", key, revision,
                        expected_revision));
  }
  if (entry.lease_id != 0 && !image_.leases.contains(entry.lease_id)) {
    return absl::NotFoundError("the lease has expired");
  }
  image_.change_revisions[key] = ++image_.revision;
  entry.key_value.revision = image_.revision;
  image_.entries[key] = std::move(entry);
  NotifyWatches();
  return image_.revision;
}

absl::StatusOr<int64_t> SimulatedStore::ComparePrefixAndSwap(
    const std::string& prefix, int64_t max_revision, Entry entry,
    int64_t expected_revision) {
  const KeyValueStore::RangeRequest request{
      .key = prefix, .is_prefix = true, .mode = ReadMode::kTransaction};
  for (const KeyValue& stored : ReadRange(request).entries) {
    if (stored.revision > max_revision) {
      return absl::AbortedError(
          absl::StrFormat("key %s has revision %d, expected at most %d",
                          stored.key, stored.revision, max_revision));
    }
  }
  return CompareAndSwap(std::move(entry), expected_revision);
}

absl::Status SimulatedStore::DeleteKeys(const std::vector<KeyValue>& entries) {
  for (const KeyValue& entry : entries) {
    const auto current = image_.entries.find(entry.key);
    if (current == image_.entries.end() ||
        current->second.key_value.revision != entry.revision) {
      return absl::AbortedError(
          absl::StrFormat("key %s has changed", entry.key));
    }
  }
  ++image_.revision;
  for (const KeyValue& entry : entries) {
    image_.entries.erase(entry.key);
    image_.change_revisions[entry.key] = image_.revision;
  }
  NotifyWatches();
  return absl::OkStatus();
}

void SimulatedStore::AddWatch(Watch watch) {
  watches_.remove_if([&](const Watch& other) {
    return other.expiry_time < simulator_.GetTime();
  });
  if (!NotifyWatch(watch)) watches_.push_back(std::move(watch));
}

bool SimulatedStore::NotifyWatch(Watch& watch) const {
  KeyValueStore::Changes changes{.revision = image_.revision};
  for (const auto& [key, revision] : image_.change_revisions) {
    if (revision <= watch.revision || !key.starts_with(watch.prefix)) continue;
    const auto entry = image_.entries.find(key);
    changes.entries.push_back(entry != image_.entries.end()
                                  ? entry->second.key_value
                                  : KeyValue{key});
  }
  if (changes.entries.empty() || stale_image_) return false;
  watch.notify(std::move(changes));
  return true;
}

void SimulatedStore::NotifyWatches() {
  watches_.remove_if([this](Watch& watch) { return NotifyWatch(watch); });
}

KeyValueStore::LeaseId SimulatedStore::GrantLease(Duration time_to_live) {
  image_.leases[++last_lease_id_].time_to_live = time_to_live;
  RenewLease(last_lease_id_).IgnoreError();
  return last_lease_id_;
}

absl::Status SimulatedStore::RenewLease(KeyValueStore::LeaseId lease_id) {
  const auto entry = image_.leases.find(lease_id);
  if (entry == image_.leases.end()) {
    return absl::NotFoundError("the lease has expired");
  }
  Lease& lease = entry->second;
  lease.expiry_time = simulator_.GetTime() + lease.time_to_live;
  simulator_.ScheduleAfter(lease.time_to_live,
                           [this, lease_id] { ExpireLease(lease_id); });
  return absl::OkStatus();
}

void SimulatedStore::RenewAllLeases() {
  for (const auto& [lease_id, lease] : image_.leases) {
    RenewLease(lease_id).IgnoreError();
  }
}

void SimulatedStore::ExpireLease(KeyValueStore::LeaseId lease_id) {
  const auto lease = image_.leases.find(lease_id);
  if (!is_available_ || lease == image_.leases.end() ||
      lease->second.expiry_time > simulator_.GetTime()) {
    return;
  }
  image_.leases.erase(lease);
  std::erase_if(image_.entries, [&](const auto& entry) {
    if (entry.second.lease_id != lease_id) return false;
    image_.change_revisions[entry.first] = ++image_.revision;
    return true;
  });
  NotifyWatches();
}

}  // namespace sivf
