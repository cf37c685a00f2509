#include "cluster/cluster_directory.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "base/async.h"
#include "base/logging.h"
#include "base/state_version.h"
#include "cluster/catalog.h"
#include "cluster/cluster_keys.h"
#include "cluster/registration_claim.h"
#include "cluster/release_check.h"
#include "cluster/store_mirror.h"
#include "rpc/serialization.h"

namespace sivf {
namespace {

// How often a node without a lease or a view checks the cause.
constexpr Duration kCheckInterval = 500ms;

// Responds with the registration that the recipient knows for the node of the
// request, or an empty one.
constexpr Method<proto::NodeRegistration, proto::NodeRegistration>
    kGetRegistration{{201}};

class StoreBackedDirectory final : public ClusterDirectory {
 public:
  StoreBackedDirectory(const NodeContext& context,
                       proto::NodeRegistration registration)
      : loop_(context.loop),
        store_(context.store),
        transport_(context.transport),
        stop_process_(context.stop_process),
        claim_(std::move(registration), loop_.GenerateRandomBits()),
        registration_(claim_.GetRegistration()),
        state_changed_(loop_),
        mirror_(loop_, store_, GetStoreIntervals(registration_)),
        catalog_(context, mirror_,
                 std::bind_front(&StoreBackedDirectory::ClaimNodeId, this),
                 std::bind_front(&StoreBackedDirectory::HandleView, this)) {
    context.GetRpc().Serve(
        kGetRegistration,
        std::bind_front(&StoreBackedDirectory::GetRegistration, this));
    Spawn(loop_, StopIfRefused());
    Spawn(loop_, AskMembersForSuccessor());
    Spawn(loop_, MaintainLease());
    Spawn(loop_, PublishMissingKeys());
  }

  std::shared_ptr<const ClusterView> GetView() const override { return view_; }

  Task<absl::Status> RefreshView(MonotonicTime deadline) override {
    SIVF_CO_RETURN_IF_ERROR(co_await catalog_.Refresh(deadline));
    while (view_ == nullptr) {
      if (!co_await state_changed_.WaitUntil(deadline)) {
        co_return absl::UnavailableError(
            absl::StrFormat("this process has not registered as node %s",
                            registration_.node_id()));
      }
    }
    co_return absl::OkStatus();
  }

  bool IsReplacement() const override { return claim_.IsReplacement(); }

