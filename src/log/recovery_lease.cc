#include "log/recovery_lease.h"

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "absl/strings/str_join.h"
#include "cluster/catalog.h"
#include "cluster/cluster_keys.h"
#include "cluster/voter_set.h"

namespace sivf::replication {
namespace {

// Leaves time for several attempts.
constexpr Duration kRenewalInterval = 2s;
constexpr Duration kRenewalRetryDelay = 100ms;

// Covers clocks whose rates differ by a tenth.
constexpr Duration kRevocationDelay = RecoveryLease::kDuration * 11 / 10;

// Among the catalog's keys, so that a view with new voters has the fences too.
std::string GetFenceKey() {
  return std::string(kClusterKeyPrefix) + "recovery_fences";
}

absl::Status MakeFencingError(const std::vector<NodeId>& missing_ids) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "the voters %s are unreachable, were replaced or cannot write to their "
      "disks, and the others are too few to fence the former replicas. If "
      "those still run, they would acknowledge writes that are lost. Reconnect "
      "the voters, or make sure that their unreachable or earlier processes "
      "have stopped and pass --nodes-are-stopped (`nodes_are_stopped` in the "
      "API)",
      absl::StrJoin(missing_ids, ", ")));
}

// That many nodes intersect every majority.
size_t GetBlockingSize(const std::vector<NodeId>& node_ids) {
  return std::max<size_t>(1, (node_ids.size() + 1) / 2);
}

// Unlike the catalog's quorums, these count a removed voter, since a node that
// is cut off may not know of the removal.
std::vector<CatalogQuorum> ListQuorums(
    const proto::VoterSet& voters,
    size_t (*get_required_count)(const std::vector<NodeId>&)) {
  std::vector<CatalogQuorum> quorums;
  for (const auto* ids : {&voters.node_ids(), &voters.previous_node_ids()}) {
    if (ids->empty() && !quorums.empty()) break;
    const std::vector<NodeId> node_ids(ids->begin(), ids->end());
    quorums.push_back({node_ids, get_required_count(node_ids)});
  }
  return quorums;
}

}  // namespace

RecoveryLease::RecoveryLease(const NodeContext& node,
                             ClusterDirectory* directory,
                             std::function<std::vector<NodeId>()> get_node_ids)
    : node_(node),
      directory_(directory),
      get_node_ids_(std::move(get_node_ids)),
      fences_(node),
      renewal_ended_(node.loop) {
  node_.GetRpc().Serve(kExchangeLeaseState,
                       [this](auto request, MonotonicTime deadline) {
                         return HandleExchange(std::move(request), deadline);
                       });
  if (directory_ != nullptr) {
    directory_->Subscribe([this] { HandleViewChange(); });
  }
}

Task<> RecoveryLease::RenewIfDue() {
  if (!is_renewing_ && node_.loop.GetBootTime() >= renewal_time_) {
    is_renewing_ = true;
    co_await Renew();
    is_renewing_ = false;
    renewal_ended_.NotifyAll();
  } else if (is_renewing_) {
    co_await renewal_ended_.WaitUntil(MonotonicTime::max());
  }
}

Task<absl::Status> RecoveryLease::CheckRevocable(std::set<NodeId> ignored_ids) {
  const auto missing_ids =
      co_await AskVoters(GetBlockingSize, std::move(ignored_ids));
  co_return missing_ids ? MakeFencingError(*missing_ids) : absl::OkStatus();
}

Task<absl::Status> RecoveryLease::RevokeLeases(CollectionId collection_id,
                                               uint64_t history_number,
                                               std::set<NodeId> ignored_ids,
                                               bool are_nodes_stopped) {
  proto::LogLeaseState request;
  proto::LogFences::Fence& fence = *request.mutable_fences()->add_fences();
  fence.set_collection_id(collection_id);
  fence.set_history_number(history_number);
  fences_.MergeFences(request.fences());
  SIVF_CO_RETURN_IF_ERROR(co_await MergeWithStore(Duration::max()));
  // Later voters learn the fence from the store.
  if (directory_ != nullptr) {
    SIVF_CO_RETURN_IF_ERROR(co_await directory_->RefreshView(
        node_.loop.GetTime() + kMaxStoreTimeout));
  }
  const auto missing_ids = co_await AskVoters(
      GetBlockingSize, std::move(ignored_ids), std::move(request));
  if (missing_ids && !are_nodes_stopped) {
    co_return MakeFencingError(*missing_ids);
  }
  co_await SleepFor(node_.loop, kRevocationDelay);
  co_return absl::OkStatus();
}

