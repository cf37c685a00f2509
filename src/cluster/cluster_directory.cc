#include "cluster/cluster_directory.h"

#include <deque>
#include <utility>
#include <vector>

#include "base/async.h"
#include "base/logging.h"
#include "cluster/catalog.h"
#include "cluster/cluster_keys.h"
#include "cluster/store_mirror.h"

namespace sivf {
namespace {

// Survives five missed renewals, such as during an election in the store.
constexpr Duration kLeaseTimeToLive = 3s;
constexpr Duration kLeaseRenewalInterval = 500ms;
class StoreBackedDirectory final : public ClusterDirectory {
 public:
  StoreBackedDirectory(const NodeContext& context,
                       proto::NodeRegistration registration)
      : loop_(context.loop),
        store_(context.store),
        transport_(context.transport),
        registration_(std::move(registration)),
        state_changed_(loop_),
        mirror_(loop_, store_),
        catalog_(context, mirror_,
                 std::bind_front(&StoreBackedDirectory::PublishView, this)) {
    Spawn(loop_, MaintainLease());
    Spawn(loop_, PublishMissingKeys());
  }

  std::shared_ptr<const ClusterView> GetView() const override { return view_; }

  Task<absl::Status> RefreshView(MonotonicTime deadline) override {
    return catalog_.Refresh(deadline);
  }

  void Subscribe(std::function<void()> callback) override {
    subscribers_.push_back(std::move(callback));
  }

  void SetControllerCandidacy(bool is_candidate) override {
    is_candidate_ = is_candidate;
    state_changed_.NotifyAll();
  }

  Catalog& GetCatalog() override { return catalog_; }

 private:
  using Write = StoreMirror::Write;

  MonotonicTime GetStoreDeadline() const {
    return loop_.GetTime() + kStoreTimeout;
  }

  void PublishView(ClusterView view) {
    view_ = std::make_shared<const ClusterView>(std::move(view));
    for (const auto& [node_id, member] : view_->members) {
      transport_.SetAddress(node_id, member.registration.rpc_address());
    }
    state_changed_.NotifyAll();
    for (const auto& subscriber : subscribers_) subscriber();
  }

  Task<> MaintainLease() {
    while (true) {
      const absl::StatusOr<KeyValueStore::LeaseId> lease_id =
          co_await store_.GrantLease(kLeaseTimeToLive, GetStoreDeadline());
      if (!lease_id.ok()) {
        co_await SleepFor(loop_, kStoreRetryDelay);
        continue;
      }
      lease_id_ = *lease_id;
      state_changed_.NotifyAll();
      absl::Status status;
      while (!absl::IsNotFound(status)) {
        co_await SleepFor(
            loop_, status.ok() ? kLeaseRenewalInterval : kStoreRetryDelay);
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
      const KeyValue* stored = mirror_.FindKey(write.key);
      if (stored == nullptr || stored->value != write.value) return write;
    }
    return std::nullopt;
  }

  // Registers the node and runs for controller.
  Task<> PublishMissingKeys() {
    while (true) {
      if (std::optional<Write> write = FindMissingWrite()) {
        const int64_t revision = mirror_.GetRevision();
        const bool is_outdated = co_await mirror_.AttemptWrite(
            *std::move(write), MonotonicTime::max());
        // The losers of an election must not all read: the watch informs them.
        if (is_outdated &&
            (mirror_.GetRevision() != revision ||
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

  std::shared_ptr<const ClusterView> view_;
  KeyValueStore::LeaseId lease_id_ = 0;
  bool is_candidate_ = true;

  Notifier state_changed_;  // For `view_`, `lease_id_` and `is_candidate_`.
  StoreMirror mirror_;
  Catalog catalog_;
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
