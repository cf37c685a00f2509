#include "cluster/cluster_directory.h"

#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

#include "base/async.h"
#include "base/logging.h"
#include "cluster/cluster_keys.h"

namespace sivf {
namespace {

// Survives five missed renewals, such as during an election in the store.
constexpr Duration kLeaseTimeToLive = 3s;
constexpr Duration kLeaseRenewalInterval = 500ms;
constexpr Duration kStoreTimeout = 2s;
constexpr Duration kRetryDelay = 50ms;
// A watch on a paused member of the store is silent, so it is replaced often.
constexpr Duration kWatchTimeout = 1s;
// Every node watches each change, so in a large cluster it waits between two
// watches, and the next one yields the changes of that time together.
constexpr Duration kWatchIntervalPerNode = 1ms;
// Only a read reveals a regression of the store. It costs the store time
// proportional to the node count, so the interval grows with that count.
constexpr Duration kReadIntervalPerNode = 200ms;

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

class StoreBackedDirectory final : public ClusterDirectory {
 public:
  StoreBackedDirectory(const NodeContext& context,
                       proto::NodeRegistration registration)
      : loop_(context.loop),
        store_(context.store),
        transport_(context.transport),
        registration_(std::move(registration)),
        read_completed_(loop_),
        state_changed_(loop_) {
    Spawn(loop_, MaintainLease());
    Spawn(loop_, FollowStore());
    Spawn(loop_, PublishMissingKeys());
  }

  std::shared_ptr<const ClusterView> GetView() const override { return view_; }