Task<absl::Status> RecoveryLease::ForceRestoration() {
  MergeView();
  if (stored_checksum_.has_value()) co_return absl::OkStatus();
  co_await AskVoters(GetMajoritySize, {});
  co_return co_await MergeWithStore(Duration::max());
}

bool RecoveryLease::MergeView() {
  proto::VoterSet voters;
  std::vector<NodeId> initial_ids;
  if (directory_ == nullptr) {
    initial_ids = get_node_ids_();
  } else {
    if (directory_->GetView() == nullptr) return false;
    const Catalog& catalog = directory_->GetCatalog();
    MergeStoredFences(catalog.FindStoredKey(GetFenceKey()));
    voters = catalog.GetVoters();
    if (voters.version() == 0) {
      initial_ids = catalog.ListMajorityQuorums().front().node_ids;
    }
  }
  voters.mutable_node_ids()->Add(initial_ids.begin(), initial_ids.end());
  if (voters.version() >= voters_.version()) voters_ = voters;
  return true;
}

void RecoveryLease::HandleViewChange() {
  // The store needs its copy before the voters fail, even without any log.
  if (MergeView() && !AreFencesStored() && voters_.version() != 0 &&
      directory_->GetView()->controller_node_id == node_.node_id) {
    Spawn(node_.loop, RenewIfDue());
  }
}

void RecoveryLease::MergeStoredFences(const KeyValue* entry) {
  stored_checksum_.reset();
  if (entry == nullptr) return;
  const auto state = ParseMessage<proto::LogLeaseState>(entry->value);
  // A corrupt value counts as a lost one.
  if (!state.ok() || !state->has_fences()) return;
  stored_checksum_ = ComputeFenceChecksum(state->fences());
  fences_.MergeFences(state->fences());
}

bool RecoveryLease::AreFencesStored() const {
  return stored_checksum_ == fences_.GetChecksum();
}

void RecoveryLease::MergeState(const proto::LogLeaseState& state) {
  fences_.MergeFences(state.fences());
  if (state.voters().version() > voters_.version()) voters_ = state.voters();
}

Task<absl::StatusOr<proto::LogLeaseState>> RecoveryLease::HandleExchange(
    proto::LogLeaseState request, MonotonicTime deadline) {
  co_await fences_.WaitUntilLoaded();
  proto::LogLeaseState response;
  if (!MergeView()) {
    response.set_is_unconfirmed(true);
    *response.mutable_fences() = fences_.ToProto();
    co_return response;
  }
  MergeState(request);
  if (request.has_fences()) {
    SIVF_CO_RETURN_IF_ERROR(co_await fences_.WaitUntilSynced(deadline));
  }
  *response.mutable_voters() = voters_;
  if (request.fence_checksum() != fences_.GetChecksum()) {
    *response.mutable_fences() = fences_.ToProto();
  }
  co_return response;
}

Task<> RecoveryLease::Renew() {
  Duration send_time = node_.loop.GetBootTime();
  co_await fences_.WaitUntilLoaded();
  unconfirmed_fences_.Clear();
  if (!(co_await AskVoters(GetMajoritySize, {})).has_value()) {
    ExtendLease(send_time);
    // Only while a majority's confirmation lasts are the fences complete.
    if (!AreFencesStored()) {
      (co_await MergeWithStore(expiry_time_)).IgnoreError();
    }
  } else {
    send_time = node_.loop.GetBootTime();
    const absl::Status status = co_await MergeWithStore(Duration::min());
    // A voter may await its admission because the store was rolled back.
    if (status.ok() && fences_.HasFences(unconfirmed_fences_)) {
      ExtendLease(send_time);
    }
    // After a loss of the store, the catalog's voters may have a lower version.
    if (status.ok() || absl::IsNotFound(status)) voters_.Clear();
  }
  renewal_time_ =
      std::max(renewal_time_, node_.loop.GetBootTime() + kRenewalRetryDelay);
}

