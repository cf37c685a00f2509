#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "absl/functional/any_invocable.h"
#include "base/async.h"
#include "cluster/key_value_store.h"
#include "simulation/simulated_network.h"
#include "simulation/simulator.h"

namespace sivf {

// An in-memory replacement for an etcd cluster.
class SimulatedStore {
 public:
  struct Entry {
    KeyValue key_value;
    KeyValueStore::LeaseId lease_id = 0;
  };

  struct Lease {
    Duration time_to_live;
    MonotonicTime expiry_time;
  };

  // The store's whole contents.
  struct Image {
    int64_t revision = 1;
    std::map<std::string, Entry> entries;
    // The revision of the last write or deletion of each key.
    std::map<std::string, int64_t> change_revisions;
    std::map<KeyValueStore::LeaseId, Lease> leases;
  };

  explicit SimulatedStore(Simulator& simulator) : simulator_(simulator) {}

  // Returns the client for the process on `host` that runs on `loop`.
  std::unique_ptr<KeyValueStore> CreateClient(SimulatedEventLoop& loop,
                                              HostName host);

  // Sets the delay of each request and of each response.
  void SetLatency(DurationRange latency) { latency_ = latency; }

  // During an outage, operations fail or time out and no lease expires. As in
  // etcd, its end renews all leases.
  void SetAvailable(bool is_available);

  // Loses the requests and responses of `host` while it is unreachable.
  void SetReachable(const HostName& host, bool is_reachable);
  void MakeAllNodesReachable() { unreachable_hosts_.clear(); }

  // Restoring an earlier image, or Image{}, makes the revision regress.
  const Image& GetImage() const { return image_; }
  void RestoreImage(Image image);

  // Serves reads with ReadMode::kReadIndex from `image`, and delays all watch
  // events, until the argument is nullopt.
  void SetStaleImage(std::optional<Image> image) {
    stale_image_ = std::move(image);
  }

  // Makes each client count a lost connection. No operation fails.
  void CloseConnections() { ++lost_connection_count_; }

  // Returns the number of requests so far.
  uint64_t GetRequestCount() const { return request_count_; }
  // Returns the number of those that read a whole prefix.
  uint64_t GetPrefixReadCount() const { return prefix_read_count_; }

 private:
  class Client;

  struct Watch {
    std::string prefix;
    int64_t revision = 0;
    MonotonicTime expiry_time;
    absl::AnyInvocable<void(KeyValueStore::Changes)> notify;
  };

  KeyValueStore::Range ReadRange(
      const KeyValueStore::RangeRequest& request) const;
  absl::StatusOr<int64_t> CompareAndSwap(Entry entry,
                                         int64_t expected_revision);
  absl::StatusOr<int64_t> ComparePrefixAndSwap(const std::string& prefix,
                                               int64_t max_revision,
                                               Entry entry,
                                               int64_t expected_revision);
  absl::Status DeleteKeys(const std::vector<KeyValue>& entries);
  void AddWatch(Watch watch);
  // Returns false, and does not notify, if there is no change for `watch`.
  bool NotifyWatch(Watch& watch) const;
  void NotifyWatches();
  KeyValueStore::LeaseId GrantLease(Duration time_to_live);
  absl::Status RenewLease(KeyValueStore::LeaseId lease_id);
  void RenewAllLeases();
  void ExpireLease(KeyValueStore::LeaseId lease_id);

  Simulator& simulator_;
  Image image_;
  std::optional<Image> stale_image_;
  std::list<Watch> watches_;
  DurationRange latency_ = {200us, 2ms};
  bool is_available_ = true;
  std::set<HostName> unreachable_hosts_;
  KeyValueStore::LeaseId last_lease_id_ = 0;
  uint64_t lost_connection_count_ = 0;
  uint64_t request_count_ = 0;
  uint64_t prefix_read_count_ = 0;
};

}  // namespace sivf