  Task<absl::Status> RefreshView(MonotonicTime deadline) override {
    // A read that has already started may miss the latest changes.
    const uint64_t read_number = started_read_count_ + 1;
    requested_read_number_ = read_number;
    if (!is_reading_) Spawn(loop_, ReadViews());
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

  void Subscribe(std::function<void()> callback) override {
    subscribers_.push_back(std::move(callback));
  }

  void SetControllerCandidacy(bool is_candidate) override {
    is_candidate_ = is_candidate;
    state_changed_.NotifyAll();
  }

  Task<absl::StatusOr<proto::CatalogEntry>> CreateCollection(
      proto::CatalogEntry entry, MonotonicTime deadline) override {
    entry.set_is_dropped(false);
    while (true) {
      SIVF_CO_RETURN_IF_ERROR(co_await RefreshView(deadline));
      if (const auto* existing = view_->FindCollection(entry.name())) {
        co_return *existing;
      }
      // Never 0, which is the value of an unset field.
      entry.set_collection_id(loop_.GenerateRandomBits() | 1);
      co_await AttemptWrite({MakeClusterKey(KeyKind::kName, entry.name()),
                             entry.SerializeAsString()},
                            deadline);
    }
  }

  Task<absl::Status> SetIntent(proto::NodeIntent intent,
                               MonotonicTime deadline) override {
    const Write write{MakeClusterKey(KeyKind::kIntent, intent.node_id()),
                      intent.SerializeAsString()};
    while (true) {
      SIVF_CO_RETURN_IF_ERROR(co_await RefreshView(deadline));
      const KeyValue* stored = FindStoredKey(write.key);
      if (stored != nullptr && stored->value == write.value) {
        co_return absl::OkStatus();
      }
      co_await AttemptWrite(write, deadline);
    }
  }

  Task<absl::Status> MarkCollectionDropped(CollectionId collection_id,
                                           MonotonicTime deadline) override {
    while (true) {
      SIVF_CO_RETURN_IF_ERROR(co_await RefreshView(deadline));
      const auto known = view_->collections.find(collection_id);
      if (known == view_->collections.end()) {
        co_return absl::NotFoundError(absl::StrFormat(
            "collection %d is not in the catalog", collection_id));
      }
      if (known->second.is_dropped()) co_return absl::OkStatus();
      proto::CatalogEntry tombstone = known->second;
      tombstone.set_is_dropped(true);
      co_await AttemptWrite(MakeCatalogWrite(tombstone), deadline);
    }
  }

 private:
  struct Write {
    std::string key;
    std::string value;
    KeyValueStore::LeaseId lease_id = 0;
  };

  static Write MakeCatalogWrite(const proto::CatalogEntry& entry) {
    return {MakeClusterKey(KeyKind::kCollection,
                           std::to_string(entry.collection_id())),
            entry.SerializeAsString()};
  }

  MonotonicTime GetStoreDeadline() const {
    return loop_.GetTime() + kStoreTimeout;
  }

  const KeyValue* FindStoredKey(const std::string& key) const {
    const auto entry =
        std::ranges::lower_bound(range_.entries, key, {}, &KeyValue::key);
    return entry != range_.entries.end() && entry->key == key ? &*entry
                                                              : nullptr;
  }

  // Applies `write` unless its key has changed since the last read. Only a new
  // read tells the outcome, because a failed write may have applied. Yields
  // true if the key is known to have changed.
  Task<bool> AttemptWrite(Write write, MonotonicTime deadline) {
    const KeyValue* stored = FindStoredKey(write.key);
    const absl::StatusOr<int64_t> revision = co_await store_.CompareAndSwap(
        std::move(write.key), stored != nullptr ? stored->revision : 0,
        std::move(write.value), write.lease_id,
        std::min(deadline, GetStoreDeadline()));
    if (!revision.ok() && !absl::IsAborted(revision.status()) &&
        loop_.GetTime() + kRetryDelay < deadline) {
      co_await SleepFor(loop_, kRetryDelay);
    }
    co_return absl::IsAborted(revision.status());
  }

  // Performs the requested reads one at a time, so that views never go back.
  Task<> ReadViews() {
    is_reading_ = true;
    while (completed_read_number_ < requested_read_number_) {
      const uint64_t read_number = ++started_read_count_;
      absl::StatusOr<KeyValueStore::Range> range = co_await store_.ReadPrefix(
          std::string(kClusterKeyPrefix), GetStoreDeadline());
      if (!range.ok() && last_read_status_.ok()) {
        LogWarning("cannot read the cluster's state, retrying: %s",
                   range.status().message());
      }
      last_read_status_ = range.status();
      if (!range.ok()) {
        co_await SleepFor(loop_, kRetryDelay);
        continue;
      }
      ApplyRange(*std::move(range));
      completed_read_number_ = read_number;
      read_completed_.NotifyAll();
    }
    is_reading_ = false;
  }

  void ApplyRange(KeyValueStore::Range range) {
    if (range.revision < range_.revision) {
      LogError("the store lost data: its revision fell from %d to %d",
               range_.revision, range.revision);
    }
    const bool is_changed = view_ == nullptr || range.entries != range_.entries;
    range_ = std::move(range);
    if (!is_changed) return;
    ClusterView view = ParseClusterView(range_.entries);
    lost_collection_ids_.clear();
    if (view_ != nullptr)
      lost_collection_ids_ = RetainLostEntries(*view_, view);
    view_ = std::make_shared<const ClusterView>(std::move(view));
    for (const auto& [node_id, member] : view_->members) {
      transport_.SetAddress(node_id, member.registration.rpc_address());
    }
    state_changed_.NotifyAll();
    for (const auto& subscriber : subscribers_) subscriber();
  }

  int64_t GetNodeCount() const { return std::ssize(view_->members); }

  Task<> FollowStore() {
    while (true) {
      (co_await RefreshView(MonotonicTime::max())).IgnoreError();
      // The random part spreads the reads of nodes that started together.
      const Duration interval = kReadIntervalPerNode * (GetNodeCount() + 1);
      const MonotonicTime next_read_time =
          loop_.GetTime() + interval / 2 +
          Duration(loop_.GenerateRandomBits() % interval.count());
      absl::Status status;
      while (!absl::IsOutOfRange(status) && loop_.GetTime() < next_read_time) {
        status = co_await ApplyNextChanges();
        if (absl::IsDeadlineExceeded(status)) continue;
        co_await SleepFor(loop_, (kWatchIntervalPerNode * GetNodeCount()) +
                                     (status.ok() ? 0ms : kRetryDelay));
      }
    }
  }

  Task<absl::Status> ApplyNextChanges() {
    const int64_t revision = range_.revision;
    SIVF_CO_ASSIGN_OR_RETURN(
        KeyValueStore::Changes changes,
        co_await store_.WatchPrefix(std::string(kClusterKeyPrefix), revision,
                                    loop_.GetTime() + kWatchTimeout));
    // The result of a read in progress may be older than `changes`.
    if (is_reading_) co_await read_completed_.WaitUntil(GetStoreDeadline());
    if (!is_reading_ && range_.revision == revision) {
      ApplyRange(ApplyChanges(range_, std::move(changes)));
    }
    co_return absl::OkStatus();
  }

  Task<> MaintainLease() {
    while (true) {
      const absl::StatusOr<KeyValueStore::LeaseId> lease_id =
          co_await store_.GrantLease(kLeaseTimeToLive, GetStoreDeadline());
      if (!lease_id.ok()) {
        co_await SleepFor(loop_, kRetryDelay);
        continue;
      }
      lease_id_ = *lease_id;
      state_changed_.NotifyAll();
      absl::Status status;
      while (!absl::IsNotFound(status)) {
        co_await SleepFor(loop_,
                          status.ok() ? kLeaseRenewalInterval : kRetryDelay);
        status = co_await store_.RenewLease(lease_id_, GetStoreDeadline());
      }
      LogWarning("the lease of node %s expired, registering again",
                 registration_.node_id());
      lease_id_ = 0;
    }
  }

  // Returns the next write that the store needs from this node, if any.
  std::optional<Write> FindMissingWrite() const {
    if (view_ == nullptr) return std::nullopt;
    if (!lost_collection_ids_.empty()) {
      return MakeCatalogWrite(view_->collections.at(lost_collection_ids_[0]));
    }
    const NodeId& node_id = registration_.node_id();
    std::vector<Write> writes = {{MakeClusterKey(KeyKind::kMember, node_id),
                                  registration_.SerializeAsString()}};
    if (lease_id_ != 0) {
      // These also replace the keys of this node's previous process.
      const std::string holder = EncodeLeaseHolder(node_id, lease_id_);
      writes.push_back(
          {MakeClusterKey(KeyKind::kLiveness, node_id), holder, lease_id_});
      const NodeId& controller = view_->controller_node_id;
      if (registration_.is_controller() &&
          (controller == node_id || (controller.empty() && is_candidate_))) {
        // A holder without a node ID starts an election.
        writes.push_back(
            {MakeClusterKey(KeyKind::kController, ""),
             is_candidate_ ? holder : EncodeLeaseHolder("", lease_id_),
             lease_id_});
      }
    }
    for (const Write& write : writes) {
      const KeyValue* stored = FindStoredKey(write.key);
      if (stored == nullptr || stored->value != write.value) return write;
    }
    return std::nullopt;
  }

  // Registers the node, runs for controller and restores lost catalog entries.
  Task<> PublishMissingKeys() {
    while (true) {
      if (std::optional<Write> write = FindMissingWrite()) {
        const int64_t revision = range_.revision;
        const bool is_outdated =
            co_await AttemptWrite(*std::move(write), MonotonicTime::max());
        // The losers of an election must not all read: the watch informs them.
        if (is_outdated &&
            (range_.revision != revision ||
             co_await state_changed_.WaitUntil(GetStoreDeadline()))) {
          continue;
        }
        (co_await RefreshView(MonotonicTime::max())).IgnoreError();
      } else {
        co_await state_changed_.WaitUntil(MonotonicTime::max());
      }
    }
  }

  EventLoop& loop_;
  KeyValueStore& store_;
  Transport& transport_;
  const proto::NodeRegistration registration_;
  std::deque<std::function<void()>> subscribers_;

  KeyValueStore::Range range_;  // The last read, and later changes.
  std::shared_ptr<const ClusterView> view_;
  // The entries of `view_` that `range_` lacks, or has without the tombstone.
  std::vector<CollectionId> lost_collection_ids_;
  KeyValueStore::LeaseId lease_id_ = 0;
  bool is_candidate_ = true;

  bool is_reading_ = false;
  uint64_t started_read_count_ = 0;
  uint64_t requested_read_number_ = 0;
  uint64_t completed_read_number_ = 0;
  absl::Status last_read_status_;
  Notifier read_completed_;
  Notifier state_changed_;  // For `view_`, `lease_id_` and `is_candidate_`.
};

}  // namespace

const proto::CatalogEntry* ClusterView::FindCollection(
    const std::string& name) const {
  for (const auto& [collection_id, entry] : collections) {
    if (!entry.is_dropped() && entry.name() == name) return &entry;
  }
  return nullptr;
}

bool ClusterView::IsLive(const NodeId& node_id) const {
  const auto member = members.find(node_id);
  return member != members.end() && member->second.is_live;
}

std::unique_ptr<ClusterDirectory> ClusterDirectory::Start(
    const NodeContext& context, proto::NodeRegistration registration) {
  return std::make_unique<StoreBackedDirectory>(context,
                                                std::move(registration));
}

}  // namespace sivf