  bool IsStoreAvailable() const override {
    return lease_id_ != 0 &&
           loop_.GetTime() <
               renewal_time_ + mirror_.GetIntervals().GetMaxRenewalGap();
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

  Catalog::ClaimState ClaimNodeId(const ClusterView& stored) {
    claim_.SetDirectoryId(catalog_.GetDirectoryId());
    claim_.SupersedeGeneration(catalog_.GetLostGeneration());
    const NodeId& node_id = registration_.node_id();
    if (!claim_.IsClaimed()) {
      max_abandoned_lease_duration_ = stored.GetMaxAbandonedLeaseDuration();
      release_status_ = CheckReleases(stored, node_id);
      if (!release_status_.ok()) return Catalog::ClaimState::kRefused;
    }
    const auto member = stored.members.find(node_id);
    StopOnError(claim_.HandleStoredRegistration(
        member == stored.members.end() ? proto::NodeRegistration()
                                       : member->second.registration,
        stored.IsLive(node_id), catalog_.GetSavedGeneration()));
    // Nodes that review their catalog files find each other by registrations.
    state_changed_.NotifyAll();
    if (!claim_.IsClaimed()) return Catalog::ClaimState::kRefused;
    if (member != stored.members.end() &&
        member->second.registration.incarnation_id() ==
            registration_.incarnation_id()) {
      return Catalog::ClaimState::kStored;
    }
    claim_.SetClusterId(catalog_.GetClusterId());
    return Catalog::ClaimState::kClaimed;
  }

  // Withholds `view` unless this process has the node ID, so that no other one
  // opens a log, acts as the controller or becomes ready.
  void HandleView(ClusterView view) {
    state_changed_.NotifyAll();
    if (claim_.IsEffective() && !is_stopped_) PublishView(std::move(view));
  }

  void StopOnError(const absl::Status& status) {
    if (!status.ok() && !std::exchange(is_stopped_, true))
      stop_process_(status);
  }

  // Stops this process if the lease of another one outlasts
  // `max_abandoned_lease_duration_`, with the store available throughout.
  Task<> StopIfRefused() {
    MonotonicTime refusal_time = MonotonicTime::max();
    while (true) {
      co_await SleepFor(loop_, kCheckInterval);
      if (claim_.IsClaimed()) co_return;
      const MonotonicTime now = loop_.GetTime();
      // The mirror has no revision before the catalog starts it.
      if (mirror_.GetRevision() == 0 ||
          !(co_await mirror_.Refresh(now + 2 * kCheckInterval)).ok()) {
        refusal_time = MonotonicTime::max();
      } else if (now >= refusal_time && !claim_.IsClaimed()) {
        co_return StopOnError(release_status_.ok() ? claim_.MakeRefusal()
                                                   : release_status_);
      } else {
        refusal_time =
            std::min(refusal_time, now + max_abandoned_lease_duration_);
      }
    }
  }

  Task<absl::StatusOr<proto::NodeRegistration>> GetRegistration(
      proto::NodeRegistration request, MonotonicTime /*deadline*/) const {
    if (view_ == nullptr || !view_->members.contains(request.node_id())) {
      co_return proto::NodeRegistration();
    }
    co_return view_->members.at(request.node_id()).registration;
  }

  // A process that cannot renew its lease may have been replaced, and only the
  // other nodes can tell it.
  Task<> AskMembersForSuccessor() {
    while (true) {
      co_await SleepFor(loop_, kCheckInterval);
      if (!claim_.WasStored() || view_ == nullptr ||
          loop_.GetTime() <
              renewal_time_ + mirror_.GetIntervals().lease_time_to_live) {
        continue;
      }
      const auto member =
          std::next(view_->members.begin(),
                    static_cast<ptrdiff_t>(loop_.GenerateRandomBits() %
                                           view_->members.size()));
      const absl::StatusOr<proto::NodeRegistration> known =
          co_await Rpc(loop_, transport_)
              .Call(member->first, kGetRegistration, registration_,
                    GetStoreDeadline());
      if (known.ok()) StopOnError(claim_.CheckNotReplaced(*known));
    }
  }

  void PublishView(ClusterView view) {
    view_ = std::make_shared<const ClusterView>(std::move(view));
    for (const auto& [node_id, member] : view_->members) {
      transport_.SetAddress(node_id, member.registration.rpc_address());
    }
    for (const auto& subscriber : subscribers_) subscriber();
  }

  Duration ChooseLeaseRetryDelay() const {
    const StoreIntervals& intervals = mirror_.GetIntervals();
    return mirror_.ChooseRetryDelay(
        std::min(intervals.min_retry_spread, intervals.lease_renewal));
  }

  Task<> MaintainLease() {
    while (true) {
      const absl::StatusOr<KeyValueStore::LeaseId> lease_id =
          co_await store_.GrantLease(mirror_.GetIntervals().lease_time_to_live,
                                     GetStoreDeadline());
      if (!lease_id.ok()) {
        co_await SleepFor(loop_, ChooseLeaseRetryDelay());
        continue;
      }
      lease_id_ = *lease_id;
      state_changed_.NotifyAll();
      absl::Status status;
      while (!absl::IsNotFound(status)) {
        catalog_.HandleLeaseRenewal(status);
        if (status.ok()) renewal_time_ = loop_.GetTime();
        co_await SleepFor(loop_, status.ok()
                                     ? mirror_.GetIntervals().lease_renewal
                                     : ChooseLeaseRetryDelay());
        // A node with a stale view must be neither live nor the controller.
        while (view_ != nullptr && !catalog_.CheckAdmission().ok()) {
          co_await SleepFor(loop_, kCheckInterval);
        }
        status = co_await store_.RenewLease(lease_id_, GetStoreDeadline());
      }
      catalog_.HandleLeaseRenewal(status);
      LogWarning("the lease of node %s expired, registering again",
                 registration_.node_id());
      lease_id_ = 0;
    }
  }

  // Returns the next write that the store needs from this node, if any.
  std::optional<Write> FindMissingWrite() const {
    if (!claim_.IsClaimed() || is_stopped_) return std::nullopt;
    const NodeId& node_id = registration_.node_id();
    std::vector<Write> writes = {{MakeClusterKey(KeyKind::kMember, node_id),
                                  SerializeMessage(registration_).value()}};
    if (lease_id_ != 0 && view_ != nullptr && catalog_.HasCurrentView()) {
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
        (co_await mirror_.Refresh(MonotonicTime::max())).IgnoreError();
      } else {
        co_await state_changed_.WaitUntil(MonotonicTime::max());
      }
    }
  }

  EventLoop& loop_;
  KeyValueStore& store_;
  Transport& transport_;
  const std::function<void(const absl::Status&)> stop_process_;
  RegistrationClaim claim_;
  const proto::NodeRegistration& registration_;  // That of `claim_`.
  absl::Status release_status_;  // The last result of CheckReleases.
  // As of the last read before the claim.
  Duration max_abandoned_lease_duration_ =
      kDefaultStoreIntervals.GetMaxAbandonedLeaseDuration();
  bool is_stopped_ = false;
  std::deque<std::function<void()>> subscribers_;

  std::shared_ptr<const ClusterView> view_;
  KeyValueStore::LeaseId lease_id_ = 0;
  MonotonicTime renewal_time_;  // When the lease was last granted or renewed.
  bool is_candidate_ = true;

  Notifier state_changed_;  // For `view_`, `lease_id_` and `is_candidate_`.
  StoreMirror mirror_;
  Catalog catalog_;
};

}  // namespace

const proto::CatalogEntry* ClusterView::FindCollection(
    const std::string& name) const {
  for (const auto& [collection_id, entry] : collections) {
    if (entry.name() == name) return &entry;
  }
  return nullptr;
}

bool ClusterView::IsLive(const NodeId& node_id) const {
  const auto member = members.find(node_id);
  return member != members.end() && member->second.is_live;
}

Duration ClusterView::GetMaxAbandonedLeaseDuration() const {
  Duration duration = kDefaultStoreIntervals.GetMaxAbandonedLeaseDuration();
  for (const auto& [node_id, member] : members) {
    duration = std::max(
        duration,
        GetStoreIntervals(member.registration).GetMaxAbandonedLeaseDuration());
  }
  return duration;
}

std::unique_ptr<ClusterDirectory> ClusterDirectory::Start(
    const NodeContext& context, proto::NodeRegistration registration) {
  registration.set_state_version(kStateVersion);
  return std::make_unique<StoreBackedDirectory>(context,
                                                std::move(registration));
}

}  // namespace sivf