void RecoveryLease::ExtendLease(Duration send_time) {
  expiry_time_ = send_time + kDuration;
  renewal_time_ = send_time + kRenewalInterval;
}

Task<std::optional<std::vector<NodeId>>> RecoveryLease::AskVoters(
    size_t (*get_required_count)(const std::vector<NodeId>&),
    std::set<NodeId> ignored_ids, proto::LogLeaseState request) {
  struct Round {
    Notifier call_ended;
    std::set<NodeId> asked_ids;
    std::set<NodeId> confirming_ids;
    size_t pending_count = 0;
  };
  const auto round = std::make_shared<Round>(
      Round{Notifier(node_.loop), std::move(ignored_ids)});
  const Duration timeout = request.has_fences() ? kVoteTimeout : kCallTimeout;
  while (true) {
    // A response may name later voters.
    MergeView();
    *request.mutable_voters() = voters_;
    request.set_fence_checksum(fences_.GetChecksum());
    const std::vector<CatalogQuorum> quorums =
        ListQuorums(voters_, get_required_count);
    const CatalogQuorum* unsatisfied =
        FindUnsatisfiedQuorum(quorums, round->confirming_ids);
    if (unsatisfied == nullptr) co_return std::nullopt;
    for (const CatalogQuorum& quorum : quorums) {
      for (const NodeId& node_id : quorum.node_ids) {
        if (!round->asked_ids.insert(node_id).second) continue;
        ++round->pending_count;
        Spawn(node_.loop,
              node_.GetRpc().Call(node_id, kExchangeLeaseState, request,
                                  node_.loop.GetTime() + timeout),
              [this, round, node_id](const auto& response) {
                if (response.ok() && response->is_unconfirmed()) {
                  unconfirmed_fences_.MergeFrom(response->fences());
                } else if (response.ok()) {
                  MergeState(*response);
                  round->confirming_ids.insert(node_id);
                }
                --round->pending_count;
                round->call_ended.NotifyAll();
              });
      }
    }
    if (round->pending_count == 0) {
      co_return ListMissingNodeIds(*unsatisfied, round->confirming_ids);
    }
    co_await round->call_ended.WaitUntil(MonotonicTime::max());
  }
}

Task<absl::Status> RecoveryLease::MergeWithStore(Duration creation_deadline) {
  const auto read_key = [&](MonotonicTime deadline) {
    return node_.store.ReadKey(GetFenceKey(), deadline, ReadMode::kTransaction);
  };
  while (true) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const std::optional<KeyValue> entry,
        co_await CallStore(node_.loop, store_timeout_, read_key));
    MergeStoredFences(entry ? &*entry : nullptr);
    if (AreFencesStored()) co_return absl::OkStatus();
    if (!stored_checksum_ && node_.loop.GetBootTime() >= creation_deadline) {
      co_return absl::NotFoundError("etcd has lost the recovery fences");
    }
    proto::LogLeaseState state;
    *state.mutable_fences() = fences_.ToProto();
    const auto write_key = [&](MonotonicTime deadline) {
      return node_.store.CompareAndSwap(
          GetFenceKey(), entry ? entry->revision : 0,
          SerializeMessage(state).value(), /*lease_id=*/0, deadline);
    };
    const absl::Status status =
        (co_await CallStore(node_.loop, store_timeout_, write_key)).status();
    if (status.ok()) stored_checksum_ = ComputeFenceChecksum(state.fences());
    if (!absl::IsAborted(status)) co_return status;
  }
}

}  // namespace sivf::replication
